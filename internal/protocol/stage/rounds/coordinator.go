package rounds

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/epochs"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

const (
	timerPropose step.TimerKind = iota
	timerHorizon
	timerRepropose
	timerAnnounce
	timerRoster
	timerRetransmitProposal
)

// maxDirectReceivers is the largest committee of which a coordinator addresses every member while slots are late.
const maxDirectReceivers = 16

// Announcement is a decision that this controller has found, as the receiver with Index in round Decide.Round.
type Announcement struct {
	Decide *wire.Decide
	Index  int
	// DirectReceivers get the decision from this controller, whatever their position in the tree.
	DirectReceivers []model.NodeID
}

type coordinatorSlot struct {
	*consensus.Coordinator
	term *terms.Term
	// round is the highest round that this controller was asked to coordinate.
	round, proposedRound, horizonRound int
	// horizonRequestRound is the highest round of a report that was no promise. Such a report ends no round, because
	// its sender may receive nothing, and then counts the rounds by a schedule that can be far faster than the roster's.
	horizonRequestRound int
	// lastReport arrived at lastReportAt.
	lastReport    *wire.Report
	lastReportAt  time.Duration
	hasReproposed bool
	// firstVoteAt is when the first vote arrived, or 0.
	firstVoteAt time.Duration
	// reproposalQueue holds the acceptors to which the reproposal has not been sent yet.
	reproposalQueue []model.NodeID
	clockSteps      reportedClockSteps
	// gatheredProposal is the message that retransmitProposal sends.
	gatheredProposal *wire.Propose
	selection
}

// Coordinator is a controller's part in the rounds that it coordinates or announces.
type Coordinator struct {
	participant
	slots step.SlotStates[coordinatorSlot]
	// Announcements holds the decisions found since the caller last emptied it.
	Announcements []Announcement
	evidence      EvidenceSource
	epochs        Epochs
}

// EvidenceSource tells what the certificates show about the standing requests, for the value of a slot.
type EvidenceSource interface {
	GetEvidence(model.Slot) *shedding.Evidence
	// ListRegisterDrafts returns shedding.Evidence.RegisterDrafts for the value of a slot.
	ListRegisterDrafts(model.Slot) []register.Draft
}

// Epochs is the part of epochs.Transitions that a Coordinator uses.
type Epochs interface {
	SelectEpoch(slot model.Slot, predecessor consensus.Predecessor, draftID model.RosterID) epochs.Selection
	SelectOfferCluster(current *model.Cluster) *model.Cluster
}

// NewCoordinator returns a coordinator that acts within the guard of log.
func NewCoordinator(
	ctx *step.Context, slotSchedule *schedule.Schedule, log *votelog.Log, frame *clock.Frame,
	evidence EvidenceSource, transitions Epochs,
) *Coordinator {
	return &Coordinator{
		participant: participant{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, log: log, frame: frame},
		evidence:    evidence, epochs: transitions,
	}
}

// enterRound returns the state of slot. A higher round discards the offers of the last.
func (c *Coordinator) enterRound(slot model.Slot, round int) *coordinatorSlot {
	state := c.slots.Get(slot)
	if state.Coordinator == nil {
		// No report counts in a slot whose term is unknown.
		state.term = cmp.Or(c.log.Terms.Find(slot), &terms.Term{Quorums: c.log.Terms.GetNewest().Quorums})
		state.Coordinator = consensus.NewCoordinator(state.term.Quorums.Majority)
		state.OldDiskLimit = state.term.Quorums.GetOldDiskLimit()
	}
	if round > state.round {
		state.round = round
	}
	if round > state.offers.round {
		state.offers = roundOffers{round: round}
	}
	return state
}

// StartSlot drops old state, and starts the prepared ballot.
func (c *Coordinator) StartSlot() {
	c.slots.Retain(c.schedule.IsActive)
	c.StartPreparedBallot(c.ctx.Slot)
}

