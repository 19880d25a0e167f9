package protocol

import (
	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// getCurrentRound returns the round whose window contains the present.
func (e *Engine) getCurrentRound(slot model.Slot) int {
	return min(e.timing.GetRound(slot, e.now), consensus.MaxRound-1)
}

// runsRounds reports whether a slot gets further rounds. While the cluster is
// stalled only the newest slots do, so that open slots cannot fill the budget.
func (e *Engine) runsRounds(state *slotState) bool {
	return !state.isDecided && (!e.isStalled() || state.getSlot() >= e.slot-e.timing.HorizonLead)
}

// mayActIn reports whether the controller may promise, vote or coordinate in
// slot. The check of its own clock makes the clock a second restart guard.
func (e *Engine) mayActIn(slot model.Slot) bool {
	earliest := e.instant.Monotonic + e.survey.frame.GetInterval(e.instant.Monotonic).Low
	return e.guard.Permits(slot) && slot.GetStart() <= min(e.now+e.timing.ClockError, earliest+3*e.timing.ClockError)
}
