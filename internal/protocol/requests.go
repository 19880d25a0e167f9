package protocol

import (
	"github.com/mistral-grid/gridpact/internal/protocol/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/requests"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// This file connects the registry of requests to the other components.

// HandleRequestSync confirms the writes up to an Effects.RequestSequence.
func (e *Engine) HandleRequestSync(now model.Instant, sequence uint64, effects *Effects) {
	defer e.beginCall(now, effects).endCall()
	e.replicator.HandleSync(sequence)
}

// GetUnconfirmedWrite returns the ID that model.EventWritesConfirmed must reach to confirm the last proposal or withdrawal of source, or 0 if that is confirmed.
// A write that is not confirmed within 4 s stays in force, and may be confirmed only once its source repeats it.
func (e *Engine) GetUnconfirmedWrite(source model.Source) uint64 {
	return e.requests.GetUnconfirmedWrite(source)
}

// CanStoreWrites reports whether enough members of this controller's replica group are likely to store what a confirmation needs.
func (e *Engine) CanStoreWrites(canSync bool) bool { return e.requests.CanStoreWrites(canSync) }

// HasEndedRequest reports whether a command has ended this controller's requests with the first slot first.
func (e *Engine) HasEndedRequest(first model.Slot) bool {
	return e.requests.GetObserved().HasEnded(shedding.Request{Site: e.ctx.ID, First: first})
}

// ExplainUnconfirmedWrite says what the last write waits for.
func (e *Engine) ExplainUnconfirmedWrite() string {
	if e.epochs.GetStatus().IsFetching {
		return "the write is in force, but the controller must fetch a configuration to know its replicas"
	}
	return e.requests.ExplainUnconfirmedWrite()
}

// confirmWrites waits for a configuration that the decisions name, because an incoming replica can already have verified its copy without the write.
func (e *Engine) confirmWrites() {
	if !e.requests.IsConfirming() || e.epochs.GetStatus().IsFetching {
		return
	}
	if writeID := e.requests.ConfirmWrites(e.ctx.Slot); writeID != 0 {
		e.ctx.Emit(model.Event{Kind: model.EventWritesConfirmed, Slot: e.ctx.Slot, CommandID: writeID})
	}
}

// CancelCommand stops offering a command whose client has gone. An offer that was already sent can still be applied.
func (e *Engine) CancelCommand(commandID uint64) { e.requests.CancelCommand(commandID) }

// findEvidenceAnchor omits the roster of a slot of another epoch, whose census rests on other replica groups and another confirmation count.
func (e *Engine) findEvidenceAnchor(slot model.Slot) requests.Anchor {
	anchor := e.findAnchor(slot)
	if anchor.Roster != nil && anchor.Roster.Topology != e.schedule.Topology {
		anchor.Roster = nil
	}
	return anchor
}

func (e *Engine) findAnchor(slot model.Slot) requests.Anchor {
	if entry := e.decisions.FindDecided(slot); entry != nil {
		return requests.Anchor{Slot: slot, Value: entry.Value, Roster: entry.Roster}
	}
	return requests.Anchor{}
}

// observeValue must precede the acknowledgement of a decision, because replicas adopt the requests that it names.
func (e *Engine) observeValue(decide *wire.Decide) {
	for _, result := range e.requests.ObserveValue(decide.Slot, decide.Value, decide.IsTimely) {
		event := model.Event{Kind: model.EventCommandDone, Slot: result.Slot, CommandID: result.ID, CommandError: result.Error}
		if result.Error != nil {
			event.Kind = model.EventCommandFailed
		}
		e.ctx.Emit(event)
	}
}

func (e *Engine) getCensus(anchor *decisions.Entry) shedding.Census {
	state, output := shedding.DecodeState(anchor.GetSlot(), anchor.Value), e.actuation.GetLastOutput()
	e.requests.ObserveOutput(&state, output)
	census := e.requests.GetCensus(e.findAnchor(anchor.GetSlot()))
	_, applied := e.actuation.GetApplied()
	if e.downtime.FirstSlotAfter == 0 {
		e.downtime.FirstSlotAfter = max(e.ctx.Slot, anchor.GetSlot())
	}
	census.AddAppliedOutput(&state, output, !applied.Output.Present && e.downtime.OverlapsRise(&state))
	census.AddMarkedRise(&state, e.decisions.GetMarkedRise(), output)
	return census
}

func (e *Engine) certifyCensus(anchor *decisions.Entry, merged shedding.Census) shedding.Census {
	return e.requests.CertifyCensus(e.findAnchor(anchor.GetSlot()), merged)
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

// ExplainWrite says what the newest write of source waits for.
func (e *Engine) ExplainWrite(model.Source) string { return e.ExplainUnconfirmedWrite() }
