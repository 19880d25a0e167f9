package rounds

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	timerRound step.TimerKind = iota
	timerRepeat
	timerUnmatched
	timerPromise
	timerPair
)

type acceptorSlot struct {
	// unmatched is the best proposal that arrived before a vote, of the prepared ballot or of a gathered one with three
	// different values. The next promise passes it on. The wait for a match in the prepared ballot ends at unmatchedAt.
	unmatched   consensus.Predecessor
	unmatchedAt time.Duration
	// vote is the report of the last vote. Its Accepted is 0 without one.
	vote     consensus.Report
	isSteady bool
	// isPaired is set while the report of vote is left to a pair.
	isPaired bool
	// isUnbound is set if the last report was no promise. reportedSlot is the slot in which that was sent.
	isUnbound    bool
	reportedSlot model.Slot
	// firstProposalAt is when the first proposal arrived, or 0.
	firstProposalAt time.Duration
	votedAt         time.Duration
	// skippedCount is the highest consensus.Acceptor.CountSkippedSlots so far. A late vote lowers that, but leaves its slot skipped.
	skippedCount model.Slot
	roundClock
}

// Acceptor is a committee member's part in the rounds. Outside the committee it does nothing.
type Acceptor struct {
	participant
	slots step.SlotStates[acceptorSlot]
	// MeasureClockStep, unless it is nil, returns wire.Report.TotalSkippedSlots.
	MeasureClockStep func() model.Slot
}

// NewAcceptor returns the acceptor whose votes are in log.
func NewAcceptor(ctx *step.Context, slotSchedule *schedule.Schedule, log *votelog.Log, frame *clock.Frame) *Acceptor {
	return &Acceptor{participant: participant{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, log: log, frame: frame}}
}

// HandleTimer runs a timer that is due.
func (a *Acceptor) HandleTimer(timer step.Timer) {
	slot, state := timer.Slot, a.slots.Get(timer.Slot)
	switch {
	case !a.schedule.RunsRounds(slot):
	case (timer.Kind == timerRound || timer.Kind == timerRepeat) && a.getOwnLateness() > 0:
		a.SetTimer(timer.Kind, slot, a.ctx.Now+a.getOwnLateness())
	case timer.Kind == timerRound:
		a.startNextRound(slot, state)
	case timer.Kind == timerRepeat:
		a.repeatVote(slot, state)
	case timer.Kind == timerPair:
		a.reportAlone(slot)
	case timer.Kind == timerUnmatched:
		a.sendToPartner(slot, wire.PairUnmatched, state.unmatched.Value)
		a.openRound(slot, 2)
	case timer.Kind == timerPromise && a.mayActIn(slot):
		a.openRound(slot, state.round)
	}
}

// getOwnLateness returns the backlog of a narrow link among faster ones. The decision is
// probably in that queue, and each further report would bring more copies of it.
func (a *Acceptor) getOwnLateness() time.Duration {
	if !a.schedule.GetOwnPath().IsNarrow() || a.schedule.GetTiming().Core.IsNarrow() {
		return 0
	}
	return a.schedule.GetLinkBacklog()
}

// scheduleRepeat sets the timer of repeatVote for when the heads' decision is overdue. Earlier, the repeated votes would delay it on the receivers' links.
func (a *Acceptor) scheduleRepeat(slot model.Slot, state *acceptorSlot) {
	timing, value := a.schedule.GetTiming(), state.vote.Value
	decisionAt := state.firstProposalAt + timing.VoteTime + a.getVoteDelay(value) + timing.Spread + timing.GetSpreadDelay(a.decisions.CountStateBytes(value))
	a.SetTimer(timerRepeat, slot, max(a.schedule.GetRoundEnd(slot, 1), decisionAt+2*timing.VoteHop-timing.Hop, a.ctx.Now+a.schedule.Backoff.StretchRoundTimeout(timing.Spread+timing.RoundTrip)))
}

// repeatVote reports a vote of round 1 to round 3's coordinators, because the heads may all be dead.
func (a *Acceptor) repeatVote(slot model.Slot, state *acceptorSlot) {
	if repeated := state.vote; state.round == 2 && a.log.CanVote() {
		repeated.Round, repeated.Binding = 3, false
		a.log.Persist(0, nil, func() { a.sendReport(slot, repeated, 0) })
	}
}

