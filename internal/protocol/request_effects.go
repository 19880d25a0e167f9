package protocol

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// This file reads from the decided slots whether a request has taken effect.

// CheckOneSlotProposal returns nil if the output of slot takes a proposal of kilowatts into account.
// Unless isFinal, the controller lacks the decision of slot.
func (e *Engine) CheckOneSlotProposal(slot model.Slot, kilowatts uint32) (isFinal bool, err error) {
	entry := e.decisions.FindDecided(slot)
	if entry == nil {
		return false, fmt.Errorf("the decision of slot=%d has not arrived", slot)
	}
	if !entry.HasValue() || !entry.Value.Output.Present {
		return true, fmt.Errorf("slot=%d was closed without an output that this controller has received; propose again, or for several slots", slot)
	}
	state := e.decisions.States.DecodeState(slot, entry.Value)
	return true, state.CheckProposal(kilowatts)
}

// FindOrderOutput returns the lowest output among the slots from decidedSlot through lastSlot that contains an order of kilowatts.
func (e *Engine) FindOrderOutput(kilowatts uint32, decidedSlot, lastSlot model.Slot) (lowestKilowatts uint32, isFound bool) {
	for slot := decidedSlot; slot <= lastSlot; slot++ {
		entry := e.decisions.FindDecided(slot)
		if entry == nil || !entry.HasValue() || !entry.Value.Output.Present {
			continue
		}
		output := entry.Value.Output.Kilowatts
		if state := shedding.DecodeState(slot, entry.Value); state.ContainsOrder(kilowatts) && (!isFound || output < lowestKilowatts) {
			lowestKilowatts, isFound = output, true
		}
	}
	return lowestKilowatts, isFound
}
