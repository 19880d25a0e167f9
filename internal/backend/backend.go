// Package backend defines the controller as the HTTP, Modbus, IEC 104 and DNP3 servers see it.
package backend

import (
	"context"
	"errors"

	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/backend/replytimeout"
	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ErrUnsynced means that a restart could lose a decision, so that it must not be reported as stored.
var ErrUnsynced = errors.New("the disk has not synced a requested decision in time; retry, request earlier slots, or use another controller")

// ErrUnstored is ErrUnsynced for a disk that has failed or is full.
var ErrUnstored = errors.New("the disk has failed or is full, and has not stored a requested decision; use another controller")

// WriteTimeout is the longest that a Confirmation waits, unless the action delay exceeds 3 slots.
const WriteTimeout = replytimeout.MinConfirmation

// Confirmation delivers one result of a proposal or withdrawal that is in force, and need not be read. The result is
// nil once the write or a later one of its source is protected, and on HTTP also confirmed: see model.WriteProgress.
// A hold that was in force in a slot also needs a decision that covers its value.
// If its timeout passes or the controller stops first, it wraps ErrOutcomeUnknown: a crash can then lose the write.
type Confirmation <-chan error

// NewConfirmation returns a Confirmation that already has its result.
func NewConfirmation(result error) Confirmation {
	confirmation := make(chan error, 1)
	confirmation <- result
	return confirmation
}

// Backend is the controller behind the servers. Its methods are called concurrently.
//
// An error wraps model.ErrRefused if the policy or a limit forbids a request, and
// model.ErrUndeliverable if the request cannot reach the coordinators now. Any other
// error, except ErrUnsynced, ErrUnstored and those of ExecuteCommand, means that the controller is stopping.
type Backend interface {
	// GetConfiguration returns the configuration in force. A later call can return another one.
	GetConfiguration() *Configuration
	// GetStatus computes the status from the clock at the time of the call.
	GetStatus(ctx context.Context) (model.Status, error)
	// GetOutput is GetStatus for a caller that needs only the output.
	GetOutput(ctx context.Context) (Output, error)
	// GetRecord returns false if the outcome of slot is not known here, which includes
	// future slots and corrupt records. The caller applies the retention limit.
	// It waits until the decision is synced. It returns the record with ErrUnsynced if the sync stalls or ctx ends, and with ErrUnstored if it fails.
	GetRecord(ctx context.Context, slot model.Slot) (model.SlotRecord, bool, error)
	// ListHistory returns, for the slots from first to last, what GetRecord finds, and what the controller output meanwhile.
	// The results are complete with ErrUnsynced too.
	ListHistory(ctx context.Context, first, last model.Slot) ([]model.SlotRecord, []model.OutputSpan, error)
	// GetAuditLog returns the log in which the backend records each proposal, withdrawal and command.
	GetAuditLog() *auditlog.Log
	// GetSourceMap returns the map by which SetProposal and WithdrawProposal give a client its source name.
	GetSourceMap() *sourcemap.Map
	// GetFeederBackend returns nil unless the configuration in force gives the site feeders.
	GetFeederBackend() FeederBackend
	// FetchFeeders asks sites for their feeders in the table of epoch, within 7 s. The result has an entry for each
	// site of a prefix of sites, which is not empty unless sites is.
	FetchFeeders(ctx context.Context, epoch uint32, sites []model.NodeID) ([]RemoteSite, error)
	// ObserveEvents is Hub.ObserveEvents. WatchChanges builds on it.
	ObserveEvents(observe func(*model.Event)) (stop func())

	// SetProposal replaces the proposal of request.Source from the next cut-off. The caller
	// has checked Kilowatts against Cluster.MaxSetpointKilowatts, and that SlotCount is positive.
	// It does not block, so a source's next write never waits for this one's confirmation. After an error nothing has changed.
	SetProposal(ctx context.Context, request model.ProposalRequest) (first, last model.Slot, confirmation Confirmation, err error)
	// WithdrawProposal returns the last slot for which a proposal of source can have stood. Otherwise it is like SetProposal.
	WithdrawProposal(ctx context.Context, source model.Source) (model.Slot, Confirmation, error)
	// ExecuteCommand returns the first slot whose output reflects command, or the deciding slot if the controller is
	// disarmed and there is none yet. For an order it waits until the order is applied.
	// When ctx ends, the controller stops offering the command. An error can also wrap model.ErrCommandExpired,
	// model.ErrCommandSuperseded, ErrOutcomeUnknown or ErrOrderNotApplied.
	ExecuteCommand(ctx context.Context, command model.Command) (model.Slot, error)
	// SetMaintenance takes the controller out of service, and returns once no slot waits for it, or puts it back. Its errors are those of ExecuteCommand.
	SetMaintenance(ctx context.Context, isOn bool, source model.Source) error

	// CheckConfiguration returns the error with which ApplyConfiguration would refuse change now.
	CheckConfiguration(ctx context.Context, change *model.ConfigurationChange) error
	// ApplyConfiguration returns nil once change is in force. It waits for the outcome even after ctx has ended. Its errors are those of ExecuteCommand.
	ApplyConfiguration(ctx context.Context, change *model.ConfigurationChange, source model.Source) error
}
