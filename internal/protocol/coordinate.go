package protocol

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// coordination is a controller's state as a coordinator of one slot.
type coordination struct {
	*consensus.Coordinator
	// round is the highest round that this controller was asked to coordinate.
	round, proposedRound, horizonRound int
	firstRoundReportCount              int
	lastReportAt                       time.Duration
	draft                              *wire.RosterList
	roundOffers
}

// enterCoordinatorRound returns the coordinator's state. A higher round discards the offers of the last.
func (e *Engine) enterCoordinatorRound(state *slotState, round int) *coordination {
	if state.work.coordinator == nil {
		state.work.coordinator = &coordination{Coordinator: consensus.NewCoordinator(e.topology.Quorums.Majority)}
	}
	work := state.work.coordinator
	if round > work.round {
		work.round, work.roundOffers = round, roundOffers{}
	}
	return work
}

// coordinatesPreparedBallot reports whether the previous decision names this controller for round 1.
func (e *Engine) coordinatesPreparedBallot(slot model.Slot) bool {
	members := e.getDecidedRoster(slot - 1)
	return members != nil && slices.Contains(e.topology.GetLayout(slot, members).GetCoordinators(1), e.id)
}

func (e *Engine) startCoordinator(state *slotState) {
	if e.coordinatesPreparedBallot(state.getSlot()) {
		e.enterCoordinatorRound(state, 1)
		e.tryPropose(state)
	}
}

func (e *Engine) handleReport(from model.NodeID, state *slotState, report *wire.Report) {
	slot := state.getSlot()
	if state.isDecided {
		// A report for a later round than the deciding one comes from an acceptor that missed the decision.
		if report.Round > int(state.record.Round) {
			e.sendReply(from, e.getClass(slot), e.buildDecide(state))
		}
		return
	}
	state.observeHops(report.Hops)
	work := e.enterCoordinatorRound(state, report.Round)
	work.HandleReport(from, report.Report)
	work.lastReportAt = e.now
	if report.Round == 1 {
		work.firstRoundReportCount++
	}
	if report.Unmatched.Present && report.Round == work.round {
		work.merge(report.Unmatched)
		work.hasFirstRoundResult = true
	}
	if value, isChosen := work.GetChosen(); isChosen {
		e.announceDecision(state, value, report.Round)
		return
	}
	if work.HasHorizon() {
		e.guard.RaiseHorizon(slot)
		e.tryPropose(state)
	}
	// An acceptor that names other coordinators has probably missed a roster, and would split the next round too.
	if source := e.findRoundSource(slot); source != nil && source.roster.ID != report.Roster {
		e.sendReply(from, e.getClass(source.getSlot()), e.buildDecide(source))
	}
	if !report.Binding {
		e.setTimer(timerHorizon, slot, e.timing.GetRoundStart(slot, report.Round)+e.timing.Gather+e.timing.Hop/2)
	}
}

// getGatherEnd returns until when a coordinator that has a quorum waits for further reports.
func (e *Engine) getGatherEnd(state *slotState) time.Duration {
	switch work := state.work.coordinator; {
	case work.round > 2:
		// Coordinators that act on different quorums can see different votes, and waste the round.
		return e.timing.GetRoundStart(state.getSlot(), work.round) + e.timing.Gather
	case work.IsVoteLeading():
		// A proposal would occupy the link just when the next vote allows the decision.
		return work.lastReportAt + e.timing.Hop/2
	default:
		return 0
	}
}

// tryPropose sends the round's one proposal as soon as it is allowed.
func (e *Engine) tryPropose(state *slotState) {
	slot, work := state.getSlot(), state.work.coordinator
	if state.isDecided || work.proposedRound == work.round || work.round >= consensus.MaxRound {
		return
	}
	freeValue := e.selectValueOrWait(state)
	if !e.mayActIn(slot) {
		return
	}
	if readyAt := e.getGatherEnd(state); e.now < readyAt {
		e.setTimer(timerPropose, slot, readyAt)
		return
	}
	ballot := consensus.GetGatheredBallot(work.round)
	value, isReady := work.Propose(work.round, freeValue)
	// After round 1's window, as after a pause, the acceptors have promised a later round.
	if !isReady && freeValue != nil && e.getCurrentRound(slot) == 1 && e.coordinatesPreparedBallot(slot) && work.ProposePrepared() {
		ballot, value, isReady = consensus.PreparedBallot, *freeValue, true
	}
	if !isReady {
		return
	}
	work.proposedRound = consensus.GetRound(ballot)
	e.cancelTimer(timerPropose, slot)
	e.repeatDraft(state, value.Roster)
	e.broadcastToAcceptors(state, &wire.Propose{Slot: slot, Hops: state.getNextHops(), Ballot: ballot, Value: value})
	e.recordTurn(slot, work.proposedRound)
}

// announceHorizon lets acceptors that know no recent decision give binding promises in the next round.
func (e *Engine) announceHorizon(state *slotState) {
	if work := state.work.coordinator; work.HasHorizon() && max(work.proposedRound, work.horizonRound) < work.round {
		work.horizonRound = work.round
		e.broadcastToAcceptors(state, &wire.Horizon{Slot: state.getSlot()})
	}
}

// broadcastToAcceptors addresses as many acceptors as the budget allows. If that
// is not all of them, those that have reported come first: the others may be down.
func (e *Engine) broadcastToAcceptors(state *slotState, message wire.Message) {
	slot, hasReported := state.getSlot(), state.work.coordinator.HasReported
	acceptors := e.getRoundLayout(slot).Acceptors
	if min(e.topology.ProposeFanOut, e.transport.governor.GetRemaining(e.getClass(slot))) < len(acceptors) {
		reporters := slices.DeleteFunc(slices.Clone(acceptors), func(id model.NodeID) bool { return !hasReported(id) })
		acceptors = append(reporters, slices.DeleteFunc(slices.Clone(acceptors), hasReported)...)
	}
	e.sendToAll(acceptors[:e.topology.ProposeFanOut], e.getClass(slot), message)
}

func (e *Engine) recordTurn(slot model.Slot, round int) {
	layout := e.getRoundLayout(slot)
	if index := slices.Index(layout.GetCoordinators(round), e.id); index >= 0 {
		e.output.Turns = append(e.output.Turns, Turn{Slot: slot, Round: round, Ordinal: layout.GetFirstOrdinal(round) + index})
	}
}
