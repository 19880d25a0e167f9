package launcher

import (
	"context"
	"fmt"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// maxReadBackRecords is the number of slot records read in all. A long run reads
	// each range from fewer controllers, but from at least minReadersPerRange.
	maxReadBackRecords = 60_000
	minReadersPerRange = 3
)

// readBackDecisions records what the public API reports for the measured slots.
// While a slot has no outcome, it asks every controller that can answer.
func (c *localCluster) readBackDecisions(ctx context.Context, firstSlot model.Slot, slotCount int) error {
	readerCount := max(minReadersPerRange, maxReadBackRecords/slotCount)
	endSlot, nextIndex := int64(firstSlot)+int64(slotCount), 0
	// The start of a run that is longer than the retention is gone.
	retainedSlot := int64(model.GetSlot(timeutil.GetUnixTime())) - c.cluster.RetentionSlots
	for first := max(int64(firstSlot), retainedSlot); first < endSlot; first += client.MaxRangeSlots {
		last := min(first+client.MaxRangeSlots, endSlot) - 1
		hasOutcome := map[int64]bool{}
		for visitedCount, replyCount := 0, 0; visitedCount < len(c.controllers) && (replyCount < readerCount || len(hasOutcome) <= int(last-first)); visitedCount++ {
			// The stride is a prime above every cluster size, so it visits each controller once and spreads over the zones.
			const stride = 10_007
			member := c.controllers[nextIndex]
			nextIndex = (nextIndex + stride) % len(c.controllers)
			if !member.canAnswer() {
				continue
			}
			if err := member.readBackRange(ctx, first, last, hasOutcome); err != nil {
				return fmt.Errorf("read slots %d to %d from controller %d: %w", first, last, member.id, err)
			}
			replyCount++
		}
	}
	c.controllers[0].addRecord(history.Record{Kind: history.KindReadBackDone})
	return nil
}

// readBackRange adds the slots that have an outcome to hasOutcome.
func (c *controller) readBackRange(ctx context.Context, first, last int64, hasOutcome map[int64]bool) error {
	slots, err := c.api.ListSlots(ctx, first, last)
	// A controller that has just restarted may not listen yet.
	for deadline := timeutil.GetUnixTime() + requestTimeout; err != nil && timeutil.GetUnixTime() < deadline && timeutil.SleepUnlessDone(ctx, model.SlotDuration); {
		slots, err = c.api.ListSlots(ctx, first, last)
	}
	for _, slot := range slots {
		if slot.State == client.StatePending {
			continue
		}
		decision := model.Decision{Round: uint8(slot.Round)}
		if slot.State == client.StateDecided {
			if slot.SetpointKilowatts == nil || slot.Proposer == nil {
				return fmt.Errorf("slot %d is decided, but has no setpoint_kw or proposer", slot.Slot)
			}
			decision.Proposal = model.Proposal{Kilowatts: uint32(*slot.SetpointKilowatts), Proposer: model.NodeID(*slot.Proposer), Present: true}
		}
		c.addRecord(history.Record{Kind: history.KindReadBack, Slot: model.Slot(slot.Slot), Decision: decision})
		hasOutcome[slot.Slot] = true
	}
	return err
}
