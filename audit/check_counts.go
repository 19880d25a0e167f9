package main

import (
	"slices"
	"time"
)

// uncountedAfterClockJump is the time for which counts can name a controller whose clock has jumped back.
const uncountedAfterClockJump = 32 * time.Second

// countsReport identifies the reads that report the same counts.
type countsReport struct {
	slot      Slot
	uncounted int
	counts    Counts
}

// checkCounts checks promise 5.
func (c *checker) checkCounts(standing map[Slot][]standingProposal) {
	complete, uncounted, isChecked := map[Slot]Counts{}, map[Slot]int{}, map[countsReport]bool{}
	for _, process := range c.Processes {
		for _, read := range process.Reads {
			report := countsReport{read.Slot, read.Uncounted, read.Counts}
			if hasArrived := read.Counts.Datagrams > 0 || read.Counts.Complete; hasArrived && !isChecked[report] {
				isChecked[report] = true
				c.checkUncounted(process, read)
				c.checkKernelCounts(process, read)
			}
			if !read.Counts.Complete {
				uncounted[read.Slot] = max(uncounted[read.Slot], read.Uncounted)
				continue
			}
			if _, found := complete[read.Slot]; !found {
				complete[read.Slot] = read.Counts
			}
			if !c.verify(countsEqualCheck, complete[read.Slot] == read.Counts) {
				c.addFinding(countsEqualCheck, read.Slot, "controller %d reported %+v, another %+v", process.Controller, read.Counts, complete[read.Slot])
			}
		}
	}
	// The target is 7,000 datagrams for 1,000 controllers. Small clusters also have a fixed cost for the committee.
	baseLimit := max(7*c.ControllerCount, 4*c.ControllerCount+600)
	for _, slot := range c.listSlots() {
		period := getRecoveryPeriod(slot, 4*slotLength)
		if !c.isFaultFree(period) {
			continue
		}
		// Replication adds one datagram for each site with a standing request.
		sites := map[int]bool{}
		for _, proposal := range standing[slot] {
			if proposal.isStanding() {
				sites[proposal.process.Controller] = true
			}
		}
		counts, limit := complete[slot], int64(baseLimit+len(sites))
		mustBeCounted := func(controller int) bool {
			return !c.hasWrongClock(controller, interval{slot.getStart() - uncountedAfterClockJump, slot.getStart()}) && !c.isAbsent(controller, period)
		}
		lacksOnlyExempt := uncounted[slot] != 0 && !slices.ContainsFunc(c.ExcludedLists[uncounted[slot]], mustBeCounted)
		// The round that carries the counts of a steady slot starts up to four slots later, and a crash before its end loses them.
		if c.isFaultFree(getRecoveryPeriod(slot, 6*slotLength)) && !c.verify(countsPresentCheck, counts.Complete || lacksOnlyExempt) {
			c.addFinding(countsPresentCheck, slot, "no controller has complete counts for a fault-free slot; uncounted=%v", c.ExcludedLists[uncounted[slot]])
		}
		name := "most datagrams in a fault-free slot"
		if c.isConfigurationSpreading(period) {
			name += " while a configuration spreads"
		} else if !c.verify(countsLinearCheck, counts.Datagrams <= limit) {
			c.addFinding(countsLinearCheck, slot, "datagrams=%d in a fault-free slot, expected at most %d", counts.Datagrams, limit)
		}
		c.totals[name] = max(c.totals[name], int(counts.Datagrams))
	}
	c.checkCompleteCounts(complete)
	c.checkCountsAcrossWrongClocks(complete)
	for _, process := range c.Processes {
		c.checkBudget(process)
	}
}

// checkUncounted checks that counts which have arrived name each dead controller, and are complete exactly if they name none.
func (c *checker) checkUncounted(process *Process, read Read) {
	uncounted, period := c.ExcludedLists[read.Uncounted], interval{(read.Slot - 1).getStart(), (read.Slot + 1).getStart()}
	missing := slices.DeleteFunc(c.listFaultyControllers(period), func(controller int) bool {
		return slices.Contains(uncounted, controller) || !c.hasFaultThroughout(controller, period, faultKill)
	})
	if !c.verify(countsUncountedCheck, len(missing) == 0 && read.Counts.Complete == (len(uncounted) == 0)) {
		c.addFinding(countsUncountedCheck, read.Slot, "controller %d reported complete=%t and uncounted=%v, without the dead controllers %v",
			process.Controller, read.Counts.Complete, uncounted, missing)
	}
}

