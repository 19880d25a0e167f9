package main

import "slices"

// The cluster keeps a bound on the holds of each site, which only that site can lower. So the value of an ended hold
// can stay in force while its site is absent, or has restarted and inherits the bound.

// maxExactHolders is the number of sites with a hold up to which no site's bound may take the value of another's.
const maxExactHolders = 3

// getLastBoundSlot returns the last slot in which the bound of an absent or inheriting site can have the value of proposal.
func (c *checker) getLastBoundSlot(proposal *request, requests []*request) Slot {
	if last, found := c.lastBoundSlots[proposal]; found {
		return last
	}
	ended := c.getLastPossibleHoldSlot(proposal)
	sites, expiry := c.listCarriers(proposal, requests)
	counted := Slot(0)
	for _, site := range sites {
		counted = max(counted, c.findCountedSlot(site, ended))
	}
	c.lastBoundSlots[proposal] = 0
	if last := min(counted, expiry, getSlot(c.End)); counted > ended {
		c.lastBoundSlots[proposal] = c.getFallDeadline(last)
	}
	return c.lastBoundSlots[proposal]
}

// getPeriodBetweenReleases returns the period from the last release before at until the next one.
func (c *checker) getPeriodBetweenReleases(at Instant) interval {
	period := interval{0, never}
	for _, command := range c.Commands {
		switch {
		case command.Kind != commandRelease || command.Slot == 0:
		case command.Received < at:
			period.start = max(period.start, command.Sent)
		default:
			period.end = min(period.end, command.Received)
		}
	}
	return period
}

// listCarriers returns the sites whose bounds can have the value of proposal, and the slot in which all those expire.
func (c *checker) listCarriers(proposal *request, requests []*request) (sites []int, expiry Slot) {
	period, expiries := c.getPeriodBetweenReleases(proposal.Received), map[int]Slot{}
	for _, other := range requests {
		if other.isStanding() && other.SetpointKilowatts > 0 && period.overlaps(interval{other.Sent, other.Received}) {
			site := other.process.Controller
			expiries[site] = max(expiries[site], other.getExpirySlot()+other.uncertainty)
			expiry = max(expiry, expiries[site])
		}
	}
	if site := proposal.process.Controller; len(expiries) <= maxExactHolders {
		return []int{site}, expiries[site]
	}
	return c.getEpoch(getSlot(proposal.Sent)).Members, expiry
}

// findCountedSlot returns the first slot from first on in which site has had no fault for 2 s, and inherits nothing.
func (c *checker) findCountedSlot(site int, first Slot) Slot {
	slot := first
	for slot <= getSlot(c.End) && (c.hasFault(site, getRecoveryPeriod(slot, 0), false) || c.mayInherit(site, slot-recoverySlots)) {
		slot++
	}
	return slot
}

// mayInherit reports whether site has restarted since the last release before slot, and a source has not written since.
func (c *checker) mayInherit(site int, slot Slot) bool {
	at := slot.getStart()
	for _, index := range slices.Backward(c.processesByController[site]) {
		process := c.Processes[index]
		if process.Started > at {
			continue
		}
		hasWritten := func(isModbus bool) bool {
			return slices.ContainsFunc(process.Proposals, func(sent Proposal) bool {
				return sent.Modbus == isModbus && sent.Answered && sent.Received < at
			})
		}
		isRestart := index != c.processesByController[site][0] && process.Started > c.getPeriodBetweenReleases(at).start
		return isRestart && (!hasWritten(false) || !hasWritten(true))
	}
	return false
}
