package clocksync

import (
	"math/bits"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overload"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
)

// This file decides when a controller probes. An attempt is a dependent's probe, or an acceptor's read of the committee.
// A check is a single probe by a controller that needs no new frame.

const timerProbe step.TimerKind = 0

const (
	// probesPerBackoff unanswered probes count as one retry, because nearly half of the acceptors may be down.
	probesPerBackoff = 8
	// implausibleTimestampLimit is the implausibleTimestampCount that starts checks.
	implausibleTimestampLimit = 3
	// quietAttemptLimit is the retryCount from which drawProbeTime can leave the quiet part of the slot.
	quietAttemptLimit = 2
	// promptRetryLimit is the retryCount below which a fenced dependent retries in each slot, while decisions are on time.
	promptRetryLimit = 8
	// wideFrameRetryDelay keeps the reads of the largest committee at two probes per slot.
	wideFrameRetryDelay = 4 * timeconst.MaxRetryDelay
	// minAcceptorCapacity is how many probes a link of 64 kbit/s answers in a slot.
	minAcceptorCapacity = 24
)

type attempts struct {
	// renewalMargin is for how much longer a frame must verify the clock, or else it is renewed.
	renewalMargin time.Duration
	// agreedBound is the clock bound of the current slot.
	agreedBound time.Duration
	// longestHop is the maximum of getOwnHop since the links last became faster.
	longestHop time.Duration
	// attemptedAt is the monotonic time of the last attempt, and probedAt that of the last probe outside a read.
	attemptedAt, probedAt time.Duration
	// retryCount counts the attempts in a row whose frame did not suffice, and unansweredCount the probes since the last frame.
	retryCount, unansweredCount int
	// countedAttemptAt is the attemptedAt of the last attempt that has raised retryCount.
	countedAttemptAt time.Duration
	// eagerProbeCount counts the probes for which skipsBackoff has held.
	eagerProbeCount int
	// overloadDelay is the least time between a dependent's attempts. It is 0 unless the last reply has waited in a queue.
	overloadDelay time.Duration
	// implausibleTimestampCount rises with each decision whose age does not fit the schedule, and is halved by any other.
	implausibleTimestampCount int
	isCheckPending            bool
	// suspectUntil is the monotonic time at which the last reply that contradicted the wall clock expires.
	suspectUntil time.Duration
	// decisionOffset is the last decision's timestamp minus the monotonic time at which it was processed, or 0 before the first.
	decisionOffset time.Duration
	// targets holds the other acceptors in a random order, and targetIndex the position of the last one chosen.
	targets     []model.NodeID
	targetIndex int
}

// drawRenewalMargin lets acceptors renew first, so that the frames that they pass on have validity
// left. The random part keeps controllers that started together from renewing together.
func (s *Synchronizer) drawRenewalMargin() time.Duration {
	margin := clock.Validity - clock.RefreshAge
	if !s.isAcceptor {
		margin /= 3
	}
	return margin + s.ctx.DrawDuration(clock.RefreshAge/4)
}

// isSufficient reports whether frame needs no renewal.
func (s *Synchronizer) isSufficient(frame *clock.Frame) bool {
	_, targetBound := s.getAgreedBounds()
	// A wider frame delays the votes. It is replaced once the link has recovered, before the roster shortens the rounds.
	targetBound = min(targetBound, clock.MaxVoteLead+2*s.getOwnHop())
	return !s.isTermOutdated(frame) && s.getVerifiedUntil(frame, s.ctx.Instant, targetBound) > s.ctx.Instant.Monotonic+s.renewalMargin
}

// isSearching reports whether the controller lacks its floor or the committee's time.
func (s *Synchronizer) isSearching() bool {
	return !s.log.Guard.HasFloor() || !s.frame.IsCurrent(s.ctx.Instant)
}

func (s *Synchronizer) getRoundTrip() time.Duration {
	return 2 * s.schedule.GetOwnPath().GetHop(s.schedule.GetTiming().Core)
}

// getIdleRoundTrip is getRoundTrip without the allowance for queues, which on narrow links would hide a fast clock.
func (s *Synchronizer) getIdleRoundTrip() time.Duration {
	return 2 * s.schedule.GetOwnPath().GetIdleHop(s.schedule.GetTiming().Core)
}

// getOwnHop returns the hop between two links like this controller's, as it is measured.
func (s *Synchronizer) getOwnHop() time.Duration {
	own := s.schedule.GetOwnPath()
	return own.GetHop(own)
}

