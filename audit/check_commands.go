package main

import (
	"net/http"
	"slices"
)

// commandLifetimeSlots is the 4 s after its arrival within which a command can be applied.
const commandLifetimeSlots = 16

// getPeriod returns the slots that can have applied the command. They are none if it was refused.
func (c Command) getPeriod() slotRange {
	switch c.StatusCode {
	case http.StatusOK:
		return slotRange{getSlot(c.Sent), c.Slot}
	case 0, http.StatusGatewayTimeout:
		return slotRange{getSlot(c.Sent), getSlot(c.Sent) + commandLifetimeSlots}
	}
	return slotRange{noLastSlot, 0}
}

// hasExpired reports whether the command was refused at the end of its lifetime.
func (c Command) hasExpired() bool {
	return c.StatusCode == http.StatusConflict && getSlot(c.Received) >= getSlot(c.Sent)+commandLifetimeSlots
}

func (c Command) endsRequestsOf(controller int) bool {
	return c.Kind == commandRelease || c.Kind == commandBlock && c.Target == controller
}

// classifyCommand reports whether command, if it follows proposal, may end it and must end it.
func (c *checker) classifyCommand(command Command, proposal *request) (mayEnd, mustEnd bool) {
	process := proposal.process
	if command.Kind != commandReleaseAbsent {
		mustEnd = command.endsRequestsOf(process.Controller)
		return mustEnd, mustEnd
	}
	period := command.getPeriod()
	isAbsent := c.hasFault(process.Controller, interval{command.Sent - recoveryLimit, (period.last + 1).getStart()}, false)
	for slot := period.first; slot <= period.last && !isAbsent; slot++ {
		isAbsent = c.isCountedOut(process.Controller, slot)
	}
	mustEnd = process.Exited < command.Sent ||
		c.hasFaultThroughout(process.Controller, interval{command.Sent - recoveryLimit, command.Received}, faultCut)
	return isAbsent || mustEnd, mustEnd
}

// isCountedOut reports whether any mark of slot excludes controller.
func (c *checker) isCountedOut(controller int, slot Slot) bool {
	if marks := c.marks[markKey{slot, 1}]; marks != nil {
		for excluded := range marks.earliest {
			if slices.Contains(c.ExcludedLists[excluded], controller) {
				return true
			}
		}
	}
	return false
}

// mayEndRequests reports whether slot can have applied a release or a block.
func (c *checker) mayEndRequests(slot Slot) bool {
	return slices.ContainsFunc(c.Commands, func(command Command) bool {
		return command.endsRequestsOf(command.Target) && command.getPeriod().first <= slot && slot <= command.getPeriod().last
	})
}

// getLastUncommandedSlots returns the last slot in which no release, block or removal can have ended the proposal,
// and the slot that certainly applied one.
func (c *checker) getLastUncommandedSlots(proposal *request) (certain, possible Slot) {
	certain, possible = noLastSlot, c.getRemovalSlot(proposal.process.Controller)
	if possible != noLastSlot {
		certain = possible - 1
	}
	for _, command := range c.Commands {
		mayEnd, mustEnd := c.classifyCommand(command, proposal)
		if period := command.getPeriod(); mayEnd && getSlot(proposal.Sent) < period.last {
			certain = min(certain, period.first-1)
			if mustEnd && command.Slot != 0 && getSlot(proposal.Received)+proposal.lead < command.Slot {
				last := command.Slot
				if proposal.SetpointKilowatts == 0 {
					// It sheds nothing, and its controller can offer it until it has the command's slot.
					last = max(last, getSlot(c.getFirstReport(proposal.process.Controller, command.Slot, 0))+proposal.lead)
				}
				possible = min(possible, last)
			}
		}
	}
	return certain, possible
}

// checkCommands checks that a command gets the status that its step expects, and that a success names a slot of its request.
func (c *checker) checkCommands() {
	for _, command := range c.Commands {
		hasSlot := command.StatusCode != http.StatusOK || getSlot(command.Sent) <= command.Slot && command.Slot <= getSlot(command.Received)
		// Undeclared slow links can delay a command beyond its lifetime.
		mayExpire := command.hasExpired() && c.hasFaultThroughout(command.Controller, interval{command.Sent, command.Received}, faultSlow)
		if !c.verify(commandReplyCheck, hasSlot && (command.ExpectedStatus == anyStatus || mayExpire || command.ExpectedStatus == command.StatusCode)) {
			c.addFinding(commandReplyCheck, getSlot(command.Received), "controller %d answered %s at %s with status %d and slot %d, expected status %d",
				command.Controller, command.Kind, formatTime(command.Sent), command.StatusCode, command.Slot, command.ExpectedStatus)
		}
	}
}

// checkAbsentReleases checks that no value which a release --absent had to end is the output from the command's slot on.
// It leaves a value to the bounds if several requests have it, or if rounding can have put it into another site's bound.
func (c *checker) checkAbsentReleases(requests []*request) {
	requestCounts := map[int64]int{}
	for _, sent := range requests {
		requestCounts[sent.SetpointKilowatts]++
	}
	for _, command := range c.Commands {
		if command.Kind != commandReleaseAbsent || command.Slot == 0 {
			continue
		}
		period := interval{c.getPeriodBetweenReleases(command.Sent).start, command.Sent}
		for _, sent := range requests {
			isIdentifiable := sent.SetpointKilowatts > 0 && requestCounts[sent.SetpointKilowatts] == 1
			if !isIdentifiable || sent.Sent < period.start || sent.Received > period.end {
				continue
			}
			_, mustEnd := c.classifyCommand(command, sent)
			if carriers, _ := c.listCarriers(sent, requests); mustEnd && len(carriers) == 1 {
				c.checkReleasedRequest(sent, command.Slot)
			}
		}
	}
}

func (c *checker) checkReleasedRequest(released *request, releaseSlot Slot) {
	for slot := releaseSlot; slot <= getSlot(c.End); slot++ {
		if c.appliedAt[slot] != 0 && !c.verify(releaseAbsentCheck, c.outputs[slot] != released.SetpointKilowatts) {
			c.addFinding(releaseAbsentCheck, slot,
				"the output is %d kW, a request of controller %d that release --absent ended in slot %d",
				c.outputs[slot], released.process.Controller, releaseSlot)
		}
	}
}
