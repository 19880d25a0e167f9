package protocol

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type actuationState struct {
	// applied is the record of the output's slot. Its Slot is 0 until one is applied.
	applied model.SlotRecord
	// currentDuring is the slot during which the output is known to equal the previous slot's decision.
	currentDuring model.Slot
	// currentUntil is the end of that slot on the monotonic clock, which no clock step extends.
	currentUntil time.Duration
}

// updateOutput applies the newest setpoint that has ended, is known to depth 1,
// and whose certificate's instant to act has come. Otherwise the output is held.
// The change counts from since. Every read calls ObserveClock first, so a change
// at a slot boundary is visible from the boundary on, however late the process wakes.
func (e *Engine) updateOutput(since time.Duration) {
	output := &e.actuation
	for slot := e.slot - 1; slot > max(output.applied.Slot, e.slot-2-knowledge.WindowSlots); slot-- {
		state := e.findSlotState(slot)
		if state == nil || state.level == 0 || !state.record.Present || state.actSlot > e.slot {
			continue
		}
		if state.record.AppliedAt == 0 {
			state.record.AppliedAt, state.isDirty = since, true
		}
		output.applied = state.record
		e.emit(model.Event{Kind: model.EventApplied, At: e.convertToMonotonic(since), Slot: slot, Decision: model.Decision{Proposal: state.record.Proposal, Round: state.record.Round, HasOutput: true, OutputKilowatts: state.record.Kilowatts}})
	}
	last := e.findSlotState(e.slot - 1)
	if output.currentDuring != e.slot && output.applied.Present && last != nil && last.record.Present && last.record.Kilowatts == output.applied.Kilowatts {
		output.currentDuring, output.currentUntil = e.slot, e.convertToMonotonic((e.slot + 1).GetStart())
		e.emit(model.Event{Kind: model.EventOutputCurrent, At: e.convertToMonotonic(since), Slot: e.slot - 1, Until: output.currentUntil})
	}
}

// getActuation returns the output at now. isLive is the liveness at the same instant.
func (e *Engine) getActuation(now model.Instant, isLive bool) model.Actuation {
	applied := &e.actuation.applied
	actuation := model.Actuation{Slot: applied.Slot, Kilowatts: applied.Kilowatts, KnownDepth: applied.KnownDepth, Armed: isLive}
	if record, found := e.GetRecentRecord(applied.Slot); found {
		actuation.KnownDepth = record.KnownDepth
	}
	if slot := model.GetSlot(now.Wall); isLive && slot == e.actuation.currentDuring && now.Monotonic < e.actuation.currentUntil {
		actuation.Valid, actuation.ValidUntil = true, min(e.lease.end, (slot+1).GetStart())
	}
	return actuation
}
