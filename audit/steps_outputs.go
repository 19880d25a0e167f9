package main

import (
	"net/http"
	"slices"
	"time"
)

const (
	daySlots = int(24 * time.Hour / slotLength)
	// observationLength leaves time for reads after a limit of 2 s has passed.
	observationLength = 5 * time.Second
	// longAbsence exceeds the 16 s of slots that a certificate covers.
	longAbsence = 17 * time.Second
)

// setLoadPattern ends the load's proposals, and then releases any hold that is left. The result restores the load cycle.
func (i *injector) setLoadPattern(pattern loadPattern) (restore func()) {
	i.loadPattern.Store(int32(pattern))
	time.Sleep(3 * slotLength)
	i.releaseHolds(i.drawOrdinaryControllers(1)[0])
	return func() { i.loadPattern.Store(int32(patternCycle)) }
}

// submitProposal repeats proposal until controller accepts it.
func (i *injector) submitProposal(controller int, proposal Proposal) (isConfirmed bool) {
	// A proposal of the load can still await its reply.
	for deadline := getNow() + proposalTimeout; i.getNode(controller).proposing.Load() && getNow() < deadline; {
		time.Sleep(50 * time.Millisecond)
	}
	for deadline := getNow() + requestTimeout; getNow() < deadline; time.Sleep(50 * time.Millisecond) {
		if isAccepted, isConfirmed := i.getNode(controller).recordProposal(proposal); isAccepted {
			return isConfirmed
		}
	}
	i.addError("controller %d did not accept %+v within %v", controller, proposal, requestTimeout)
	return false
}

// establishOutput repeats proposal until it is the output of controller.
func (i *injector) establishOutput(controller int, proposal Proposal) {
	for deadline := getNow() + requestTimeout; getNow() < deadline; {
		i.submitProposal(controller, proposal)
		time.Sleep(4 * slotLength)
		if status := i.getNode(controller).getStatus(); status != nil && status.SetpointKilowatts == proposal.SetpointKilowatts {
			return
		}
	}
	i.addError("%+v did not become the output of controller %d within %v", proposal, controller, requestTimeout)
}

// killProposer kills a site that sheds for 24 hours while another proposes 0, restarts it without its disk, and releases.
func (i *injector) killProposer() {
	defer i.setLoadPattern(patternNone)()
	sites := i.drawControllers(i.listControllers(), 3)
	proposer, other, visitor := sites[0], sites[1], sites[2]
	i.submitProposal(other, Proposal{SlotCount: daySlots})
	i.establishOutput(proposer, Proposal{SetpointKilowatts: i.createSetpoint(60), SlotCount: daySlots})
	i.killNodes([]int{proposer})
	time.Sleep(time.Second)
	// A higher proposal for one slot must not displace the hold.
	i.submitProposal(visitor, Proposal{SetpointKilowatts: i.createSetpoint(70), SlotCount: 1})
	time.Sleep(2 * time.Second)
	i.restartNodes([]int{proposer}, useDisk(diskEmpty))
	time.Sleep(stepInterval)
	i.releaseHolds(visitor)
	time.Sleep(time.Second)
}

// silenceMaster stops a Modbus master while another site proposes 0. After a restart of its controller, the master writes 0.
func (i *injector) silenceMaster() {
	defer i.setLoadPattern(patternNone)()
	sites := i.drawControllers(i.listControllers(), 2)
	i.submitProposal(sites[1], Proposal{SlotCount: daySlots})
	i.establishOutput(sites[0], Proposal{SetpointKilowatts: i.createSetpoint(60), Modbus: true})
	time.Sleep(2 * time.Second)
	i.killNodes(sites[:1])
	i.restartNodes(sites[:1], useDisk(diskKept))
	time.Sleep(stepInterval)
	i.submitProposal(sites[0], Proposal{Modbus: true})
	time.Sleep(observationLength)
	i.submitProposal(sites[1], Proposal{Withdrawal: true})
}

// releaseAbsentProposer releases while a site with a 24-hour proposal is cut off. Its return must not shed load again.
func (i *injector) releaseAbsentProposer() {
	defer i.setLoadPattern(patternNone)()
	group := i.drawRange(1)
	i.establishOutput(group.first, Proposal{SetpointKilowatts: i.createSetpoint(60), SlotCount: daySlots})
	i.runImpaired(faultCut, newCut(group), func() {
		time.Sleep(recoveryLimit)
		i.releaseHolds((group.first + 1) % i.options.controllerCount)
		time.Sleep(time.Second)
	})
	time.Sleep(3 * time.Second)
	i.submitProposal(group.first, Proposal{Withdrawal: true})
}

// crashDuringOneSlotProposal kills a controller at the start of the only slot with a proposal, so that its marks are late.
func (i *injector) crashDuringOneSlotProposal() {
	defer i.setLoadPattern(patternNone)()
	time.Sleep(time.Second)
	sites := i.drawControllers(i.listControllers(), 2)
	sleepUntil((getSlot(getNow()) + 1).getStart())
	i.submitProposal(sites[0], Proposal{SetpointKilowatts: i.createSetpoint(40), SlotCount: 1})
	sleepUntil((getSlot(getNow()) + 1).getStart())
	i.killNodes(sites[1:])
	time.Sleep(observationLength + time.Second)
	i.restartNodes(sites[1:], useDisk(diskKept))
}

// returnAfterGap changes the output while one controller is cut off and another is down, and then proposes nothing more.
// A third restarts during the gap without its disk.
func (i *injector) returnAfterGap() {
	defer i.setLoadPattern(patternNone)()
	group := i.drawRange(1)
	sites := i.drawControllers(slices.DeleteFunc(i.listControllers(), group.contains), 3)
	i.establishOutput(sites[0], Proposal{SetpointKilowatts: i.createSetpoint(10), SlotCount: 1})
	i.killNodes(sites[1:2])
	i.runImpaired(faultCut, newCut(group), func() {
		time.Sleep(time.Second)
		i.establishOutput(sites[0], Proposal{SetpointKilowatts: i.createSetpoint(90), SlotCount: 1})
		// The controller cannot deliver this proposal, so it must refuse it.
		time.Sleep(time.Second)
		i.getNode(group.first).recordProposal(Proposal{SetpointKilowatts: i.createSetpoint(99), SlotCount: 1})
		time.Sleep(longAbsence - time.Second)
	})
	i.restartNodes(sites[1:2], useDisk(diskKept))
	time.Sleep(recoveryLimit)
	i.killNodes(sites[2:])
	i.restartNodes(sites[2:], useDisk(diskEmpty))
	time.Sleep(observationLength)
}

// exceedMaxExcluded kills more controllers than a mark may count out, acceptors last, while the setpoint stays the same.
func (i *injector) exceedMaxExcluded() {
	defer i.setLoadPattern(patternNone)()
	candidates := i.listAcceptorsLast()
	targets, proposer := candidates[:i.record.getMaxExcluded()+1], candidates[len(candidates)-1]
	i.establishOutput(proposer, Proposal{SetpointKilowatts: i.createSetpoint(50), SlotCount: daySlots})
	i.killNodes(targets)
	time.Sleep(observationLength - 2*time.Second)
	// A disarmed cluster must refuse an order, and must not apply it later.
	i.sendCommand(Command{Kind: commandOrder, Controller: proposer, SetpointKilowatts: i.createSetpoint(99)}, http.StatusServiceUnavailable, requestTimeout)
	time.Sleep(time.Second)
	i.restartNodes(targets, useDisk(diskKept))
	time.Sleep(recoveryLimit)
	i.releaseHolds(proposer)
}
