package clocksync

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// probeAcceptor asks one acceptor for the committee's result. Nearly half of them
// may be down, so a controller without a floor tries the next until one confirms the probe.
func (s *Synchronizer) probeAcceptor() {
	hasFloor := s.log.Guard.HasFloor()
	s.ctx.Send(s.schedule.ChooseAcceptor(), budget.Probe, &wire.Probe{Token: s.createToken(), ForCommittee: true, RequestsFloor: !hasFloor})
	if s.searchProbeCount++; !hasFloor && s.searchProbeCount < s.getSearchProbeLimit() {
		s.SetTimer(timerSynchronize, 0, s.ctx.Now+2*s.getRoundTrip())
		return
	}
	// Retries are slow enough that one probe from each controller takes a quarter of an acceptor's budget.
	period := model.Slot(4 * s.schedule.Topology.Cluster.GetSize() / s.getCommitteeBudget()).GetStart()
	s.searchProbeCount, s.dueAt = 0, s.ctx.Instant.Monotonic+period+s.ctx.DrawDuration(period)
}

func (s *Synchronizer) getCommitteeBudget() (total int) {
	for _, id := range s.schedule.Topology.Committee {
		total += s.schedule.Topology.Cluster.GetLink(id).BudgetPerSlot
	}
	return total
}

// getSearchProbeLimit returns how many acceptors a search may try. If none
// answers, all searches together take at most half of an acceptor's budget.
func (s *Synchronizer) getSearchProbeLimit() int {
	return min(maxSearchProbes, s.getCommitteeBudget()/(2*s.schedule.Topology.Cluster.GetSize()))
}

// createToken encodes the send time, so that a reply proves a round trip within this run.
func (s *Synchronizer) createToken() uint64 { return s.tokenSalt + uint64(s.ctx.Instant.Monotonic) }

func (s *Synchronizer) sendReply(to model.NodeID, reply *wire.ProbeReply) {
	reply.SyncDuration, reply.HasDiskFailed = s.log.GetSlowSync(s.ctx.Instant.Monotonic), s.log.Failure != nil
	reply.Slowdown = s.schedule.GetRoundSlowdown()
	s.ctx.Reply(to, budget.Reply, reply)
}

// HandleProbeReply takes an acceptor's reply. It ignores one that answers no recent probe of this run.
func (s *Synchronizer) HandleProbeReply(from model.NodeID, reply *wire.ProbeReply) {
	monotonic, sentAt := s.ctx.Instant.Monotonic, time.Duration(reply.Token-s.tokenSalt)
	if sentAt < max(monotonic-probeTimeout, s.startedAt) || sentAt > monotonic-reply.Hold || !s.schedule.Topology.IsAcceptor(from) {
		return
	}
	if s.repliedAt = monotonic; reply.SyncDuration > 0 || reply.HasDiskFailed {
		s.LastDiskReport = DiskReport{from, reply.SyncDuration, reply.HasDiskFailed, monotonic}
	}
	s.schedule.ObserveRoundSlowdown(from, reply.Slowdown)
	// The wire rounds Time and Width down to microseconds.
	interval := clock.Measure(clock.Interval{Low: reply.Time, High: reply.Time + reply.Width + 2*time.Microsecond}, sentAt+reply.Hold, monotonic)
	if s.log.Acceptor != nil {
		s.recordSample(from, sample{sentAt: sentAt, hasClock: reply.HasClock, interval: interval, horizon: reply.Horizon, origin: reply.Origin})
		return
	}
	isLasting := false
	if reply.HasClock {
		frame := clock.Frame{Interval: interval, Measured: true, RoundTrip: interval.GetWidth(), UpdatedAt: sentAt, ExpiresAt: sentAt + reply.Hold + min(reply.Validity, clock.Validity)}
		s.isUnconfirmed, s.source = s.IsVerifiedAt(s.ctx.Instant) || s.isUnconfirmed && from == s.source && !s.hasStepped(s.ctx.Instant), from
		isLasting = s.adoptReading(reading{frame: frame, hasHorizon: reply.HasHorizon, horizon: reply.Horizon, origin: reply.Origin})
	}
	if !s.log.Guard.HasFloor() && !reply.HasHorizon {
		// The acceptor is up, and holds the probe until its read is complete.
		s.searchProbeCount, s.dueAt = 0, max(s.dueAt, sentAt+heldProbeTimeout+s.getRoundTrip())
	} else if reply.HasClock {
		s.finishSynchronization(isLasting)
	}
}

