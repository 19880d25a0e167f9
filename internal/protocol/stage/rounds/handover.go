package rounds

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// canReportIn reports whether the acceptor takes part in the gathers of slot.
func (a *Acceptor) canReportIn(slot model.Slot) bool {
	if !a.log.CanVoteIn(slot) || !a.log.Guard.IsAboveFloor(slot) || a.log.DefersPromises() {
		return false
	}
	_, hasPredecessor := a.findPredecessor(slot)
	return hasPredecessor || a.slots.Get(slot).vote.Accepted != 0
}

// findPredecessor returns what a promise without a vote reports, or false if the previous committee has not handed its state over.
func (a *Acceptor) findPredecessor(slot model.Slot) (consensus.Predecessor, bool) {
	newest := a.log.GetPredecessor(slot)
	newest.Merge(a.decisions.GetPredecessor(slot))
	newest.Merge(a.slots.Get(slot).unmatched)
	return a.log.ApplyHandover(slot, newest)
}