// StartPreparedBallot is called once slot has started, and again if the previous slot's roster arrives later.
func (c *Coordinator) StartPreparedBallot(slot model.Slot) {
	if slot <= c.ctx.Slot && slices.Contains(c.findPreparedCoordinators(slot), c.ctx.ID) {
		c.tryPropose(slot, c.enterRound(slot, 1))
	}
}

// DropSlotsFrom forgets the reports and the timers of the slots from first on, which have turned out to belong to another committee.
func (c *Coordinator) DropSlotsFrom(first model.Slot) {
	c.slots.Retain(func(slot model.Slot) bool { return slot < first })
	c.CancelTimersFrom(first)
}

// FinishSlot stops the rounds of a slot that is decided.
func (c *Coordinator) FinishSlot(slot model.Slot) { c.CancelSlotTimers(slot) }

// HandleTimer runs a timer that is due.
func (c *Coordinator) HandleTimer(timer step.Timer) {
	state := c.slots.Find(timer.Slot)
	if state == nil {
		return
	}
	switch timer.Kind {
	case timerPropose:
		c.tryPropose(timer.Slot, state)
	case timerHorizon:
		c.announceHorizon(timer.Slot, state)
	case timerRepropose:
		c.reproposeValue(timer.Slot, state)
	case timerRetransmitProposal:
		c.retransmitProposal(timer.Slot, state)
	case timerRoster:
		c.repeatRoster(timer.Slot, state)
	case timerAnnounce:
		c.announceDecision(timer.Slot, state)
	}
}

// HandleReport takes a report for an active slot that is not decided.
func (c *Coordinator) HandleReport(from model.NodeID, report *wire.Report) {
	slot, timing := report.Slot, c.schedule.GetTiming()
	if !c.enterRound(slot, 0).term.IsAcceptor(from) {
		return
	}
	isCoordinator := report.Index < consensus.CoordinatorsPerRound && (report.Binding || report.Accepted == 0)
	state := c.enterRound(slot, 0)
	if isCoordinator && report.Binding {
		c.enterRound(slot, report.Round)
	} else if isCoordinator {
		state.horizonRequestRound = max(state.horizonRequestRound, report.Round)
	}
	if report.Accepted == 0 && !state.HasReported(from) {
		state.slowdowns = append(state.slowdowns, report.Slowdown)
	}
	state.clockSteps.recordReport(from, report)
	state.HandleReport(from, report.Report)
	if committee := state.term.Committee; report.Addressee > 0 && report.Addressee <= len(committee) && report.Accepted == consensus.PreparedBallot {
		// A forwarded vote is no promise, because the addressee has not named this controller as its coordinator.
		state.HandleReport(committee[report.Addressee-1], consensus.Report{Round: report.Round, Accepted: report.Accepted, Value: report.Value})
	}
	if state.lastReport, state.lastReportAt = report, c.ctx.Now; report.Accepted != 0 {
		state.firstVoteAt = cmp.Or(state.firstVoteAt, c.ctx.Now)
	}
	if _, isTimely, isChosen := state.GetChosen(); isTimely {
		c.announceDecision(slot, state)
		return
	} else if isChosen {
		// Further votes can make up for the late ones.
		if !c.HasTimer(timerAnnounce, slot) {
			c.SetTimer(timerAnnounce, slot, c.ctx.Now+timing.Hop/2+c.getBurstTime(report.Value))
		}
		return
	}
	if !isCoordinator {
		return
	}
	if state.HasHorizon() {
		c.log.ObserveHorizon(slot)
		c.tryPropose(slot, state)
	}
	if !report.Binding {
		c.SetTimer(timerHorizon, slot, max(timing.GetRoundStart(slot, report.Round)+timing.Gather, c.ctx.Now))
	} else if report.Round == 2 && report.Accepted == consensus.PreparedBallot && !state.hasReproposed {
		dueAt := slot.GetStart() + timing.Announce + c.getVoteDelay(report.Value)
		// The controller's own vote crosses no link, so after a late proposal it precedes the others by a hop.
		if from == c.ctx.ID {
			dueAt = max(dueAt, c.ctx.Now+timing.Hop+c.getBurstTime(report.Value))
		}
		c.SetTimer(timerRepropose, slot, max(dueAt, c.ctx.Now+c.schedule.Backoff.StretchRoundTimeout(timing.Hop/2+c.getBurstTime(report.Value))))
	}
}

