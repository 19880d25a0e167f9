package protocol

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// This file reads from the decided slots whether a request has taken effect.

// CheckOneSlotProposal returns nil if the output of slot takes a proposal of kilowatts into account, and this controller has shown it.
// Unless isFinal, the controller lacks the decision of slot, or has not applied that or a later one.
func (e *Engine) CheckOneSlotProposal(slot model.Slot, kilowatts uint32) (isFinal bool, err error) {
	entry := e.decisions.FindDecided(slot)
	if entry == nil {
		return false, fmt.Errorf("the decision of slot=%d has not arrived", slot)
	}
	if !entry.HasValue() || !entry.Value.Output.Present {
		return true, fmt.Errorf("slot=%d was closed without an output that this controller has received; propose again, or for several slots", slot)
	}
	state := e.decisions.States.DecodeState(slot, entry.Value)
	if err := state.CheckProposal(kilowatts); err != nil || kilowatts == 0 {
		return true, err
	}
	requiredKilowatts := entry.Value.Output.Kilowatts
	if !e.GetConfiguration().Cluster.Policy.IsOrderAdditive {
		requiredKilowatts = min(requiredKilowatts, kilowatts)
	}
	switch {
	case e.findHighestOutputSince(slot) >= requiredKilowatts:
		return true, nil
	case e.actuation.GetLastOutput().Slot < slot:
		return false, fmt.Errorf("slot=%d is decided with the proposal, and this controller has not applied it", slot)
	default:
		return true, fmt.Errorf("slot=%d was decided with the proposal, and a later slot has superseded it before this controller applied it", slot)
	}
}

// findHighestOutputSince includes the output that was shown before slot, because a slot that leaves it as it is can be skipped.
func (e *Engine) findHighestOutputSince(slot model.Slot) uint32 {
	output := e.actuation.GetLastOutput()
	highestKilowatts := output.Kilowatts
	// A fall can still be applied before slot.
	for earlier := slot - 1; earlier > output.Slot && e.decisions.IsInWindow(earlier); earlier-- {
		if entry := e.decisions.FindDecided(earlier); entry != nil && entry.Record.HasOutput {
			highestKilowatts = min(highestKilowatts, entry.Record.OutputKilowatts)
		}
	}
	for applied, earlier := output.Slot, output.Slot-1; applied >= slot && e.decisions.IsInWindow(earlier); earlier-- {
		if entry := e.decisions.FindDecided(earlier); entry != nil && entry.Record.AppliedAt != 0 {
			applied, highestKilowatts = earlier, max(highestKilowatts, entry.Record.OutputKilowatts)
		}
	}
	return highestKilowatts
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
