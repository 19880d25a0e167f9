package node

import (
	"context"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// GetStatus implements api.Backend.
func (n *Node) GetStatus(context.Context) (status model.Status, err error) {
	err = n.callEngine(func(now model.Instant) {
		n.engine.ObserveClock(now, &n.output)
		status = n.engine.GetStatus(now)
	})
	return status, err
}

// GetRecord implements api.Backend. It reads the disk without holding the mutex.
func (n *Node) GetRecord(_ context.Context, slot model.Slot) (record model.SlotRecord, found bool, err error) {
	err = n.callEngine(func(model.Instant) { record, found = n.engine.GetRecentRecord(slot) })
	if err == nil && !found {
		record, found = n.store.GetRecord(slot)
	}
	return record, found, err
}

// SetProposal implements api.Backend.
func (n *Node) SetProposal(_ context.Context, kilowatts uint32, slotCount int64) (first, last model.Slot, err error) {
	err = n.callEngine(func(now model.Instant) {
		first, last, _ = n.engine.SetProposal(now, model.ProposalRequest{Kilowatts: kilowatts, SlotCount: slotCount}, &n.output)
		n.lastUserProposalSlot = last
	})
	return first, last, err
}

// WithdrawProposal implements api.Backend.
func (n *Node) WithdrawProposal(context.Context) (last model.Slot, err error) {
	err = n.callEngine(func(now model.Instant) {
		last = n.engine.WithdrawProposal(now, model.Source{}, &n.output)
		n.lastUserProposalSlot = 0
	})
	return last, err
}