func (c *Coordinator) announceDecision(slot model.Slot, state *coordinatorSlot) {
	value, isTimely, isChosen := state.GetChosen()
	if !isChosen {
		panic(fmt.Sprintf("rounds: slot=%d is announced in round %d, expected a quorum of equal votes", slot, state.round))
	}
	report := state.lastReport
	decide := &wire.Decide{Slot: slot, Value: value, Round: uint8(max(report.Round, model.ImpliedRound+1)), IsTimely: isTimely, IsSteady: report.IsSteady, SkippedCount: state.CountSkippedSlots()}
	decide.ImpliesSlots = !isTimely && value.Output.Present && state.ImpliesSlots()
	c.Announcements = append(c.Announcements, Announcement{decide, report.Index, c.listDirectReceivers(slot, state)})
	if report.Index < consensus.CoordinatorsPerRound {
		c.recordTurn(slot, report.Round, report.Index)
	}
}

// listDirectReceivers returns the reporters of a small committee if round 1 has not ended on schedule. The tree is then
// probably broken, and a bare quorum cannot decide the next slot until each of its members has this decision.
func (c *Coordinator) listDirectReceivers(slot model.Slot, state *coordinatorSlot) []model.NodeID {
	timing := c.schedule.GetTiming()
	// On narrow links lateness alone can be a queue, which these datagrams would lengthen.
	isLate := c.ctx.Now > timing.GetRoundStart(slot, 2)+timing.VoteHop && !timing.Core.HasTightRate()
	if !isLate && !state.hasReproposed && state.lastReport.Round <= 2 || len(state.term.Committee) > maxDirectReceivers {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(state.term.Committee), func(id model.NodeID) bool { return !state.HasReported(id) })
}

// reproposeValue passes the value of the prepared ballot to the acceptors that have not voted, once the votes
// have stopped short of a quorum. Too many of those addressed are down, or the coordinators died while they sent.
// It sends at the rate of the link, so that a decision from votes that were only late does not queue behind the reproposals.
func (c *Coordinator) reproposeValue(slot model.Slot, state *coordinatorSlot) {
	value, isAccepted := state.FindAccepted(consensus.PreparedBallot)
	if !isAccepted || state.proposedRound >= 2 {
		return
	}
	if !state.hasReproposed {
		roles := c.schedule.GetRoles(slot)
		acceptors, addressees := roles.GetAcceptors(), roles.ListAddressees(state.lastReport.IsSteady)
		// Listed acceptors that were never addressed are the most likely to be up.
		isDoubtful := func(id model.NodeID) bool { return slices.Contains(addressees, id) || !roles.Source.Roster.Lists(id) }
		doubtful := slices.DeleteFunc(slices.Clone(acceptors), func(id model.NodeID) bool { return !isDoubtful(id) })
		state.hasReproposed, state.reproposalQueue = true, append(slices.DeleteFunc(slices.Clone(acceptors), isDoubtful), doubtful...)
		c.recordTurn(slot, 2, state.lastReport.Index)
	}
	receivers := slices.DeleteFunc(state.reproposalQueue, state.HasReported)
	count := min(len(receivers), timeconst.QueuedDatagrams)
	propose := &wire.Propose{Slot: slot, Hops: c.decisions.Load(slot).GetNextHops(), Ballot: consensus.PreparedBallot, Value: value, IsReproposal: true}
	c.ctx.SendToAll(receivers[:count], c.schedule.GetClass(slot), propose)
	if state.reproposalQueue = receivers[count:]; count < len(receivers) {
		c.SetTimer(timerRepropose, slot, c.ctx.Now+c.getBurstTime(value))
	}
}

