package main

import (
	"slices"
	"time"
)

// standingProposal is a value that may have stood for a slot. It is certain if replies prove that it stood.
type standingProposal struct {
	outcome   Outcome
	isCertain bool
}

// checkProposals checks the first half of promise 2, and that the highest proposal wins.
func (c *checker) checkProposals() {
	standing := map[Slot][]standingProposal{}
	for _, process := range c.Processes {
		for index, proposal := range process.Proposals {
			c.checkProposalReply(process, proposal)
			if proposal.Withdrawal {
				continue
			}
			first, last, lastCertain := getStandingRange(process, index)
			outcome := Outcome{Decided: true, SetpointKilowatts: proposal.SetpointKilowatts, Proposer: process.Controller}
			for slot := first; slot <= last; slot++ {
				standing[slot] = append(standing[slot], standingProposal{outcome, slot >= first+proposal.Uncertainty && slot <= lastCertain})
			}
		}
	}
	for slot, outcome := range c.outcomes {
		if outcome.Refused {
			c.totals["slots refused"]++
			continue
		}
		c.totals["slots decided"]++
		isProposed := slices.ContainsFunc(standing[slot], func(proposal standingProposal) bool { return proposal.outcome == outcome })
		if !c.verify(validityCheck, isProposed) {
			c.addFinding(validityCheck, slot, "no request made %+v stand for this slot", outcome)
		}
	}
	for _, slot := range c.listSlots() {
		c.checkHighestProposal(slot, standing[slot], standing[slot-1])
	}
}

// getStandingRange returns the slots for which the proposal at index may have stood, and the last that is certain.
// The next request and the exit of the process end it.
func getStandingRange(process *Process, index int) (first, last, lastCertain Slot) {
	proposal := process.Proposals[index]
	if !proposal.Answered {
		return getSlot(proposal.Sent) + 1, getSlot(min(process.Exited, proposal.Received+time.Minute)), 0
	}
	last, lastCertain = min(proposal.LastSlot+proposal.Uncertainty, getSlot(process.Exited)), proposal.LastSlot
	if index+1 < len(process.Proposals) {
		switch next := process.Proposals[index+1]; {
		case !next.Answered:
			lastCertain = min(lastCertain, getSlot(next.Sent))
		case next.Withdrawal:
			last = min(last, next.LastSlot, getSlot(next.Received))
		default:
			last, lastCertain = min(last, next.FirstSlot+next.Uncertainty-1), min(lastCertain, next.FirstSlot-1)
		}
	}
	return proposal.FirstSlot, last, lastCertain
}

func (c *checker) checkProposalReply(process *Process, proposal Proposal) {
	cutOff, hasSlotCount := proposal.FirstSlot, proposal.LastSlot-proposal.FirstSlot+1 == Slot(proposal.SlotCount)
	if proposal.Withdrawal {
		cutOff, hasSlotCount = proposal.LastSlot+1, true
	}
	isNextCutOff := cutOff > getSlot(proposal.Sent) && cutOff <= getSlot(proposal.Received)+1
	if proposal.Answered && !c.verify(proposalReplyCheck, isNextCutOff && hasSlotCount) {
		c.addFinding(proposalReplyCheck, getSlot(proposal.Sent), "controller %d answered a request from %s to %s for %d slots with slots %d to %d",
			process.Controller, formatTime(proposal.Sent), formatTime(proposal.Received), proposal.SlotCount, proposal.FirstSlot, proposal.LastSlot)
	}
}

// checkHighestProposal fails a slot that decided less than the highest proposal, if the slot is fault-free, or if it has
// one faulty controller and that proposal stood in the previous slot too. It only counts other such slots.
func (c *checker) checkHighestProposal(slot Slot, proposals, previous []standingProposal) {
	period := getRecoveryPeriod(slot, slotLength)
	var highest Outcome
	for _, proposal := range proposals {
		if proposal.isCertain && proposal.outcome.SetpointKilowatts >= highest.SetpointKilowatts && !c.hasFault(proposal.outcome.Proposer, period, false) {
			highest = proposal.outcome
		}
	}
	if !highest.Decided || c.hasOutage(period) {
		return
	}
	outcome := c.outcomes[slot]
	isHighest := outcome.Decided && outcome.SetpointKilowatts >= highest.SetpointKilowatts
	if !isHighest {
		c.totals["slots below the highest healthy proposal, step "+c.getStepName(slot)]++
	}
	isStanding := slices.Contains(previous, standingProposal{highest, true})
	if (c.isFaultFree(period) || isStanding && period.start >= c.Start && len(c.listFaultyControllers(period)) == 1) && !c.verify(highestCheck, isHighest) {
		c.addFinding(highestCheck, slot, "outcome %+v, expected at least %+v", outcome, highest)
	}
}
