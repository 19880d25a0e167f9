package main

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
)

// replicationLength exceeds the 5 s after which the reference specification requires a copy of a request.
const replicationLength = 6 * time.Second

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
	i.submitProposal(sites[1], Proposal{SetpointKilowatts: i.createSetpoint(60), Modbus: true})
	time.Sleep(replicationLength)
	i.killNodes(sites[1:])
	i.submitProposal(sites[0], Proposal{SlotCount: daySlots})
	time.Sleep(3 * time.Second)
	i.releaseHolds(sites[0])
	i.restartNodes(sites[1:], useDisk(diskKept))
}

// drawReplicaGroup returns a site and its replicas, after making a controller outside them propose 0.
func (i *injector) drawReplicaGroup() (group []int, outsider int) {
	for _, member := range i.record.ReplicaGroups[i.drawOrdinaryControllers(1)[0]] {
		group = append(group, int(member))
	}
	outsider = i.drawTargets(anyRole, 1, group)[0]
	i.submitProposal(outsider, Proposal{SlotCount: daySlots})
	return group, outsider
}

// failGroupAfterWrites confirms a hold, and then its withdrawal, while one replica is cut off.
// Each time, the other members die at the reply and return one by one, the first with an old disk.
func (i *injector) failGroupAfterWrites() {
	defer i.setLoadPattern(patternNone)()
	group, _ := i.drawReplicaGroup()
	for _, proposal := range []Proposal{{SetpointKilowatts: i.createSetpoint(80), SlotCount: daySlots}, {Withdrawal: true}} {
		i.backUpDisks(group[2:3])
		time.Sleep(replicationLength)
		i.runImpaired(faultCut, newCut(idRange{group[3], group[3]}), func() {
			time.Sleep(time.Second)
			if !i.submitProposal(group[0], proposal) {
				i.addError("controller %d did not confirm %+v, although only its replica %d was cut off", group[0], proposal, group[3])
			}
			i.killNodes(group[:3])
		})
		for index, disk := range slices.Backward([]Disk{diskKept, diskKept, diskOld}) {
			i.restartNodes(group[index:index+1], useDisk(disk))
			time.Sleep(observationLength)
		}
	}
}

// writeWithoutReplicas writes over both interfaces while two replicas of the site are down.
func (i *injector) writeWithoutReplicas() {
	defer i.setLoadPattern(patternNone)()
	group, outsider := i.drawReplicaGroup()
	i.killNodes(group[2:])
	time.Sleep(recoveryLimit)
	for _, isModbus := range []bool{false, true} {
		if proposal := (Proposal{SetpointKilowatts: i.createSetpoint(60), SlotCount: daySlots, Modbus: isModbus}); i.submitProposal(group[0], proposal) {
			i.addError("controller %d confirmed %+v while its replicas %v were down", group[0], proposal, group[2:])
		}
	}
	i.restartNodes(group[2:], useDisk(diskKept))
	time.Sleep(stepInterval)
	i.releaseHolds(outsider)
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
