package clocksync

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// An acceptor answers its own synchronization, and those of other controllers, from the samples of committee_read.go.

const maxWaiters = 64

// waiter needs replies to probes that were sent after it arrived. All times here are monotonic.
type waiter struct {
	id            model.NodeID
	token         uint64
	arrivedAt     time.Duration
	requestsFloor bool
}

func (s *Synchronizer) isOwnWaiter(w waiter) bool { return w.id == s.ctx.ID }

func (s *Synchronizer) addWaiter(added waiter) {
	read := &s.read
	if read.members == nil {
		read.members, read.cursor = make([]member, len(s.schedule.Topology.Committee)), slices.Index(s.schedule.Topology.Committee, s.ctx.ID)
	}
	// The controller's own read is never restarted: it can take longer than one slot's budget.
	if s.isOwnWaiter(added) && !slices.ContainsFunc(read.waiters, s.isOwnWaiter) || !s.isOwnWaiter(added) && len(read.waiters) < maxWaiters {
		read.waiters = append(read.waiters, added)
	}
}

// summarizeSamples merges the answers to the probes sent from since on, and returns their count.
func (s *Synchronizer) summarizeSamples(since time.Duration) (result reading, intervals []clock.Interval, count int) {
	add := func(answer sample) {
		count++
		if answer.hasClock {
			intervals = append(intervals, answer.interval)
		}
		result.horizon = max(result.horizon, answer.horizon)
		if result.origin == 0 || answer.origin != 0 && answer.origin < result.origin {
			result.origin = answer.origin
		}
	}
	add(s.takeOwnSample())
	for _, answer := range s.read.members {
		if answer.hasAnswered && answer.sentAt >= since {
			add(answer.sample)
		}
	}
	result.hasHorizon = count >= s.schedule.Topology.Quorums.GetHorizonQuorum()
	return result, intervals, count
}

// serveWaiters answers every waiter whose read is complete, and drops those that have timed out.
func (s *Synchronizer) serveWaiters() {
	read := &s.read
	waiters := read.waiters
	read.waiters = nil
	remaining := slices.DeleteFunc(waiters, func(w waiter) bool {
		if s.ctx.Instant.Monotonic-w.arrivedAt >= probeTimeout {
			return true
		}
		if s.isOwnWaiter(w) {
			return s.serveOwnRead(w)
		}
		return s.serveDependent(w)
	})
	read.waiters = append(remaining, read.waiters...)
}

func (s *Synchronizer) serveOwnRead(w waiter) (isDone bool) {
	result, intervals, count := s.summarizeSamples(w.arrivedAt)
	interval, found := clock.FindMajority(intervals, s.schedule.Topology.Quorums.Majority)
	if !found {
		return false
	}
	result.frame = clock.Frame{Interval: interval, Measured: true, UpdatedAt: w.arrivedAt, ExpiresAt: w.arrivedAt + clock.Validity}
	for _, sample := range intervals {
		if interval.Contains(sample.Low) && interval.Contains(sample.High) {
			result.frame.RoundTrip = max(result.frame.RoundTrip, sample.GetWidth())
		}
	}
	isLasting := s.adoptReading(result)
	// More answers can narrow the frame, up to a point.
	isDone = s.log.Guard.HasFloor() && (isLasting && (result.hasHorizon || !s.schedule.IsStalled()) || count == len(s.schedule.Topology.Committee) || s.ctx.Instant.Monotonic-w.arrivedAt > 2*model.SlotDuration)
	if isDone {
		s.finishSynchronization(isLasting)
		s.recordRoundTrip(s.getQuorumRoundTrip(intervals))
	}
	return isDone
}

func (s *Synchronizer) serveDependent(w waiter) (isDone bool) {
	if !s.frame.IsCurrent(s.ctx.Instant) || s.ctx.Governor.GetRemaining(budget.Reply) == 0 {
		return false
	}
	result, _, _ := s.summarizeSamples(w.arrivedAt)
	if w.requestsFloor && !result.hasHorizon {
		return false
	}
	s.replyToDependent(w, result)
	return true
}

// replyToDependent sends result, with this acceptor's frame if that is current.
func (s *Synchronizer) replyToDependent(w waiter, result reading) {
	frame, monotonic := &s.frame, s.ctx.Instant.Monotonic
	reply := &wire.ProbeReply{Token: w.token, Hold: monotonic - w.arrivedAt, HasHorizon: result.hasHorizon, Horizon: result.horizon, Origin: result.origin}
	if frame.IsCurrent(s.ctx.Instant) {
		interval := frame.GetInterval(monotonic)
		reply.HasClock, reply.Time, reply.Width, reply.Validity = true, monotonic+interval.Low, interval.GetWidth(), frame.ExpiresAt-monotonic
	}
	s.sendReply(w.id, reply)
}

// recordRoundTrip counts a slow read only if the next one, which is due at once, is slow too. Paused acceptors explain a single one.
func (s *Synchronizer) recordRoundTrip(roundTrip time.Duration) {
	if roundTrip > 2*s.lastRoundTrip && roundTrip > 2*s.getRoundTrip() {
		s.dueAt = min(s.dueAt, s.ctx.Instant.Monotonic)
	}
	s.schedule.SetCommitteeRoundTrip(min(roundTrip, s.lastRoundTrip))
	s.lastRoundTrip = roundTrip
}

// getQuorumRoundTrip returns the round trip within which the acceptors have answered that a round needs after restarts. Each is the width of a sample.
func (s *Synchronizer) getQuorumRoundTrip(intervals []clock.Interval) time.Duration {
	slices.SortFunc(intervals, func(a, b clock.Interval) int { return cmp.Compare(a.GetWidth(), b.GetWidth()) })
	return intervals[min(len(intervals), s.schedule.Topology.Quorums.GetHorizonQuorum())-1].GetWidth()
}
