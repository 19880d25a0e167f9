package linkmodel

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MaxQueueDelay bounds the backlog of one direction. A datagram that would wait longer is dropped.
const MaxQueueDelay = 2 * time.Second

// usageWindowSlots is the number of recent slots whose counts a link keeps.
const usageWindowSlots = 8

// slotUsage counts the datagrams of one slot: all that were offered, and those that were charged to the budget.
type slotUsage struct {
	slot                       model.Slot
	offeredCount, chargedCount int
}

// queue is one direction of a link: a budget, then a FIFO served at the link rate.
type queue struct {
	busyUntil time.Duration
	usage     [usageWindowSlots]slotUsage
}

func (q *queue) countOffer(slot model.Slot) *slotUsage {
	usage := &q.usage[uint64(slot)%usageWindowSlots]
	if usage.slot != slot {
		*usage = slotUsage{slot: slot}
	}
	usage.offeredCount++
	return usage
}

func (q *queue) getOfferedCount(slot model.Slot) int {
	if usage := &q.usage[uint64(slot)%usageWindowSlots]; usage.slot == slot {
		return usage.offeredCount
	}
	return 0
}

// enqueue returns the time at which the datagram's serialization ends.
func (q *queue) enqueue(link *model.Link, now time.Duration, slot model.Slot, payloadBytes int) (time.Duration, Fate) {
	usage := q.countOffer(slot)
	if usage.chargedCount >= link.BudgetPerSlot {
		return now, FateOverBudget
	}
	if q.busyUntil-now > MaxQueueDelay {
		return now, FateQueueFull
	}
	usage.chargedCount++
	q.busyUntil = max(q.busyUntil, now) + link.GetSerializationTime(payloadBytes)
	return q.busyUntil, FateForwarded
}