// adoptReading takes over a result, and reports whether it verifies the clock until it expires.
func (s *Synchronizer) adoptReading(result reading) bool {
	frame, now := &result.frame, s.ctx.Instant
	if frame.GetWidth() > maxFrameWidth {
		return false
	}
	bound, margin := s.computeBound(frame), clock.GetDrift(frame.ExpiresAt-now.Monotonic)
	if s.log.Acceptor != nil && len(s.schedule.Topology.Committee) < s.schedule.Topology.Cluster.GetSize() {
		// The controllers that rely on this frame widen it by their own round trip.
		margin += min(s.schedule.GetTiming().Hop, frame.RoundTrip/2) + dependentSlack
	}
	// One slow round trip does not replace a frame that verifies the clock for longer, unless it contradicts it.
	isBetter := frame.GetWidth() < s.frame.GetWidth()/2 || frame.GetVerifiedUntil(now, bound) > s.frame.GetVerifiedUntil(now, s.GetBound())
	// An acceptor passes its frame on, so it keeps the narrowest until that is due for renewal.
	if s.log.Acceptor != nil && now.Monotonic-s.frame.UpdatedAt < clock.RefreshAge-refreshSpread {
		isBetter = frame.GetWidth() <= s.frame.GetInterval(now.Monotonic).GetWidth()
	}
	if isBetter || !s.IsVerifiedAt(now) || !frame.Contains(s.frame.GetMiddle()) {
		s.frame, s.frameBound, s.checkedOffset = *frame, bound, now.Wall-now.Monotonic
	}
	uptime := now.Monotonic - s.startedAt
	startSlot := model.GetSlot(frame.GetBounds(now.Monotonic).High - uptime + clock.GetDrift(uptime) + clock.MaxVoteLead)
	// Each frame gives an upper bound, unless the committee's clocks have stepped back since.
	if s.startSlot == 0 || startSlot < s.startSlot {
		s.startSlot = startSlot
	}
	if result.hasHorizon {
		s.log.CompleteHorizonRead(result.horizon, startSlot)
	}
	s.HasNews, s.Origin = true, result.origin
	return frame.Verifies(now, bound-margin)
}

// finishSynchronization schedules the next one.
func (s *Synchronizer) finishSynchronization(isLasting bool) {
	monotonic := s.ctx.Instant.Monotonic
	switch {
	case !s.log.Guard.HasFloor():
		s.dueAt = min(s.dueAt, monotonic+model.SlotDuration)
	case isLasting:
		// Acceptors renew first, so that what they pass on has validity left.
		margin := clock.Validity - clock.RefreshAge
		if s.log.Acceptor == nil {
			margin /= 3
		}
		s.unverifiedCount, s.dueAt = 0, max(monotonic+time.Second, s.frame.ExpiresAt-margin-s.ctx.DrawDuration(refreshSpread))
		s.scheduleNarrowing()
	default:
		s.dueAt = monotonic + model.Slot(min(s.unverifiedCount/2, maxBackoffSlots)).GetStart()
		// The backoff must not outlast a frame that still verifies the clock.
		if until := s.frame.GetVerifiedUntil(s.ctx.Instant, s.GetBound()); until > monotonic {
			s.dueAt = min(s.dueAt, monotonic+(until-monotonic)/2)
		}
		s.unverifiedCount++
	}
}

// scheduleNarrowing repeats an acceptor's read that met a congestion, with exponential backoff. Its dependents could not verify their clocks with that frame.
func (s *Synchronizer) scheduleNarrowing() {
	declared := &s.schedule.Topology.GetTree(s.ctx.Slot, s.schedule.Topology.Initial).Timing
	if s.log.Acceptor == nil || s.frame.GetWidth() <= 4*declared.VoteHop {
		s.wideCount = 0
		return
	}
	s.wideCount = min(s.wideCount+1, maxNarrowingShift)
	s.dueAt = min(s.dueAt, s.ctx.Instant.Monotonic+s.ctx.DrawDuration(2*model.SlotDuration)+model.SlotDuration<<s.wideCount)
}
