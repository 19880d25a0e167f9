package protocol

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	maxWaiters = 64
	// burstDatagrams is how many background requests leave at once, each Hop. A
	// longer queue would widen the measured round trips, and delay a vote.
	burstDatagrams = 5
)

// waiter needs replies to probes that were sent after it arrived. All times here are monotonic.
type waiter struct {
	id         model.NodeID
	token      uint64
	arrivedAt  time.Duration
	wantsFloor bool
}

// sample is one acceptor's answer to a probe.
type sample struct {
	sentAt          time.Duration
	hasClock        bool
	interval        clock.Interval
	horizon, origin model.Slot
}

type member struct {
	sample
	hasAnswered bool
	// isSilent is set from a probe until the next datagram from the member.
	isSilent bool
	retryAt  time.Duration
}

// committeeRead is an acceptor's rolling poll of the committee. It runs while there are waiters.
type committeeRead struct {
	waiters []waiter
	// members is indexed like Topology.Committee.
	members []member
	cursor  int
}

func (e *Engine) takeOwnSample() sample {
	now, frame := e.instant, &e.survey.frame
	origin, _ := e.history.GetOldestSlot()
	offset := now.Wall - now.Monotonic
	// A clock that left a frame which is still valid must not found a second, different frame.
	isRefuted := frame.IsCurrent(now) && frame.Refutes(now, e.timing.ClockError)
	return sample{sentAt: now.Monotonic, hasClock: !isRefuted, interval: clock.Interval{Low: offset, High: offset}, horizon: e.disk.horizon, origin: origin}
}

func (e *Engine) handleProbe(from model.NodeID, probe *wire.Probe) {
	switch {
	case e.acceptor == nil:
	case probe.ForCommittee:
		e.addWaiter(waiter{id: from, token: probe.Token, arrivedAt: e.instant.Monotonic, wantsFloor: probe.WantsFloor})
		if e.serveWaiters(); len(e.survey.read.waiters) > 0 && e.findTimer(timerSurvey, 0) < 0 {
			e.setTimer(timerSurvey, 0, e.now)
		}
	default:
		if index := slices.Index(e.topology.Committee, from); index >= 0 && e.survey.read.members != nil {
			e.survey.read.members[index].isSilent = false
		}
		own := e.takeOwnSample()
		e.sendReply(from, budget.Reply, &wire.ProbeReply{Token: probe.Token, HasClock: own.hasClock, Time: e.instant.Wall, Horizon: own.horizon, Origin: own.origin})
	}
}

func (e *Engine) addWaiter(added waiter) {
	read := &e.survey.read
	if read.members == nil {
		read.members, read.cursor = make([]member, len(e.topology.Committee)), slices.Index(e.topology.Committee, e.id)
	}
	// The controller's own read is never restarted: it can take longer than one slot's budget.
	isOwn := func(w waiter) bool { return w.id == e.id }
	if isOwn(added) && !slices.ContainsFunc(read.waiters, isOwn) || !isOwn(added) && len(read.waiters) < maxWaiters {
		read.waiters = append(read.waiters, added)
	}
}

// probeCommittee sends the next burst of probes to members that have not answered since the oldest waiter arrived.
func (e *Engine) probeCommittee() {
	read, monotonic := &e.survey.read, e.instant.Monotonic
	if e.serveWaiters(); len(read.waiters) == 0 {
		return
	}
	// Members that are busy or probably down come last, and share what the budget leaves.
	sentCount := 0
	for _, includesSilent := range []bool{false, true} {
		for range read.members {
			if sentCount == burstDatagrams || e.transport.governor.GetRemaining(budget.Probe) == 0 {
				break
			}
			read.cursor = (read.cursor + 1) % len(read.members)
			target, id := &read.members[read.cursor], e.topology.Committee[read.cursor]
			isNeeded := id != e.id && monotonic >= target.retryAt && (!target.hasAnswered || target.sentAt < read.waiters[0].arrivedAt)
			if isNeeded && (includesSilent || !target.isSilent && e.rosters.newest.Lists(id) && !e.isBusyRoot(id)) {
				target.isSilent, target.retryAt = true, monotonic+max(model.SlotDuration, 2*e.timing.RoundTrip)
				e.sendCall(id, budget.Probe, &wire.Probe{Token: e.createToken()})
				sentCount++
			}
		}
	}
	if sentCount > 0 {
		e.setTimer(timerSurvey, 0, e.now+max(e.timing.Hop, 4*burstDatagrams*e.timing.Gap))
	}
}

func (e *Engine) recordSample(from model.NodeID, answer sample) {
	read, index := &e.survey.read, slices.Index(e.topology.Committee, from)
	if index < 0 || read.members == nil || read.members[index].hasAnswered && read.members[index].sentAt > answer.sentAt {
		return
	}
	read.members[index] = member{sample: answer, hasAnswered: true}
	frame, bound := &e.survey.frame, e.timing.ClockError
	if !answer.hasClock || frame.IsCurrent(e.instant) && (answer.interval.Low > frame.High+bound || answer.interval.High < frame.Low-bound) {
		e.reportProblem(from, problemClock)
	}
	if e.serveWaiters(); len(read.waiters) > 0 && e.findTimer(timerSurvey, 0) < 0 {
		e.setTimer(timerSurvey, 0, e.now+e.timing.Hop)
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
		if w.id == e.id {
			return e.serveOwnSurvey(w)
		}
		return e.serveDependent(w)
	})
	read.waiters = append(remaining, read.waiters...)
}

func (e *Engine) serveOwnSurvey(w waiter) (isDone bool) {
	result, intervals, count := e.summarizeSamples(w.arrivedAt)
	interval, found := clock.FindMajority(intervals, e.topology.Quorum)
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
	frame, monotonic := &e.survey.frame, e.instant.Monotonic
	if !frame.IsCurrent(e.instant) {
		return false
	}
	result, _, _ := e.summarizeSamples(w.arrivedAt)
	if w.wantsFloor && !result.hasHorizon {
		return false
	}
	interval := frame.GetInterval(monotonic)
	e.sendReply(w.id, budget.Reply, &wire.ProbeReply{
		Token: w.token, Hold: monotonic - w.arrivedAt,
		HasClock: true, Time: monotonic + interval.Low, Width: interval.GetWidth(), Validity: frame.ExpiresAt - monotonic,
		HasHorizon: result.hasHorizon, Horizon: result.horizon, Origin: result.origin,
	})
	return true
}
