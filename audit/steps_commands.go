package main

import (
	"net/http"
	"sync"
	"time"
)

// blockAbsentSite blocks and unblocks a site while it is cut off. Its old request must not return with it.
func (i *injector) blockAbsentSite() {
	defer i.setLoadPattern(patternNone)()
	sites := i.drawOrdinaryControllers(2)
	faulty, operator := sites[0], sites[1]
	i.submitProposal(operator, Proposal{SlotCount: daySlots})
	i.establishOutput(faulty, Proposal{SetpointKilowatts: i.createSetpoint(90), SlotCount: daySlots})
	i.runImpaired(faultCut, newCut(idRange{faulty, faulty}), func() {
		time.Sleep(time.Second)
		i.runCommand(Command{Kind: commandBlock, Controller: operator, Target: faulty})
		time.Sleep(time.Second)
		i.runCommand(Command{Kind: commandUnblock, Controller: operator, Target: faulty})
		time.Sleep(time.Second)
	})
	time.Sleep(3 * time.Second)
	i.releaseHolds(operator)
}

// delayRelease sends a release to each of two paused controllers, and then an order to a third. One client times out,
// and the other still waits when its controller resumes. Neither release may end the order.
func (i *injector) delayRelease() {
	defer i.setLoadPattern(patternNone)()
	sites := i.drawOrdinaryControllers(3)
	var group sync.WaitGroup
	for index, timeout := range []time.Duration{requestTimeout, 2 * slotLength}[:min(2, i.options.maxFaults)] {
		group.Go(func() { i.pauseNode(sites[index], 3*time.Second) })
		group.Go(func() { i.sendCommand(Command{Kind: commandRelease, Controller: sites[index]}, anyStatus, timeout) })
	}
	time.Sleep(time.Second + slotLength)
	i.runCommand(Command{Kind: commandOrder, Controller: sites[2], SetpointKilowatts: i.createSetpoint(70)})
	group.Wait()
	time.Sleep(recoveryLimit)
	i.releaseHolds(sites[2])
}

// giveOrders corrects an order that was ten times too high, lets the correction expire while nobody proposes, and orders
// through a blocked controller.
func (i *injector) giveOrders() {
	defer i.setLoadPattern(patternNone)()
	sites := i.drawOrdinaryControllers(2)
	i.runCommand(Command{Kind: commandOrder, Controller: sites[0], SetpointKilowatts: i.createSetpoint(90)})
	i.runCommand(Command{Kind: commandOrder, Controller: sites[1], SetpointKilowatts: i.createSetpoint(9), SlotCount: 4})
	time.Sleep(recoveryLimit)
	i.runCommand(Command{Kind: commandBlock, Controller: sites[0], Target: sites[1]})
	i.sendCommand(Command{Kind: commandOrder, Controller: sites[1], SetpointKilowatts: i.createSetpoint(99)}, http.StatusConflict, requestTimeout)
	i.runCommand(Command{Kind: commandUnblock, Controller: sites[1], Target: sites[1]})
	i.releaseHolds(sites[0])
}
