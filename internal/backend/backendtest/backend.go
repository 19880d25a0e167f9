// Package backendtest provides a fake controller for tests of the servers and their clients.
package backendtest

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
)

// CurrentSlot is the slot of a new Backend. It starts at 2027-01-15T08:00:00Z.
const CurrentSlot model.Slot = 7_200_000_000

// State is what a Backend answers with.
type State struct {
	Status  model.Status
	Records map[model.Slot]model.SlotRecord
	// OutputSpans is returned whole for every range.
	OutputSpans []model.OutputSpan
	// FeederPages is what FetchFeeders gets from each site.
	FeederPages map[model.NodeID]*model.FeederPage
	// Error, unless nil, is returned by every call.
	Error error
	// RequestError, unless nil, is returned by SetProposal, WithdrawProposal, ExecuteCommand and the calls for a configuration.
	RequestError error
	// Confirmation, unless nil, is that of every write. Otherwise each write is confirmed at once.
	Confirmation backend.Confirmation
	// LastCommandSlot is the Slot of the last accepted command.
	LastCommandSlot model.Slot
}

// Backend implements backend.Backend. Its clock stands at the start of Status.Slot. It is safe for concurrent use.
type Backend struct {
	backend.Hub
	auditLog      *auditlog.Log
	sources       sourcemap.Map
	configuration atomic.Pointer[backend.Configuration]
	feeders       atomic.Pointer[Feeders]

	mutex     sync.Mutex
	state     State
	proposals []model.ProposalRequest
	commands  []model.Command
}

var _ backend.Backend = (*Backend)(nil)

// NewBackend returns live controller 1 of the controllers A to D in the zones north and south, without records.
func NewBackend() *Backend {
	b := &Backend{state: State{
		Status: model.Status{
			ID: 1, Slot: CurrentSlot, Epoch: 1, Live: true, ClockVerified: true, NewestDecidedSlot: CurrentSlot - 1,
			Configuration: model.ConfigurationStatus{ConfirmedSlot: CurrentSlot},
		},
		Records: map[model.Slot]model.SlotRecord{},
	}}
	b.auditLog, _ = auditlog.Open(memfs.New(), "/", slog.New(slog.DiscardHandler)) // An empty disk without faults causes no error.
	b.commitConfiguration(model.Configuration{Epoch: 1, ConfigurationContent: config.Encode(newConfig())})
	return b
}

// NewDecision returns a round 2 decision of a proposal of controller 2, with an equal output.
func NewDecision(kilowatts uint32) model.Decision {
	return model.Decision{Proposal: model.Proposal{Kilowatts: kilowatts, Proposer: 2, Present: true}, Round: 2, HasOutput: true, OutputKilowatts: kilowatts}
}

// UpdateState calls update with exclusive access.
func (b *Backend) UpdateState(update func(*State)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update(&b.state)
}

// UpdateConfiguration replaces the configuration with a shallow copy that update has modified, for all slots.
func (b *Backend) UpdateConfiguration(update func(*backend.Configuration)) {
	configuration := *b.configuration.Load()
	update(&configuration)
	configuration.Epochs = []*backend.Configuration{&configuration}
	b.configuration.Store(&configuration)
}

// SetOutput replaces Status.Output and publishes EventOutputChanged.
func (b *Backend) SetOutput(output model.Actuation) {
	b.UpdateState(func(state *State) {
		state.Status.Output = output
		b.Publish(model.Instant{}, []model.Event{{Kind: model.EventOutputChanged, At: state.Status.Slot.GetStart(), Slot: output.Slot, Output: output}})
	})
}

// AddRecord stores record.
func (b *Backend) AddRecord(record model.SlotRecord) {
	b.UpdateState(func(state *State) { state.Records[record.Slot] = record })
}

// ListProposals returns the accepted proposals and withdrawals. A withdrawal has only its Source.
func (b *Backend) ListProposals() []model.ProposalRequest {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.proposals)
}

// ListCommands returns the accepted commands without their Slot, which depends on the host clock.
func (b *Backend) ListCommands() []model.Command {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.commands)
}

// GetConfiguration implements backend.Backend.
func (b *Backend) GetConfiguration() *backend.Configuration { return b.configuration.Load() }

// GetAuditLog implements backend.Backend. The log has only the entries that a test adds.
func (b *Backend) GetAuditLog() *auditlog.Log { return b.auditLog }

// GetSourceMap implements backend.Backend. The Backend itself does not apply the map.
func (b *Backend) GetSourceMap() *sourcemap.Map { return &b.sources }

// GetStatus implements backend.Backend.
func (b *Backend) GetStatus(context.Context) (model.Status, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	status := b.state.Status
	status.ReadAt = cmp.Or(status.ReadAt, time.Duration(time.Now().UnixNano()))
	return status, b.state.Error
}

// GetOutput implements backend.Backend.
func (b *Backend) GetOutput(ctx context.Context) (backend.Output, error) {
	status, err := b.GetStatus(ctx)
	return b.GetConfiguration().NewOutput(status.Output, status.Slot.GetStart()), err
}

// GetRecord implements backend.Backend.
func (b *Backend) GetRecord(_ context.Context, slot model.Slot) (model.SlotRecord, bool, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	record, found := b.state.Records[slot]
	return record, found, b.state.Error
}

// ListHistory implements backend.Backend.
func (b *Backend) ListHistory(_ context.Context, first, last model.Slot) (records []model.SlotRecord, _ []model.OutputSpan, _ error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for slot := first; slot <= last; slot++ {
		if record, found := b.state.Records[slot]; found {
			records = append(records, record)
		}
	}
	return records, b.state.OutputSpans, b.state.Error
}

// SetProposal implements backend.Backend.
func (b *Backend) SetProposal(_ context.Context, request model.ProposalRequest) (first, last model.Slot, _ backend.Confirmation, err error) {
	request.Delay = 0
	slot, err := b.acceptRequest(func() { b.proposals = append(b.proposals, request) })
	return slot + 1, slot + model.Slot(request.SlotCount), b.getConfirmation(), err
}

// WithdrawProposal implements backend.Backend.
func (b *Backend) WithdrawProposal(ctx context.Context, source model.Source) (model.Slot, backend.Confirmation, error) {
	_, last, confirmation, err := b.SetProposal(ctx, model.ProposalRequest{Source: source})
	return last, confirmation, err
}

func (b *Backend) getConfirmation() backend.Confirmation {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return cmp.Or(b.state.Confirmation, backend.NewConfirmation(nil))
}

// ExecuteCommand implements backend.Backend. It returns the next slot at once.
func (b *Backend) ExecuteCommand(_ context.Context, command model.Command) (model.Slot, error) {
	slot, err := b.acceptRequest(func() {
		b.state.LastCommandSlot, command.Slot, command.SentAfterSlot = command.Slot, 0, 0
		b.commands = append(b.commands, command)
	})
	return slot + 1, err
}

// acceptRequest calls store unless the state has an error, and returns the current slot.
func (b *Backend) acceptRequest(store func()) (model.Slot, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	err := cmp.Or(b.state.Error, b.state.RequestError)
	if err == nil {
		store()
	}
	return b.state.Status.Slot, err
}

// SetMaintenance implements backend.Backend.
func (b *Backend) SetMaintenance(_ context.Context, isOn bool, _ model.Source) (err error) {
	b.UpdateState(func(state *State) {
		if err = cmp.Or(state.Error, state.RequestError); err == nil {
			state.Status.Maintenance = map[bool]model.MaintenanceState{true: model.MaintenanceOn}[isOn]
		}
	})
	return err
}
