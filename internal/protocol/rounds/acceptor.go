package rounds

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/step"
	"github.com/mistral-grid/gridpact/internal/protocol/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	timerGather step.TimerKind = iota
	timerRound
	timerUnmatched
	timerPromise
	timerPair
)

type acceptorSlot struct {
	// unmatched is the best proposal of the prepared ballot that arrived before a vote. The wait for a match ends at unmatchedAt.
	unmatched   consensus.Predecessor
	unmatchedAt time.Duration
	// vote is the report of the last vote. Its Accepted is 0 without one.
	vote consensus.Report
	// isRunning is set if the acceptor has scheduled the slot's rounds.
	isSteady, isRunning bool
	// isPaired is set while the report of vote is left to a pair.
	isPaired bool
	// isHeld is set once getHoldEnd has deferred a promise.
	isHeld bool
	// unboundRound is the round of the last report if that was no promise, or else 0.
	unboundRound int
	// firstBoundAt and lastBoundAt are when the acceptor first and last promised or voted, and firstProposalAt when it first saw a proposal, or 0.
	firstBoundAt, lastBoundAt, firstProposalAt time.Duration
}

// Acceptor is a committee member's part in the rounds. Outside the committee it does nothing.
type Acceptor struct {
	participant
	slots step.SlotStates[acceptorSlot]
}

// NewAcceptor returns the acceptor whose votes are in log.
func NewAcceptor(ctx *step.Context, slotSchedule *schedule.Schedule, log *votelog.Log, frame *clock.Frame) *Acceptor {
	return &Acceptor{participant: participant{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, log: log, frame: frame}}
}

func (s *acceptorSlot) recordBinding(now time.Duration) {
	s.firstBoundAt, s.lastBoundAt = cmp.Or(s.firstBoundAt, now), now
}

// StartSlot waits for round 1's proposals. Without the previous decision, round 1's coordinators are not fixed, so the round needs a gather.
func (a *Acceptor) StartSlot() {
	slot, timing := a.ctx.Slot, a.schedule.GetTiming()
	if a.slots.Retain(a.schedule.IsActive); a.log.Acceptor == nil || !a.schedule.RunsRounds(slot) {
		return
	}
	a.slots.Get(slot).isRunning = true
	if a.SetTimer(timerRound, slot, a.schedule.GetRoundEnd(slot, 1)); timing.AlwaysGathers {
		// A promise before the vote for the previous slot would make that vote late.
		previousVote := timing.VoteHop + time.Duration(timing.GatherFanOut)*timing.Core.SerializationDelay + overlay.SkewAllowance - model.SlotDuration
		a.SetTimer(timerGather, slot, slot.GetStart()+timing.Collect+max(-timing.Gather, previousVote))
	} else if a.findPreparedCoordinators(slot) == nil {
		a.SetTimer(timerGather, slot, a.ctx.Now)
	}
}

// getHoldEnd returns until when the acceptor makes no promise for slot, to give the prepared ballot its chance. That ballot
// follows the previous decision, which may be late. A promise would supersede that decision and make this slot as late.
func (a *Acceptor) getHoldEnd(slot model.Slot) time.Duration {
	timing, state, previous := a.schedule.GetTiming(), a.slots.Get(slot), a.slots.Get(slot-1)
	attemptTime := a.ctx.Backoff.StretchRoundTimeout(timing.Round*4/5 + timing.Spread + timing.Hop)
	switch decided := a.decisions.FindDecided(slot - 1); {
	case a.schedule.IsStalled() || state.firstBoundAt != 0 || timing.AlwaysGathers && (decided != nil || previous.vote.Accepted != 0):
		return 0
	case timing.AlwaysGathers:
		// A promise would make the outstanding vote for the previous slot late.
		return min(a.ctx.Now+overlay.SkewAllowance, previous.firstBoundAt+timing.Round)
	case decided != nil && a.findPreparedCoordinators(slot) != nil:
		return decided.Record.DecidedAt + a.ctx.Backoff.StretchRoundTimeout(timing.Announce-timing.Collect+2*timing.Spread+timing.RoundTrip)
	case decided != nil:
		return decided.Record.DecidedAt + a.ctx.Backoff.StretchRoundTimeout(2*timing.Spread+2*timing.RoundTrip)
	case previous.firstBoundAt != 0:
		// After a gather, the proposal can have waited for the offers, and it need not address this acceptor.
		announceAt := max((slot-1).GetStart()+timing.Announce, previous.firstProposalAt+timing.Gather)
		return max(previous.firstBoundAt+attemptTime, announceAt+timing.Spread+timing.Hop)
	case !previous.isRunning:
		return 0
	default:
		// The previous slot is held too.
		return min(a.ctx.Now+timing.RoundTrip, slot.GetStart()+3*(attemptTime-model.SlotDuration/2))
	}
}

