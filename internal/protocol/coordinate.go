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

// roundOffers is what a coordinator has collected for its current round. It is
// not kept for the next: a proposal that only this coordinator holds, from a
// sender that died, would divide the coordinators of every round.
type roundOffers struct {
	highestProposal
	completeRelays []model.NodeID
	// hasFirstRoundResult is set if highest includes what a coordinator of round 1 collected.
	hasFirstRoundResult bool
}

func (e *Engine) getCoordination(state *slotState, round int) *coordination {
	if state.work.coordinator == nil {
		state.work.coordinator = &coordination{Coordinator: consensus.NewCoordinator(e.topology.Quorum)}
	}
	work := state.work.coordinator
	if round > work.round {
		work.round, work.roundOffers = round, roundOffers{}
	}
	return work
}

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

// coordinatesPreparedBallot reports whether the previous decision names this controller for round 1.
func (e *Engine) coordinatesPreparedBallot(slot model.Slot) bool {
	members := e.getDecidedRoster(slot - 1)
	return members != nil && slices.Contains(e.topology.GetLayout(slot, members).GetCoordinators(1), e.id)
}

func (e *Engine) startCoordinator(state *slotState) {
	if e.coordinatesPreparedBallot(state.getSlot()) {
		e.getCoordination(state, 1)
		e.tryPropose(state)
	}
}

func (e *Engine) considerDraft(state *slotState, draft *wire.RosterList) {
	if work := e.getCoordination(state, 0); work.draft == nil || draft.Rank > work.draft.Rank {
		work.draft = draft
	}
}

func (e *Engine) handleTopOffer(from model.NodeID, state *slotState, offer *wire.Offer) {
	work := e.getCoordination(state, offer.Round)
	if offer.Round < work.round {
		return
	}
	work.merge(offer.Proposal)
	if offer.Complete && !slices.Contains(work.completeRelays, from) {
		work.completeRelays = append(work.completeRelays, from)
	}
	e.tryPropose(state)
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
	work := e.getCoordination(state, report.Round)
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

// getFreeValue returns what to propose if no vote forces a value, or nil while offers can still arrive.
func (e *Engine) getFreeValue(state *slotState) *model.Value {
	slot, work := state.getSlot(), state.work.coordinator
	members, deadline := e.getRoundRoster(slot), slot.GetStart()+e.timing.Collect
	// In a gathered round 1, the offers queue behind the acceptors' reports.
	if count := min(work.firstRoundReportCount, len(e.topology.Committee)); count > 0 {
		deadline = max(deadline, slot.GetStart()+e.timing.Reoffer+time.Duration(count)*e.timing.Gap)
	}
	if work.round > 1 {
		deadline = e.timing.GetRoundStart(slot, work.round) + e.timing.Reoffer
	}
	deadline += e.getRefusalDelay(slot, work.highest)
	if e.now < deadline && !work.hasFirstRoundResult && !hasHeardFromAll(e.topology.GetLayout(slot-1, members), &e.topology.Tree.Root, work.completeRelays) {
		e.setTimer(timerPropose, slot, deadline)
		return nil
	}
	if work.draft != nil && work.round == 1 {
		members = &work.draft.Roster
	}
	// On a starved host no offer may have arrived. The coordinator's own proposal is then better than a refusal.
	if !work.highest.Present && work.round == 1 {
		return &model.Value{Proposal: state.work.collection.highest, Roster: members.ID}
	}
	return &model.Value{Proposal: work.highest, Roster: members.ID}
}

// getRefusalDelay returns how much longer a coordinator waits for offers while highest is absent.
// Silence right after a slot with proposals is more likely lateness than their end.
func (e *Engine) getRefusalDelay(slot model.Slot, highest model.Proposal) time.Duration {
	if !highest.Present && e.getSlotState(slot-1).record.Present {
		return e.timing.RoundTrip
	}
	return 0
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
	freeValue := e.getFreeValue(state)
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
	if e.topology.ProposeFanOut < len(acceptors) {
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
