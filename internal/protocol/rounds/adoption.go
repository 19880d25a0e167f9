package rounds

import (
	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// A slot must continue the newest vote that a quorum reports, because that vote can have been chosen and applied. It can
// also be a minority's, which recovery would miss, and then the output would be a setpoint that no slot has decided. So before
// an output inherits such a setpoint, a quorum stores the vote, and recovery waits until a later slot is timely.

// inheritsUndecidedSetpoint reports whether the output of value, or a later one, can stem from a setpoint of base that is not known to be decided.
func (c *Coordinator) inheritsUndecidedSetpoint(slot model.Slot, base consensus.Predecessor, value model.Value) bool {
	setpoint := base.Value.Proposal
	if !setpoint.Present || base.Ballot == consensus.DecidedBallot {
		return false
	}
	// A new setpoint replaces that of base, unless that had set the output and still keeps it up.
	if value.Present && (value.Output.Kilowatts == value.Kilowatts || base.Value.Output.Kilowatts != setpoint.Kilowatts) {
		return false
	}
	if decided := c.decisions.GetPredecessor(slot).Value; decided.Present && decided.Kilowatts == setpoint.Kilowatts {
		return false
	}
	stored, _ := c.decisions.History.GetDecision(base.Slot)
	return stored.Proposal != setpoint
}

// awaitPredecessor reports whether a quorum may soon report base: by promises that are under way, or in the next round after adopting it.
// If not, the rounds of its slot are still running. They can take long, so the caller decides this slot without an output state.
func (c *Coordinator) awaitPredecessor(slot model.Slot, state *coordinatorSlot, base consensus.Predecessor) bool {
	timing := c.schedule.GetTiming()
	if c.hasRounds(base.Slot) {
		quietAt := state.lastReportAt + getOfferGrace(timing)
		if c.ctx.Now < quietAt {
			c.SetTimer(timerPropose, slot, quietAt)
		}
		return c.ctx.Now < quietAt
	}
	if state.adoptionRound < state.round {
		state.adoptionRound = state.round
		c.broadcastToAcceptors(slot, state, &wire.Adopt{Vote: base})
	}
	return true
}

// hasRounds reports whether this controller still takes part in the rounds of slot.
func (p *participant) hasRounds(slot model.Slot) bool {
	return p.log.Guard.IsAboveFloor(slot) && p.schedule.RunsRounds(slot)
}

// HandleAdopt stores a copy of a vote of an earlier slot, once the acceptor has left that slot to recovery.
func (a *Acceptor) HandleAdopt(adopt *wire.Adopt) {
	if slot := adopt.Vote.Slot; !a.log.CanVote() || slot >= a.ctx.Slot || a.hasRounds(slot) {
		return
	}
	if vote, isAdopted := a.log.Acceptor.Adopt(adopt.Vote); isAdopted {
		// The next report waits for this write.
		a.log.Persist(0, []model.Vote{vote}, func() {})
	}
}