// ObserveReport ends the hold if report is a promise without a vote. Its sender refuses the prepared ballot, so
// acceptors that kept waiting for that ballot could leave both it and the gathered ones short of a quorum.
func (a *Acceptor) ObserveReport(report *wire.Report) {
	state := a.slots.Find(report.Slot)
	if state != nil && state.isHeld && state.firstBoundAt == 0 && report.Binding && report.Accepted == 0 && a.schedule.RunsRounds(report.Slot) {
		round := max(report.Round, a.getCurrentRound(report.Slot))
		state.isHeld = false
		a.SetTimer(timerRound, report.Slot, a.schedule.GetRoundEnd(report.Slot, round))
		a.openRound(report.Slot, round)
	}
}

// FinishSlot stops the rounds of a slot that is decided.
func (a *Acceptor) FinishSlot(slot model.Slot) { a.CancelSlotTimers(slot) }

// HandleTimer runs a timer that is due.
func (a *Acceptor) HandleTimer(timer step.Timer) {
	if !a.schedule.RunsRounds(timer.Slot) {
		return
	}
	if holdEnd := a.getHoldEnd(timer.Slot); (timer.Kind == timerGather || timer.Kind == timerRound) && a.ctx.Now < holdEnd {
		a.slots.Get(timer.Slot).isHeld = true
		a.SetTimer(timer.Kind, timer.Slot, holdEnd)
		return
	}
	switch timer.Kind {
	case timerGather:
		a.openFirstRound(timer.Slot)
	case timerRound:
		a.startCurrentRound(timer.Slot)
	case timerPair:
		a.reportAlone(timer.Slot)
	case timerUnmatched:
		a.sendToPartner(timer.Slot, wire.PairUnmatched, a.slots.Get(timer.Slot).unmatched.Value)
		a.openRound(timer.Slot, 2)
	case timerPromise:
		// Close to the next round, that round's report is the promise.
		if round := a.slots.Get(timer.Slot).unboundRound; a.mayActIn(timer.Slot) && a.ctx.Now+a.schedule.GetTiming().Gather < a.schedule.GetRoundEnd(timer.Slot, round) && round != 0 {
			a.openRound(timer.Slot, round)
		}
	}
}

func (a *Acceptor) openFirstRound(slot model.Slot) {
	timing := a.schedule.GetTiming()
	// Under a small budget, the reports of the whole committee would crowd out round 1's offers.
	if (timing.AlwaysGathers || a.findPreparedCoordinators(slot) == nil) && a.getCurrentRound(slot) == 1 &&
		slices.Contains(a.schedule.GetRoles(slot).GetAcceptors()[:timing.GatherFanOut], a.ctx.ID) {
		a.openRound(slot, 1)
	}
}

func (a *Acceptor) startCurrentRound(slot model.Slot) {
	round, state := a.getCurrentRound(slot), a.slots.Get(slot)
	if end := a.schedule.GetRoundEnd(slot, round); end > a.ctx.Now {
		a.SetTimer(timerRound, slot, end)
	}
	timing := a.schedule.GetTiming()
	// An attempt that began late in its window gets the time that it needs.
	if state.vote.Round < round && a.ctx.Now >= state.lastBoundAt+timing.Gather {
		a.openRound(slot, round)
	} else if a.log.CanVote() && round == 2 && state.vote.Round == 2 && a.ctx.Now >= state.lastBoundAt+a.ctx.Backoff.StretchRoundTimeout(timing.Spread+timing.RoundTrip) {
		a.repeatVote(slot, state)
	}
}