// openRound reports to the coordinators of round, unless the acceptor has promised it or entered a later one.
func (a *Acceptor) openRound(slot model.Slot, round int) {
	state := a.slots.Get(slot)
	if round < state.round || round == state.round && !state.isUnbound {
		return
	}
	a.enterRound(slot, state, round)
	// Under a small budget, the reports of the whole committee would crowd out round 1's offers.
	isAddressed := round > 1 || slices.Contains(a.schedule.GetRoles(slot).GetAcceptors()[:a.schedule.GetGatherFanOut(slot)], a.ctx.ID)
	if !isAddressed || !a.canReportIn(slot) {
		return
	}
	// Congested links carry one slot at a time, and only the later one can get an output.
	if a.schedule.Backoff.IsCongested() && a.log.Acceptor.IsLate(slot) {
		return
	}
	// A slot that waits for an earlier one gets here only after a proposal, which shows that the wait is over.
	if !a.schedule.MayGather(slot) && (a.schedule.IsStalled() || !a.schedule.IsInGatherChain(slot)) {
		return
	}
	report := consensus.Report{Round: round}
	if state.isUnbound, state.reportedSlot = !a.mayActIn(slot), a.ctx.Slot; !state.isUnbound {
		vote, ok := a.log.Acceptor.Promise(slot, round)
		if !ok {
			return
		}
		a.countSkippedSlots(slot, state)
		report.Binding, report.Accepted, report.Value, report.IsLate = true, vote.Accepted, vote.Value, state.vote.IsLate
		report.PrecedesImplied = state.vote.PrecedesImplied
		if vote.Accepted == 0 {
			report.Predecessor, _ = a.findPredecessor(slot)
			report.IsUninformed, report.Holding = a.log.IsUninformed(report.Predecessor), a.describeHolding(report.Predecessor)
		}
	}
	a.log.Persist(slot, nil, func() {
		// After a slow sync, the round can be over.
		if current := a.slots.Find(slot); current != nil && current.round <= round {
			a.sendReport(slot, report, 0)
		}
	})
}

func (a *Acceptor) countSkippedSlots(slot model.Slot, state *acceptorSlot) {
	first := max(a.log.Guard.GetFloor()+1, a.log.Terms.Find(slot).FirstSlot, slot-roster.MaxActionDelay)
	state.skippedCount = max(state.skippedCount, a.log.Acceptor.CountSkippedSlots(first, slot))
}

