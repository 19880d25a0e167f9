package sealing

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/succession"
)

const (
	// noticeSlots, with noticeActionDelays action delays, is the least time from the choice to the start slot. In it, a
	// decision names the start slot, and a controller that was paused or has restarted learns and syncs that before the tags change.
	noticeSlots, noticeActionDelays = 12, 4
	// silentSweeps is for how many sweeps through the receivers a leader is waited for, and waits for further answers.
	silentSweeps = 2
	// sealedSweeps is how many sweeps a seal leaves before the notice begins: for the three phases, and one to spare.
	sealedSweeps = 4
)

// attempt is a check, the choice, or the announcement of the choice.
type attempt struct {
	message   *wire.Succession
	receivers []model.NodeID
	// leader is nil outside the choice. next and isReady are nil outside a check.
	leader  *succession.Leader
	next    *model.Cluster
	isReady map[model.NodeID]bool
	// state is the one that a check may end.
	state model.EpochState
	// cursor runs through receivers. sweepCount counts its passes since the last progress.
	cursor, sweepCount int
}

type leadership struct {
	// attempt is nil unless this controller leads one.
	attempt       *attempt
	highestBallot model.Ballot
	// holdUntil is the monotonic time from which this acceptor may start an attempt, after another's.
	holdUntil time.Duration
	// requestQuota is how many more requests this slot allows.
	requestQuota int
}

func (a *attempt) hasAnswered(id model.NodeID) bool {
	return a.isReady[id] || a.leader != nil && a.leader.HasReplied(id)
}

// hasPassedCheck reports whether enough acceptors of current and of the next committee have answered the check.
// Every site that the change adds must have answered. Without a vote log it would count as a lost disk, in addition to
// max_faults real ones. It also counts as not ready, because it lacks the candidate.
func (a *attempt) hasPassedCheck(current *model.Cluster) bool {
	for _, id := range a.next.Committee {
		if !current.IsMember(id) && !a.hasAnswered(id) {
			return false
		}
	}
	isReady := func(id model.NodeID) bool { return current.IsMember(id) && a.hasAnswered(id) }
	return succession.CanHandOver(current, isReady) && succession.CanTakeOver(current, a.next, isReady)
}

// mayLackAcceptors reports whether more than max_faults acceptors can be unable to reply. A stall freezes the roster.
func (s *Sealing) mayLackAcceptors() bool {
	members, _ := s.schedule.Decisions.GetNewestRoster()
	term := s.log.Terms.GetNewest()
	unavailable := slices.DeleteFunc(slices.Clone(term.Committee), members.CanVote)
	return s.schedule.IsStalled() || len(unavailable) > term.Quorums.MaxFaults
}

// getSweepSlots returns the slots in which a leader asks the committee once and gets the answers.
// On slow links, the action delay is several times what one exchange takes.
func (s *Sealing) getSweepSlots() model.Slot {
	timing := s.schedule.GetTiming()
	exchangeSlots := min(timing.ActionDelay, 1+model.GetSlot(2*timing.RoundTrip+timing.SyncTime))
	return exchangeSlots + model.Slot(5*len(s.log.Terms.GetNewest().Committee)/timing.Core.Budget)
}

func (s *Sealing) getEarliestStart() model.Slot {
	return s.ctx.Slot + noticeSlots + noticeActionDelays*s.schedule.GetTiming().ActionDelay
}

// yieldToLeader keeps this acceptor from competing with the leader of ballot, unless it leads a higher one.
func (s *Sealing) yieldToLeader(leader model.NodeID, ballot model.Ballot) {
	if s.highestBallot = max(s.highestBallot, ballot); leader != s.ctx.ID && (s.attempt == nil || s.attempt.message.Request.Ballot < ballot) {
		s.attempt, s.holdUntil = nil, s.ctx.ConvertToMonotonic((s.ctx.Slot+(silentSweeps+1)*s.getSweepSlots()).GetStart()-timeconst.SkewAllowance)
	}
}

