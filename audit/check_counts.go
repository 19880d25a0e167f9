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
		if !c.verify(countsPresentCheck, counts.Complete || lacksOnlyExempt) {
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

// checkKernelCounts compares counts, complete or not, with what the kernel sent for the members that they include.
func (c *checker) checkKernelCounts(process *Process, read Read) {
	var expected Traffic
	uncounted, epoch := c.ExcludedLists[read.Uncounted], c.getEpoch(read.Slot)
	for sender, traffic := range c.Traffic[read.Slot] {
		if epoch.isMember(sender) && !slices.Contains(uncounted, sender) {
			expected = addTraffic(expected, traffic)
		}
	}
	if !c.isFaultFree(getRecoveryPeriod(read.Slot, slotLength)) {
		c.totals["counts compared with the kernel's during faults"]++
	}
	if actual := (Traffic{read.Counts.Datagrams, read.Counts.Bytes}); !c.verify(countsKernelCheck, actual == expected) {
		c.addFinding(countsKernelCheck, read.Slot, "controller %d reported %+v with uncounted=%v, the kernel counted %+v",
			process.Controller, actual, uncounted, expected)
	}
}
