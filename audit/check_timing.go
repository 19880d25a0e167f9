package main

import (
	"fmt"
	"slices"
	"time"
)

// checkSlotTiming checks promise 3, the deadline and the absence of stragglers, while at most t controllers are down.
func (c *checker) checkSlotTiming() {
	rounds, excluded := map[Slot]int{}, map[Slot]int{}
	for _, process := range c.Processes {
		for _, event := range process.Events {
			if event.Type == eventOutcome && c.isHealthy(process.Controller, event.Slot) {
				rounds[event.Slot] = max(rounds[event.Slot], event.Round)
			} else if event.Type == eventKnown && event.Depth == 1 && event.Slot == getSlot(event.At) {
				excluded[event.Slot] = event.Excluded
			}
		}
	}
	for _, slot := range c.listSlots() {
		if c.hasOutage(getRecoveryPeriod(slot, slotLength)) {
			continue
		}
		latency := c.checkDecisionLatency(slot)
		c.checkRoundBound(slot, rounds[slot], min(latency, markLimit), c.ExcludedLists[excluded[slot-1]])
		c.checkStragglers(slot)
	}
}

// isHealthy reports whether controller has no fault in slot or in the second before it.
func (c *checker) isHealthy(controller int, slot Slot) bool {
	return !c.hasFault(controller, interval{slot.getStart() - catchUpLimit, (slot + 1).getStart()}, false)
}

// checkDecisionLatency returns the time until the last healthy controller had the outcome.
func (c *checker) checkDecisionLatency(slot Slot) time.Duration {
	var latency time.Duration
	var slowest, lateCount int
	for controller := range c.ControllerCount {
		if !c.isHealthy(controller, slot) || slices.Contains(c.SlowControllers, controller) {
			continue
		}
		// A fault after the end of the slot and before the decision makes the slot late, but its length is not latency.
		end := c.getFirstReport(controller, slot, 0)
		for _, fault := range c.faultsByController[controller] {
			if fault.Start > slot.getStart() {
				end = min(end, fault.Start)
			}
		}
		elapsed := end - slot.getStart()
		if elapsed > latency {
			latency, slowest = elapsed, controller
		}
		if elapsed > decisionDeadline {
			lateCount++
		}
	}
	c.addSample("decision at the last healthy controller", latency)
	if c.countFailedCoordinators(slot) > 2 {
		// The guarantees let such a slot be late by whole rounds.
		c.addSample("decision with three or more coordinators down", latency)
		if latency > decisionDeadline {
			c.totals["slots over 150 ms with three or more coordinators down"]++
			c.notes = append(c.notes, fmt.Sprintf("slot %d (step %s) took %s with %d coordinators down",
				slot, c.getStepName(slot), formatDuration(latency), c.countFailedCoordinators(slot)))
		}
	} else if !c.verify(deadlineCheck, latency <= decisionDeadline) {
		c.addFinding(deadlineCheck, slot, "%d healthy controllers decided late; controller %d took %s, with faults %s",
			lateCount, slowest, formatDuration(latency), c.formatFaults(slowest, getRecoveryPeriod(slot, time.Second)))
	}
	return latency
}

func (c *checker) countFailedCoordinators(slot Slot) (count int) {
	for _, controller := range c.Coordinators[slot] {
		if c.hasFault(controller, interval{slot.getStart(), slot.getStart() + decisionDeadline}, false) {
			count++
		}
	}
	return count
}

// checkRoundBound takes as f the controllers that are down or recovering before the decision, without those that the
// previous slot's mark had excluded before the start. Round 0 means that background recovery closed the slot.
func (c *checker) checkRoundBound(slot Slot, round int, latency time.Duration, excluded []int) {
	faultCount := len(slices.DeleteFunc(c.listFaultyControllers(getRecoveryPeriod(slot, latency)), func(controller int) bool {
		return slices.Contains(excluded, controller)
	}))
	limit := max(2, min(faultCount+2, c.getEpoch(slot).MaxFaults+1))
	if c.ControllerCount >= largeClusterSize {
		limit = min(limit, faultCount/2+3)
	}
	c.totals[fmt.Sprintf("slots decided in round %2d", round)]++
	if !c.verify(roundsCheck, round >= 1 && round <= limit) {
		c.addFinding(roundsCheck, slot, "round=%d with f=%d, expected 1 to %d", round, faultCount, limit)
	}
}