// getServiceTime returns the time in which half of the committee's budget answers probeCount probes.
func (s *Synchronizer) getServiceTime(probeCount int) time.Duration {
	return 2 * model.SlotDuration * time.Duration(probeCount) / time.Duration(len(s.term.Committee)*s.schedule.GetTiming().Core.Budget)
}

// observeRoundTrip spaces a dependent's attempts after a late reply, so that those of all controllers take an eighth of the narrowest
// possible acceptors' links. The real links can be far slower than declared, and no roster states that until the clocks are verified.
func (s *Synchronizer) observeRoundTrip(roundTrip time.Duration) {
	if s.overloadDelay = 0; !s.isAcceptor && roundTrip > s.getRoundTrip()+model.SlotDuration {
		period := 8 * model.SlotDuration * time.Duration(s.schedule.Topology.Cluster.CountMembers()) / time.Duration(len(s.term.Committee)*minAcceptorCapacity)
		s.overloadDelay = min(period/2+s.ctx.DrawDuration(period), clock.RefreshAge)
	}
}

// isOwnTurn holds in one of at least minPeriod slots. If all controllers probe in their turns, that takes an eighth of the committee's budget.
func (s *Synchronizer) isOwnTurn(minPeriod model.Slot) bool {
	period := 1 + model.GetSlot(4*s.getServiceTime(s.countRenewalProbes()))
	return (s.ctx.Slot+model.Slot(s.tokenSalt>>32))%max(period, minPeriod) == 0
}

// isRenewalTurn is isOwnTurn for a renewal that can wait. A faster roster makes all controllers renew, which then takes at most half of a narrow trunk.
func (s *Synchronizer) isRenewalTurn() bool {
	return s.isOwnTurn(1 + model.GetSlot(2*s.schedule.Topology.GetTrunkProbeTime(s.countRenewalProbes())))
}

// countRenewalProbes returns the probes by which all controllers renew their frames.
func (s *Synchronizer) countRenewalProbes() int {
	return s.schedule.Topology.Cluster.CountMembers() + len(s.term.Committee)*len(s.term.Committee)/2
}

// StartSlot schedules the probes that are due.
func (s *Synchronizer) StartSlot() {
	bound, _ := s.getAgreedBounds()
	ownHop := s.getOwnHop()
	if ownHop < s.longestHop*3/4 || bound < s.agreedBound && !s.frame.Verifies(s.ctx.Instant, bound) {
		// The earlier attempts had slower links.
		s.retryCount, s.longestHop = 0, 0
	}
	s.bound, s.agreedBound, s.longestHop = max(s.bound, bound), bound, max(s.longestHop, ownHop)
	s.continueFloorConfirmation()
	// Decisions on time show that the acceptors' links have no queues, so the late reply had another cause.
	if s.overloadDelay > 0 && s.schedule.Overload.GetState() == overload.StateNormal && s.isOwnTurn(1) {
		s.overloadDelay = 0
	}
	switch {
	case s.isSearching() || len(s.read.waiters) > 0:
		if !s.HasTimer(timerProbe, 0) {
			s.SetTimer(timerProbe, 0, s.ctx.Now+s.ctx.DrawDuration(s.schedule.GetTiming().RoundTrip))
		}
	case (s.isRenewalDue() || s.isCheckDue() || s.hasShortRetryDelay()) && !s.HasTimer(timerProbe, 0):
		s.SetTimer(timerProbe, 0, s.drawProbeTime())
	}
}

// drawProbeTime returns a time after the slot's decision. On a narrow link a relay's broadcast is still queued then, which widens
// every frame, so after quietAttemptLimit attempts a dependent whose verification has ended, or is about to, draws from the whole slot.
func (s *Synchronizer) drawProbeTime() time.Duration {
	now := s.ctx.Instant
	isUrgent := s.getVerifiedUntil(&s.frame, now, s.bound) < now.Monotonic+2*timeconst.ProbeTimeout
	if !s.isAcceptor && s.retryCount >= quietAttemptLimit && isUrgent {
		// All controllers wake at a slot boundary, so on a busy host an exchange that crosses it widens the frame too.
		end := (s.ctx.Slot + 1).GetStart() - min(s.schedule.GetHostDelay(), s.getRoundTrip())
		return s.ctx.Now + s.ctx.DrawDuration(max(end-s.ctx.Now, schedule.MaxQuietDelay))
	}
	return s.schedule.DrawQuietTime()
}

