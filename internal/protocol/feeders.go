package protocol

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// This file holds the driver's calls for the feeders, and connects them to the other components.

// RecordFeederReading stores the values that reading has. The error wraps model.ErrRefused if the site has no feeder at point.
func (e *Engine) RecordFeederReading(now model.Instant, point uint8, reading model.FeederReading) error {
	return e.feeders.RecordReading(now.Monotonic, point, reading)
}

// GetMeteredFeederLatch returns the pre-trip load of the feeder at point, and whether a meter has given it.
func (e *Engine) GetMeteredFeederLatch(point uint8) (kilowatts int64, isMetered bool) {
	return e.feeders.GetMeteredLatch(point)
}

// IsFeederPositionContradicted reports whether the breaker at point carries its load, although it reports open.
func (e *Engine) IsFeederPositionContradicted(point uint8) bool {
	return e.feeders.IsPositionContradicted(point)
}

// TrackFeederCommandReads is for a driver whose equipment gets no command that RecordFeederCommandReads does not get.
func (e *Engine) TrackFeederCommandReads() { e.feeders.TrackCommandReads() }

// RecordFeederCommandReads takes the commands that the driver has passed to a client.
func (e *Engine) RecordFeederCommandReads(now model.Instant, reads []model.FeederCommandRead) {
	e.feeders.RecordCommandReads(now.Monotonic, reads)
}

// ListFeeders returns the site's feeders in the order of their points. The caller first calls ObserveClock.
func (e *Engine) ListFeeders(now model.Instant) []model.FeederStatus {
	return e.feeders.ListStatuses(now.Monotonic)
}

// SendFeederQuery reports false if the budget has no room for query. An EventFeederPage carries the reply.
func (e *Engine) SendFeederQuery(now model.Instant, query model.FeederQuery, effects *Effects) bool {
	defer e.beginCall(now, effects).endCall()
	return e.feeders.SendQuery(query)
}

// GetFeederTotals returns Status.Feeders.
func (e *Engine) GetFeederTotals() model.FeederTotals { return e.feeders.GetTotals() }

// GetFleet returns the merit order to which GetFeederTotals refers, or nil without a feeder table. It is immutable.
func (e *Engine) GetFleet() *allocation.Fleet { return e.decisions.Topology.Fleet }

// updateOutput applies what is due at the protocol time since, to the output and to the breakers.
func (e *Engine) updateOutput(since time.Duration) {
	output := e.actuation.Update(since, e.getStanding(e.ctx.Instant))
	e.feeders.FollowRemoval(e.epochs.IsRemoved(), output.Slot, output.Kilowatts)
	e.feeders.FollowOutput(since, output.Slot, output.Armed)
}

// coordinatorEvidence implements rounds.EvidenceSource.
type coordinatorEvidence struct{ engine *Engine }

func (c coordinatorEvidence) GetEvidence(slot model.Slot) *shedding.Evidence {
	evidence := c.engine.requests.GetEvidence(slot)
	evidence.FeederReports = c.engine.feeders.SelectCertificate(evidence.Anchor)
	evidence.OutputSinceSlot = c.engine.feeders.GetOutputSinceSlot()
	return evidence
}

func (c coordinatorEvidence) ListRegisterDrafts(slot model.Slot) []register.Draft {
	return c.engine.inhibits.ListDrafts(slot)
}
