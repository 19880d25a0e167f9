package main

import (
	"slices"
	"time"
)

// request is a proposal or withdrawal in the sequence of its source: one interface of one controller.
type request struct {
	Proposal
	process *Process
	// lead is 1 on a slow link, whose cut-off precedes the start of the slot, and otherwise 0.
	lead Slot
	// strideDelay is how many slots a stride can put between the cut-off and the first slot.
	strideDelay Slot
	// uncertainty is how many slots later than FirstSlot to LastSlot the range of a Modbus or unconfirmed write can be.
	uncertainty Slot
	// next is the source's next request, possibly to a later process, or nil.
	next *request
}

// standingProposal is a value that may have stood for a slot. It is certain if replies prove that it stood.
type standingProposal struct {
	*request
	isCertain bool
}

func (r *request) isStanding() bool { return r.Modbus || r.SlotCount > 1 }

func (r *request) isUnconfirmedOneSlot() bool {
	return r.Unconfirmed && !r.Withdrawal && !r.isStanding()
}

func (r *request) getOutcome() Outcome {
	return Outcome{Decided: true, SetpointKilowatts: r.SetpointKilowatts, Proposer: r.process.Controller}
}

func (c *checker) listRequests() (requests []*request) {
	for _, processIndexes := range c.processesByController {
		newest := map[bool]*request{}
		for _, processIndex := range processIndexes {
			process := c.Processes[processIndex]
			for _, proposal := range process.Proposals {
				added := &request{Proposal: proposal, process: process}
				added.strideDelay = c.getStrides(interval{proposal.Sent, proposal.Received}).last - 1
				if c.hasSlowLink(process, proposal.Sent) {
					added.lead = 1
				}
				if proposal.Modbus || proposal.Unconfirmed {
					tolerance := c.getClockTolerance(process.Controller, interval{proposal.Sent, proposal.Received})
					shift := getSlot(proposal.Sent) - getSlot(proposal.Sent-tolerance)
					added.FirstSlot, added.LastSlot = added.FirstSlot-shift, added.LastSlot-shift
					added.uncertainty = getSlot(proposal.Received+tolerance) - getSlot(proposal.Sent-tolerance) + added.lead + added.strideDelay
				}
				if previous := newest[proposal.Modbus]; previous != nil {
					previous.next = added
				}
				newest[proposal.Modbus], requests = added, append(requests, added)
			}
		}
	}
	return requests
}

// checkProposals checks the first half of promise 2, and that the highest proposal wins. It returns the proposals that
// may have stood for each slot.
func (c *checker) checkProposals(requests []*request) map[Slot][]standingProposal {
	standing, newestOutcome := map[Slot][]standingProposal{}, getSlot(c.End)
	for slot := range c.outcomes {
		newestOutcome = max(newestOutcome, slot)
	}
	for _, sent := range requests {
		c.checkProposalReply(sent)
		c.checkOneSlotReply(sent)
		if sent.Withdrawal {
			continue
		}
		first, last, lastCertain := sent.getStandingRange()
		certainLimit, possibleLimit := c.getLastUncommandedSlots(sent)
		last, lastCertain = min(last, possibleLimit), min(lastCertain, certainLimit)
		firstCertain := first + sent.uncertainty
		if sent.isUnconfirmedOneSlot() {
			// Its reply waits for the decision, so the time of the request gives the tighter bound.
			firstCertain = min(firstCertain, c.getLastEntrySlot(sent.process, sent.Proposal))
		}
		for slot := first; slot <= min(last, newestOutcome); slot++ {
			standing[slot] = append(standing[slot], standingProposal{sent, slot >= firstCertain && slot <= lastCertain})
		}
	}
	for _, process := range c.Processes {
		c.checkRefusals(process)
	}
	for slot, outcome := range c.outcomes {
		if outcome.Refused {
			c.totals["slots refused"]++
			continue
		}
		c.totals["slots decided"]++
		isProposed := slices.ContainsFunc(standing[slot], func(proposal standingProposal) bool { return proposal.getOutcome() == outcome })
		if !c.verify(validityCheck, isProposed) {
			c.addFinding(validityCheck, slot, "no request made %+v stand for this slot", outcome)
		}
	}
	for _, slot := range c.listSlots() {
		c.checkHighestProposal(slot, standing[slot], standing[slot-1])
	}
	return standing
}

