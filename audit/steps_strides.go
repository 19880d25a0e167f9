package main

import (
	"slices"
	"time"
)

const (
	// strideLinkDelay is a one-way delay at which the cluster needs a stride.
	strideLinkDelay = 250 * time.Millisecond
	// strideTimeout exceeds strideLimit, so that strideEndCheck fails if the stride lasts.
	strideTimeout       = 40 * time.Second
	strideProposalCount = 8
)

// causeStride delays all links under load until the cluster takes a stride, and then sends proposals for one slot each.
// The load runs again while the stride ends.
func (i *injector) causeStride() {
	delayed := &impairment{
		group: idRange{0, i.options.controllerCount - 1}, inbound: true, outbound: true, isClusterWide: true,
		delay: strideLinkDelay,
	}
	i.runImpaired(faultSlow, delayed, func() {
		i.waitForStride("above 1", func(stride Slot) bool { return stride > 1 })
		defer i.setLoadPattern(patternNone)()
		for index := range strideProposalCount {
			// An interval of 5 slots reaches each offset within a stride. The values rise, so no earlier one covers a loss.
			next := getNow() + 5*slotLength
			proposal := Proposal{SetpointKilowatts: i.createSetpoint(int64(90 + index)), SlotCount: 1}
			i.submitProposal(i.drawOrdinaryControllers(1)[0], proposal)
			sleepUntil(next)
		}
		time.Sleep(recoveryLimit)
	})
	repaired := getNow()
	i.waitForStride("of 1", func(stride Slot) bool { return stride == 1 })
	end := min(getNow(), repaired+strideLimit)
	for _, controller := range delayed.group.listControllers() {
		i.addFault(Fault{Controller: controller, Kind: faultStride, Start: repaired, End: end})
	}
}

// waitForStride waits until every controller is armed with a stride for which isExpected returns true.
func (i *injector) waitForStride(description string, isExpected func(stride Slot) bool) {
	isPending := func(controller int) bool {
		status := i.getNode(controller).getStatus()
		return status == nil || !status.Armed || !isExpected(status.Stride)
	}
	for deadline := getNow() + strideTimeout; slices.ContainsFunc(i.listControllers(), isPending); time.Sleep(slotLength) {
		if getNow() > deadline {
			i.addError("the controllers were not all armed with a stride %s within %v", description, strideTimeout)
			return
		}
	}
}

// waitForMinStride waits for the end of a stride that the start or a step has left, because the timing checks of the next step assume
// the declared links. Its timeout exceeds strideLimit, so that strideEndCheck fails if the stride lasts.
func (c *cluster) waitForMinStride() {
	for deadline := getNow() + strideTimeout; !c.options.isSafetyOnly && getNow() < deadline; {
		if status := c.getNode(c.listControllers()[0]).getStatus(); status == nil || status.Stride <= 1 || status.IsStrideDeclared {
			return
		}
		time.Sleep(stepInterval)
	}
}