// repeatVote reports a vote of round 1 to round 3's coordinators, because the heads may all be dead. After a late proposal, it
// first waits for the heads' decision, which the repeated votes would delay on the receivers' links.
func (a *Acceptor) repeatVote(slot model.Slot, state *acceptorSlot) {
	timing := a.schedule.GetTiming()
	if dueAt := state.firstProposalAt + timing.VoteTime + timing.Spread + timing.Hop; a.ctx.Now < dueAt && dueAt < a.schedule.GetRoundEnd(slot, 2) {
		a.SetTimer(timerRound, slot, dueAt)
		return
	}
	repeated := state.vote
	repeated.Round, repeated.Binding = 3, false
	a.log.Persist(0, nil, func() { a.sendReport(slot, repeated, 0) })
}

// openRound reports to the coordinators of round.
func (a *Acceptor) openRound(slot model.Slot, round int) {
	if !a.log.CanVote() || !a.log.Guard.IsAboveFloor(slot) {
		return
	}
	report := consensus.Report{Round: round}
	if state := a.slots.Get(slot); a.mayActIn(slot) {
		vote, ok := a.log.Acceptor.Promise(slot, round)
		if !ok {
			return
		}
		state.recordBinding(a.ctx.Now)
		report.Binding, report.Accepted, report.Value, report.IsLate = true, vote.Accepted, vote.Value, state.vote.IsLate
		if state.unboundRound = 0; vote.Accepted == 0 {
			report.Predecessor = a.log.GetPredecessor(slot)
			report.Predecessor.Merge(a.decisions.GetPredecessor(slot))
			report.Predecessor.Merge(state.unmatched)
			report.IsUninformed = a.log.IsUninformed(report.Predecessor)
		}
	} else {
		state.unboundRound = round
	}
	a.log.Persist(slot, nil, func() {
		// After a slow sync, the round can be over.
		if a.getCurrentRound(slot) <= round {
			a.sendReport(slot, report, 0)
		}
	})
}

// HandleHorizon takes proof that a quorum has stored the horizon slot. The acceptor's report then becomes a promise. If that waited for the
// next round, slots that are decided later than the horizon reaches would stay that late, and no draft of a roster would be adopted.
func (a *Acceptor) HandleHorizon(slot model.Slot) {
	a.log.ObserveHorizon(slot)
	state, at := a.slots.Find(slot), a.ctx.Now
	// A coordinator's budget may have room for only one report from each acceptor in a slot.
	if timing := a.schedule.GetTiming(); 3*len(a.schedule.Topology.Committee) > timing.Core.Budget {
		at = (a.ctx.Slot + 1).GetStart() + overlay.SkewAllowance
	}
	if state != nil && state.unboundRound != 0 && !a.HasTimer(timerPromise, slot) {
		a.SetTimer(timerPromise, slot, at)
	}
}

// HandlePropose takes a proposal for an active slot, and reports whether the acceptor has voted for it.
func (a *Acceptor) HandlePropose(from model.NodeID, propose *wire.Propose) (hasVoted bool) {
	// A coordinator reproposes only to acceptors whose votes it lacks.
	if propose.IsReproposal {
		a.reportAlone(propose.Slot)
	}
	return a.handleProposal(from, propose, false)
}

// handleProposal counts a proposal, and reports whether it has led to a vote. isPartner leaves the report of that to HandlePairVote.
func (a *Acceptor) handleProposal(from model.NodeID, propose *wire.Propose, isPartner bool) (hasVoted bool) {
	slot, acceptor := propose.Slot, a.log.Acceptor
	// A coordinator proposes only below a horizon that a quorum has stored.
	if a.log.ObserveHorizon(slot); !a.log.CanVote() || !a.mayActIn(slot) || !a.hasRole(from, propose) {
		return false
	}
	entry, state := a.decisions.Load(slot), a.slots.Get(slot)
	entry.ObserveHops(propose.Hops)
	state.firstProposalAt = cmp.Or(state.firstProposalAt, a.ctx.Now)
	isLate := acceptor.IsLate(slot) || a.decisions.NewestDecided > slot
	var vote model.Vote
	if propose.IsReproposal {
		vote, hasVoted = acceptor.Accept(slot, propose.Ballot, propose.Value)
	} else {
		vote, hasVoted = acceptor.HandleProposal(slot, propose.Index, propose.Ballot, propose.Value)
	}
	if hasVoted {
		report := consensus.Report{Round: consensus.GetRound(vote.Promised), Binding: true, Accepted: vote.Accepted, Value: vote.Value, IsLate: isLate}
		state.vote, state.isSteady = report, propose.IsSteady
		state.recordBinding(a.ctx.Now)
		a.CancelTimer(timerUnmatched, slot)
		hasPartner := propose.Ballot == consensus.PreparedBallot && !propose.IsReproposal && a.sendToPartner(slot, wire.PairAccepted, vote.Value)
		isPaired := isPartner || hasPartner && !isLate
		if state.isPaired = isPaired; isPaired {
			a.setPairTimeout(slot)
		}
		a.log.Persist(GetHorizon(slot, vote.Value), []model.Vote{vote}, func() {
			if !isPaired {
				a.sendReport(slot, report, 0)
			} else if !isPartner {
				a.sendToPartner(slot, wire.PairSynced, vote.Value)
			}
		})
	} else if propose.Ballot == consensus.PreparedBallot && !propose.IsReproposal && state.vote.Accepted == 0 && !entry.IsDecided {
		a.awaitMatch(from, state, propose)
	}
	return hasVoted
}

