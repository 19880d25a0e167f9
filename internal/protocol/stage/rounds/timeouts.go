package rounds

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// This file decides when an acceptor enters each round. Round numbers count attempts, so a slot that starts late or under
// the backoff skips none. The timeouts count from events that all acceptors observe within about a hop of each other:
// the slot's start, the previous slot's decision, or a timeout of that slot. An early report or a vote moves no timeout.

// roundClock is an acceptor's progress through the rounds of one slot.
type roundClock struct {
	// waitLimit is when round 1 stops waiting for the previous slot, and startedAt when it could begin.
	waitLimit, startedAt time.Duration
	// round is the last round that the acceptor has entered by a report or a vote, or 0. It times out at timeoutAt.
	round     int
	timeoutAt time.Duration
	// hasTimedOut is set once a round after the first has timed out.
	hasTimedOut bool
	// secondRoundPromiseCount counts the promises of round 2 that have arrived before the acceptor entered any round.
	secondRoundPromiseCount int
}

// StartSlot schedules the first report of the new slot.
func (a *Acceptor) StartSlot() {
	a.slots.Retain(a.schedule.IsActive)
	a.startInstance(a.ctx.Slot)
}

func (a *Acceptor) startInstance(slot model.Slot) {
	if a.log.Terms.Find(slot).IsAcceptor(a.ctx.ID) && a.schedule.RunsRounds(slot) {
		a.slots.Get(slot).waitLimit = a.getWaitLimit(slot)
		a.SetTimer(timerRound, slot, a.ctx.Now)
	}
}

// getWaitLimit bounds the lag of slots that wait for each other, and the differences between the acceptors' timeouts that they pass on.
// Slow links cannot carry a gather beside such a backlog, so there it is skipped as a whole, once none of its slots has had a round.
func (a *Acceptor) getWaitLimit(slot model.Slot) time.Duration {
	if stride := a.decisions.GetStride(slot); stride > model.Stride1 {
		return (slot + 2*stride.CountSlots()).GetStart()
	}
	switch endsBacklog, isStretched := slot%timeconst.StaleSlots == 0, a.schedule.Backoff.StretchesRounds(); {
	case !isStretched && endsBacklog:
		firstRound := a.schedule.GetRoundEnd(slot, 1) - slot.GetStart()
		if timing := a.schedule.GetTiming(); timing.AlwaysGathers {
			firstRound = timing.Announce
		}
		// The slot's own round must fit before the next slot's limit. With all slots at one limit, each promise would make the previous slot's votes late.
		return min(slot.GetStart()+firstRound, (slot+timeconst.StaleSlots).GetStart()-firstRound)
	case !isStretched:
		return (slot + timeconst.StaleSlots - 1).GetStart()
	case !endsBacklog:
		return model.Never
	}
	for earlier := slot - 1; earlier > slot-timeconst.StaleSlots; earlier-- {
		if !a.awaitsFirstReport(earlier) {
			return model.Never
		}
	}
	return 0
}

// isRunning reports whether the acceptor has started the rounds of slot, and they are neither decided nor abandoned.
func (a *Acceptor) isRunning(slot model.Slot) bool {
	return a.HasTimer(timerRound, slot) && a.schedule.RunsRounds(slot)
}

func (a *Acceptor) awaitsFirstReport(slot model.Slot) bool {
	return a.isRunning(slot) && a.slots.Get(slot).round == 0
}

// replanFirstReport must follow each event of the previous slot that can bring the result of planFirstReport forward.
func (a *Acceptor) replanFirstReport(slot model.Slot) {
	if a.awaitsFirstReport(slot) {
		a.SetTimer(timerRound, slot, a.ctx.Now)
	}
}