// StartSlot starts or continues an attempt.
func (s *Sealing) StartSlot() {
	if s.detectLostSeal(); s.tracker.IsLostSuccessor(s.chosen) {
		s.chosen = model.Successor{}
	}
	term, state, seal := s.log.Terms.GetNewest(), s.tracker.GetTimelyState(), s.log.GetSeal()
	// A timely state of an earlier epoch is left over from a change that the controller has learned otherwise.
	isLeftOver := state.GetEpoch() < term.LastEpoch && !seal.IsPresent()
	isChosen := isLeftOver || term != s.log.Terms.GetCurrent() || s.chosen.Hash != 0 && s.chosenTerm == term.ID
	wasChoosing := s.attempt != nil && s.attempt.leader != nil
	if a := s.attempt; a != nil && (a.sweepCount > s.getSweepLimit(a) || isChosen && a.message.Step != wire.StepChosen) {
		s.attempt = nil
	}
	isInProgress := state.Stage == model.StageChecking && !s.schedule.IsStalled() || state.Stage == model.StageSealing || seal.IsPresent()
	hasTurn := isInProgress && s.isFirstAcceptor()
	// A restarted acceptor with a seal votes in no slot until it has the choice, and would ask for that only in its own turn.
	if isChosen && s.attempt == nil && s.schedule.IsStalled() && s.isChoiceScheduled() && (wasChoosing || s.isFirstAcceptor()) {
		s.announceChoice(s.log.Terms.GetCurrent().Committee)
	}
	if hasTurn && !isChosen && s.attempt == nil && s.ctx.Instant.Monotonic >= s.holdUntil && s.log.CanVote() {
		s.startAttempt(state, seal)
	}
	if hasTurn || isChosen && s.attempt != nil || state.Stage == model.StageChecking && state == s.checkedState {
		s.SetTimer(timerStageRequest, 0, s.schedule.DrawStageRequestTime())
	}
	if s.attempt != nil {
		// The replies to two slots' requests can arrive in one. A leader without spare budget must still make progress.
		s.requestQuota = max(2, s.schedule.GetSpareBudget(s.ctx.ID)/2)
		if s.isBlockingRounds() {
			s.SetTimer(timerRequests, 0, s.ctx.Now)
		} else {
			s.SetTimer(timerRequests, 0, s.schedule.DrawQuietTime())
		}
	}
}

// isBlockingRounds reports whether nothing is decided until the acceptors have the choice. Its requests then take the time and the budget of the rounds.
func (s *Sealing) isBlockingRounds() bool { return s.schedule.IsStalled() }

func (s *Sealing) isFirstAcceptor() bool {
	return s.log.IsAcceptor() && s.schedule.GetRoles(s.ctx.Slot).GetAcceptors()[0] == s.ctx.ID
}

func (s *Sealing) isChoiceScheduled() bool {
	scheduled := s.tracker.Catalog.GetScheduled()
	return scheduled != nil && scheduled.Hash == s.chosen.Hash
}

// getSweepLimit returns after how many sweeps without progress an attempt ends. On a slow link, an answer takes several short sweeps.
func (s *Sealing) getSweepLimit(a *attempt) int {
	if a.message.Step == wire.StepChosen {
		return 0
	}
	return silentSweeps + int(2*s.schedule.GetTiming().ActionDelay)<<s.schedule.Backoff.GetLevel()
}

func (s *Sealing) startAttempt(state model.EpochState, seal model.Seal) {
	term, candidate := s.log.Terms.GetNewest(), getCandidate(state)
	if seal.IsPresent() {
		candidate = seal.Successor
	}
	s.highestBallot = succession.GetNextBallot(max(s.highestBallot, seal.Promised), s.ctx.Random.Uint64())
	// A committee that is sealed for a configuration which nobody holds would never decide again.
	next := s.tracker.FindSynced(candidate.Hash)
	if state.Stage == model.StageSealing && next != nil || seal.IsPresent() {
		candidate.StartSlot = s.getEarliestStart() + sealedSweeps*s.getSweepSlots()
		s.attempt = &attempt{receivers: s.orderReceivers(term.Committee), leader: succession.NewLeader(term.Quorums, s.highestBallot, candidate)}
		s.startPhase()
	} else if next != nil && state != s.checkedState {
		s.attempt = &attempt{receivers: s.orderReceivers(term.Committee, next.Cluster.Committee), state: state, next: &next.Cluster, isReady: map[model.NodeID]bool{},
			message: &wire.Succession{Step: wire.StepCheck, Term: term.ID, Request: succession.Request{Ballot: s.highestBallot, Successor: candidate}}}
	}
}

