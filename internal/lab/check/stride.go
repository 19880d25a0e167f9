package check

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxNeedlessRefusals is twice the 24 slots that the longest stride refuses during the 8 timely instances that end it.
const maxNeedlessRefusals = 48

// checkStrideIsNeeded requires that a cluster whose instances keep meeting model.DecisionDeadline ends its stride.
func (c *Checker) checkStrideIsNeeded(state *slotState) {
	deadline := state.slot.GetStart() + model.DecisionDeadline
	isLate := func(decision decisionTime) bool { return decision.at > deadline }
	switch {
	case state.rounds.isImplied:
		if c.needlessRefusalCount++; c.needlessRefusalCount == maxNeedlessRefusals {
			c.addViolation(newViolation(PromiseRounds, state.slot, listIDs(),
				"a stride has refused %d slots, although each instance between them was decided within %v",
				maxNeedlessRefusals, model.DecisionDeadline))
		}
	case state.hasDisturbance || state.rounds.maxRound == 0 || slices.ContainsFunc(state.rounds.decisions, isLate):
		c.needlessRefusalCount = 0
	}
}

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
	const steadyAckPeriod = 4
	last := max(slot+2, slot-slot%steadyAckPeriod+steadyAckPeriod)
	for c.findSlot(last) != nil && c.findSlot(last).rounds.isImplied {
		last++
	}
	return last
}