// planFirstReport returns the round that the acceptor opens at dueAt, unless it has voted by then. The previous decision fixes the
// coordinators of the prepared ballot. Without it, round 1 needs a gather, whose promises make the outstanding votes for the previous
// slot late, and refuse the prepared ballot that would follow them. So the gather waits until a round of the previous slot has failed.
func (a *Acceptor) planFirstReport(slot model.Slot, state *acceptorSlot) (round int, dueAt time.Duration) {
	timing, previous := a.schedule.GetTiming(), a.slots.Get(a.decisions.GetPreviousInstance(slot))
	// After a vote in the previous slot, its decision is at most a round trip away, which no gather can beat.
	waitLimit := state.waitLimit
	switch {
	case previous.vote.Accepted == consensus.PreparedBallot:
		waitLimit = max(waitLimit, previous.firstProposalAt+2*timing.VoteHop+timing.Spread)
	case previous.vote.Accepted != 0:
		waitLimit = max(waitLimit, previous.votedAt+2*timing.VoteHop+timing.Spread)
	case previous.round == 2:
		// Acceptors on faster links can have voted already. They would accept the prepared ballot that this one's promise refuses.
		waitLimit = max(waitLimit, previous.timeoutAt)
	}
	isPreviousPending := a.ctx.Now < waitLimit && !a.schedule.IsStalled() && a.isRunning(slot-1) && !previous.hasTimedOut
	// A stall, the backoff or the previous committee's handover can end a wait without an event of the previous slot.
	recheckAt := (model.GetSlot(a.ctx.Now) + 1).GetStart()
	switch _, hasPredecessor := a.findPredecessor(slot); {
	case !hasPredecessor || !a.schedule.MayGather(slot):
		return 1, recheckAt
	case timing.AlwaysGathers && (!isPreviousPending || previous.vote.Accepted != 0):
		previousVote := timing.VoteHop + time.Duration(timing.GatherFanOut)*timing.Core.SerializationDelay + timeconst.SkewAllowance - model.SlotDuration
		return 1, slot.GetStart() + timing.Collect + max(-timing.Gather, previousVote)
	case isPreviousPending:
		dueAt = min(waitLimit, recheckAt)
		if timing.AlwaysGathers && previous.round == 1 {
			// The vote is due long before the timeout of round 1, which allows for the broadcast of the decision too.
			dueAt = min(dueAt, previous.startedAt+a.getRoundLength())
		}
		return 1, dueAt
	case a.expectsPreparedBallot(slot):
		return 2, a.getPreparedBallotEnd(slot)
	default:
		return 1, 0
	}
}

// getPreparedBallotEnd returns when an acceptor without a vote stops waiting for the prepared ballot.
func (a *Acceptor) getPreparedBallotEnd(slot model.Slot) time.Duration {
	timing, end := a.schedule.GetTiming(), a.getFirstTimeout(slot, a.decisions.Load(slot-1).Record.DecidedAt)
	// A tight budget has room only for the addressees' reports, so the others wait until the decision is overdue.
	if timing.Core.HasTightBudget() && !slices.Contains(a.schedule.GetRoles(slot).ListAddressees(false), a.ctx.ID) {
		end = max(end, slot.GetStart()+timing.CollectLimit+timing.VoteTime+timing.Spread)
	}
	// A proposal at CollectLimit takes the rest of the window, and the clocks of both ends can be off.
	return end + 2*timeconst.SkewAllowance
}

// expectsPreparedBallot reports whether the previous decision allows that ballot. A roster that this acceptor
// lacks has probably reached the coordinators, unless the slot before lacks its roster too.
func (a *Acceptor) expectsPreparedBallot(slot model.Slot) bool {
	previous := a.decisions.FindDirectPredecessor(slot)
	if previous == nil || a.schedule.GetTiming().AlwaysGathers {
		return false
	}
	return a.findPreparedCoordinators(slot) != nil || previous.Roster == nil && a.decisions.GetDecidedRoster(previous.GetSlot()-1) != nil
}

// getRoundLength returns the time between two timeouts. It leaves a gathered ballot its time if the acceptors enter the round a round trip apart.
func (p *participant) getRoundLength() time.Duration {
	timing := p.schedule.GetTiming()
	stretched := max(p.schedule.Backoff.StretchRoundTimeout(timing.Round), timing.Round+p.schedule.GetRoundSizeDelay())
	return max(stretched, timing.Round*4/5+2*timing.VoteHop) + 2*p.schedule.GetUnscheduledDelay()
}

