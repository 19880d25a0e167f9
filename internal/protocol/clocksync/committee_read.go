package clocksync

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	// burstDatagrams is how many probes leave in each Hop, and maxBurstTime how long those that leave
	// at once may occupy the link. A longer queue would widen the measured round trips, and delay a vote.
	burstDatagrams, maxBurstTime = 5, 2500 * time.Microsecond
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

func (s *Synchronizer) takeOwnSample() sample {
	now, frame := s.ctx.Instant, &s.frame
	origin, _ := s.decisions.History.GetOldestSlot()
	offset := now.Wall - now.Monotonic
	// Withhold a clock that a valid frame refutes, because two frames could then verify disjoint clock ranges.
	isRefuted := frame.IsCurrent(now) && frame.Refutes(now, s.GetBound())
	return sample{sentAt: now.Monotonic, hasClock: !isRefuted, interval: clock.Interval{Low: offset, High: offset}, horizon: s.log.Horizon, origin: origin}
}

// HandleProbe answers a probe, if the controller is an acceptor.
func (s *Synchronizer) HandleProbe(from model.NodeID, probe *wire.Probe) {
	switch {
	case s.log.Acceptor == nil:
	case probe.ForCommittee:
		added := waiter{id: from, token: probe.Token, arrivedAt: s.ctx.Instant.Monotonic, requestsFloor: probe.RequestsFloor}
		s.addWaiter(added)
		s.continueRead(0)
		// A reply without a horizon ends the sender's search, and lets it acknowledge before the read is complete.
		if probe.RequestsFloor && s.getSearchProbeLimit() > 1 {
			s.replyToDependent(added, reading{})
		}
	default:
		if index := slices.Index(s.schedule.Topology.Committee, from); index >= 0 && s.read.members != nil {
			s.read.members[index].unansweredCount = 0
		}
		own := s.takeOwnSample()
		s.sendReply(from, &wire.ProbeReply{Token: probe.Token, HasClock: own.hasClock, Time: s.ctx.Instant.Wall, Horizon: own.horizon, Origin: own.origin})
	}
}

// probeCommittee sends the next burst of probes to members that have not answered since the oldest waiter arrived.
func (s *Synchronizer) probeCommittee() {
	if s.serveWaiters(); len(s.read.waiters) == 0 {
		return
	}
	serialization := max(1, s.schedule.GetTiming().Core.SerializationDelay, s.schedule.GetOwnPath().SerializationDelay)
	burst := int(min(burstDatagrams, max(1, maxBurstTime/serialization)))
	period := max(s.schedule.GetTiming().Hop, 4*burstDatagrams*serialization) * time.Duration(burst) / burstDatagrams
	if s.sendProbes(burst, s.isPreferredMember) == 0 && s.needsAllMembers() {
		// These are spread over the slot, so that budget is left for the next read when the missing member answers.
		count := int(period * time.Duration(s.schedule.GetOwnPath().Budget/4) / model.SlotDuration)
		s.sendProbes(min(max(count, 1), burst), func(int) bool { return true })
	}
	if s.ctx.Governor.GetRemaining(budget.Probe) > 0 {
		s.SetTimer(timerSynchronize, 0, s.ctx.Now+period)
	}
}

// isPreferredMember reports whether the member at index is neither busy nor probably down.
func (s *Synchronizer) isPreferredMember(index int) bool {
	id := s.schedule.Topology.Committee[index]
	members, _ := s.decisions.GetNewestRoster()
	return id == s.ctx.ID || !s.read.members[index].isSilent() && members.Lists(id) && !s.schedule.IsBusyRoot(id)
}

// needsAllMembers reports whether the preferred members are too few, or may not
// suffice: the own synchronization needs clocks that agree, and not only answers.
func (s *Synchronizer) needsAllMembers() bool {
	read, preferredCount := &s.read, 0
	for index := range read.members {
		if s.isPreferredMember(index) {
			preferredCount++
		}
	}
	return preferredCount < s.schedule.Topology.Quorums.GetHorizonQuorum() || slices.ContainsFunc(read.waiters, s.isOwnWaiter)
}

// sendProbes sends up to limit probes that are due to the members whose index isEligible, and returns their count.
func (s *Synchronizer) sendProbes(limit int, isEligible func(index int) bool) (sentCount int) {
	read, monotonic := &s.read, s.ctx.Instant.Monotonic
	for range read.members {
		if sentCount == limit || s.ctx.Governor.GetRemaining(budget.Probe) == 0 {
			break
		}
		read.cursor = (read.cursor + 1) % len(read.members)
		target, id := &read.members[read.cursor], s.schedule.Topology.Committee[read.cursor]
		if id != s.ctx.ID && target.isProbeDue(read.waiters[0].arrivedAt, monotonic, memberTimeoutRoundTrips*s.getRoundTrip()) && isEligible(read.cursor) {
			target.unansweredCount++
			target.probedAt = monotonic
			s.ctx.Send(id, budget.Probe, &wire.Probe{Token: s.createToken()})
			sentCount++
		}
	}
	return sentCount
}

func (s *Synchronizer) recordSample(from model.NodeID, answer sample) {
	read, index := &s.read, slices.Index(s.schedule.Topology.Committee, from)
	if index < 0 || read.members == nil || read.members[index].hasAnswered && read.members[index].sentAt > answer.sentAt {
		return
	}
	read.members[index] = member{sample: answer, hasAnswered: true}
	frame, bound := &s.frame, s.GetBound()
	if !answer.hasClock || frame.IsCurrent(s.ctx.Instant) && (answer.interval.Low > frame.High+bound || answer.interval.High < frame.Low-bound) {
		s.WrongClocks = append(s.WrongClocks, from)
	}
	s.continueRead(s.schedule.GetTiming().Hop)
}

// continueRead serves the waiters that it can, and schedules the next burst for the others after delay.
func (s *Synchronizer) continueRead(delay time.Duration) {
	if s.serveWaiters(); len(s.read.waiters) > 0 && !s.HasTimer(timerSynchronize, 0) {
		s.SetTimer(timerSynchronize, 0, s.ctx.Now+delay)
	}
}
