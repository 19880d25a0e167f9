package protocol

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

func (e *Engine) canVote() bool {
	return e.acceptor != nil && e.guard.HasFloor() && e.disk.isUsable(e.instant.Monotonic)
}

// startAcceptor waits for round 1's proposals. Without the previous decision,
// round 1's coordinators are not fixed, so the round needs a gather.
func (e *Engine) startAcceptor(state *slotState) {
	if slot := state.getSlot(); e.acceptor != nil && e.getDecidedRoster(slot-1) == nil {
		e.openCurrentRound(state)
	} else if e.acceptor != nil && !state.isDecided {
		e.setTimer(timerReport, slot, e.timing.GetRoundStart(slot, 2))
	}
}

// openCurrentRound opens the current round, unless a vote has already done so.
func (e *Engine) openCurrentRound(state *slotState) {
	if !e.runsRounds(state) {
		return
	}
	slot := state.getSlot()
	round := e.getCurrentRound(slot)
	if round < consensus.MaxRound-1 {
		e.setTimer(timerReport, slot, e.timing.GetRoundStart(slot, round+1))
	}
	// Under a small budget, the reports of the whole committee would crowd out round 1's offers.
	if round > 1 || slices.Contains(e.getRoundLayout(slot).Acceptors[:e.topology.ProposeFanOut], e.id) {
		e.openRound(state, round)
	}
}

// openRound reports to the coordinators of round.
func (e *Engine) openRound(state *slotState, round int) {
	slot := state.getSlot()
	if !e.canVote() || !e.guard.IsAboveFloor(slot) {
		return
	}
	report := consensus.Report{Round: round}
	if e.mayActIn(slot) {
		vote, ok := e.acceptor.Promise(slot, round)
		if !ok {
			return
		}
		report = buildPromise(vote)
	}
	e.persist(slot, nil, func() {
		// After a slow sync, the round can be over.
		if e.getCurrentRound(slot) <= round {
			e.sendReport(slot, report)
		}
	})
}

func (e *Engine) handlePropose(from model.NodeID, state *slotState, propose *wire.Propose) {
	slot := state.getSlot()
	// A coordinator proposes only below a horizon that a quorum has stored.
	e.guard.RaiseHorizon(slot)
	if !e.canVote() || !e.mayActIn(slot) {
		return
	}
	state.observeHops(propose.Hops)
	if vote, ok := e.acceptor.HandleProposal(slot, from, propose.Ballot, propose.Value); ok {
		state.work.hasVoted = true
		e.cancelTimer(timerEarlyReport, slot)
		e.extendHistory(slot)
		e.persist(slot+e.timing.HorizonLead, []model.Vote{vote}, func() { e.sendReport(slot, buildPromise(vote)) })
	} else if propose.Ballot == consensus.PreparedBallot && !state.work.hasVoted && !state.isDecided {
		e.awaitMatch(state, propose.Value.Proposal)
	}
}

// awaitMatch ends round 1 early if a proposal stays unmatched after the others
// were due. Round 2 can then still meet the deadline when two coordinators have
// died, because the report passes on the survivor's proposal.
func (e *Engine) awaitMatch(state *slotState, proposal model.Proposal) {
	slot, timing := state.getSlot(), e.timing
	state.work.unmatched.merge(proposal)
	sendIndex := slices.Index(e.getRoundLayout(slot).Acceptors, e.id)
	dueAt := slot.GetStart() + timing.Collect + e.getRefusalDelay(slot, proposal) + timing.Hop + time.Duration(sendIndex)*timing.Gap
	e.setTimer(timerEarlyReport, slot, max(dueAt+timing.Hop/2, e.now+timing.Hop))
}

// buildPromise returns the report of vote to the round that it promises.
func buildPromise(vote model.Vote) consensus.Report {
	return consensus.Report{Round: consensus.GetRound(vote.Promised), Binding: true, Accepted: vote.Accepted, Value: vote.Value}
}

func (e *Engine) sendReport(slot model.Slot, report consensus.Report) {
	if !e.isActive(slot) {
		return
	}
	state, layout := e.loadSlotState(slot), e.getRoundLayout(slot)
	report.Roster = layout.Roster.ID
	message := &wire.Report{Slot: slot, Hops: state.getNextHops(), Report: report}
	if report.Accepted == 0 && report.Round == 2 {
		message.Unmatched = state.work.unmatched.highest
	}
	for _, id := range layout.GetCoordinators(report.Round) {
		// In a small cluster, the late rounds of an old slot reach controllers whose link the current slot
		// needs. If that made it late too, the same collision would repeat in every slot.
		if slot >= e.slot-1 || !e.isBusyRoot(id) {
			e.sendCall(id, e.getClass(slot), message)
		}
	}
}