// getFirstTimeout returns the end of round 1 if that could begin at startedAt. It allows for a gathered ballot, and for a prepared
// one whose coordinators are the last to get the previous decision and whose own decision reaches this acceptor last.
func (p *participant) getFirstTimeout(slot model.Slot, startedAt time.Duration) time.Duration {
	timing := p.schedule.GetTiming()
	preparedTime := timing.Announce - timing.Collect + 2*timing.Spread + timing.RoundTrip
	return max(p.schedule.GetRoundEnd(slot, 1), startedAt+max(p.getRoundLength(), preparedTime))
}

func (a *Acceptor) startNextRound(slot model.Slot, state *acceptorSlot) {
	if state.round > 0 {
		// Acceptors that saw an unmatched proposal have no timeout of round 1.
		if state.round > 1 {
			state.hasTimedOut = true
			a.replanFirstReport(a.decisions.GetNextInstance(slot))
		}
		if state.round < consensus.MaxRound-2 {
			a.openRound(slot, state.round+1)
		}
	} else if round, dueAt := a.planFirstReport(slot, state); a.ctx.Now < dueAt {
		a.SetTimer(timerRound, slot, dueAt)
	} else {
		a.openRound(slot, round)
	}
}

// enterRound sets the timeout of round.
func (a *Acceptor) enterRound(slot model.Slot, state *acceptorSlot, round int) {
	if round < max(state.round, 1) {
		panic(fmt.Sprintf("rounds: slot=%d round=%d, expected at least 1 and at least the current round %d", slot, round, state.round))
	}
	timing := a.schedule.GetTiming()
	if state.round == 0 {
		state.startedAt = a.ctx.Now
		if round > 1 && a.expectsPreparedBallot(slot) {
			state.startedAt = a.decisions.Load(slot - 1).Record.DecidedAt
		}
		state.round, state.timeoutAt = 1, a.getFirstTimeout(slot, state.startedAt)
	}
	state.timeoutAt += time.Duration(round-state.round) * a.getRoundLength()
	state.round, state.isUnbound = round, false
	// The round takes far longer than the timing says, so it lasts until the next slot that gathers.
	if a.schedule.IsStalledOnNarrowLinks() {
		state.timeoutAt = max(state.timeoutAt, (slot + timeconst.StaleSlots).GetStart())
	}
	// After a pause, the reports of the rounds that it has covered are spaced out.
	a.SetTimer(timerRound, slot, max(state.timeoutAt, a.ctx.Now+timing.Gather))
}

// ObserveReport joins the round that another acceptor has opened, if this one still waits for the previous slot or is in an earlier round.
// The sender refuses all earlier ballots, so acceptors that kept to their own timeouts could leave every ballot short of a quorum.
func (a *Acceptor) ObserveReport(report *wire.Report) {
	slot, state := report.Slot, a.slots.Get(report.Slot)
	isVote := report.Accepted != 0 && consensus.GetRound(report.Accepted) == report.Round-1
	if isVote || !report.Binding || !a.isRunning(slot) {
		return
	}
	// One lost proposal makes an acceptor open round 2 early, so a single such promise is no reason to give up the prepared ballot.
	isBehind := report.Round > max(state.round, 2)
	if state.round == 0 {
		round, _ := a.planFirstReport(slot, state)
		if report.Round == 2 {
			state.secondRoundPromiseCount++
		}
		isBehind = report.Round > round || report.Round == 2 && state.secondRoundPromiseCount > 1 || round == 1 && !a.schedule.GetTiming().AlwaysGathers
	} else if isBehind {
		// The sender's timeout replaces this acceptor's.
		state.round, state.timeoutAt = report.Round-1, a.ctx.Now
	}
	if isBehind {
		a.openRound(slot, report.Round)
	}
}

// FinishSlot stops the rounds of a slot that is decided.
func (a *Acceptor) FinishSlot(slot model.Slot) {
	a.CancelSlotTimers(slot)
	// On long links, a shorter stride makes instances of slots that have already begun.
	previous := a.decisions.GetStride(slot)
	for later := slot + 1; later <= a.ctx.Slot && a.decisions.GetStride(later) < previous; later++ {
		if previous.RoundDown(later) != later && !a.HasTimer(timerRound, later) {
			a.startInstance(later)
		}
	}
	a.replanFirstReport(a.decisions.GetNextInstance(slot))
}
