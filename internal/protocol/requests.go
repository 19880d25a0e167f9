package protocol

import (
	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
)

// This file connects the registry of requests to the other components.

// HasEndedRequest reports whether a command has ended this controller's requests with the first slot first.
func (e *Engine) HasEndedRequest(first model.Slot) bool {
	return e.requests.HasEndedRequest(first)
}

func (e *Engine) confirmWrites() {
	e.requests.ReportConfirmations(func(name string, confirmedID uint64) {
		request := &model.ProposalRequest{Source: model.Source{DeclaredName: name}}
		e.ctx.Emit(model.Event{Kind: model.EventWritesConfirmed, Slot: e.ctx.Slot, CommandID: confirmedID, Request: request})
	})
}

func (e *Engine) getCommitteeTime() requests.CommitteeTime {
	frame := e.clock.GetFrame()
	if !frame.IsCurrent(e.ctx.Instant) {
		return requests.CommitteeTime{}
	}
	return requests.CommitteeTime{Now: frame.EstimateTime(e.ctx.Instant), Offset: frame.GetMiddle()}
}

// isAfterStart is requests.Config.IsAfterStart. No slot above the guard's floor was decided before the start.
func (e *Engine) isAfterStart(slot model.Slot) bool {
	return e.log.Guard.IsAboveFloor(slot)
}

// fetchStartAnchor is requests.Config.FetchStartAnchor.
func (e *Engine) fetchStartAnchor() requests.Anchor {
	first := e.clock.GetLastDecidableSlot()
	for slot := first; slot <= e.decisions.NewestDecided && slot < first+shedding.MaxCensusAge; slot++ {
		if entry := e.decisions.FindDecided(slot); entry != nil && entry.IsTimely && entry.Value.Output.Present {
			return e.findConfiguredAnchor(slot)
		}
		if slot == first {
			e.broadcast.RequestDecision(slot)
		}
	}
	return requests.Anchor{}
}

func (e *Engine) hasAppliedSlot() bool {
	_, value := e.actuation.GetApplied()
	return value.Output.Present
}

// CancelCommand stops offering a command whose client has gone. An offer that was already sent can still be applied.
func (e *Engine) CancelCommand(commandID uint64) { e.requests.CancelCommand(commandID) }

func (e *Engine) findAnchor(slot model.Slot) requests.Anchor {
	if entry := e.decisions.FindDecided(slot); entry != nil {
		return requests.Anchor{Slot: slot, Value: entry.Value, Roster: entry.Roster}
	}
	return requests.Anchor{}
}

// findConfiguredAnchor is findAnchor with the Cluster.
func (e *Engine) findConfiguredAnchor(slot model.Slot) requests.Anchor {
	anchor := e.findAnchor(slot)
	if topology := e.epochs.FindTopology(anchor.Value.Epoch); topology != nil && !e.epochs.IsFileRefuted() {
		anchor.Cluster = &topology.Cluster
	}
	return anchor
}

// observeValue must precede the acknowledgement of a decision, because the census must reflect its commands.
func (e *Engine) observeValue(decide *wire.Decide) {
	if !decide.IsTimely {
		return
	}
	results, state := e.requests.ObserveValue(e.findConfiguredAnchor(decide.Slot)), e.requests.GetObserved()
	if state.GetSlot() != decide.Slot {
		state = new(shedding.DecodeState(decide.Slot, decide.Value))
	}
	for _, command := range e.commands.ListApplied(state) {
		e.ctx.Emit(model.Event{Kind: model.EventCommandApplied, Slot: decide.Slot, Command: &command})
	}
	for _, result := range results {
		event := model.Event{Kind: model.EventCommandDone, Slot: result.Slot, CommandID: result.ID, CommandError: result.Error}
		if result.Error != nil {
			event.Kind = model.EventCommandFailed
		}
		e.ctx.Emit(event)
	}
}

func (e *Engine) getCensus(anchor *decisions.Entry) shedding.Census {
	return e.requests.GetCensus(e.findConfiguredAnchor(anchor.GetSlot()), e.actuation.GetLastOutput())
}

func (e *Engine) certifyCensus(anchor *decisions.Entry, merged shedding.Census, excluded roster.Set) shedding.Census {
	return e.requests.CertifyCensus(e.findConfiguredAnchor(anchor.GetSlot()), merged, excluded)
}

func (e *Engine) observeCertificate(certificate *wire.Certificate) {
	e.requests.ObserveCertificate(requests.Certificate{Anchor: certificate.Anchor, Toggles: certificate.Toggles, Census: certificate.Census})
}

func (e *Engine) describeShedding() model.SheddingStatus {
	slot, value := e.actuation.GetApplied()
	return e.requests.Describe(requests.Anchor{Slot: slot, Value: value}, e.ctx.Slot)
}

// GetWriteProgress describes the proposals and withdrawals under the declared name of source.
func (e *Engine) GetWriteProgress(source model.Source) model.WriteProgress {
	return e.requests.GetWriteProgress(source)
}

// CheckWriteCoverage is requests.Registry.CheckWriteCoverage.
func (e *Engine) CheckWriteCoverage(source model.Source, writeID uint64) (isUncovered, isReplaced bool) {
	return e.requests.CheckWriteCoverage(source, writeID)
}

// ExplainWrite says what the newest write of source waits for.
func (e *Engine) ExplainWrite(source model.Source) string { return e.requests.ExplainWrite(source) }
