package protocol

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// An acceptor answers its own survey, and those of other controllers, from the samples of committee_read.go.

const maxWaiters = 64

// waiter needs replies to probes that were sent after it arrived. All times here are monotonic.
type waiter struct {
	id            model.NodeID
	token         uint64
	arrivedAt     time.Duration
	requestsFloor bool
}

func (e *Engine) isOwnWaiter(w waiter) bool { return w.id == e.id }

func (e *Engine) addWaiter(added waiter) {
	read := &e.survey.read
	if read.members == nil {
		read.members, read.cursor = make([]member, len(e.topology.Committee)), slices.Index(e.topology.Committee, e.id)
	}
	// The controller's own read is never restarted: it can take longer than one slot's budget.
	if e.isOwnWaiter(added) && !slices.ContainsFunc(read.waiters, e.isOwnWaiter) || !e.isOwnWaiter(added) && len(read.waiters) < maxWaiters {
		read.waiters = append(read.waiters, added)
	}
}

// summarizeSamples merges the answers to the probes sent from since on, and returns their count.
func (e *Engine) summarizeSamples(since time.Duration) (result surveyResult, intervals []clock.Interval, count int) {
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
	add(e.takeOwnSample())
	for _, answer := range e.survey.read.members {
		if answer.hasAnswered && answer.sentAt >= since {
			add(answer.sample)
		}
	}
	result.hasHorizon = count >= e.topology.Quorums.GetHorizonQuorum()
	return result, intervals, count
}

// serveWaiters answers every waiter whose read is complete, and drops those that have timed out.
func (e *Engine) serveWaiters() {
	read := &e.survey.read
	waiters := read.waiters
	read.waiters = nil
	remaining := slices.DeleteFunc(waiters, func(w waiter) bool {
		if e.instant.Monotonic-w.arrivedAt >= probeTimeout {
			return true
		}
		if e.isOwnWaiter(w) {
			return e.serveOwnSurvey(w)
		}
		return e.serveDependent(w)
	})
	read.waiters = append(remaining, read.waiters...)
}

func (e *Engine) serveOwnSurvey(w waiter) (isDone bool) {
	result, intervals, count := e.summarizeSamples(w.arrivedAt)
	interval, found := clock.FindMajority(intervals, e.topology.Quorums.Majority)
	if !found {
		return false
	}
	result.frame = clock.Frame{Interval: interval, Measured: true, UpdatedAt: w.arrivedAt, ExpiresAt: w.arrivedAt + clock.Validity}
	isLasting := e.adoptSurvey(result)
	// More answers can narrow the frame, up to a point.
	isDone = e.guard.HasFloor() && (isLasting || count == len(e.topology.Committee) || e.instant.Monotonic-w.arrivedAt > 2*model.SlotDuration)
	if isDone {
		e.finishSurvey(isLasting)
	}
	return isDone
}

func (e *Engine) serveDependent(w waiter) (isDone bool) {
	if !e.survey.frame.IsCurrent(e.instant) || e.transport.governor.GetRemaining(budget.Reply) == 0 {
		return false
	}
	result, _, _ := e.summarizeSamples(w.arrivedAt)
	if w.requestsFloor && !result.hasHorizon {
		return false
	}
	e.replyToDependent(w, result)
	return true
}

// replyToDependent sends result, with this acceptor's frame if that is current.
func (e *Engine) replyToDependent(w waiter, result surveyResult) {
	frame, monotonic := &e.survey.frame, e.instant.Monotonic
	reply := &wire.ProbeReply{Token: w.token, Hold: monotonic - w.arrivedAt, HasHorizon: result.hasHorizon, Horizon: result.horizon, Origin: result.origin}
	if frame.IsCurrent(e.instant) {
		interval := frame.GetInterval(monotonic)
		reply.HasClock, reply.Time, reply.Width, reply.Validity = true, monotonic+interval.Low, interval.GetWidth(), frame.ExpiresAt-monotonic
	}
	e.sendReply(w.id, budget.Reply, reply)
}
