package clocksync

import (
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// memberTimeoutRoundTrips is the timeout of a probe to a member. It allows for the queues of a mass start.
const memberTimeoutRoundTrips = 3

// maxRenewalProbesPerSlot keeps the probes and replies of a whole committee below the traffic of its votes.
const maxRenewalProbesPerSlot = 6

// sample is one acceptor's answer to a probe.
type sample struct {
	sentAt   time.Duration
	hasClock bool
	// hasFrame is set if the acceptor has stated that it holds a current frame.
	hasFrame        bool
	interval        clock.Interval
	horizon, origin model.Slot
	lastVoteSlot    model.Slot
	disk            model.DiskStatus
}

type member struct {
	sample
	hasAnswered, hasWrongClock bool
	// conflict is the member's last clock reading that refuted this controller's wall clock.
	conflict clock.Frame
	// narrowest is the best recent clock reading that the later ones have not contradicted.
	narrowest clock.Frame
	// unansweredCount counts the probes since the member last replied, or sent a probe itself.
	unansweredCount int
	// probedAt is the time of the last probe, or 0 if the member has replied since.
	probedAt time.Duration
}

// isSilent reports whether the member is probably down. One that has answered before may have lost one datagram.
func (m *member) isSilent() bool {
	return m.unansweredCount > 1 || m.unansweredCount == 1 && !m.hasAnswered
}

// isProbeDue reports whether target lacks a sample from since on, and its last probe has timed out. A late reply is a valid sample too.
func (s *Synchronizer) isProbeDue(target *member, since time.Duration) bool {
	if !target.disk.State.HasVoteLog() {
		// Its answer counts only once it has caught up.
		since = max(since, s.ctx.Instant.Monotonic-model.SlotDuration)
	}
	if target.hasAnswered && target.sentAt >= since {
		return false
	}
	timeout := memberTimeoutRoundTrips * s.getRoundTrip()
	if target.isSilent() {
		timeout = max(timeout, min(s.schedule.Backoff.GetDelay(model.SlotDuration, target.unansweredCount-1), timeconst.MaxProbeDelay))
	}
	return target.probedAt == 0 || s.ctx.Instant.Monotonic >= target.probedAt+timeout
}

// committeeRead is an acceptor's rolling poll of the committee. It runs while there are waiters.
type committeeRead struct {
	waiters []waiter
	// members is indexed like the committee. A dependent allocates it for its first direct probe.
	members []member
	cursor  int
	// repliers lists the acceptors that have answered a dependent.
	repliers []model.NodeID
	// directProbeCredit is how many more direct probes may be sent, and directCursor selects their targets in turn.
	directProbeCredit, directCursor int
	// directToken is that of the last direct probe, or 0.
	directToken uint64
}

// resetRead drops all waiters and answers. An acceptor needs members before its first read, because they also hold the answers to its checks.
func (s *Synchronizer) resetRead() {
	if s.read = (committeeRead{}); s.isAcceptor {
		s.read.members, s.read.cursor = make([]member, len(s.term.Committee)), slices.Index(s.term.Committee, s.ctx.ID)
	}
}

func (s *Synchronizer) takeOwnSample() sample {
	now, frame := s.ctx.Instant, &s.frame
	origin, _ := s.decisions.History.GetOldestSlot()
	offset := now.Wall - now.Monotonic
	// Withhold a clock that a valid frame refutes, because two frames could then verify disjoint clock ranges.
	isRefuted := frame.IsCurrent(now) && frame.Refutes(now, s.GetBound())
	// Also withhold one that starts before the stored votes. A majority of those would give the other controllers a time in which nobody may vote.
	// Their frames would then refute the corrected clocks. A horizon can be seconds ahead of a correct clock, but a vote cannot.
	isBehindVotes := !frame.Measured && (now.Wall+clock.MaxHorizonLead < s.log.Horizon.GetStart() ||
		now.Wall+clock.MaxVoteLead+s.GetBound() < s.log.GetPredecessor(math.MaxInt64).Slot.GetStart())
	return sample{sentAt: now.Monotonic, hasClock: !isRefuted && !isBehindVotes, interval: clock.Interval{Low: offset, High: offset},
		horizon: s.log.Horizon, origin: origin, lastVoteSlot: s.log.GetLastVoteSlot(), disk: s.log.GetDiskStatus()}
}

// HandleProbe answers a probe, if the controller is an acceptor.
func (s *Synchronizer) HandleProbe(from model.NodeID, probe *wire.Probe) {
	switch {
	case probe.Term > s.log.Terms.GetNewest().ID || !s.matchTerm(probe.Term):
		// An unknown term can be that of a lost epoch, which only a reply shows.
		s.answerOtherTerm(from, probe)
	case probe.IsTermQuery:
		// The cluster file of a new site can name another committee for the first term.
		s.answerTermQuery(from)
	case !s.isAcceptor:
	case probe.ForCommittee:
		added := waiter{id: from, token: probe.Token, arrivedAt: s.ctx.Instant.Monotonic, requestsFloor: probe.RequestsFloor, requestsPreviousFrame: probe.RequestsPreviousFrame}
		s.addWaiter(added)
		s.continueRead(0)
		// A reply without a horizon ends the sender's search, and lets it acknowledge before the read is complete.
		// Under overload it also shows the sender the queue.
		reservedCount := len(s.read.waiters)
		if reservedCount >= maxWaiters {
			reservedCount = min(reservedCount, s.schedule.GetSendLimit()/4)
		}
		if probe.RequestsFloor && s.ctx.Governor.GetRemaining(budget.Reply) > reservedCount {
			s.replyToDependent(added, reading{horizon: s.log.Horizon})
		}
	default:
		if index := slices.Index(s.term.Committee, from); index >= 0 {
			s.read.members[index].unansweredCount = 0
		}
		if probe.IsWaitingForDisks {
			s.reportedDiskWaitUntil = s.ctx.Instant.Monotonic + timeconst.DiskWaitValidity
		}
		own := s.takeOwnSample()
		s.sendReply(from, &wire.ProbeReply{Token: probe.Token, HasClock: own.hasClock, Time: s.ctx.Instant.Wall, Validity: s.getValidityFor(from), Horizon: own.horizon, Origin: own.origin, Seal: s.log.GetSeal(),
			LastVoteSlot: own.lastVoteSlot, PreviousFrame: s.describePreviousFrame(probe.RequestsPreviousFrame)})
	}
}

// getValidityFor returns for how long the frame lasts if the roster states that the frame of id refutes its clock, and else 0.
func (s *Synchronizer) getValidityFor(id model.NodeID) time.Duration {
	if members, _ := s.decisions.GetNewestRoster(); members.Conditions.Find(id).Defects&roster.DefectClock == 0 || !s.frame.IsCurrent(s.ctx.Instant) {
		return 0
	}
	return s.frame.ExpiresAt - s.ctx.Instant.Monotonic
}

// isOwnClockConfirmed reports whether a withheld own clock completes a majority within timeconst.ClockTolerance, with acceptors that have answered since then
// and hold current frames. Those frames do not refute their clocks, so a frame from this majority is as close to them as any other.
func (s *Synchronizer) isOwnClockConfirmed(since time.Duration) bool {
	offset, agreeingCount := s.ctx.Instant.Wall-s.ctx.Instant.Monotonic, 1
	for _, answer := range s.read.members {
		if answer.hasAnswered && answer.sentAt >= since && answer.hasClock && answer.hasFrame && answer.interval.Widen(timeconst.ClockTolerance).Contains(offset) {
			agreeingCount++
		}
	}
	return agreeingCount >= s.term.Quorums.Majority
}

// getProbeInterval returns the time between the probes of a read. Probes that queue on the link widen the frame
// and delay votes, so the interval doubles after each read whose frame did not suffice, while a read fits into half of timeconst.ProbeTimeout.
func (s *Synchronizer) getProbeInterval() time.Duration {
	timing := s.schedule.GetTiming()
	interval := max(timing.Hop/5, 4*timing.Core.SerializationDelay, 4*s.schedule.GetOwnPath().SerializationDelay)
	stretched := s.schedule.Backoff.GetDelay(interval, s.retryCount)
	// The late slots of an outage must not slow down the horizon reads that end it, unless their round trips are late too.
	isHorizonRead := !s.log.Guard.HasFloor() || slices.ContainsFunc(s.read.waiters, func(w waiter) bool { return w.requestsFloor })
	if isHorizonRead && s.repliedAt != 0 && s.LastRoundTrip <= s.getRoundTrip() {
		stretched = interval
	}
	// A controller that is in service has duties, and the replies must fit into the budget that these leave.
	if s.log.Guard.HasFloor() && s.IsVerifiedAt(s.ctx.Instant) && !s.schedule.IsStalled() {
		probesPerSlot := max(1, s.schedule.GetSpareBudget(s.ctx.ID))
		// A faster roster makes all acceptors renew their frames at once, which is quadratic in the committee's size.
		if !slices.ContainsFunc(s.read.waiters, func(w waiter) bool { return !s.isOwnWaiter(w) }) {
			probesPerSlot = min(probesPerSlot, maxRenewalProbesPerSlot)
		}
		stretched = max(stretched, model.SlotDuration/time.Duration(probesPerSlot))
	}
	memberCount := time.Duration(len(s.term.Committee))
	interval = max(interval, min(stretched, timeconst.ProbeTimeout/2/memberCount))
	// In a stall, all acceptors can be reading. A queue on a trunk would widen their frames, so that they would read again.
	if s.schedule.IsStalled() || s.LastRoundTrip > s.getRoundTrip() {
		maxReadTime := timeconst.ProbeTimeout - timeconst.MaxProbeDelay
		return max(interval, min(s.schedule.Topology.GetTrunkProbeInterval(s.ctx.ID), maxReadTime/memberCount))
	}
	return interval
}

// probeCommittee sends the next probe to a member that has not answered since getReadStart.
func (s *Synchronizer) probeCommittee() {
	if s.serveWaiters(); len(s.read.waiters) == 0 || s.ctx.Governor.GetRemaining(budget.Probe) == 0 {
		return
	}
	// A renewal can wait until a duty of either end is over.
	canWait := len(s.read.waiters) == 1 && s.isOwnWaiter(s.read.waiters[0]) && s.log.Guard.HasFloor() && s.IsVerifiedAt(s.ctx.Instant) &&
		s.ctx.Instant.Monotonic-s.read.waiters[0].arrivedAt < timeconst.ProbeTimeout/3
	if canWait && s.schedule.IsBusyRoot(s.ctx.ID) {
		return
	}
	interval := s.getProbeInterval()
	if !s.probeNextMember(s.isPreferredMember) && s.needsAllMembers() {
		s.probeNextMember(func(index int) bool { return !canWait || !s.schedule.IsBusyRoot(s.term.Committee[index]) })
		// These are spread over the slot, so that budget is left for the next read when the missing member answers.
		interval = max(interval, 4*model.SlotDuration/time.Duration(s.schedule.GetOwnPath().Budget))
	}
	s.SetTimer(timerProbe, 0, s.ctx.Now+interval)
}

// isPreferredMember reports whether the member at index is neither busy nor probably down, and has a vote log.
// One without is probed again in every slot, which must not keep the others from their turn.
func (s *Synchronizer) isPreferredMember(index int) bool {
	id := s.term.Committee[index]
	members, _ := s.decisions.GetNewestRoster()
	return id == s.ctx.ID || !s.read.members[index].isSilent() && s.read.members[index].disk.State.HasVoteLog() && members.Lists(id) && !s.schedule.IsBusyRoot(id)
}

// needsAllMembers reports whether the preferred members are too few, or may not
// suffice: the own synchronization needs clocks that agree, and not only answers.
func (s *Synchronizer) needsAllMembers() bool {
	read, preferredCount := &s.read, 0
	for index := range read.members {
		if s.isPreferredMember(index) {
			preferredCount++
		}
	}
	return preferredCount < s.term.Quorums.GetHorizonQuorum() || slices.ContainsFunc(read.waiters, s.isOwnWaiter)
}

// getReadStart returns the time from which samples count: the arrival of the oldest waiter. No dependent is served without
// the own frame, so a search takes precedence. After a timeout it is newer than their probes, and would wait for their timeouts.
func (s *Synchronizer) getReadStart() time.Duration {
	if index := slices.IndexFunc(s.read.waiters, s.isOwnWaiter); index >= 0 && s.isSearching() {
		return s.read.waiters[index].arrivedAt
	}
	return s.read.waiters[0].arrivedAt
}

// probeNextMember probes the next member that is due and whose index isEligible. It reports whether there was one.
func (s *Synchronizer) probeNextMember(isEligible func(index int) bool) bool {
	read, since := &s.read, s.getReadStart()
	for range read.members {
		read.cursor = (read.cursor + 1) % len(read.members)
		target, id := &read.members[read.cursor], s.term.Committee[read.cursor]
		if id != s.ctx.ID && s.isProbeDue(target, since) && isEligible(read.cursor) {
			target.unansweredCount++
			target.probedAt = s.ctx.Instant.Monotonic
			probe := s.createProbe()
			probe.IsWaitingForDisks = s.hasObservedDiskWait()
			return s.ctx.Send(id, budget.Probe, probe)
		}
	}
	return false
}

func (s *Synchronizer) recordSample(from model.NodeID, answer sample) {
	read, index, now := &s.read, slices.Index(s.term.Committee, from), s.ctx.Instant
	if index < 0 || read.members[index].hasAnswered && read.members[index].sentAt > answer.sentAt {
		return
	}
	read.members[index] = member{sample: answer, hasAnswered: true, conflict: read.members[index].conflict, narrowest: chooseNarrowest(read.members[index].narrowest, &answer)}
	s.recordConflict(&read.members[index], clock.Frame{Interval: answer.interval, Measured: answer.hasClock, UpdatedAt: answer.sentAt})
	if !answer.hasClock || s.frame.IsCurrent(now) && (answer.interval.Low > s.frame.High+s.bound || answer.interval.High < s.frame.Low-s.bound) {
		read.members[index].hasWrongClock, s.WrongClocks = true, append(s.WrongClocks, from)
	}
	// The answer to a check shows that one of the two clocks is wrong, and only a read shows which.
	isCheck := answer.sentAt == s.probedAt
	if isCheck && answer.hasClock && !answer.interval.Widen(timeconst.ClockTolerance).Contains(s.ctx.Now-now.Monotonic) {
		s.startOwnRead()
		s.startDirectProbes()
	} else if isCheck && s.implausibleTimestampCount > 0 && !s.schedule.IsStalled() {
		// The acceptor that agrees can have the same drift.
		s.startDirectProbes()
	}
	s.continueRead(s.getProbeInterval())
}

// ListWrongClocks returns the acceptors whose last answer to this one, if it is recent, had a wrong clock or withheld it.
func (s *Synchronizer) ListWrongClocks() (ids []model.NodeID) {
	for index, answer := range s.read.members {
		if answer.hasWrongClock && s.ctx.Instant.Monotonic-answer.sentAt < clock.Validity {
			ids = append(ids, s.term.Committee[index])
		}
	}
	return ids
}

// continueRead serves the waiters that it can, and schedules the next probe for the others after delay.
func (s *Synchronizer) continueRead(delay time.Duration) {
	if s.serveWaiters(); len(s.read.waiters) > 0 && !s.HasTimer(timerProbe, 0) {
		s.SetTimer(timerProbe, 0, s.ctx.Now+delay)
	}
}
