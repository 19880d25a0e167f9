package main

import (
	"slices"
	"time"
)

// checkQuorums checks that a slot has no outcome while a majority of the acceptors is down, and has one while a majority is up.
func (c *checker) checkQuorums() {
	for _, slot := range c.listSlots() {
		c.checkNoQuorum(slot)
		c.checkQuorumDecides(slot)
	}
}

// hasMajority reports whether matches is true of a majority of the acceptors.
func hasMajority(acceptors []int, matches func(acceptor int) bool) bool {
	count := 0
	for _, acceptor := range acceptors {
		if matches(acceptor) {
			count++
		}
	}
	return count > len(acceptors)/2
}

// checkNoQuorum requires the majority to be down from a slot earlier, because a signal takes effect after its call.
func (c *checker) checkNoQuorum(slot Slot) {
	lacksQuorumUntil := func(end Instant) bool {
		return hasMajority(c.getEpoch(slot).Acceptors, func(acceptor int) bool {
			return c.hasFaultThroughout(acceptor, interval{slot.getStart() - slotLength, end}, faultKill, faultPause)
		})
	}
	if !lacksQuorumUntil(slot.getStart()) {
		return
	}
	for controller := range c.ControllerCount {
		if reported := c.getFirstReport(controller, slot, 0); !c.verify(noQuorumCheck, !lacksQuorumUntil(reported)) {
			c.addFinding(noQuorumCheck, slot, "controller %d reported the outcome at %s, with a majority of the acceptors down since before the slot",
				controller, formatTime(reported))
		}
	}
}

// findRestartInOutage returns the process of controller that has started in an outage whose recovery lasts until at, or nil.
func (c *checker) findRestartInOutage(controller int, at Instant) (found *Process) {
	for _, index := range c.processesByController[controller] {
		process := c.Processes[index]
		if process.Started <= at && slices.ContainsFunc(c.outages, func(outage interval) bool { return outage.start <= process.Started && at <= outage.end+recoveryLimit }) {
			found = process
		}
	}
	return found
}

// getWitnessSearchTime returns the time for four attempts of a recovery that asks every controller, with a fifth of the leader's budget.
// It is 0 up to 25 controllers, and 39 s for 1,000.
func (r *Record) getWitnessSearchTime() time.Duration {
	const attemptCount = 4
	return attemptCount * Slot(5*r.getInitialCount()/budgetPerSlot).getStart()
}

// checkQuorumDecides covers the slots with more than t controllers down, which the deadline check leaves out.
func (c *checker) checkQuorumDecides(slot Slot) {
	period := getRecoveryPeriod(slot, recoveryLimit)
	isUp := func(controller int) bool { return !c.hasFault(controller, period, false) }
	// A lost disk counts for no quorum until it has caught up.
	canVote := func(acceptor int) bool {
		restarted := c.findRestartInOutage(acceptor, slot.getStart())
		return isUp(acceptor) && (restarted == nil || restarted.Disk == diskKept)
	}
	if !c.hasOutage(getRecoveryPeriod(slot, slotLength)) || !hasMajority(c.getEpoch(slot).Acceptors, canVote) {
		return
	}
	var latency time.Duration
	limit := recoveryLimit
	// A slot that the rounds leave open after the restart of most acceptors needs witnesses. repair-time bounds the return of the rounds.
	if hasMajority(c.getEpoch(slot).Acceptors, func(acceptor int) bool { return c.findRestartInOutage(acceptor, slot.getStart()) != nil }) {
		limit += c.getWitnessSearchTime()
	}
	for controller := range c.ControllerCount {
		if !isUp(controller) {
			continue
		}
		elapsed := c.getFirstReport(controller, slot, 0) - slot.getStart()
		latency = max(latency, elapsed)
		if !c.verify(quorumDecidesCheck, elapsed <= limit) {
			c.addFinding(quorumDecidesCheck, slot, "controller %d had the outcome after %s, with a majority of the acceptors up", controller, formatDuration(elapsed))
		}
	}
	c.addSample("decision with more than t down and a quorum up", latency)
}
