package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

const (
	// TimingError is accepted between the times of two records, even with true clocks.
	TimingError = 5 * time.Millisecond
	// verificationMargin is the drift and skew that a clock check accepts beyond its round trip.
	verificationMargin = 20 * time.Millisecond
	// A process that sees its clock step by more than maxSeenStep, plus assumedDriftPPM of the time since, must be fenced, on any link.
	maxSeenStep     = 25 * time.Millisecond
	assumedDriftPPM = 100
	// driftDetectionTime is how long peers may take to notice a clock that has drifted out of its bound.
	driftDetectionTime = 2 * time.Second
)

// clockState holds one controller's clock faults, and the round trips that limit how exactly it can check its clock.
type clockState struct {
	// step is the sum of the active clock steps, and steppedAt the time since which it has not been 0.
	step, steppedAt time.Duration
	// faultSince and faultUntil bound the newest run of clock faults, plus settlingTime. hasUnseenFault is set if the present process cannot
	// have seen all of them against its monotonic clock, which shows neither a drift above assumedDriftPPM nor a step before the process's start.
	faultSince, faultUntil time.Duration
	hasUnseenFault         bool
	// driftPPM is the magnitude of the fastest drift among them.
	driftPPM float64
	// roundTrip is that of the slowest of its own declared link, the acceptors' declared links, and each real link that it has had.
	roundTrip time.Duration
}

// committeeClock is the time that the majority of the acceptors keeps.
type committeeClock struct {
	epoch   *Epoch
	members []model.NodeID
	// step is the clock step that a majority has in common, or 0. It moves the slot boundaries of the whole cluster.
	step time.Duration
	// roundTrip is the one within which a majority can answer. It bounds every clock check from below, because a datagram has the delay of its slower end.
	// nextRoundTrip takes one more acceptor. A member needs it to refute its own clock, which otherwise completes a majority with the slowest ones.
	roundTrip, nextRoundTrip time.Duration
}

func (c *Checker) initializeClocks() {
	links := c.header.GetLinkClasses()
	for id := range model.NodeID(c.size) {
		c.controllers[id].clock.roundTrip = history.GetProfileLimits(*links.GetProfile(id)).RoundTrip
	}
	c.adoptCommittee(c.epochs.GetEpoch(0))
}

// adoptCommittee takes the epoch whose committee keeps the time from now on. A clock check under an earlier one stays valid, so no round trip shrinks.
func (c *Checker) adoptCommittee(epoch *Epoch) {
	if c.committee.epoch == epoch {
		return
	}
	c.committee.epoch, c.committee.members = epoch, membership.GetCommittee(epoch.Cluster)
	var committeeRoundTrip time.Duration
	for _, id := range c.committee.members {
		committeeRoundTrip = max(committeeRoundTrip, history.GetLinkLimits(epoch.GetLink(id)).RoundTrip)
	}
	for id := range model.NodeID(c.size) {
		clock := &c.controllers[id].clock
		clock.roundTrip = max(clock.roundTrip, committeeRoundTrip, history.GetLinkLimits(epoch.GetLink(id)).RoundTrip)
	}
	c.updateCommitteeClock()
}

func (c *Checker) updateCommitteeClock() {
	var roundTrips []time.Duration
	var commonStep time.Duration
	countsByStep := map[time.Duration]int{}
	for _, id := range c.committee.members {
		clock := &c.controllers[id].clock
		roundTrips = append(roundTrips, clock.roundTrip)
		if countsByStep[clock.step]++; 2*countsByStep[clock.step] > len(c.committee.members) {
			commonStep = clock.step
		}
	}
	slices.Sort(roundTrips)
	if commonStep != c.committee.step {
		for id := range model.NodeID(c.size) {
			c.flushValidTime(id, c.now)
		}
	}
	c.committee.step, c.committee.roundTrip = commonStep, roundTrips[len(roundTrips)/2]
	c.committee.nextRoundTrip = roundTrips[min(len(roundTrips)/2+1, len(roundTrips)-1)]
}

