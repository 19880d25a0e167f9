// Package apitest provides a fake controller and credentials for tests of the servers and their clients.
package apitest

import (
	"context"
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// CurrentSlot is the slot of a new Backend. It starts at 2027-01-15T08:00:00Z.
const CurrentSlot model.Slot = 7_200_000_000

// Proposal holds the arguments of one SetProposal call. A withdrawal is the zero value.
type Proposal struct {
	Kilowatts uint32
	SlotCount int64
}

// State is what a Backend answers with.
type State struct {
	Status  model.Status
	Records map[model.Slot]model.SlotRecord
	// Error, unless nil, is returned by every call.
	Error error
}

// Backend implements api.Backend. It is safe for concurrent use.
type Backend struct {
	mutex     sync.Mutex
	state     State
	proposals []Proposal
}

// NewBackend returns live controller 1 without records.
func NewBackend() *Backend {
	return &Backend{state: State{
		Status:  model.Status{ID: 1, Slot: CurrentSlot, Live: true, ClockVerified: true, NewestDecidedSlot: CurrentSlot - 1},
		Records: map[model.Slot]model.SlotRecord{},
	}}
}

// NewDecision returns a round 2 decision of a proposal of controller 2.
func NewDecision(kilowatts uint32) model.Decision {
	return model.Decision{Proposal: model.Proposal{Kilowatts: kilowatts, Proposer: 2, Present: true}, Round: 2}
}

// UpdateState calls update with exclusive access.
func (b *Backend) UpdateState(update func(*State)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update(&b.state)
}

// AddRecord stores record.
func (b *Backend) AddRecord(record model.SlotRecord) {
	b.UpdateState(func(state *State) { state.Records[record.Slot] = record })
}

// ListProposals returns the proposals and withdrawals so far.
func (b *Backend) ListProposals() []Proposal {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.proposals)
}

// GetStatus implements api.Backend.
func (b *Backend) GetStatus(context.Context) (model.Status, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.state.Status, b.state.Error
}

// GetRecord implements api.Backend.
func (b *Backend) GetRecord(_ context.Context, slot model.Slot) (model.SlotRecord, bool, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	record, found := b.state.Records[slot]
	return record, found, b.state.Error
}

// SetProposal implements api.Backend.
func (b *Backend) SetProposal(_ context.Context, kilowatts uint32, slotCount int64) (first, last model.Slot, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.proposals = append(b.proposals, Proposal{kilowatts, slotCount})
	return b.state.Status.Slot + 1, b.state.Status.Slot + model.Slot(slotCount), b.state.Error
}

// WithdrawProposal implements api.Backend.
func (b *Backend) WithdrawProposal(ctx context.Context) (model.Slot, error) {
	_, last, err := b.SetProposal(ctx, 0, 0)
	return last, err
}
