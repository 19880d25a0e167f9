package clocksync

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/clock"
)

// statements holds the state of the reads that measure how slow the committee is while nothing is decided.
type statements struct {
	isStatementReadDue bool
	// decidingAt is shortly before the cluster stalled, and lastRoundTrip the time within which a quorum answered the last read.
	decidingAt, lastRoundTrip time.Duration
}

func (s *Synchronizer) updateStatements() {
	monotonic := s.ctx.Instant.Monotonic
	if !s.schedule.IsBehind() {
		s.decidingAt = monotonic - probeTimeout/2
	}
	if s.log.Acceptor != nil && (s.schedule.HasRefutation || s.schedule.IsStalled() && monotonic-max(s.attemptedAt, s.decidingAt) >= probeTimeout+s.ctx.DrawDuration(time.Second)) {
		s.isStatementReadDue = true
	}
	s.schedule.HasRefutation = false
}

// recordRoundTrip counts a slow read only if the next one, which is due at once, is slow too. Paused acceptors explain a single one.
func (s *Synchronizer) recordRoundTrip(intervals []clock.Interval) {
	slices.SortFunc(intervals, func(a, b clock.Interval) int { return cmp.Compare(a.GetWidth(), b.GetWidth()) })
	roundTrip := intervals[min(len(intervals), s.schedule.Topology.Quorums.GetHorizonQuorum())-1].GetWidth()
	s.isStatementReadDue = roundTrip > 2*s.lastRoundTrip && roundTrip > 2*s.getRoundTrip()
	s.schedule.SetCommitteeRoundTrip(min(roundTrip, s.lastRoundTrip))
	s.lastRoundTrip = roundTrip
}