// updateClock takes the start or end of a clock fault, after the controller's fault counts.
func (c *Checker) updateClock(record *history.Record) {
	controller := &c.controllers[record.Controller]
	clock := &controller.clock
	c.flushValidTime(record.Controller, record.At)
	if record.At >= clock.faultUntil {
		clock.faultSince, clock.hasUnseenFault, clock.driftPPM = record.At, false, 0
	}
	if record.ClockStep == 0 && record.Kind == history.KindFaultStarted {
		driftPPM := cmp.Or(float64(record.ClockDriftPPM), c.header.ClockDriftPPM)
		clock.hasUnseenFault = clock.hasUnseenFault || driftPPM == 0 || driftPPM > assumedDriftPPM
		clock.driftPPM = max(clock.driftPPM, driftPPM)
	}
	clock.faultUntil = getSettlingEnd(clock.faultUntil, record.At, controller.faults[history.FaultClock] > 0)
	if clock.step == 0 {
		clock.steppedAt = record.At
	}
	if record.Kind == history.KindFaultStarted {
		clock.step += record.ClockStep
	} else {
		clock.step -= record.ClockStep
	}
	c.updateCommitteeClock()
}

// getClockError returns how far from the committee's time a live controller may act. With a clock
// fault that its process cannot have seen, that is the offset that round trips cannot reveal, plus the drift until it is noticed.
func (c *Checker) getClockError(id model.NodeID, at time.Duration) time.Duration {
	clock, clockError := &c.controllers[id].clock, TimingError+c.header.ClockTolerance
	undetectableOffset := verificationMargin + max(clock.roundTrip, c.committee.roundTrip)
	switch {
	case at >= clock.faultUntil:
		return clockError + min(c.header.ClockOffset/2, undetectableOffset)
	case !clock.hasUnseenFault && clock.step != 0 && clock.step == c.committee.step:
		return clockError + min(c.header.ClockOffset/2, undetectableOffset) + clock.getDrift(at-clock.faultSince)
	case !clock.hasUnseenFault:
		return clockError + c.header.ClockOffset/2 + maxSeenStep + (at-clock.steppedAt)/(1e6/assumedDriftPPM) + clock.getDrift(at-clock.faultSince)
	}
	if slices.Contains(c.committee.members, id) {
		undetectableOffset = max(undetectableOffset, verificationMargin+c.committee.nextRoundTrip)
	}
	if clock.isDriftingAt(at) {
		roundTrip, isReachable := c.getTrueMajorityRoundTrip(at)
		if undetectableOffset = max(undetectableOffset, verificationMargin+roundTrip/2); !isReachable {
			undetectableOffset = max(undetectableOffset, clock.getDrift(at-clock.faultSince-driftDetectionTime))
		}
	}
	return clockError + undetectableOffset + clock.getDrift(driftDetectionTime)
}

// getDrift returns how far its fastest drift moves the clock during duration.
func (s *clockState) getDrift(duration time.Duration) time.Duration {
	return time.Duration(s.driftPPM / 1e6 * float64(duration))
}

func (s *clockState) isDriftingAt(at time.Duration) bool {
	return s.driftPPM > assumedDriftPPM && at < s.faultUntil
}

// getTrueMajorityRoundTrip returns the round trip within which a majority of acceptors without a drift can answer, and false while too
// many are down or disturbed. Acceptors that drift together confirm each other, and any further one does while its one-way delay hides the offset.
func (c *Checker) getTrueMajorityRoundTrip(at time.Duration) (roundTrip time.Duration, isReachable bool) {
	var roundTrips []time.Duration
	for _, id := range c.committee.members {
		if member := &c.controllers[id]; !member.clock.isDriftingAt(at) && member.isRunning && at >= member.disturbedUntil {
			roundTrips = append(roundTrips, member.clock.roundTrip)
		}
	}
	if slices.Sort(roundTrips); len(roundTrips) > len(c.committee.members)/2 {
		return roundTrips[len(c.committee.members)/2], true
	}
	return 0, false
}

// getUndetectableDrift returns the part of a drift above assumedDriftPPM that no timestamp shows
// to a controller: one datagram's delay, and the drift during silence, a time without datagrams.
func (c *Checker) getUndetectableDrift(id model.NodeID, at, silence time.Duration) time.Duration {
	clock := &c.controllers[id].clock
	if !clock.isDriftingAt(at) {
		return 0
	}
	return min(clock.getDrift(at-clock.faultSince), clock.roundTrip/2+clock.getDrift(silence))
}
