package main

import (
	"slices"
	"time"
)

// validRead is a reply with valid=true.
type validRead struct {
	controller int
	Status
}

// phase is a part of a slot in which no output changes. Phase 2s is slot s until the due time within it, and 2s+1 the rest.
type phase int64

func getPhase(at Instant, advance time.Duration) phase {
	return phase(getSlot(at) + getSlot(at+advance))
}

// checkValidReads checks the valid and armed flags as the equipment that reads them relies on them.
func (c *checker) checkValidReads() {
	firstReads, blockedSlots := map[phase]validRead{}, c.findBlockedSlots()
	var wrongClockReads []validRead
	for _, process := range c.Processes {
		for _, status := range process.Statuses {
			if status.Source == sourceHealth {
				continue
			}
			read := validRead{process.Controller, status}
			c.checkDisarmed(read, blockedSlots)
			switch {
			case !status.Valid:
			case c.hasWrongClock(process.Controller, status.getPeriod()):
				wrongClockReads = append(wrongClockReads, read)
			default:
				c.checkValidRead(read, firstReads)
			}
		}
	}
	for _, read := range wrongClockReads {
		// Its slot number is meaningless, so it is compared at the host's time.
		isEqual, advances := false, c.getAdvances(getSlot(read.Earliest))
		last := getPhase(read.Received+clockAllowance, advances.longest)
		for index := getPhase(read.Earliest-clockAllowance, advances.shortest); index <= last; index++ {
			other, found := firstReads[index]
			isEqual = isEqual || !found && (index%2 == 0 || advances.longest > 0) || found && other.SetpointKilowatts == read.SetpointKilowatts
		}
		if !c.verify(validEqualCheck, isEqual) {
			c.addFinding(validEqualCheck, getSlot(read.Earliest), "controller %d was valid at %d kW with a wrong clock, and others at another value", read.controller, read.SetpointKilowatts)
		}
	}
}

// checkValidRead compares a read, for each phase until valid_until, with the other valid reads and with the newest due slot.
// The first comparison uses nothing but reads.
func (c *checker) checkValidRead(read validRead, firstReads map[phase]validRead) {
	// The output was valid at some instant up to validFrom, and from then until validThrough at least.
	validFrom, validThrough := min(read.Received, (read.Slot+1).getStart()-1), max(read.Earliest, read.Slot.getStart())
	isDue, advances := read.Live && read.HasOutput, c.getAdvances(read.Slot)
	if read.Source == sourceStatus {
		isDue, validThrough = isDue && read.ValidUntil > validThrough, max(validThrough, read.ValidUntil-eventTimeTolerance-1)
	}
	first, last := getPhase(validFrom, advances.longest), getPhase(min(validThrough, (read.Slot+recoverySlots).getStart()), advances.shortest)
	if first > last {
		isDue = isDue && (c.isOutputOfPhase(last, read.SetpointKilowatts) || c.isOutputOfPhase(first, read.SetpointKilowatts))
	}
	for index := first; index <= last; index++ {
		other, found := firstReads[index]
		if !found {
			firstReads[index] = read
		} else if !c.verify(validEqualCheck, other.SetpointKilowatts == read.SetpointKilowatts) {
			c.addFinding(validEqualCheck, Slot(index/2), "controller %d was valid at %d kW (%s at %s), and controller %d at %d kW (%s at %s)",
				read.controller, read.SetpointKilowatts, read.Source, formatTime(read.Received), other.controller, other.SetpointKilowatts, other.Source, formatTime(other.Received))
		}
		isDue = isDue && c.isOutputOfPhase(index, read.SetpointKilowatts)
	}
	if !c.verify(validOutputCheck, isDue) {
		c.addFinding(validOutputCheck, read.Slot, "controller %d answered %s after %s (after a pause: %t) with live=%t and %d kW of slot %d, valid until %s; the previous slot leaves %d kW, and the action delays are %v",
			read.controller, read.Source, formatTime(read.Earliest), read.AfterPause, read.Live, read.SetpointKilowatts, read.OutputSlot,
			formatTime(read.ValidUntil), c.outputs[read.Slot-1], c.getActionDelays(read.Slot))
	}
}

// isOutputOfPhase reports whether kilowatts can be the output in a phase. A change can be postponed from its due time to the boundary.
func (c *checker) isOutputOfPhase(index phase, kilowatts int64) bool {
	return c.isDueOutput(Slot(index/2), kilowatts) || c.isDueOutput(Slot((index+1)/2), kilowatts)
}

// isDueOutput reports whether the newest slot that is due at the start of slot leaves the output at kilowatts.
func (c *checker) isDueOutput(slot Slot, kilowatts int64) bool {
	delays := c.getActionDelays(slot)
	// After a rise of the action delay, the newest due slot can be one that was applied under the previous delay.
	for newer := slot - 1; newer > slot-delays.first; newer-- {
		if at := c.appliedAt[newer]; at != 0 && at < slot.getStart() && newer+c.getActionDelays(newer).first <= slot {
			return c.outputs[newer] == kilowatts
		}
	}
	for delay := delays.first; delay <= delays.last; delay++ {
		if output, found := c.getOutputAfter(slot - delay); found && output == kilowatts {
			return true
		}
	}
	return false
}

// findBlockedSlots returns the slots in which more than max_excluded controllers have been absent for 2 s.
func (c *checker) findBlockedSlots() map[Slot]bool {
	blockedSlots := map[Slot]bool{}
	for _, slot := range c.listSlots() {
		period := getRecoveryPeriod(slot, 2*slotLength)
		absent := slices.DeleteFunc(c.listFaultyControllers(period), func(controller int) bool {
			return !c.hasFaultThroughout(controller, period, faultKill, faultPause, faultCut, faultInboundCut)
		})
		blockedSlots[slot] = len(absent) > c.getMaxExcluded()
	}
	return blockedSlots
}

// checkDisarmed checks that a controller which could not apply a new setpoint is neither armed nor valid.
func (c *checker) checkDisarmed(read validRead, blockedSlots map[Slot]bool) {
	isBlocked := blockedSlots[getSlot(read.Earliest)] && blockedSlots[getSlot(read.Received)]
	isCutOff := c.hasFaultThroughout(read.controller, interval{read.Earliest - recoveryLimit, read.Received}, faultCut, faultInboundCut)
	hasWrongClock := c.hasFaultThroughout(read.controller, interval{read.Earliest - slotLength, read.Received}, faultClock)
	if (isBlocked || isCutOff || hasWrongClock) && !c.verify(disarmedCheck, !read.Armed && !read.Valid) {
		c.addFinding(disarmedCheck, getSlot(read.Earliest), "controller %d answered %s with valid=%t and armed=%t; more than max_excluded absent: %t; cut off: %t; wrong clock: %t",
			read.controller, read.Source, read.Valid, read.Armed, isBlocked, isCutOff, hasWrongClock)
	}
}