// HandleTimer sends the probes that are due.
func (s *Synchronizer) HandleTimer(step.Timer) {
	switch {
	case s.isAcceptor && (s.isSearching() || s.isRenewalDue()):
		s.startOwnRead()
	case s.isSearching():
		if s.ctx.Instant.Monotonic-s.attemptedAt >= max(s.getSearchDelay(), s.overloadDelay) {
			if s.skipsBackoff() {
				s.eagerProbeCount++
			}
			s.probeAcceptor()
		}
		s.SetTimer(timerProbe, 0, s.ctx.Now+2*s.getRoundTrip())
	case len(s.read.waiters) == 0 && (s.isRenewalDue() || s.isCheckDue()):
		s.probeAcceptor()
	}
	s.probeCommittee()
}

// skipsBackoff holds for the first probes of a restarted dependent since decisions have shown that a quorum is up.
// Its backoff stems from the outage, and each acceptor that is still down would cost timeconst.MaxProbeDelay.
func (s *Synchronizer) skipsBackoff() bool {
	return !s.log.Guard.HasFloor() && !s.schedule.IsStalled() && s.eagerProbeCount < probesPerBackoff
}

// getSearchDelay returns the time between the probes of a dependent that is searching.
func (s *Synchronizer) getSearchDelay() time.Duration {
	if s.unansweredCount == 0 && s.repliedAt == 0 {
		return 0
	}
	if s.repliedAt > s.attemptedAt {
		// The acceptor is up, and holds the probe until its read is complete.
		return timeconst.MaxProbeDelay + s.getRoundTrip()
	}
	// Only unlisted controllers can be searching too. Without a recent roster, all may have restarted.
	searcherCount := s.schedule.Topology.Cluster.CountMembers()
	if members, slot := s.decisions.GetNewestRoster(); slot != 0 && !s.schedule.IsStalled() {
		searcherCount = len(members.Unlisted)
	}
	serviceTime := s.getServiceTime(searcherCount)
	timeout := 2 * s.getRoundTrip()
	if !s.skipsBackoff() {
		timeout = s.schedule.Backoff.GetDelay(timeout, s.unansweredCount/probesPerBackoff)
	}
	return max(serviceTime/2+s.ctx.DrawDuration(serviceTime), min(timeout, timeconst.MaxProbeDelay))
}

// getRetryDelay returns the backoff between the attempts of a controller that is not searching.
func (s *Synchronizer) getRetryDelay() time.Duration {
	retryCount, limit := s.retryCount, timeconst.MaxRetryDelay
	// The next acceptor has another frame, which can verify the clock. So the backoff of a fenced dependent doubles one retry later.
	isFenced := !s.isAcceptor && !s.IsVerifiedAt(s.ctx.Instant)
	if retryCount > 1 && isFenced && s.LastRoundTrip <= 2*s.getRoundTrip() {
		retryCount--
	}
	// Decisions on time show that the wide frames are not from an overload. These retries take an eighth of the committee's budget if all controllers make them.
	if isFenced && s.retryCount < promptRetryLimit && s.schedule.Overload.GetState() == overload.StateNormal {
		limit = max(model.SlotDuration/2, 2*s.getRoundTrip(), 4*s.getServiceTime(s.schedule.Topology.Cluster.CountMembers()))
	}
	return min(limit, s.schedule.Backoff.GetDelay(2*s.getRoundTrip(), retryCount+s.unansweredCount/probesPerBackoff))
}

// hasShortRetryDelay holds for an unverified dependent whose retry becomes due within the current slot, if it is not due at its start.
func (s *Synchronizer) hasShortRetryDelay() bool {
	return !s.isAcceptor && !s.IsVerifiedAt(s.ctx.Instant) && max(s.getRetryDelay(), s.overloadDelay) < model.SlotDuration
}

