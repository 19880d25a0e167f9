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
	// burstDatagrams is how many background requests leave at once, each Hop. A
	// longer queue would widen the measured round trips, and delay a vote.
	burstDatagrams = 5
	// memberTimeoutRoundTrips is the timeout of a probe to a member. It allows for the queues of a mass start.
	memberTimeoutRoundTrips = 3
)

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
