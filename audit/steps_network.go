package main

import (
	"slices"
	"time"
)

// The low bits of a datagram's first byte are its kind. This is all that the audit knows of the wire format.
const kindMask, certificateKind = 0x1f, 8

// drawRange returns count consecutive controllers on ordinary links.
func (i *injector) drawRange(count int) idRange {
	first := i.random.IntN(i.options.controllerCount - len(i.record.SlowControllers) - count + 1)
	return idRange{first, first + count - 1}
}

// runImpaired calls action while applied is in force, and records a fault of kind for each controller of its group.
// If a cut leaves the quorum with that group, the fault is that of the other controllers.
func (i *injector) runImpaired(kind FaultKind, applied *impairment, action func()) {
	start := getNow()
	if err := i.network.addImpairment(applied); err != nil {
		i.addError("%v", err)
		return
	}
	injected := getNow()
	action()
	repairStart := getNow()
	if err := i.network.removeImpairment(applied); err != nil {
		i.addError("%v", err)
	}
	end := getNow() + applied.delay + applied.jitter
	affected := applied.group.listControllers()
	if kind == faultCut && !applied.isClusterWide && hasMajority(i.record.Acceptors, applied.group.contains) {
		affected = slices.DeleteFunc(i.listControllers(), applied.group.contains)
	}
	for _, controller := range affected {
		fault := newFault(controller, kind, interval{start, injected}, interval{repairStart, end})
		fault.IsClusterWide = applied.isClusterWide
		i.addFault(fault)
	}
}

func newCut(group idRange) *impairment {
	return &impairment{group: group, inbound: true, outbound: true, lossFraction: 1}
}

func newSleep(length time.Duration) func() { return func() { time.Sleep(length) } }

// delayCertificates delays the certificates of two controllers in turn, while the setpoint returns to earlier values.
func (i *injector) delayCertificates() {
	defer i.setLoadPattern(patternStages)()
	isCertificate := func(payload []byte) bool { return payload[0]&kindMask == certificateKind }
	for range 2 {
		// The delay lets one or two later decisions overtake a certificate before it expires.
		i.runImpaired(faultSlow, &impairment{
			group: i.drawRange(1), inbound: true, delay: 420 * time.Millisecond, jitter: 100 * time.Millisecond, matches: isCertificate,
		}, newSleep(5*time.Second))
	}
}

// slowDownLinks makes links narrow, long and lossy without declaring it.
func (i *injector) slowDownLinks() {
	i.runImpaired(faultSlow, &impairment{
		group: i.drawRange(max(1, i.options.maxFaults/2)), inbound: true, outbound: true,
		rateKilobits: 64, delay: 50 * time.Millisecond, jitter: 30 * time.Millisecond, lossFraction: 0.02,
	}, newSleep(8*time.Second))
}

// cutOneWay drops what t controllers receive, and then what t others send.
func (i *injector) cutOneWay() {
	for _, kind := range []FaultKind{faultInboundCut, faultCut} {
		cut := newCut(i.drawRange(i.options.maxFaults))
		cut.inbound, cut.outbound = kind == faultInboundCut, kind == faultCut
		i.runImpaired(kind, cut, newSleep(3500*time.Millisecond))
		time.Sleep(recoveryLimit)
	}
}

// partitionCluster separates groupSize controllers from the others while a decision spreads.
func (i *injector) partitionCluster(groupSize int) {
	i.waitForFirstOutcome()
	i.runImpaired(faultCut, newCut(i.drawRange(groupSize)), newSleep(4*time.Second))
}

// setWrongClocks restarts four acceptors, one with its clock a minute ahead, and steps the clocks of the others.
// Each gets proposals as soon as it answers. The steps exceed the delay of an event, which convertToHostTime relies on.
func (i *injector) setWrongClocks() {
	targets := i.drawTargets("acceptor", min(4, i.options.maxFaults), nil)
	offsets := map[int]time.Duration{}
	for index, controller := range targets {
		offsets[controller] = []time.Duration{time.Minute, -5 * time.Second, 700 * time.Millisecond, -60 * time.Millisecond}[index]
	}
	i.killNodes(targets)
	runConcurrently(targets, len(targets), func(controller int) {
		initialOffset, start := offsets[controller], getNow()
		if controller != targets[0] {
			initialOffset = 0
		}
		if err := i.startNode(controller, diskKept, i.getNode(controller).index, &initialOffset); err != nil {
			i.addError("%v", err)
			return
		}
		target := i.getNode(controller)
		if initialOffset == 0 {
			time.Sleep(stepInterval)
			start = getNow()
			i.stepClock(target, offsets[controller])
		}
		injected := getNow()
		for ; getNow() < start+4*time.Second; time.Sleep(20 * time.Millisecond) {
			target.recordProposal(Proposal{SetpointKilowatts: i.createSetpoint(99), SlotCount: 1})
		}
		repairStart := getNow()
		i.stepClock(target, 0)
		i.addFault(newFault(controller, faultClock, interval{start, injected}, interval{repairStart, getNow()}))
	})
}

func (i *injector) stepClock(target *node, offset time.Duration) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.clockSettings = append(target.clockSettings, clockSetting{getNow(), offset})
	if err := target.clock.setOffset(offset); err != nil {
		i.addError("step the clock of controller %d: %v", target.Controller, err)
	}
}