// getFirstSlots returns the slots from which the request can have replaced the previous one of its source.
func (r *request) getFirstSlots() slotRange {
	switch {
	case !r.Answered:
		return slotRange{getSlot(r.Sent) + 1, getSlot(min(r.process.Exited, r.Received+time.Minute)) + 1 + r.lead}
	case r.Withdrawal:
		return slotRange{r.LastSlot + 1, r.LastSlot + 1 + r.uncertainty}
	}
	return slotRange{r.FirstSlot, r.FirstSlot + r.uncertainty}
}

// getStandingRange returns the slots for which the proposal may have stood, and the last that is certain.
// The source's next request and the exit of the process end it.
func (r *request) getStandingRange() (first, last, lastCertain Slot) {
	if !r.Answered {
		return getSlot(r.Sent) + 1, getSlot(min(r.process.Exited, r.Received+time.Minute)) + r.lead, 0
	}
	last, lastCertain = min(r.LastSlot+r.uncertainty, getSlot(r.process.Exited)+r.lead), min(r.LastSlot, getSlot(r.process.Killed))
	switch next := r.next; {
	case next == nil || next.process != r.process:
	case !next.Answered:
		lastCertain = min(lastCertain, getSlot(next.Sent))
	case next.Withdrawal:
		last, lastCertain = min(last, next.LastSlot+next.uncertainty), min(lastCertain, next.LastSlot)
	default:
		last, lastCertain = min(last, next.FirstSlot+next.uncertainty-1), min(lastCertain, next.FirstSlot-1)
	}
	return r.FirstSlot, last, lastCertain
}

func (c *checker) checkProposalReply(sent *request) {
	if !sent.Answered {
		return
	}
	controller := sent.process.Controller
	cutOff, hasSlotCount := sent.FirstSlot, sent.LastSlot-sent.FirstSlot+1 == Slot(sent.SlotCount)
	if sent.Withdrawal {
		cutOff, hasSlotCount = sent.LastSlot+1, true
	}
	tolerance := c.getClockTolerance(controller, interval{sent.Sent, sent.Received})
	latest := getSlot(sent.Received+tolerance) + 1 + sent.lead + sent.strideDelay
	isNextCutOff := cutOff > getSlot(sent.Sent-tolerance) && cutOff <= latest-latest%(sent.strideDelay+1)
	if !c.verify(proposalReplyCheck, isNextCutOff && hasSlotCount) {
		c.addFinding(proposalReplyCheck, getSlot(sent.Sent), "controller %d answered a request from %s to %s for %d slots with slots %d to %d",
			controller, formatTime(sent.Sent), formatTime(sent.Received), sent.SlotCount, sent.FirstSlot, sent.LastSlot)
	}
}

// checkOneSlotReply checks that a proposal for one slot has got status 200 only if that slot's setpoint is as high.
func (c *checker) checkOneSlotReply(sent *request) {
	outcome, isKnown := c.outcomes[sent.FirstSlot]
	if sent.isConfirmed() && !sent.Withdrawal && !sent.isStanding() && isKnown && !c.verify(proposalReplyCheck, outcome.SetpointKilowatts >= sent.SetpointKilowatts) {
		c.addFinding(proposalReplyCheck, sent.FirstSlot, "controller %d confirmed %+v, but the outcome is %+v", sent.process.Controller, sent.Proposal, outcome)
	}
}

// getLastEntrySlot returns the latest slot that an unconfirmed proposal can have entered at a process without a fault.
// The reply does not name the slot, and the request can have arrived after the cut-off.
func (c *checker) getLastEntrySlot(process *Process, proposal Proposal) Slot {
	// A write can wait this long in case its client has closed the connection.
	const closeWaitTime = 20 * time.Millisecond
	lastSlot := getSlot(proposal.Sent+closeWaitTime+roundLagLimit+c.HostLag[getSlot(proposal.Sent)]) + c.getStrides(interval{proposal.Sent, proposal.Received}).last
	if c.hasSlowLink(process, proposal.Sent) {
		lastSlot++
	}
	return lastSlot
}

