package clocksync

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
)

// A conflict is a sample of one acceptor's clock that refutes the local wall clock. A controller with evidence of an
// offset collects samples with direct probes. Frames would be too late: a dependent's spans two round trips, and so
// hides twice the offset, and an acceptor's read is paced over seconds on a narrow link. See journal/direct-clock-probes.md.

const (
	// directTokenFlag is XORed into the token of a direct probe, so that its reply is never taken for a frame.
	directTokenFlag = 1 << 63
	// directProbesPerConflict keeps the sampling going while over half of the samples conflict, and ends it otherwise.
	directProbesPerConflict = 2
	// conflictValidity is how long a conflict counts toward a fence.
	conflictValidity = 2 * timeconst.ProbeTimeout
)

// refutes reports whether the member's last conflict is younger than maxAge, and still refutes the wall clock.
func (m *member) refutes(now model.Instant, maxAge time.Duration) bool {
	return now.Monotonic < m.conflict.UpdatedAt+maxAge && m.conflict.Refutes(now, timeconst.ClockTolerance)
}

// isRefutedByCommittee reports whether the members without a conflict younger than maxAge are no majority.
func (s *Synchronizer) isRefutedByCommittee(maxAge time.Duration) bool {
	agreeingCount := len(s.term.Committee)
	for index := range s.read.members {
		if s.read.members[index].refutes(s.ctx.Instant, maxAge) {
			agreeingCount--
		}
	}
	return agreeingCount < s.term.Quorums.Majority
}

// recordConflict reports whether reading, a sample of source, refutes the wall clock. It fences the controller once the
// committee does. Under reordering that precedes a refuting frame, which needs a majority of fast answers in one read.
func (s *Synchronizer) recordConflict(source *member, reading clock.Frame) bool {
	now := s.ctx.Instant
	if !reading.Refutes(now, timeconst.ClockTolerance) || s.hasStepped(now) {
		return false
	}
	source.conflict, s.suspectUntil = reading, now.Monotonic+conflictValidity
	s.implausibleTimestampCount, s.isCheckPending = implausibleTimestampLimit, true
	if s.isRefutedByCommittee(conflictValidity) {
		s.replaceReference(reading)
		s.HasUnhandledReading = true
	}
	return true
}

// ObserveReplyTimestamp starts a dependent's direct probes if timestamp, that of the datagram with reply, refutes the
// wall clock. The timestamp is no sample itself, because it includes the sender's estimate of its egress queue.
func (s *Synchronizer) ObserveReplyTimestamp(reply *wire.ProbeReply, timestamp time.Duration) {
	sentAt, isRecent := s.decodeToken(reply.Token, reply.Hold)
	if s.isAcceptor || !isRecent {
		return
	}
	now, remote := s.ctx.Instant, clock.Interval{Low: timestamp, High: timestamp + wire.TimestampUnit}
	interval := clock.Measure(remote, sentAt+reply.Hold, now.Monotonic)
	if !interval.Widen(timeconst.ClockTolerance).Contains(now.Wall - now.Monotonic) {
		s.suspectUntil = now.Monotonic + conflictValidity
		s.startDirectProbes()
	}
}

func (s *Synchronizer) startDirectProbes() {
	s.read.directProbeCredit = max(s.read.directProbeCredit, directProbesPerConflict)
	s.continueDirectProbes()
}

// continueDirectProbes spends one credit on an acceptor without a conflict, while the clock is verified. Each reply
// sends the next probe, because concurrent ones would queue on a narrow link and widen the samples.
func (s *Synchronizer) continueDirectProbes() {
	now := s.ctx.Instant
	isEligible := func(target *member) bool { return !target.refutes(now, conflictValidity) }
	if s.read.directProbeCredit > 0 && s.IsVerifiedAt(now) && s.sendDirectProbe(isEligible) {
		s.read.directProbeCredit--
	} else {
		s.read.directProbeCredit = 0
	}
}

// sendDirectProbe probes the next listed acceptor that isEligible, and reports whether it has sent a probe.
func (s *Synchronizer) sendDirectProbe(isEligible func(*member) bool) bool {
	read, committee := &s.read, s.term.Committee
	if read.members == nil {
		read.members = make([]member, len(committee))
	}
	members, _ := s.decisions.GetNewestRoster()
	for range committee {
		read.directCursor++
		index := (read.directCursor + int(s.ctx.ID)) % len(committee)
		if id := committee[index]; id != s.ctx.ID && members.Lists(id) && isEligible(&read.members[index]) {
			read.directToken = s.createToken() ^ directTokenFlag
			return s.ctx.Send(id, budget.Probe, &wire.Probe{Term: s.term.ID, Token: read.directToken})
		}
	}
	return false
}

// handleDirectReply takes the reply to a direct probe of the monotonic time sentAt. It ignores a superseded probe.
func (s *Synchronizer) handleDirectReply(from model.NodeID, reply *wire.ProbeReply, sentAt time.Duration) {
	read, index := &s.read, slices.Index(s.term.Committee, from)
	if index < 0 || reply.Token != read.directToken {
		return
	}
	source, reading := &read.members[index], s.measureFrame(wire.TermFrame{Time: reply.Time}, sentAt, reply.Hold)
	reading.Measured = reply.HasClock
	isRefuting := reading.Refutes(s.ctx.Instant, timeconst.ClockTolerance)
	if s.recordConflict(source, reading) {
		read.directProbeCredit += directProbesPerConflict
	} else if reply.HasClock && !isRefuting && excludesMiddle(&reading, &source.conflict) {
		source.conflict = clock.Frame{}
	}
	s.continueDirectProbes()
}

// disputeFrame reports whether a dependent must ignore frame, because it would verify a clock that the committee has
// refuted: the one acceptor that sent it can have the same drift. It then repeats the sample of one conflict.
func (s *Synchronizer) disputeFrame(frame *clock.Frame) bool {
	now := s.ctx.Instant
	endsFence := s.hasStepped(now) && !frame.Refutes(now, timeconst.ClockTolerance) && excludesMiddle(frame, &s.expected)
	if !endsFence || s.isSearching() || !s.isRefutedByCommittee(clock.Validity) {
		return false
	}
	s.sendDirectProbe(func(target *member) bool { return target.refutes(now, clock.Validity) })
	return true
}
