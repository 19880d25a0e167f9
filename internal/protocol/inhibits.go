package protocol

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file holds the driver's calls for the inhibits.

// SetInhibit puts an operator's command into force, and returns the argument for GetInhibitOutcome.
// An error wraps model.ErrRefused or model.ErrUndeliverable.
func (e *Engine) SetInhibit(
	now model.Instant, change model.InhibitChange, effects *Effects,
) (model.InhibitTicket, error) {
	defer e.beginCall(now, effects).endCall()
	return e.inhibits.ApplyChange(change)
}

// GetInhibitOutcome returns the progress of a command that SetInhibit has accepted.
func (e *Engine) GetInhibitOutcome(ticket model.InhibitTicket) model.InhibitOutcome {
	return e.inhibits.GetOutcome(ticket)
}

// GetInhibits returns the site's inhibits in force.
func (e *Engine) GetInhibits() model.FeederInhibits { return e.inhibits.GetInhibits() }

// IsInhibitReadOverdue reports whether the site gets decisions,
// but commands no breaker because no acceptor answers its read.
func (e *Engine) IsInhibitReadOverdue() bool { return e.inhibits.IsReadOverdue() }

// ListProtectedFeeders returns those of feeders, which are rows of the table in force, that are inhibited or can be.
// If isKnown is false, the engine fetches the register, and the caller asks again.
func (e *Engine) ListProtectedFeeders(
	now model.Instant, feeders model.FeederTable, effects *Effects,
) (protected model.FeederTable, isKnown bool) {
	defer e.beginCall(now, effects).endCall()
	return e.inhibits.ListProtectedRows(feeders)
}

// HandleFileSync confirms that an element of Effects.Files is durable.
func (e *Engine) HandleFileSync(now model.Instant, file model.File, version uint64, effects *Effects) {
	defer e.beginCall(now, effects).endCall()
	e.inhibits.HandleFileSync(file, version)
}

// adoptInhibits passes a change of the inhibits in force to the breakers.
func (e *Engine) adoptInhibits(inhibits model.FeederInhibits) {
	e.feeders.SetInhibits(inhibits)
	e.isOutputDirty = true
}

// inhibitConfigurations implements inhibits.Configurations.
type inhibitConfigurations struct{ *Engine }

func (c inhibitConfigurations) GetPendingConfiguration() *model.Configuration {
	return c.epochs.GetPending()
}