// mayLackEffect reports whether a command that ends the requests of process, or the lack of confirming sites, can have kept proposal from the output.
func (c *checker) mayLackEffect(process *Process, proposal Proposal) bool {
	isEnded := slices.ContainsFunc(c.Commands, func(command Command) bool {
		period := command.getPeriod()
		return command.endsRequestsOf(process.Controller) && period.first <= getSlot(proposal.Received)+1 && proposal.FirstSlot <= period.last
	})
	lastSlot := c.getLastEntrySlot(process, proposal)
	for slot := proposal.FirstSlot; slot <= lastSlot && !proposal.Modbus && proposal.SlotCount == 1; slot++ {
		if outcome := c.outcomes[slot]; c.getConfirmationCount(slot) > 1 && (!outcome.Decided || outcome.SetpointKilowatts < proposal.SetpointKilowatts) {
			return true
		}
	}
	return isEnded
}

// checkRefusals checks that a proposal is refused by a controller that has been cut off for 2 s, and confirmed within 3 s or 2L+6 slots without faults.
func (c *checker) checkRefusals(process *Process) {
	for index, proposal := range slices.Concat(process.Proposals, process.RefusedProposals) {
		period, isRefused := interval{proposal.Sent - recoveryLimit, proposal.Received}, index >= len(process.Proposals)
		isCutOff := c.hasFaultThroughout(process.Controller, period, faultCut)
		// Writing 0 can only end a hold, as a withdrawal does.
		if isCutOff && proposal.SetpointKilowatts > 0 && !c.verify(undeliverableCheck, !proposal.Answered) {
			c.addFinding(undeliverableCheck, getSlot(proposal.Sent), "controller %d accepted %+v after 2 s without a link", process.Controller, proposal)
		}
		isOnTime := proposal.Received-proposal.Sent <= max(3*time.Second, (2*c.getActionDelays(getSlot(proposal.Sent)).last+6).getStart())+slotLength
		if c.isFaultFree(period) && !c.isAbsent(process.Controller, period) && !c.verify(proposalAcceptedCheck, isOnTime && !isRefused && (!proposal.Unconfirmed || c.mayLackEffect(process, proposal))) {
			c.addFinding(proposalAcceptedCheck, getSlot(proposal.Sent), "controller %d refused or did not confirm %+v in time without a fault", process.Controller, proposal)
		}
	}
}

// checkHighestProposal fails a slot that decided less than the highest proposal, if the slot is fault-free, or if it has
// one faulty controller and that proposal stood in the previous slot too. It only counts other such slots.
func (c *checker) checkHighestProposal(slot Slot, proposals, previous []standingProposal) {
	period := getRecoveryPeriod(slot, slotLength)
	isHealthy := func(sent *request) bool { return !c.hasFault(sent.process.Controller, period, false) }
	highest, found := c.getConfirmedLevel(slot, proposals, isHealthy)
	if !found || c.hasOutage(period) || c.mayEndRequests(slot) {
		return
	}
	previousOutcomes := map[Outcome]bool{}
	for _, proposal := range previous {
		previousOutcomes[proposal.getOutcome()] = previousOutcomes[proposal.getOutcome()] || proposal.isCertain
	}
	// An unchanged standing request that the previous setpoint outranks, by value and then by ID, need not be offered again, but the output must cover it.
	offered, hasOffers := c.getConfirmedLevel(slot, proposals, func(sent *request) bool {
		_, mayBeUnchanged := previousOutcomes[sent.getOutcome()]
		return isHealthy(sent) && (!sent.isStanding() || !mayBeUnchanged || !convertOutcome(c.outcomes[slot-1]).Exceeds(convertOutcome(sent.getOutcome())))
	})
	outcome := c.outcomes[slot]
	isHighest := (outcome.Decided || !hasOffers) && outcome.SetpointKilowatts >= offered && max(outcome.SetpointKilowatts, c.outputs[slot]) >= highest
	if !isHighest {
		c.totals["slots below the highest healthy proposal, step "+c.getStepName(slot)]++
	}
	unchanged, found := c.getConfirmedLevel(slot, proposals, func(sent *request) bool { return isHealthy(sent) && previousOutcomes[sent.getOutcome()] })
	isStanding := found && unchanged == highest
	if (c.isFaultFree(period) || isStanding && period.start >= c.Start && len(c.listFaultyControllers(period)) == 1) && !c.verify(highestCheck, isHighest) {
		c.addFinding(highestCheck, slot, "outcome %+v and output %d kW, expected at least %d and %d kW", outcome, c.outputs[slot], offered, highest)
	}
}