// hasRole reports false if the sender is known not to be the coordinator of the prepared ballot that it claims to be.
func (a *Acceptor) hasRole(from model.NodeID, propose *wire.Propose) bool {
	if propose.Ballot != consensus.PreparedBallot || propose.IsReproposal {
		return true
	}
	coordinators := a.findPreparedCoordinators(propose.Slot)
	return coordinators == nil || slices.Index(coordinators, from) == propose.Index
}

// awaitMatch ends round 1 early if a proposal stays unmatched after the others were due.
// Round 2 then needs no collection, because the report passes the proposal on.
func (a *Acceptor) awaitMatch(from model.NodeID, state *acceptorSlot, propose *wire.Propose) {
	slot, timing := propose.Slot, a.schedule.GetTiming()
	state.unmatched.Merge(consensus.Predecessor{Slot: slot, Ballot: propose.Ballot, Value: propose.Value})
	sendIndex := max(0, slices.Index(a.schedule.GetRoles(slot).ListAddressees(false), a.ctx.ID))
	hop := timing.Core.GetHop(a.schedule.GetOwnPath())
	transitTime := hop + time.Duration(sendIndex)*timing.Core.SerializationDelay
	// A coordinator waits one more hop for a silent head.
	dueAt, arrivedAt := slot.GetStart()+timing.Collect+timing.Hop+transitTime, a.ctx.Now
	// The controller's own proposal has crossed no link, unlike those that the other coordinators send at the same time.
	if from == a.ctx.ID {
		arrivedAt += transitTime
	}
	state.unmatchedAt = max(state.unmatchedAt, dueAt+max(hop/2, getOfferGrace(timing))+overlay.SkewAllowance,
		arrivedAt+a.ctx.Backoff.StretchRoundTimeout(hop+time.Duration(a.schedule.Topology.PreparedSetSize)*timing.Core.SerializationDelay))
	a.SetTimer(timerUnmatched, slot, state.unmatchedAt)
}

// sendReport addresses the coordinators of the report's round. A vote of round 1 goes to all heads, unless the slot is steady.
// addressee is wire.Report.Addressee.
func (a *Acceptor) sendReport(slot model.Slot, report consensus.Report, addressee int) {
	if !a.schedule.IsActive(slot) {
		return
	}
	roles, isSteady := a.schedule.GetRoles(slot), a.slots.Get(slot).isSteady
	receivers := roles.GetCoordinators(report.Round)
	if report.Round == 2 && report.Accepted != 0 && !isSteady {
		receivers = roles.Heads
	} else if report.Round > 2 && consensus.GetRound(report.Accepted) == report.Round-1 {
		receivers = roles.ListAnnouncers(report.Round)
	}
	slowdown := roster.Slowdown{}
	if report.Accepted == 0 {
		slowdown = a.schedule.GetMeasuredSlowdown()
	}
	for index, id := range receivers {
		// In a small cluster, the late rounds of an old slot reach controllers whose link the current slot
		// needs. If that made it late too, the same collision would repeat in every slot.
		if slot >= a.ctx.Slot-a.decisions.GetActionDelay() || a.schedule.HasRoomForReport(id) {
			report.Index = index
			a.ctx.Send(id, a.schedule.GetClass(slot), &wire.Report{Slot: slot, Hops: a.decisions.Load(slot).GetNextHops(), Report: report, Slowdown: slowdown, IsSteady: isSteady, Addressee: addressee})
		}
	}
}
