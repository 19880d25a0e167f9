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

func (c Command) endsRequestsOf(controller int) bool {
	return c.Kind == commandRelease || c.Kind == commandBlock && c.Target == controller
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
		if period := command.getPeriod(); command.endsRequestsOf(proposal.process.Controller) && getSlot(proposal.Sent) < period.last {
			certain = min(certain, period.first-1)
			if command.Slot != 0 && getSlot(proposal.Received)+proposal.lead < command.Slot {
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
		if !c.verify(commandReplyCheck, hasSlot && (command.ExpectedStatus == anyStatus || command.ExpectedStatus == command.StatusCode)) {
			c.addFinding(commandReplyCheck, getSlot(command.Received), "controller %d answered %s at %s with status %d and slot %d, expected status %d",
				command.Controller, command.Kind, formatTime(command.Sent), command.StatusCode, command.Slot, command.ExpectedStatus)
		}
	}
}