// isRenewalDue reports whether a controller that is not searching should attempt to get a better frame.
func (s *Synchronizer) isRenewalDue() bool {
	if s.isDiskReadDue() {
		return true
	}
	if s.isSufficient(&s.frame) {
		return false
	}
	now := s.ctx.Instant
	elapsed, delay := now.Monotonic-s.attemptedAt, s.getRetryDelay()
	if !s.IsVerifiedAt(now) {
		return elapsed >= max(delay, s.overloadDelay)
	}
	// An acceptor's frame can verify its own clock, and yet be too wide for its dependents.
	if _, targetBound := s.getAgreedBounds(); elapsed >= wideFrameRetryDelay && !s.frame.Verifies(now, targetBound) {
		return s.isRenewalTurn()
	}
	// The next attempt comes halfway to the end of the verification at the latest, and only then once the backoff is at its limit.
	isHalfway := elapsed >= s.frame.GetVerifiedUntil(now, s.bound)-now.Monotonic
	// A frame from a link that has recovered since is wider than the schedule allows for, so it ends every lease too early.
	isTooWide := !s.frame.Verifies(now, s.agreedBound)
	return isHalfway || (delay < timeconst.MaxRetryDelay || isTooWide || s.isTermOutdated(&s.frame)) && elapsed >= delay && s.isRenewalTurn() && !s.schedule.IsBusyRoot(s.ctx.ID)
}

// finishAttempt records an attempt that has ended with a frame. The probes of a search overlap, and their late
// replies can arrive together, so all frames until the next attempt count as one retry.
func (s *Synchronizer) finishAttempt() {
	if s.countedAttemptAt != s.attemptedAt {
		s.countedAttemptAt = s.attemptedAt
		s.retryCount++
	}
	if s.isSufficient(&s.frame) || s.correctionCount > 0 {
		s.retryCount = 0
	}
}

// resetBackoffAfterCorrection clears retryCount if the wall clock has stepped back to expected between lastInstant and now.
// The earlier attempts failed because of the clock's offset, and a frame from before the end of a drift may not verify the corrected clock.
func (s *Synchronizer) resetBackoffAfterCorrection(now model.Instant) {
	previous := s.lastInstant
	stepSize := (now.Wall - now.Monotonic - (previous.Wall - previous.Monotonic)).Abs()
	if stepSize > timeconst.ClockTolerance && s.hasStepped(previous) && !s.hasStepped(now) {
		s.retryCount = 0
	}
}

// isCheckDue reports whether a probe should test the own oscillator, or ask an acceptor why nothing is decided.
func (s *Synchronizer) isCheckDue() bool {
	period := timeconst.MaxClockCheckPeriod
	if s.isCheckPending {
		// A longer delay has the same symptom, so the period doubles as it lasts. Other factors would move the controller's turn.
		period = min(period, timeconst.MinClockCheckPeriod<<bits.Len(uint(s.implausibleTimestampCount)/uint(timeconst.MaxClockCheckPeriod)))
	}
	if s.isAcceptor {
		period /= timeconst.MinClockCheckPeriod
	}
	return (s.isCheckPending || s.schedule.IsStalled() || s.schedule.Backoff.GetLevel() == timeconst.MaxBackoffLevel) && s.isOwnTurn(period)
}

// ObserveTimestamp starts checks when decisions keep arriving before they were sent, or long after.
// That exposes an oscillator that drifts far more than assumed, which the local clocks alone cannot show.
func (s *Synchronizer) ObserveTimestamp(sentAt time.Duration) {
	age, hop := s.frame.EstimateTime(s.ctx.Instant)-sentAt, s.getRoundTrip()/2+s.schedule.GetLayout(s.ctx.Slot).GetLastHop(s.ctx.ID)
	// The roster can state a delay that has ended, and a narrow frame shows that.
	limit := s.frame.GetWidth() + 2*timeconst.ClockTolerance
	s.implausibleTimestampCount++
	// Neither a delay nor a wide frame explains a timestamp from the future, so a single one starts a check.
	isFromFuture := s.frame.Measured && sentAt > s.ctx.Now+timeconst.ClockTolerance+timeconst.SkewAllowance
	isTooOld := s.ctx.Now-sentAt > s.getIdleRoundTrip()+timeconst.ClockTolerance+timeconst.SkewAllowance
	if !s.frame.Measured || !isFromFuture && !isTooOld && -age < min(s.bound/3, limit/2) && age < min(hop+s.bound/3, limit) {
		// A sender whose oscillator has the same fault must not reset the count.
		s.implausibleTimestampCount /= 2
	}
	s.isCheckPending = s.isCheckPending || isFromFuture || s.implausibleTimestampCount >= implausibleTimestampLimit
	// Acceptors with the same drift can have ended the sampling. The next check would be up to a second away.
	if (isFromFuture || isTooOld) && s.ctx.Instant.Monotonic < s.suspectUntil {
		s.startDirectProbes()
	}
	s.decisionOffset = sentAt - s.ctx.Instant.Monotonic
	s.UpdateLeaseFrame()
}
