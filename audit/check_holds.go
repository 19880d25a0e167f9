package main

import (
	"slices"
	"time"
)

const (
	noLastSlot = Slot(never / slotLength)
	// disturbedFallSlots is the time within which the output must fall while other controllers fail or recover.
	disturbedFallSlots = Slot(5 * time.Second / slotLength)
)

func (r *request) getExpirySlot() Slot {
	if r.Modbus || !r.Answered {
		return noLastSlot
	}
	return r.LastSlot
}

// getLastCertainHoldSlot returns the last slot before anything that can end the hold of a decided proposal.
func (c *checker) getLastCertainHoldSlot(proposal *request) Slot {
	last, _ := c.getLastUncommandedSlots(proposal)
	last = min(last, proposal.getExpirySlot())
	if !proposal.Answered && !proposal.Modbus {
		last = min(last, getSlot(proposal.Sent)+Slot(proposal.SlotCount))
	}
	for previous, next := proposal, proposal.next; next != nil; previous, next = next, next.next {
		if !next.Answered || next.Withdrawal || next.SetpointKilowatts < previous.SetpointKilowatts || next.getExpirySlot() < previous.getExpirySlot() {
			return min(last, getSlot(next.Sent))
		}
	}
	return last
}

// getFallDeadline returns the last slot whose output can still reflect a request that ended in slot.
// A fall takes two action delays, and the limits are those for a delay of 1.
func (c *checker) getFallDeadline(slot Slot) Slot {
	slot += 2 * (c.getActionDelays(slot).last - 1)
	if c.isFaultFree(getRecoveryPeriod(slot, recoveryLimit)) {
		return slot + recoverySlots
	}
	for c.hasOutage(interval{slot.getStart(), (slot + disturbedFallSlots).getStart()}) {
		slot++
	}
	return slot + disturbedFallSlots
}

// getLastPossibleHoldSlot returns the fall deadline after the proposal's expiry, its block, or its replacement at a
// controller that then had 2 s without a fault.
func (c *checker) getLastPossibleHoldSlot(proposal *request) Slot {
	_, last := c.getLastUncommandedSlots(proposal)
	last = min(last, proposal.getExpirySlot()+proposal.uncertainty)
	for next := proposal.next; next != nil && getSlot(next.Sent) < last; next = next.next {
		period := interval{next.Sent, next.Received + recoveryLimit}
		if next.Answered && !c.hasFault(proposal.process.Controller, period, false) && !c.hasOutage(period) {
			last = getSlot(next.Received)
		}
	}
	if last == noLastSlot {
		return last
	}
	return c.getFallDeadline(last)
}

// checkHolds checks that an applied setpoint stays a floor until one of the requests behind it ends. Unlike the lower
// bound, it allows no fault to erase such a request.
func (c *checker) checkHolds(standing map[Slot][]standingProposal) {
	lastSlots := map[Outcome]Slot{}
	for _, slot := range c.listSlots() {
		if c.appliedAt[slot] == 0 {
			continue
		}
		for held, last := range lastSlots {
			if last < slot {
				delete(lastSlots, held)
			} else if !c.verify(holdCheck, c.outputs[slot] >= held.SetpointKilowatts) {
				c.addFinding(holdCheck, slot, "the output fell to %d kW, and controller %d holds %d kW", c.outputs[slot], held.Proposer, held.SetpointKilowatts)
			}
		}
		// The decision names no source and only one site, so the floor is certain only as long as every request that can be behind it.
		var candidates []Slot
		outcome := c.outcomes[slot]
		for _, proposal := range standing[slot] {
			if proposal.getOutcome() == outcome || outcome.Decided && c.getConfirmationCount(slot) > 1 && proposal.SetpointKilowatts >= outcome.SetpointKilowatts {
				candidates = append(candidates, c.getLastCertainHoldSlot(proposal.request))
			}
		}
		if len(candidates) > 0 {
			lastSlots[outcome] = max(lastSlots[outcome], slices.Min(candidates))
		}
	}
}

// checkOutputOrigins checks that each applied output is the value of an order, or of a request that has not ended long before.
func (c *checker) checkOutputOrigins(requests []*request) {
	requestsByValue := map[int64][]*request{}
	for _, sent := range requests {
		requestsByValue[sent.SetpointKilowatts] = append(requestsByValue[sent.SetpointKilowatts], sent)
	}
	for _, slot := range c.listSlots() {
		output, outcome := c.outputs[slot], c.outcomes[slot]
		// The bounds judge an output that a restoration policy keeps up.
		if policy := &c.getEpoch(slot).Cluster.Policy; policy.MinHold > 0 || policy.RestoreStepKilowatts > 0 {
			continue
		}
		// The bounds are exact for an order.
		if c.appliedAt[slot] == 0 || output == 0 || slices.ContainsFunc(c.Commands, func(command Command) bool { return command.SetpointKilowatts == output }) {
			continue
		}
		origins := slices.DeleteFunc(slices.Clone(requestsByValue[output]), func(sent *request) bool { return sent.getFirstSlots().first > slot })
		for _, release := range c.Commands {
			isNewer := func(sent *request) bool { return getSlot(sent.Received)+1 >= getSlot(release.Sent) }
			if release.Kind == commandRelease && release.Slot != 0 && release.Slot <= slot && !c.verify(releaseCheck, slices.ContainsFunc(origins, isNewer)) {
				c.addFinding(releaseCheck, slot, "the output is %d kW, which nobody has proposed since the release in slot %d", output, release.Slot)
			}
		}
		isHeld := func(sent *request) bool {
			return sent.isStanding() && (slot <= c.getLastPossibleHoldSlot(sent) || slot <= c.getLastBoundSlot(sent, requests))
		}
		if outcome.Decided && output > outcome.SetpointKilowatts && !c.verify(holdEndCheck, slices.ContainsFunc(origins, isHeld)) {
			c.addFinding(holdEndCheck, slot, "the output is %d kW and the setpoint %d kW; all %d requests of that value are past their fall deadlines",
				output, outcome.SetpointKilowatts, len(origins))
		}
	}
}