// getGatherEnd returns until when a coordinator that has a quorum waits for further reports.
func (c *Coordinator) getGatherEnd(slot model.Slot, state *coordinatorSlot) time.Duration {
	switch timing := c.schedule.GetTiming(); {
	case state.round > 2 || state.HasUninformed():
		// Coordinators that act on different quorums can see different votes, and waste the round.
		// After restarts, each further report can hold a predecessor that the others have lost.
		return timing.GetRoundStart(slot, state.round) + timing.Gather
	case state.IsVoteLeading():
		// A proposal would occupy the link just when the next vote allows the decision.
		return state.lastReportAt + c.schedule.Backoff.StretchRoundTimeout(2*timing.VoteHop-timing.Hop*3/2+2*timing.Core.SerializationDelay)
	default:
		return 0
	}
}

// getVoteEnd returns until when votes of round 1 can arrive in round 2. Promises of nearby acceptors can complete a
// quorum before that, but a proposal would then decide in round 3 what the outstanding votes decide in round 2.
func (c *Coordinator) getVoteEnd(state *coordinatorSlot) time.Duration {
	if state.round != 2 || state.firstVoteAt == 0 {
		return 0
	}
	timing := c.schedule.GetTiming()
	return state.firstVoteAt + 2*timing.VoteHop + timing.PartnerHop
}

// tryPropose sends the round's one proposal as soon as it is allowed.
func (c *Coordinator) tryPropose(slot model.Slot, state *coordinatorSlot) {
	if c.decisions.FindDecided(slot) != nil || state.proposedRound == state.round || state.round >= consensus.MaxRound-1 || !c.log.Guard.Permits(slot) {
		return
	}
	if readyAt := max(c.getGatherEnd(slot, state), c.getVoteEnd(state), c.ctx.Now+min(c.getClockWait(slot), model.SlotDuration)); c.ctx.Now < readyAt {
		c.SetTimer(timerPropose, slot, readyAt)
		return
	}
	propose := wire.Propose{Slot: slot, Ballot: consensus.GetGatheredBallot(state.round)}
	var isReady bool
	propose.Value, propose.Index, isReady = state.Propose(state.round, func() (model.Value, bool) { return c.selectValueOrWait(slot, state) })
	if index := slices.Index(c.findPreparedCoordinators(slot), c.ctx.ID); !isReady && index >= 0 && state.round == 1 && !state.HasHorizon() && c.isPreparedBallotOpen(slot) {
		propose.Value, isReady = c.selectValueOrWait(slot, state)
		propose.Ballot, propose.Index, isReady = consensus.PreparedBallot, index, isReady && state.ProposePrepared()
	}
	if !isReady {
		return
	}
	if round := consensus.GetRound(propose.Ballot); round != state.round || round <= state.proposedRound {
		panic(fmt.Sprintf("rounds: slot=%d ballot=%d, expected the first proposal after round %d, in round %d", slot, propose.Ballot, state.proposedRound, state.round))
	}
	// If a quorum has promised round 1, the prepared ballot is refused, and the gathered one must still follow.
	if propose.Ballot != consensus.PreparedBallot {
		state.proposedRound = state.round
	}
	c.CancelTimer(timerPropose, slot)
	propose.Hops, propose.IsSteady = c.decisions.Load(slot).GetNextHops(), !state.offers.content.RequestsAckRound && c.isSteady(slot, propose.Value)
	if propose.Ballot == consensus.PreparedBallot {
		c.ctx.SendToAll(c.listPreparedReceivers(&propose), c.schedule.GetClass(slot), &propose)
	} else {
		c.broadcastToAcceptors(slot, state, &propose)
		if c.needsRetransmission(slot) {
			state.gatheredProposal = &propose
			c.SetTimer(timerRetransmitProposal, slot, c.ctx.Now+c.schedule.GetTiming().Hop)
		}
	}
	c.passOnRoster(slot, state, &propose)
	c.recordTurn(slot, state.round, propose.Index)
}