// checkStragglers checks that each controller with no fault over 300 ms marks the slot to the full depth.
func (c *checker) checkStragglers(slot Slot) {
	period := getRecoveryPeriod(slot, markLimit)
	if c.hasOutage(period) {
		return
	}
	var latency time.Duration
	for controller := range c.ControllerCount {
		if c.hasFault(controller, period, true) {
			continue
		}
		elapsed := c.getFirstReport(controller, slot, knowledgeDepth) - slot.getStart()
		latency = max(latency, elapsed)
		if !c.verify(stragglersCheck, elapsed <= markLimit) {
			c.addFinding(stragglersCheck, slot, "controller %d reached depth %d after %s", controller, knowledgeDepth, formatDuration(elapsed))
		}
	}
	c.addSample("depth 2 at the last healthy controller", latency)
}

// checkRecovery checks the time to come back after a restart, and after the repair of more than t controllers.
func (c *checker) checkRecovery() {
	for _, process := range c.Processes {
		period := interval{process.Started, process.Started + recoveryLimit}
		if process.Started < c.Start || c.hasOutage(period) || c.hasFault(process.Controller, interval{period.start + 1, period.end}, false) {
			continue
		}
		decided, live := getRecoveryTimes(process, process.Started)
		c.addSample(fmt.Sprintf("restart with %s disk until a current decision", process.Disk), decided)
		c.addSample(fmt.Sprintf("restart with %s disk until live", process.Disk), live)
		if !c.verify(restartTimeCheck, decided <= catchUpLimit && live <= recoveryLimit) {
			c.addFinding(restartTimeCheck, getSlot(process.Started), "controller %d (%s disk) had a current decision after %s and was live after %s",
				process.Controller, process.Disk, formatDuration(decided), formatDuration(live))
		}
	}
	for _, outage := range c.outages {
		c.checkRepair(outage.end)
	}
}

// checkRepair defines service as: the controller is live, and has marked a current slot to depth 1, which lets it act.
func (c *checker) checkRepair(repaired Instant) {
	var slowest time.Duration
	for _, process := range c.Processes {
		if process.Started > repaired || process.Killed < repaired+recoveryLimit {
			continue
		}
		decided, live := getRecoveryTimes(process, repaired)
		marked := getTimeUntilCurrentEvent(process, eventKnown, repaired)
		slowest = max(slowest, live, marked)
		if !c.verify(repairTimeCheck, max(live, marked) <= recoveryLimit) {
			c.addFinding(repairTimeCheck, getSlot(repaired), "controller %d (%s disk) had a current decision after %s, was live after %s and had a current mark after %s",
				process.Controller, process.Disk, formatDuration(decided), formatDuration(live), formatDuration(marked))
		}
	}
	c.addSample("repair until service at the last controller, step "+c.getStepName(getSlot(repaired)), slowest)
}

// checkSlowdownEnd checks that no link is scheduled as slower than declared for slowdownLimit without a fault.
func (c *checker) checkSlowdownEnd() {
	for _, process := range c.Processes {
		since := never
		for _, status := range process.Statuses {
			if status.Source != sourceStatus {
				continue
			}
			if !status.IsSlowed {
				if since != never {
					c.addSample("slowdown without a fault", c.getFaultFreeTime(interval{since, status.Earliest}))
				}
				since = never
				continue
			}
			since = min(since, status.Received)
			if elapsed := c.getFaultFreeTime(interval{since, status.Earliest}); !c.verify(slowdownEndCheck, elapsed <= slowdownLimit) {
				c.addFinding(slowdownEndCheck, getSlot(status.Earliest), "the link of controller %d has been scheduled as slow for %s without a fault", process.Controller, formatDuration(elapsed))
			}
		}
	}
}

// getFaultFreeTime returns the part of period that follows its last fault.
func (c *checker) getFaultFreeTime(period interval) time.Duration {
	start := period.start
	for _, faulty := range c.faultPeriods {
		if faulty.overlaps(period) {
			start = faulty.end
		}
	}
	return max(0, period.end-start)
}

func getRecoveryTimes(process *Process, since Instant) (decided, live time.Duration) {
	live = never
	for _, period := range listLiveIntervals(process) {
		if period.end > since {
			live = min(live, max(0, period.start-since))
		}
	}
	return getTimeUntilCurrentEvent(process, eventOutcome, since), live
}

// getTimeUntilCurrentEvent returns the time from since until an event about the slot in progress or the one before it.
func getTimeUntilCurrentEvent(process *Process, eventType EventType, since Instant) time.Duration {
	for _, event := range process.Events {
		if event.Type == eventType && event.At >= since && event.Slot >= getSlot(event.At)-1 {
			return event.At - since
		}
	}
	return never
}
