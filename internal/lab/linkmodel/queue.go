package linkmodel

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MaxQueueDelay bounds the backlog of one direction. A datagram that would wait longer is dropped.
const MaxQueueDelay = 2 * time.Second

// TrafficWindowSlots is the number of recent slots whose Traffic a link keeps.
const TrafficWindowSlots = 8

// Traffic counts one direction of a link in one slot.
type Traffic struct {
	// Datagrams and Bytes count all that was offered, dropped or not.
	// Bytes includes model.HeaderOverheadBytes for each datagram.
	Datagrams, Bytes uint32
	// OverBudget counts the datagrams that the budget dropped.
	OverBudget uint32
}

type slotUsage struct {
	slot model.Slot
	Traffic
	chargedCount uint32
}

// queue is one direction of a link: a budget, then a FIFO served at the link rate.
type queue struct {
	busyUntil time.Duration
	usage     [TrafficWindowSlots]slotUsage
}

func (q *queue) countOffer(slot model.Slot, payloadBytes int) *slotUsage {
	usage := &q.usage[uint64(slot)%TrafficWindowSlots]
	if usage.slot != slot {
		*usage = slotUsage{slot: slot}
	}
	usage.Datagrams++
	usage.Bytes += uint32(payloadBytes + model.HeaderOverheadBytes)
	return usage
}

func (q *queue) getTraffic(slot model.Slot) Traffic {
	if usage := &q.usage[uint64(slot)%TrafficWindowSlots]; usage.slot == slot {
		return usage.Traffic
	}
	return Traffic{}
}

// enqueue returns the time at which the datagram's serialization ends.
func (q *queue) enqueue(link *model.Link, now time.Duration, slot model.Slot, payloadBytes int) (time.Duration, Fate) {
	usage := q.countOffer(slot, payloadBytes)
	if int(usage.chargedCount) >= link.BudgetPerSlot {
		usage.OverBudget++
		return now, FateOverBudget
	}
	if q.busyUntil-now > MaxQueueDelay {
		return now, FateQueueFull
	}
	usage.chargedCount++
	q.busyUntil = max(q.busyUntil, now) + link.GetSerializationTime(payloadBytes)
	return q.busyUntil, FateForwarded
}