// listPreparedReceivers adds the other listed acceptors of a small committee if the previous slot was over a round late. Crashes
// are the likely cause, and until the roster records them, each slot would add the time of a reproposal to the backlog.
func (c *Coordinator) listPreparedReceivers(propose *wire.Propose) []model.NodeID {
	roles, previous := c.schedule.GetRoles(propose.Slot), c.decisions.GetPreviousInstance(propose.Slot)
	receivers := roles.ListProposalReceivers(propose.Index, propose.IsSteady)
	// Unlisted acceptors come last. If a majority needs one of them, all get the proposal, because the roster does not show which can vote.
	if acceptors := roles.GetAcceptors(); len(acceptors) <= maxDirectReceivers && !roles.Source.Roster.Lists(acceptors[len(acceptors)/2]) {
		return acceptors
	}
	hasBacklog := c.decisions.Load(previous).Record.DecidedAt > max(c.schedule.GetTiming().GetRoundStart(previous, 3), propose.Slot.GetStart())
	if !hasBacklog || len(roles.GetAcceptors()) > maxDirectReceivers || c.schedule.IsStalled() {
		return receivers
	}
	return slices.DeleteFunc(slices.Clone(roles.GetAcceptors()), func(id model.NodeID) bool { return !roles.Source.Roster.Lists(id) && !slices.Contains(receivers, id) })
}

// isPreparedBallotOpen reports whether the acceptors still wait for that ballot.
func (c *Coordinator) isPreparedBallotOpen(slot model.Slot) bool {
	// A chain of prepared ballots from a stale slot would load the links for longer than a gather takes.
	return !c.schedule.GetTiming().AlwaysGathers && !c.schedule.IsAbandoned(slot) && slot >= c.ctx.Slot-c.schedule.GetStaleAge() &&
		c.ctx.Now < c.getFirstTimeout(slot, c.decisions.Load(slot-1).Record.DecidedAt)
}

// announceHorizon lets acceptors that know no recent decision give binding promises.
func (c *Coordinator) announceHorizon(slot model.Slot, state *coordinatorSlot) {
	if round := max(state.round, state.horizonRequestRound); state.HasHorizon() && max(state.proposedRound, state.horizonRound) < round && c.schedule.RunsRounds(slot) {
		state.horizonRound = round
		c.broadcastToAcceptors(slot, state, &wire.Horizon{Slot: slot})
	}
}

// broadcastToAcceptors addresses as many acceptors as the budget allows.
// If a quorum has reported, the reporters come first. The others may be down, and their copies could use up
// the budget, or in a large committee delay a long value beyond the round's timeout.
func (c *Coordinator) broadcastToAcceptors(slot model.Slot, state *coordinatorSlot, message wire.Message) {
	acceptors, class, fanOut := c.schedule.GetRoles(slot).GetAcceptors(), c.schedule.GetClass(slot), c.schedule.GetGatherFanOut(slot)
	isCutShort := min(fanOut, c.ctx.Governor.GetRemaining(class)) < len(acceptors)
	if state.HasHorizon() && (isCutShort || len(acceptors) > maxDirectReceivers) {
		reporters := slices.DeleteFunc(slices.Clone(acceptors), func(id model.NodeID) bool { return !state.HasReported(id) })
		acceptors = append(reporters, slices.DeleteFunc(slices.Clone(acceptors), state.HasReported)...)
	}
	c.ctx.SendToAll(acceptors[:fanOut], class, message)
}

func (c *Coordinator) recordTurn(slot model.Slot, round, index int) {
	c.ctx.Effects.Turns = append(c.ctx.Effects.Turns, step.Turn{Slot: slot, Ordinal: c.schedule.GetRoles(slot).GetOrdinal(round, index)})
}
