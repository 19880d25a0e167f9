package main

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
)

// After a network failure, a FIN follows the retransmitted data by a round trip, closeDelay.
const closeDelay = 3 * time.Millisecond

// drawOrdinaryControllers returns count distinct controllers on ordinary links.
func (i *injector) drawOrdinaryControllers(count int) []int {
	return i.drawControllers(slices.DeleteFunc(i.listControllers(), func(controller int) bool { return slices.Contains(i.record.SlowControllers, controller) }), count)
}

// lowerWhileCutOff makes a master lower its request while its controller has no link. The output must not fall below the new value.
func (i *injector) lowerWhileCutOff() {
	defer i.setLoadPattern(patternNone)()
	sites := i.drawOrdinaryControllers(2)
	i.submitProposal(sites[1], Proposal{SlotCount: daySlots})
	i.establishOutput(sites[0], Proposal{SetpointKilowatts: i.createSetpoint(80), Modbus: true})
	i.runImpaired(faultCut, newCut(idRange{sites[0], sites[0]}), func() {
		time.Sleep(time.Second)
		i.getNode(sites[0]).recordProposal(Proposal{SetpointKilowatts: i.createSetpoint(60), Modbus: true})
		time.Sleep(stepInterval)
	})
	time.Sleep(3 * time.Second)
	i.releaseHolds(sites[1])
}

// loseEqualOffer lets two relays ask for one value. Each in turn writes 0 while the datagrams of the other are lost for a slot.
func (i *injector) loseEqualOffer() {
	defer i.setLoadPattern(patternNone)()
	sites, proposal := i.drawOrdinaryControllers(2), Proposal{SetpointKilowatts: i.createSetpoint(60), SlotCount: daySlots}
	for range 2 {
		i.establishOutput(sites[0], proposal)
		i.establishOutput(sites[1], proposal)
		sleepUntil((getSlot(getNow()) + 1).getStart() + decisionDeadline)
		i.submitProposal(sites[0], Proposal{SlotCount: daySlots})
		i.runImpaired(faultCut, newCut(idRange{sites[1], sites[1]}), newSleep(slotLength))
		time.Sleep(2 * slotLength)
		slices.Reverse(sites)
	}
	i.releaseHolds(sites[0])
}

// killRunnerUp kills the site with the second highest request, which was never the setpoint. The highest then writes 0.
func (i *injector) killRunnerUp() {
	defer i.setLoadPattern(patternNone)()
	sites := i.drawOrdinaryControllers(2)
	i.submitProposal(sites[0], Proposal{SetpointKilowatts: i.createSetpoint(80), SlotCount: daySlots})
	i.confirmProposal(sites[1], Proposal{SetpointKilowatts: i.createSetpoint(60), Modbus: true})
	i.killNodes(sites[1:])
	i.submitProposal(sites[0], Proposal{SlotCount: daySlots})
	time.Sleep(3 * time.Second)
	i.releaseHolds(sites[0])
	i.restartNodes(sites[1:], useDisk(diskKept))
}

// confirmProposal repeats proposal until controller confirms it.
func (i *injector) confirmProposal(controller int, proposal Proposal) {
	for deadline := getNow() + requestTimeout; !i.submitProposal(controller, proposal); {
		if getNow() > deadline {
			i.addError("controller %d did not confirm %+v within %v", controller, proposal, requestTimeout)
			return
		}
	}
}

// drawHolders returns count sites, and another one that proposes 0, so that only holds keep the output up.
func (i *injector) drawHolders(count int) (holders []int, other int) {
	sites := i.drawOrdinaryControllers(count + 1)
	i.submitProposal(sites[count], Proposal{SlotCount: daySlots})
	return sites[:count], sites[count]
}

// destroySiteAfterWrites kills a site at the reply to a hold, and then at the reply to its withdrawal.
// Each time, it returns with a disk from before that write. A Modbus hold follows, and an empty disk.
func (i *injector) destroySiteAfterWrites() {
	defer i.setLoadPattern(patternNone)()
	holders, other := i.drawHolders(1)
	destroyAfter := func(proposal Proposal, disk Disk) {
		if disk == diskOld {
			i.backUpDisks(holders)
		}
		i.confirmProposal(holders[0], proposal)
		i.killNodes(holders)
		time.Sleep(time.Second)
		i.restartNodes(holders, useDisk(disk))
		time.Sleep(observationLength)
	}
	destroyAfter(Proposal{SetpointKilowatts: i.createSetpoint(80), SlotCount: daySlots}, diskOld)
	destroyAfter(Proposal{Withdrawal: true}, diskOld)
	destroyAfter(Proposal{SetpointKilowatts: i.createSetpoint(60), Modbus: true}, diskEmpty)
	i.releaseHolds(other)
}

// writeZeroBesideInheritedHold restarts a site with two holds. Only one source writes again, and must not end the other's.
func (i *injector) writeZeroBesideInheritedHold() {
	defer i.setLoadPattern(patternNone)()
	holders, other := i.drawHolders(1)
	i.confirmProposal(holders[0], Proposal{SetpointKilowatts: i.createSetpoint(60), SlotCount: daySlots})
	i.establishOutput(holders[0], Proposal{SetpointKilowatts: i.createSetpoint(80), Modbus: true})
	i.killNodes(holders)
	i.restartNodes(holders, i.drawDisk)
	i.submitProposal(holders[0], Proposal{Modbus: true})
	time.Sleep(stepInterval)
	i.confirmProposal(holders[0], Proposal{Withdrawal: true})
	time.Sleep(observationLength)
	i.releaseHolds(other)
}

