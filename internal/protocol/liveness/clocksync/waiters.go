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

// An acceptor answers its own synchronization, and those of other controllers, from the samples of committee_read.go.

const maxWaiters = 64

// waiter needs replies to probes that were sent after it arrived. All times here are monotonic.
type waiter struct {
	id                                   model.NodeID
	token                                uint64
	arrivedAt                            time.Duration
	requestsFloor, requestsPreviousFrame bool
}

func (s *Synchronizer) isOwnWaiter(w waiter) bool { return w.id == s.ctx.ID }

// startOwnRead starts a read for this acceptor's own frame and floor, unless one is running.
func (s *Synchronizer) startOwnRead() {
	s.addWaiter(waiter{id: s.ctx.ID, arrivedAt: s.ctx.Instant.Monotonic})
}

func (s *Synchronizer) addWaiter(added waiter) {
	read := &s.read
	// The controller's own read is never restarted: it can take longer than one slot's budget.
	if s.isOwnWaiter(added) && !slices.ContainsFunc(read.waiters, s.isOwnWaiter) || !s.isOwnWaiter(added) && len(read.waiters) < maxWaiters {
		read.waiters = append(read.waiters, added)
	}
}

// summarizeSamples merges the answers to the probes sent from since on, and returns their count.
func (s *Synchronizer) summarizeSamples(since time.Duration) (result reading, intervals []clock.Interval, count int) {
	var lastVoteSlots []model.Slot
	add := func(answer sample) {
		count++
		result.disks.AddAnswer(answer.disk)
		if answer.hasClock {
			intervals = append(intervals, answer.interval)
		}
		if answer.lastVoteSlot != 0 {
			lastVoteSlots = append(lastVoteSlots, answer.lastVoteSlot)
		}
		result.horizon = max(result.horizon, answer.horizon)
		if result.origin == 0 || answer.origin != 0 && answer.origin < result.origin {
			result.origin = answer.origin
		}
	}
	own := s.takeOwnSample()
	own.hasClock = own.hasClock || s.frame.Measured && s.isOwnClockConfirmed(since)
	add(own)
	for _, answer := range s.read.members {
		if answer.hasAnswered && answer.sentAt >= since {
			add(answer.sample)
		}
	}
	result.hasHorizon = s.log.IsHorizonReadComplete(s.term.Quorums, &result.disks)
	if majority := s.term.Quorums.Majority; len(lastVoteSlots) >= majority {
		slices.Sort(lastVoteSlots)
		result.lastVoteSlot = lastVoteSlots[majority-1]
	}
	return result, intervals, count
}

// serveWaiters answers every waiter whose read is complete, and drops those that have timed out.
func (s *Synchronizer) serveWaiters() {
	read := &s.read
	waiters := read.waiters
	read.waiters = nil
	remaining := slices.DeleteFunc(waiters, func(w waiter) bool {
		if s.ctx.Instant.Monotonic-w.arrivedAt >= timeconst.ProbeTimeout {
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
	s.observeDisks(&result.disks, w.arrivedAt)
	s.renewFromNarrowest()
	interval, found := clock.FindAgreement(intervals, s.term.Quorums.Majority)
	if !found {
		return false
	}
	result.frame = clock.Frame{Interval: interval, Measured: true, UpdatedAt: w.arrivedAt, ExpiresAt: w.arrivedAt + clock.Validity}
	result.frame.Term, result.frame.Insets = s.term.ID, clock.FindInsets(interval, intervals, s.term.Quorums.Majority)
	// More answers can narrow the frame, or show a majority that agrees with a dependent, until each member has had the time to answer.
	monotonic, memberCount := s.ctx.Instant.Monotonic, len(s.read.members)
	timeout := min(time.Duration(memberCount)*s.getProbeInterval(), timeconst.ProbeTimeout/2) + timeconst.MaxProbeDelay
	isSufficient := s.isSufficient(&result.frame)
	isFinal := isSufficient && result.frame.GetDisagreement() == 0 || count == memberCount || monotonic-w.arrivedAt > timeout
	if isSufficient || isFinal || s.isSearching() {
		s.adoptReading(&result)
	}
	if isDone = isFinal && s.log.Guard.HasFloor(); isDone {
		s.attemptedAt = monotonic
		s.finishAttempt()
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
	reply := &wire.ProbeReply{Token: w.token, Hold: monotonic - w.arrivedAt, HasHorizon: result.hasHorizon,
		Horizon: result.horizon, LastVoteSlot: result.lastVoteSlot, Origin: result.origin}
	if frame.IsCurrent(s.ctx.Instant) {
		interval := frame.GetInterval(monotonic)
		reply.HasClock, reply.Time, reply.Width, reply.Validity = true, monotonic+interval.Low, interval.GetWidth(), frame.ExpiresAt-monotonic
		reply.FrameTermAge, reply.LowInset, reply.HighInset = s.term.ID-frame.Term, frame.Insets.Low, frame.Insets.High
	}
	reply.PreviousFrame = s.describePreviousFrame(w.requestsPreviousFrame)
	s.sendReply(w.id, reply)
}
