package rounds

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// A slot must continue the newest vote that a quorum reports, because that vote can have been chosen and applied. It can
// also be a minority's, which recovery would miss, and then the output would be a setpoint that no slot has decided. So before
// an output inherits such a setpoint, the acceptors adopt the vote, and recovery waits until a later slot is timely.

// adoption holds the last rounds in which the coordinator has asked the acceptors to copy the predecessor, and to accept it.
type adoption struct{ copyRequestRound, acceptRequestRound int }

// resolveAppliedOutput returns base, or the state that follows from it if a later slot has been applied.
func resolveAppliedOutput(base consensus.Predecessor) consensus.Predecessor {
	if base.Applied.Slot == 0 {
		return base
	}
	output := shedding.RecoverState(shedding.Base{Slot: base.Slot, Value: base.Value}, base.Applied.Slot, base.Applied.Kilowatts)
	value := model.Value{Output: output, Epoch: base.Value.Epoch}
	// Any change of the transitions since base would have written a newer checkpoint on the controller that has applied the output.
	if roster.ParseID(base.Value.Roster).HasTransitions {
		value.Roster = base.Value.Roster
	}
	return consensus.Predecessor{Slot: base.Applied.Slot, Value: value}
}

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
	if repeatsSetpoint(base, c.decisions.GetPredecessor(slot)) {
		return false
	}
	stored, _ := c.decisions.History.GetDecision(base.Slot)
	return stored.Proposal != setpoint
}

// repeatsSetpoint reports whether vote has the setpoint of decided, and no newer command. A release or an order ends the setpoint of decided.
func repeatsSetpoint(vote, decided consensus.Predecessor) bool {
	if !decided.Value.Present || decided.Value.Kilowatts != vote.Value.Kilowatts {
		return false
	}
	voteState, decidedState := shedding.DecodeState(vote.Slot, vote.Value), shedding.DecodeState(decided.Slot, decided.Value)
	return decidedState.RetainsSetpoint() && voteState.GetLastCommandSlot() <= decidedState.GetLastCommandSlot()
}

// getLastPromiseTime returns until when further promises of the current round can arrive.
func (c *Coordinator) getLastPromiseTime(state *coordinatorSlot) time.Duration {
	return state.lastReportAt + getOfferGrace(c.schedule.GetTiming())
}

// isAdoptionComplete reports whether the predecessor is chosen, or else is on a quorum while too few acceptors answer to choose it.
func (c *Coordinator) isAdoptionComplete(state *coordinatorSlot) bool {
	stage := state.GetAdoptionStage(state.term.Quorums, state.round)
	return stage == consensus.AdoptionIsChosen || stage == consensus.AdoptionHasCopies && c.ctx.Now >= c.getLastPromiseTime(state)
}

// awaitPredecessor advances the adoption of base, and reports whether that may soon be complete. If not, its slot has
// decided otherwise, or its rounds are still running. They can take long, so the caller decides this slot without an output state.
func (c *Coordinator) awaitPredecessor(slot model.Slot, state *coordinatorSlot, base consensus.Predecessor) bool {
	isPrepared := state.GetAdoptionStage(state.term.Quorums, state.round) == consensus.AdoptionIsPrepared
	switch quietAt := c.getLastPromiseTime(state); {
	case c.isOverruled(base):
		return false
	case !isPrepared && c.ctx.Now < quietAt:
		c.SetTimer(timerPropose, slot, quietAt)
	case c.hasRounds(base.Slot):
		return false
	case isPrepared && state.acceptRequestRound < state.round:
		state.acceptRequestRound, base.Ballot = state.round, consensus.GetAdoptionBallot(slot, state.round)
		c.broadcastToAcceptors(slot, state, &wire.Adopt{Vote: base})
	case !isPrepared && state.copyRequestRound < state.round:
		state.copyRequestRound = state.round
		c.broadcastToAcceptors(slot, state, &wire.Adopt{Vote: base})
	}
	return true
}

// isOverruled reports whether the history holds another setpoint for the slot of vote.
func (p *participant) isOverruled(vote consensus.Predecessor) bool {
	stored, isStored := p.decisions.History.GetDecision(vote.Slot)
	return isStored && vote.IsOverruled(vote.Slot, stored.Proposal)
}

// hasRounds reports whether this controller still takes part in the rounds of slot.
func (p *participant) hasRounds(slot model.Slot) bool {
	return p.log.Guard.IsAboveFloor(slot) && p.schedule.RunsRounds(slot)
}

// describeHolding returns the Holding of a promise that reports predecessor.
func (a *Acceptor) describeHolding(predecessor consensus.Predecessor) (holding consensus.Holding) {
	if predecessor.Slot != 0 && predecessor.Ballot != consensus.DecidedBallot {
		holding = a.log.Acceptor.DescribeHolding(predecessor)
		holding.Integrity = a.log.DescribeVotes(predecessor.Slot, predecessor.Slot).GetIntegrity(predecessor.Slot)
	}
	return holding
}

// HandleAdopt stores a vote of an earlier slot, once the acceptor has left that slot to recovery.
func (a *Acceptor) HandleAdopt(adopt *wire.Adopt) {
	if slot := adopt.Vote.Slot; !a.log.CanVote() || slot >= a.ctx.Slot || a.hasRounds(slot) || a.isOverruled(adopt.Vote) {
		return
	}
	// An earlier process can have promised any round of the slots up to the floor.
	mayAccept := adopt.Vote.Ballot > consensus.GetAdoptionBallot(a.log.Guard.GetFloor(), consensus.MaxRound)
	if vote, hasChanged := a.log.Acceptor.Adopt(adopt.Vote, mayAccept); hasChanged {
		// The next report waits for this write.
		a.log.Persist(0, []model.Vote{vote}, func() {})
	}
}
