package main

import (
	"net/http"
	"slices"
	"time"
)

const (
	noLastSlot = Slot(never / slotLength)
	// commandLifetime is the time for which a controller offers a command that no decision has reflected.
	commandLifetime = 10 * time.Second
)

// getPeriod returns the slots that can have reflected the release. They are none if it was refused.
func (r Release) getPeriod() slotRange {
	switch r.StatusCode {
	case http.StatusOK:
		return slotRange{getSlot(r.Sent), r.Slot}
	case 0, http.StatusGatewayTimeout:
		return slotRange{getSlot(r.Sent), getSlot(r.Received + commandLifetime)}
	}
	return slotRange{noLastSlot, 0}
}

func (c *checker) mayRelease(slot Slot) bool {
	return slices.ContainsFunc(c.Releases, func(release Release) bool {
		return release.getPeriod().first <= slot && slot <= release.getPeriod().last
	})
}

// getLastUnreleasedSlot returns the last slot in which no release can have ended the proposal.
func (c *checker) getLastUnreleasedSlot(proposal *request) Slot {
	last := noLastSlot
	for _, release := range c.Releases {
		if period := release.getPeriod(); getSlot(proposal.Sent) < period.last {
			last = min(last, period.first-1)
		}
	}
	return last
}

func (r *request) getExpirySlot() Slot {
	if r.Modbus || !r.Answered {
		return noLastSlot
	}
	return r.LastSlot
}

// getLastCertainHoldSlot returns the last slot before anything that can end the hold of a decided proposal.
func (c *checker) getLastCertainHoldSlot(proposal *request) Slot {
	last := min(proposal.getExpirySlot(), c.getLastUnreleasedSlot(proposal))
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

// getLastPossibleHoldSlot returns the slot after which the proposal has expired, or its source has lowered or withdrawn
// it and has had 2 s without a fault to say so. A hold that the cluster merged needs the same 2 s after its expiry.
func (c *checker) getLastPossibleHoldSlot(proposal *request) Slot {
	isDelivered := func(slot Slot) bool {
		period := interval{slot.getStart(), (slot + recoverySlots).getStart()}
		return !c.hasFault(proposal.process.Controller, period, false) && !c.hasOutage(period)
	}
	last := proposal.getExpirySlot()
	for next := proposal.next; next != nil && getSlot(next.Sent) < last; next = next.next {
		if next.Answered && (next.Withdrawal || next.SetpointKilowatts < proposal.SetpointKilowatts) && isDelivered(getSlot(next.Received)) {
			last = getSlot(next.Received)
		}
	}
	return last + recoverySlots
}

// checkHolds checks that silence never restores load, and that nothing but a hold keeps the output above the setpoint.
func (c *checker) checkHolds(standing map[Slot][]standingProposal) {
	type hold struct {
		*request
		last Slot
	}
	var certain []hold
	// winners has, by value, the proposals that can have been the setpoint so far.
	winners := map[int64][]*request{}
	for _, slot := range c.listSlots() {
		certain = slices.DeleteFunc(certain, func(held hold) bool { return held.last < slot })
		// The decision names no source, so its hold is certain only as long as that of every matching proposal.
		added := hold{last: noLastSlot}
		for _, proposal := range standing[slot] {
			if proposal.getOutcome() != c.outcomes[slot] {
				continue
			}
			if !slices.Contains(winners[proposal.SetpointKilowatts], proposal.request) {
				winners[proposal.SetpointKilowatts] = append(winners[proposal.SetpointKilowatts], proposal.request)
			}
			added = hold{proposal.request, min(added.last, c.getLastCertainHoldSlot(proposal.request))}
		}
		if c.appliedAt[slot] == 0 {
			continue
		}
		for _, held := range certain {
			if !c.verify(holdCheck, c.outputs[slot] >= held.SetpointKilowatts) {
				c.addFinding(holdCheck, slot, "the output fell to %d kW, and controller %d holds %d kW from slot %d (Modbus: %t)",
					c.outputs[slot], held.process.Controller, held.SetpointKilowatts, held.FirstSlot, held.Modbus)
			}
		}
		if added.request != nil && !slices.Contains(certain, added) {
			certain = append(certain, added)
		}
		c.checkOutputOrigin(slot, winners[c.outputs[slot]])
	}
}

// checkOutputOrigin checks an applied slot against winners, the proposals of its output's value that can have left a hold.
func (c *checker) checkOutputOrigin(slot Slot, winners []*request) {
	output, outcome := c.outputs[slot], c.outcomes[slot]
	if outcome.Refused && c.appliedAt[slot-1] != 0 && !c.mayRelease(slot) && !c.verify(holdCheck, output >= c.outputs[slot-1]) {
		c.addFinding(holdCheck, slot, "the output fell from %d to %d kW in a refused slot", c.outputs[slot-1], output)
	}
	if output == 0 {
		return
	}
	for _, release := range c.Releases {
		isNewer := func(winner *request) bool { return getSlot(winner.Received)+1 >= getSlot(release.Sent) }
		if release.Slot != 0 && release.Slot <= slot && !c.verify(releaseCheck, slices.ContainsFunc(winners, isNewer)) {
			c.addFinding(releaseCheck, slot, "the output is %d kW, which nobody has proposed since the release in slot %d", output, release.Slot)
		}
	}
	isHeld := func(winner *request) bool { return slot <= c.getLastPossibleHoldSlot(winner) }
	if outcome.Decided && output > outcome.SetpointKilowatts && !c.verify(holdEndCheck, slices.ContainsFunc(winners, isHeld)) {
		c.addFinding(holdEndCheck, slot, "the output is %d kW and the setpoint %d kW; the holds of all %d decided proposals of that value ended over 2 s before",
			output, outcome.SetpointKilowatts, len(winners))
	}
}

// checkReleases checks that a release, which the audit sends only while a quorum is up, names a slot of its request.
func (c *checker) checkReleases() {
	for _, release := range c.Releases {
		if !c.verify(releaseReplyCheck, getSlot(release.Sent) <= release.Slot && release.Slot <= getSlot(release.Received)) {
			c.addFinding(releaseReplyCheck, getSlot(release.Received), "a release at %s got status %d and slot %d", formatTime(release.Sent), release.StatusCode, release.Slot)
		}
	}
}
