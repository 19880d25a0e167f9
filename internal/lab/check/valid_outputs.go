package check

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// TimingError is accepted between the times of two records, even with true clocks.
	TimingError = 5 * time.Millisecond
	// verificationMargin is the drift and skew that a clock check accepts beyond its round trip.
	verificationMargin = 20 * time.Millisecond
	// driftDetectionTime is how long peers may take to notice a clock that has drifted out of its bound.
	driftDetectionTime = 2 * time.Second
)

// validSpan is a time within one slot in which each read of a controller's output returns one value, flagged valid.
type validSpan struct {
	start, end time.Duration
	kilowatts  uint32
	controller model.NodeID
}

func (s *validSpan) contains(other *validSpan) bool {
	return s.kilowatts == other.kilowatts && s.start <= other.start && s.end >= other.end
}

// setRoundTrips takes, for each controller, the slowest of its real link, its declared link and the acceptors' declared links.
func (c *Checker) setRoundTrips() {
	cluster, links := &c.header.Cluster, c.header.GetLinkClasses()
	c.committee = membership.GetCommittee(cluster)
	var declaredRoundTrip time.Duration
	for _, id := range c.committee {
		declaredRoundTrip = max(declaredRoundTrip, history.GetLinkLimits(cluster.GetLink(id)).RoundTrip)
	}
	for id := range model.NodeID(c.size) {
		c.controllers[id].roundTrip = max(declaredRoundTrip, history.GetLinkLimits(cluster.GetLink(id)).RoundTrip, history.GetLinkLimits(links.GetProfile(id).Link).RoundTrip)
	}
	c.updateMajorityRoundTrip()
}

// updateMajorityRoundTrip finds the round trip within which a majority of the acceptors can answer.
// It bounds every clock check from below, because a datagram has the delay of its slower end.
func (c *Checker) updateMajorityRoundTrip() {
	roundTrips := make([]time.Duration, len(c.committee))
	for index, id := range c.committee {
		roundTrips[index] = c.controllers[id].roundTrip
	}
	slices.Sort(roundTrips)
	c.majorityRoundTrip = roundTrips[len(roundTrips)/2]
}

// getClockError returns how far from true time a live controller may act. While
// its clock has a fault, that is the offset that round trips on its link cannot reveal, and the drift until it is noticed.
func (c *Checker) getClockError(id model.NodeID, at time.Duration) time.Duration {
	controller, clockError := &c.controllers[id], TimingError+c.header.ClockTolerance
	undetectableOffset := verificationMargin + max(controller.roundTrip, c.majorityRoundTrip)
	if at < controller.clockFaultUntil {
		return clockError + undetectableOffset + time.Duration(c.header.ClockDriftPPM/1e6*float64(driftDetectionTime))
	}
	return clockError + min(c.header.ClockOffset/2, undetectableOffset)
}

// accumulateValidTime accounts for a controller's valid output until now.
func (c *Checker) accumulateValidTime(id model.NodeID, now time.Duration) {
	controller := &c.controllers[id]
	start, end := controller.output.TakeValidInterval(now)
	switch span := &controller.validSpan; {
	case start == end:
	case span.end == start && span.kilowatts == controller.output.Kilowatts:
		span.end = end
	default:
		c.compareValidSpan(*span)
		*span = validSpan{start, end, controller.output.Kilowatts, id}
	}
}

// flushValidTime must run at each slot boundary, so that no span crosses one.
func (c *Checker) flushValidTime(id model.NodeID, now time.Duration) {
	c.accumulateValidTime(id, now)
	c.compareValidSpan(c.controllers[id].validSpan)
	c.controllers[id].validSpan = validSpan{}
}

// compareValidSpan requires that two valid outputs are equal, except within their controllers' clock errors of a boundary.
func (c *Checker) compareValidSpan(span validSpan) {
	state := c.findSlot(model.GetSlot(span.start))
	if state == nil || state.hasOutputMismatch {
		return
	}
	clockError := c.getClockError(span.controller, span.start)
	span.start, span.end = max(span.start, state.slot.GetStart()+clockError), min(span.end, (state.slot+1).GetStart()-clockError)
	if span.start >= span.end {
		return
	}
	for index := range state.validSpans {
		other := &state.validSpans[index]
		if other.contains(&span) {
			return
		}
		if start, end := max(span.start, other.start), min(span.end, other.end); start < end && other.kilowatts != span.kilowatts {
			state.hasOutputMismatch = true
			c.addViolation(newViolation(PromiseAgreement, state.slot, listIDs(other.controller, span.controller),
				"from %s to %s, controller %d had the valid output %d kW, but controller %d had the valid output %d kW",
				formatOffset(start, state.slot), formatOffset(end, state.slot), other.controller, other.kilowatts, span.controller, span.kilowatts))
			return
		}
	}
	state.validSpans = append(slices.DeleteFunc(state.validSpans, func(other validSpan) bool { return span.contains(&other) }), span)
}