// HandleHorizon takes proof that a quorum has stored the horizon slot. The acceptor's report then becomes a promise. If that waited for the
// next round, slots that are decided later than the horizon reaches would stay that late, and no draft of a roster would be adopted.
func (a *Acceptor) HandleHorizon(slot model.Slot) {
	a.log.ObserveHorizon(slot)
	state, at := a.slots.Find(slot), a.ctx.Now
	if state == nil || !state.isUnbound || a.HasTimer(timerPromise, slot) {
		return
	}
	// A coordinator's budget may have room for only one report from each acceptor in a slot.
	if timing := a.schedule.GetTiming(); 3*len(a.schedule.Topology.Committee) > timing.Core.Budget {
		at = max(at, (state.reportedSlot+1).GetStart()+timeconst.SkewAllowance)
	}
	a.SetTimer(timerPromise, slot, at)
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
	if a.log.ObserveHorizon(slot); !a.log.CanVoteIn(slot) || !a.mayActIn(slot) || !a.hasRole(from, propose) {
		return false
	}
	entry, state := a.decisions.Load(slot), a.slots.Get(slot)
	state.firstProposalAt = cmp.Or(state.firstProposalAt, a.ctx.Now)
	isLate := acceptor.IsLate(slot) || a.decisions.NewestDecided > slot
	var vote model.Vote
	if propose.IsReproposal {
		vote, hasVoted = acceptor.Accept(slot, propose.Ballot, propose.Value)
	} else {
		acceptor.SetPreparedSetSize(a.log.Terms.Find(slot).Quorums.GetPreparedSetSize())
		vote, hasVoted = acceptor.HandleProposal(slot, propose.Index, propose.Ballot, propose.Value)
	}
	if hasVoted {
		if vote.Accepted <= state.vote.Accepted {
			panic(fmt.Sprintf("rounds: slot=%d has a vote in ballot %d, expected one above the last in ballot %d", slot, vote.Accepted, state.vote.Accepted))
		}
		report := consensus.Report{Round: consensus.GetRound(vote.Promised), Binding: true, Accepted: vote.Accepted, Value: vote.Value, IsLate: isLate}
		next := decisions.GetInstanceAfter(slot, &vote.Value)
		vote = acceptor.RecordImpliedSlots(slot, next)
		report.PrecedesImplied = isLate && vote.Evidence.ImpliedCount > 0
		if vote.Accepted != consensus.PreparedBallot {
			// No lease outlasts more skipped slots than the action delay.
			a.countSkippedSlots(slot, state)
			report.SkippedCount = min(state.skippedCount, max(0, roster.ParseID(vote.Value.Roster).ActionDelay-1))
		}
		state.vote, state.isSteady, state.votedAt = report, propose.IsSteady, a.ctx.Now
		a.enterRound(slot, state, max(state.round, report.Round))
		a.scheduleRepeat(slot, state)
		a.replanFirstReport(a.decisions.GetNextInstance(slot))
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
	} else {
		// Coordinators whose rosters or certificates differ would propose different values in every round, until a decision aligns them.
		state.unmatched.Merge(acceptor.SelectSplitProposal(slot, propose.Ballot))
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
	slot, timing := propose.Slot, a.schedule.GetFirstRoundTiming(propose.Slot)
	state.unmatched.Merge(consensus.Predecessor{Slot: slot, Ballot: propose.Ballot, Value: propose.Value})
	sendIndex := max(0, slices.Index(a.schedule.GetRoles(slot).ListAddressees(false), a.ctx.ID))
	hop := timing.Core.GetHop(a.schedule.GetOwnPath())
	transitTime := hop + time.Duration(sendIndex)*timing.Core.GetSerializationTime(model.TypicalPayloadBytes+a.decisions.CountStateBytes(propose.Value))
	// A coordinator waits one more hop for a silent head, whose offer can raise the setpoint.
	dueAt, arrivedAt := slot.GetStart()+timing.Collect+timing.Hop+raiseTimeout+transitTime, a.ctx.Now
	// The controller's own proposal has crossed no link, unlike those that the other coordinators send at the same time.
	if from == a.ctx.ID {
		arrivedAt += transitTime
	} else {
		// A long value queues at the other coordinators, but not at one whose link is faster than declared.
		arrivedAt += max(0, transitTime-hop-time.Duration(sendIndex)*timing.Core.SerializationDelay-timeconst.HostAllowance)
	}
	state.unmatchedAt = max(state.unmatchedAt, dueAt+max(hop/2, getOfferGrace(timing))+timeconst.SkewAllowance,
		arrivedAt+a.schedule.Backoff.StretchRoundTimeout(hop+time.Duration(a.schedule.Topology.PreparedSetSize)*timing.Core.SerializationDelay))
	// No coordinator proposes before it has the previous decision, which can reach it a broadcast later than this acceptor.
	previousAt := a.ctx.Now
	if previous := a.decisions.FindDecided(slot - 1); previous != nil {
		previousAt = previous.Record.DecidedAt
	}
	state.unmatchedAt = max(state.unmatchedAt, previousAt+timing.Spread+timing.VoteHop+transitTime)
	a.SetTimer(timerUnmatched, slot, state.unmatchedAt)
}

// sendReport addresses the coordinators of the report's round. A vote of round 1 goes to all heads, unless three of them relay a steady decision.
// addressee is wire.Report.Addressee.
func (a *Acceptor) sendReport(slot model.Slot, report consensus.Report, addressee int) {
	if !a.schedule.IsActive(slot) {
		return
	}
	roles, isSteady := a.schedule.GetRoles(slot), a.slots.Get(slot).isSteady
	receivers := roles.GetCoordinators(report.Round)
	if report.Round == 2 && report.Accepted != 0 && (!isSteady || !roles.Source.Timing.RelaysSteadyDecision) {
		receivers = roles.Heads
	} else if report.Round > 2 && consensus.GetRound(report.Accepted) == report.Round-1 {
		receivers = roles.ListAnnouncers(report.Round)
	}
	slowdown, totalSkippedSlots := roster.Slowdown{}, model.Slot(0)
	if report.Accepted == 0 {
		if slowdown = a.schedule.GetMeasuredSlowdown(); a.MeasureClockStep != nil {
			totalSkippedSlots = min(a.MeasureClockStep(), slot)
		}
	}
	// This report has other receivers than those of earlier rounds, and makes those obsolete.
	a.ctx.DropWaitingMessages(func(message wire.Message) bool {
		earlier, isReport := message.(*wire.Report)
		return isReport && earlier.Slot == slot
	})
	for index, id := range receivers {
		// In a small cluster, the late rounds of an old slot reach controllers whose link the current slot
		// needs. If that made it late too, the same collision would repeat in every slot.
		if slot >= a.ctx.Slot-a.decisions.GetActionDelay() || a.schedule.IsInGatherChain(slot) || a.schedule.HasRoomForReport(id) {
			report.Index = index
			message := &wire.Report{Slot: slot, Hops: a.decisions.Load(slot).GetNextHops(), Report: report, Slowdown: slowdown, IsSteady: isSteady, Addressee: addressee}
			message.TotalSkippedSlots = totalSkippedSlots
			a.ctx.Send(id, a.schedule.GetClass(slot), message)
		}
	}
}