// releaseDeadHolder ends the hold of a dead site. The lower hold of a silent master at a running site must stay.
func (i *injector) releaseDeadHolder() {
	defer i.setLoadPattern(patternNone)()
	holders, other := i.drawHolders(2)
	i.confirmProposal(holders[1], Proposal{SetpointKilowatts: i.createSetpoint(60), Modbus: true})
	i.establishOutput(holders[0], Proposal{SetpointKilowatts: i.createSetpoint(80), SlotCount: daySlots})
	i.killNodes(holders[:1])
	time.Sleep(recoveryLimit)
	i.runCommand(Command{Kind: commandReleaseAbsent, Controller: other})
	time.Sleep(recoveryLimit)
	i.restartNodes(holders[:1], useDisk(diskKept))
	time.Sleep(observationLength)
	i.releaseHolds(other)
}

// releaseCutOffHolder ends the holds of a site that is cut off, and so misses the command. They must stay ended after
// its return, also when the lower hold of a running site ends.
func (i *injector) releaseCutOffHolder() {
	defer i.setLoadPattern(patternNone)()
	holders, other := i.drawHolders(2)
	cutOff, running := holders[0], holders[1]
	i.confirmProposal(running, Proposal{SetpointKilowatts: i.createSetpoint(60), Modbus: true})
	i.confirmProposal(cutOff, Proposal{SetpointKilowatts: i.createSetpoint(70), Modbus: true})
	i.establishOutput(cutOff, Proposal{SetpointKilowatts: i.createSetpoint(80), SlotCount: daySlots})
	i.runImpaired(faultCut, newCut(idRange{cutOff, cutOff}), func() {
		time.Sleep(stepInterval)
		i.runCommand(Command{Kind: commandReleaseAbsent, Controller: other})
		time.Sleep(time.Second)
	})
	time.Sleep(3 * time.Second)
	i.submitProposal(running, Proposal{Modbus: true})
	time.Sleep(observationLength)
	i.releaseHolds(other)
}

// writeWithoutUplink writes over each interface just after the site has become unable to send.
func (i *injector) writeWithoutUplink() {
	defer i.setLoadPattern(patternNone)()
	holders, other := i.drawHolders(2)
	for index, site := range holders {
		proposal := Proposal{SetpointKilowatts: i.createSetpoint(60), SlotCount: daySlots, Modbus: index == 1}
		cut := newCut(idRange{site, site})
		cut.inbound = false
		i.runImpaired(faultCut, cut, func() {
			if _, isConfirmed := i.getNode(site).recordProposal(proposal); isConfirmed {
				i.addError("controller %d confirmed %+v while none of its datagrams arrived", site, proposal)
			}
			time.Sleep(time.Second)
		})
		time.Sleep(stepInterval)
	}
	i.releaseHolds(other)
}

// misfireAfterEvent kills one of the sites that confirm an event, and ends the event. One site fewer than the
// confirmation count then asks, which the dead site's request must not confirm.
func (i *injector) misfireAfterEvent() {
	defer i.setLoadPattern(patternNone)()
	sites := i.drawOrdinaryControllers(i.record.ConfirmationCount + 1)
	dead, misfiring := sites[0], sites[2:]
	proposeAt := func(controllers []int, kilowatts int64) {
		for _, controller := range controllers {
			i.submitProposal(controller, Proposal{SetpointKilowatts: kilowatts, SlotCount: daySlots})
		}
	}
	proposeAt(append([]int{dead}, misfiring...), i.createSetpoint(90))
	time.Sleep(time.Second)
	i.killNodes(sites[:1])
	proposeAt(sites[1:], 0)
	time.Sleep(observationLength)
	proposeAt(misfiring, i.createSetpoint(95))
	time.Sleep(time.Second)
	i.releaseHolds(sites[1])
	i.restartNodes(sites[:1], useDisk(diskKept))
}

// deliverSupersededWrites delays the end of a write of 0, as a TCP retransmission does, until its client has closed the
// connection and written a higher value on another. The write of 0 is not recorded, so any effect of it fails a check.
func (i *injector) deliverSupersededWrites() {
	defer i.setLoadPattern(patternNone)()
	body := fmt.Sprintf(`{"setpoint_kw": 0, "slot_count": %d}`, emergencySlotCount)
	target := i.getNode(i.drawRange(1).first)
	for index, isModbus := range []bool{true, false} {
		address, message := target.modbusAddress, encodeModbusFrame(encodeModbusWrite(0))
		if !isModbus {
			address = strings.TrimPrefix(target.url, "http://")
			message = fmt.Appendf(nil, "PUT /v1/proposal HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", address, len(body), body)
		}
		connection, err := net.DialTimeout("tcp", address, requestTimeout)
		if err != nil {
			i.addError("connect to controller %d: %v", target.Controller, err)
			return
		}
		// A write fails only if the controller has closed the connection, which also drops the request.
		_, _ = connection.Write(message[:1])
		i.establishOutput(target.Controller, Proposal{SetpointKilowatts: i.createSetpoint(int64(50 + index)), SlotCount: daySlots, Modbus: isModbus})
		_, _ = connection.Write(message[1:])
		time.Sleep(closeDelay)
		connection.Close()
		time.Sleep(time.Second + 2*slotLength)
	}
	i.releaseHolds(target.Controller)
}
