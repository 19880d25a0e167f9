package protocol

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// missingDecisionTimeoutSlots is how long FindOutputSlot waits for catch-up to supply an earlier decision.
const missingDecisionTimeoutSlots = 8

// slotOutcome is what the controller knows of a slot. The zero value is a pending slot.
type slotOutcome struct {
	model.Decision
	isDecided bool
	// followsDemand means that the slot has an output, and that its state is known not to be suspended.
	followsDemand bool
}

// FindOutputSlot returns the first slot whose output reflects the command that decidedSlot has decided, or 0.
// That is a later slot if decidedSlot is late or suspended. Unless isFinal, a later call can return an earlier slot.
func (e *Engine) FindOutputSlot(decidedSlot model.Slot) (outputSlot model.Slot, isFinal bool) {
	return findOutputSlot(decidedSlot, e.decisions.NewestDecided, e.getSlotOutcome)
}

func (e *Engine) getSlotOutcome(slot model.Slot) slotOutcome {
	entry := e.decisions.FindDecided(slot)
	if entry == nil {
		return slotOutcome{}
	}
	outcome := slotOutcome{Decision: entry.Record.Decision, isDecided: true}
	if outcome.HasOutput && entry.HasValue() {
		state := shedding.DecodeState(slot, entry.Value)
		outcome.followsDemand = !state.IsSuspended()
	}
	return outcome
}

func findOutputSlot(first, newest model.Slot, getOutcome func(model.Slot) slotOutcome) (model.Slot, bool) {
	last := first
	for last <= newest && !getOutcome(last).followsDemand {
		last++
	}
	if last > newest {
		return 0, false
	}
	// A decision from catch-up has no state, so only its output shows that it reflects the command.
	kilowatts, isFinal := getOutcome(last).OutputKilowatts, true
	for slot := first; slot < last; slot++ {
		outcome := getOutcome(slot)
		if outcome.HasOutput && outcome.OutputKilowatts == kilowatts {
			return slot, isFinal
		}
		isFinal = isFinal && (outcome.isDecided || newest >= last+missingDecisionTimeoutSlots)
	}
	return last, isFinal
}