// orderReceivers returns the members of committees, those that are probably down last.
func (s *Sealing) orderReceivers(committees ...[]model.NodeID) []model.NodeID {
	members, _ := s.schedule.Decisions.GetNewestRoster()
	var listed, unlisted []model.NodeID
	for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(committees...)))) {
		if members.Lists(id) {
			listed = append(listed, id)
		} else {
			unlisted = append(unlisted, id)
		}
	}
	return append(listed, unlisted...)
}

// startPhase sends the leader's current request, or announces its choice to both committees.
func (s *Sealing) startPhase() {
	a, request := s.attempt, s.attempt.leader.GetRequest()
	if s.SetTimer(timerRequests, 0, s.ctx.Now); request.Phase != succession.PhaseChosen {
		a.message, a.cursor = &wire.Succession{Step: wire.StepRequest, Term: s.log.Terms.GetNewest().ID, Request: request}, 0
		return
	}
	s.learnChoice(request.Successor)
	s.announceChoice(a.receivers)
	s.requestNextStage()
}

// announceChoice starts sending the choice to oldCommittee and to the new one.
func (s *Sealing) announceChoice(oldCommittee []model.NodeID) {
	receivers := oldCommittee
	if next := s.tracker.Catalog.FindByHash(s.chosen.Hash); next != nil {
		receivers = s.orderReceivers(oldCommittee, next.Cluster.Committee)
	}
	s.attempt = &attempt{receivers: receivers, message: s.describeChoice()}
}

func (s *Sealing) handleAnswer(from model.NodeID, answer *wire.Succession) {
	a, term := s.attempt, s.log.Terms.GetNewest()
	switch {
	case a.hasAnswered(from):
	case answer.Step == wire.StepChecked && a.next != nil && answer.Request == a.message.Request:
		a.isReady[from], a.sweepCount = true, 0
		if a.hasPassedCheck(&s.tracker.Catalog.GetCurrent().Cluster) {
			s.attempt, s.checkedState = nil, a.state
			s.requestNextStage()
		}
	case answer.Step != wire.StepReply || a.leader == nil || answer.Reply.Ballot != a.message.Request.Ballot || !term.IsAcceptor(from):
	case answer.Reply.Seal.Promised > answer.Reply.Ballot:
		s.attempt, s.highestBallot = nil, max(s.highestBallot, answer.Reply.Seal.Promised)
	default:
		a.sweepCount = 0
		a.leader.IsQuorumWaived, a.leader.MayLackAcceptors = s.log.IsQuorumWaived(), s.mayLackAcceptors()
		if a.leader.HandleReply(from, &answer.Reply, s.getEarliestStart()) {
			s.startPhase()
		}
	}
}

// HandleTimer runs a timer that is due.
func (s *Sealing) HandleTimer(timer step.Timer) {
	if timer.Kind == timerStageRequest {
		s.requestNextStage()
	} else if s.attempt != nil {
		s.sendBurst(s.attempt)
	}
}

// sendBurst sends the next requests to those that have not answered.
func (s *Sealing) sendBurst(a *attempt) {
	class := budget.Recovery
	if s.isBlockingRounds() {
		class = budget.Old
	}
	for sentCount := 0; sentCount < timeconst.RequestBurstDatagrams; a.cursor++ {
		if a.cursor == len(a.receivers) {
			a.cursor = 0
			a.sweepCount++
			return
		}
		if id := a.receivers[a.cursor]; !a.hasAnswered(id) {
			if s.requestQuota == 0 || s.ctx.Governor.GetRemaining(class) == 0 {
				return
			}
			s.ctx.Send(id, class, a.message)
			sentCount++
			s.requestQuota--
		}
	}
	s.SetTimer(timerRequests, 0, s.ctx.Now+s.schedule.GetTiming().Hop)
}
