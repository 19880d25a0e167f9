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
	// memberTimeoutRoundTrips is the timeout of a probe to a member. It allows for the queues of a mass start.
	memberTimeoutRoundTrips = 3
)

// waiter needs replies to probes that were sent after it arrived. All times here are monotonic.
type waiter struct {
	id            model.NodeID
	token         uint64
	arrivedAt     time.Duration
	requestsFloor bool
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
	// unansweredCount counts the probes since the member last replied, or sent a probe itself.
	unansweredCount int
	// probedAt is the time of the last probe, or 0 if the member has replied since.
	probedAt time.Duration
}

// isSilent reports whether the member is probably down. One that has answered before may have lost one datagram.
func (m *member) isSilent() bool {
	return m.unansweredCount > 1 || m.unansweredCount == 1 && !m.hasAnswered
}

// isProbeDue reports whether the member lacks a sample from since on, and its last probe has timed out.
func (m *member) isProbeDue(since, monotonic, timeout time.Duration) bool {
	if m.isSilent() {
		timeout = max(timeout, model.SlotDuration)
	}
	return (!m.hasAnswered || m.sentAt < since) && (m.probedAt == 0 || monotonic >= m.probedAt+timeout)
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
		added := waiter{id: from, token: probe.Token, arrivedAt: e.instant.Monotonic, requestsFloor: probe.RequestsFloor}
		e.addWaiter(added)
		e.continueRead(0)
		// A reply without a horizon ends the sender's search, and lets it acknowledge before the read is complete.
		if probe.RequestsFloor && e.getSearchProbeLimit() > 1 {
			e.replyToDependent(added, surveyResult{})
		}
	default:
		if index := slices.Index(e.topology.Committee, from); index >= 0 && e.survey.read.members != nil {
			e.survey.read.members[index].unansweredCount = 0
		}
		own := e.takeOwnSample()
		e.sendReply(from, budget.Reply, &wire.ProbeReply{Token: probe.Token, HasClock: own.hasClock, Time: e.instant.Wall, Horizon: own.horizon, Origin: own.origin})
	}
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

// probeCommittee sends the next burst of probes to members that have not answered since the oldest waiter arrived.
func (e *Engine) probeCommittee() {
	if e.serveWaiters(); len(e.survey.read.waiters) == 0 {
		return
	}
	period := max(e.timing.Hop, 4*burstDatagrams*e.timing.Gap)
	if e.sendProbes(burstDatagrams, e.isPreferredMember) == 0 && e.needsAllMembers() {
		// These are spread over the slot, so that budget is left for the next read when the missing member answers.
		count := int(period * time.Duration(e.topology.Cluster.Link.BudgetPerSlot/4) / model.SlotDuration)
		e.sendProbes(min(max(count, 1), burstDatagrams), func(int) bool { return true })
	}
	if e.transport.governor.GetRemaining(budget.Probe) > 0 {
		e.setTimer(timerSurvey, 0, e.now+period)
	}
}

// isPreferredMember reports whether the member at index is neither busy nor probably down.
func (e *Engine) isPreferredMember(index int) bool {
	id := e.topology.Committee[index]
	return id == e.id || !e.survey.read.members[index].isSilent() && e.rosters.newest.Lists(id) && !e.isBusyRoot(id)
}

// needsAllMembers reports whether the preferred members are too few, or may not
// suffice: the own survey needs clocks that agree, and not only answers.
func (e *Engine) needsAllMembers() bool {
	read, preferredCount := &e.survey.read, 0
	for index := range read.members {
		if e.isPreferredMember(index) {
			preferredCount++
		}
	}
	return preferredCount < e.topology.Quorums.GetHorizonQuorum() || slices.ContainsFunc(read.waiters, e.isOwnWaiter)
}

// sendProbes sends up to limit probes that are due to the members whose index isEligible, and returns their count.
func (e *Engine) sendProbes(limit int, isEligible func(index int) bool) (sentCount int) {
	read, monotonic := &e.survey.read, e.instant.Monotonic
	for range read.members {
		if sentCount == limit || e.transport.governor.GetRemaining(budget.Probe) == 0 {
			break
		}
		read.cursor = (read.cursor + 1) % len(read.members)
		target, id := &read.members[read.cursor], e.topology.Committee[read.cursor]
		if id != e.id && target.isProbeDue(read.waiters[0].arrivedAt, monotonic, memberTimeoutRoundTrips*e.timing.RoundTrip) && isEligible(read.cursor) {
			target.unansweredCount++
			target.probedAt = monotonic
			e.sendCall(id, budget.Probe, &wire.Probe{Token: e.createToken()})
			sentCount++
		}
	}
	return sentCount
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
	e.continueRead(e.timing.Hop)
}

// continueRead serves the waiters that it can, and schedules the next burst for the others after delay.
func (e *Engine) continueRead(delay time.Duration) {
	if e.serveWaiters(); len(e.survey.read.waiters) > 0 && e.findTimer(timerSurvey, 0) < 0 {
		e.setTimer(timerSurvey, 0, e.now+delay)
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
