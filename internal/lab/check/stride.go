package check

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// checkImpliedSlot requires that a slot which was refused without a round follows one that a round has decided, by less than the longest stride.
func (c *Checker) checkImpliedSlot(state *slotState) {
	first := model.MaxStride.RoundDown(state.slot)
	if !state.rounds.isImplied || !c.isMeasured(first) {
		return
	}
	for earlier := first; earlier < state.slot; earlier++ {
		if c.outcomes.getEntry(earlier).hasDecidingRound {
			return
		}
	}
	c.addViolation(newViolation(PromiseRounds, state.slot, listIDs(),
		"the slot was refused without a round, but no round has decided a slot since the last multiple of %d", model.MaxStrideSlots))
}

// getLastSummingSlot returns the last slot whose acknowledgements can sum the counts of slot.
func (c *Checker) getLastSummingSlot(slot model.Slot) model.Slot {
	last := slot + 2
	for c.findSlot(last) != nil && c.findSlot(last).rounds.isImplied {
		last++
	}
	return last
}