// checkCompleteCounts checks the complete flag against the kills, and the round count against the outcome events.
func (c *checker) checkCompleteCounts(complete map[Slot]Counts) {
	// An outcome from after the end of its slot may have missed the count.
	roundInSlot, highestRound := map[Slot]int64{}, map[Slot]int64{}
	for _, process := range c.Processes {
		for _, event := range process.Events {
			highestRound[event.Slot] = max(highestRound[event.Slot], int64(event.Round))
			if getSlot(event.At) == event.Slot {
				roundInSlot[event.Slot] = max(roundInSlot[event.Slot], int64(event.Round))
			}
		}
		// The process took its count of this slot with it.
		if slot := getSlot(process.Exited); slot == getSlot(process.Killed) && c.getEpoch(slot).isMember(process.Controller) && !c.verify(countsFlagCheck, !complete[slot].Complete) {
			c.addFinding(countsFlagCheck, slot, "the counts are flagged complete, and controller %d was killed at %s", process.Controller, formatTime(process.Killed))
		}
	}
	for _, fault := range c.Faults {
		for slot := getSlot(fault.Start) + 2; fault.Kind == faultKill && slot < getSlot(fault.End); slot++ {
			if !c.verify(countsFlagCheck, !complete[slot].Complete) {
				c.addFinding(countsFlagCheck, slot, "the counts are flagged complete, and controller %d was down", fault.Controller)
			}
		}
	}
	for slot, counts := range complete {
		if !c.verify(countsRoundsCheck, roundInSlot[slot] <= counts.Rounds && counts.Rounds <= highestRound[slot]) {
			c.addFinding(countsRoundsCheck, slot, "rounds=%d in complete counts, expected %d to %d from the events", counts.Rounds, roundInSlot[slot], highestRound[slot])
		}
	}
}

// checkBudget compares the counter in each status with that in the first status of the same or the last observed slot.
func (c *checker) checkBudget(process *Process) {
	var first Status
	for _, status := range process.Statuses {
		if status.Source != sourceStatus || status.Slot < first.Slot || c.hasWrongClock(process.Controller, status.getPeriod()) {
			continue
		}
		sentCount, slotCount := status.SentDatagrams-first.SentDatagrams, int64(status.Slot-first.Slot+1)
		if first.Slot != 0 && !c.verify(budgetCheck, sentCount <= slotCount*budgetPerSlot) {
			c.addFinding(budgetCheck, status.Slot, "controller %d sent %d datagrams in %d slots, expected at most %d per slot",
				process.Controller, sentCount, slotCount, budgetPerSlot)
		}
		if status.Slot > first.Slot {
			first = status
		}
	}
}

// sumTraffic returns what the kernel sent in slot for the members for which isIncluded returns true.
func (c *checker) sumTraffic(slot Slot, isIncluded func(sender int) bool) (sum Traffic) {
	epoch := c.getEpoch(slot)
	for sender, traffic := range c.Traffic[slot] {
		if epoch.isMember(sender) && isIncluded(sender) {
			sum = addTraffic(sum, traffic)
		}
	}
	return sum
}

// getAdjacentPeriod returns the period of slot and of its two neighbors.
func getAdjacentPeriod(slot Slot) interval {
	return interval{(slot - 1).getStart(), (slot + 2).getStart()}
}

// checkKernelCounts compares counts, complete or not, with what the kernel sent for the members that they include.
// A controller with a wrong clock estimates the slot boundaries, so it can count a datagram in an adjacent slot.
func (c *checker) checkKernelCounts(process *Process, read Read) {
	uncounted, period := c.ExcludedLists[read.Uncounted], getAdjacentPeriod(read.Slot)
	selectCounted := func(hasWrongClock bool) func(int) bool {
		return func(sender int) bool {
			return !slices.Contains(uncounted, sender) && c.hasWrongClock(sender, period) == hasWrongClock
		}
	}
	lower := c.sumTraffic(read.Slot, selectCounted(false))
	upper, actual := lower, read.Counts.getTraffic()
	for slot := read.Slot - 1; slot <= read.Slot+1; slot++ {
		upper = addTraffic(upper, c.sumTraffic(slot, selectCounted(true)))
	}
	if !c.isFaultFree(getRecoveryPeriod(read.Slot, slotLength)) {
		c.totals["counts compared with the kernel's during faults"]++
	}
	if !c.verify(countsKernelCheck, lower.isAtMost(actual) && actual.isAtMost(upper)) {
		c.addFinding(countsKernelCheck, read.Slot, "controller %d reported %+v with uncounted=%v, expected %+v to %+v",
			process.Controller, actual, uncounted, lower, upper)
	}
}

// checkCountsAcrossWrongClocks compares the sum over each run of slots with a wrong clock, if all its counts are complete.
func (c *checker) checkCountsAcrossWrongClocks(complete map[Slot]Counts) {
	var actual, expected Traffic
	isComplete := true
	for _, slot := range c.listSlots() {
		if slices.ContainsFunc(c.Faults, func(fault Fault) bool {
			return fault.Kind == faultClock && getAdjacentPeriod(slot).overlaps(interval{fault.Start, fault.End})
		}) {
			actual, isComplete = addTraffic(actual, complete[slot].getTraffic()), isComplete && complete[slot].Complete
			expected = addTraffic(expected, c.sumTraffic(slot, func(int) bool { return true }))
			continue
		}
		if isComplete && expected.Datagrams > 0 && !c.verify(countsKernelCheck, actual == expected) {
			c.addFinding(countsKernelCheck, slot-1, "the counts under a wrong clock add up to %+v, expected %+v", actual, expected)
		}
		actual, expected, isComplete = Traffic{}, Traffic{}, true
	}
}
