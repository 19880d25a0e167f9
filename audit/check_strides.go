package main

import (
	"slices"
	"time"
)

// strideLimit is the documented 12 s until a stride falls, and 4 s until every controller has that roster.
const strideLimit = 16 * time.Second

func (c *checker) indexStrides() {
	c.strides = map[Slot]slotRange{}
	for _, process := range c.Processes {
		for _, status := range process.Statuses {
			if status.IsStrideDeclared {
				c.declaredStride = status.Stride
			}
			if slot := getSlot(status.Received); status.Stride != 0 {
				c.strides[slot] = mergeRanges(c.strides[slot], slotRange{status.Stride, status.Stride})
			}
		}
	}
}

// getStrides returns the lowest and the highest stride that controllers reported within recoveryLimit of period.
func (c *checker) getStrides(period interval) (strides slotRange) {
	for slot := getSlot(period.start) - recoverySlots; slot <= getSlot(period.end)+recoverySlots; slot++ {
		if reported, found := c.strides[slot]; found {
			strides = mergeRanges(strides, reported)
		}
	}
	return slotRange{max(1, strides.first), max(1, strides.last)}
}

// getStableStride returns the stride that all controllers reported within recoveryLimit of slot, or 0 if they differ.
func (c *checker) getStableStride(slot Slot) Slot {
	if strides := c.getStrides(interval{slot.getStart(), slot.getStart()}); strides.first == strides.last {
		return strides.first
	}
	return 0
}

// checkStrides checks the slots and the proposals under a stable stride, and that each stride ends.
func (c *checker) checkStrides(requests []*request, standing map[Slot][]standingProposal) {
	hasCompleteCounts, uncounted := map[Slot]bool{}, map[Slot][]int{}
	for _, process := range c.Processes {
		for _, read := range process.Reads {
			hasCompleteCounts[read.Slot] = hasCompleteCounts[read.Slot] || read.Counts.Complete
			if read.Uncounted != 0 {
				uncounted[read.Slot] = c.ExcludedLists[read.Uncounted]
			}
		}
	}
	for _, slot := range c.listSlots() {
		c.checkStrideEnd(slot)
		stride := c.getStableStride(slot)
		if stride <= 1 {
			continue
		}
		if slot%stride != 0 && !c.verify(strideSlotsCheck, c.outcomes[slot].Refused) {
			c.addFinding(strideSlotsCheck, slot, "outcome %+v at stride_slots=%d, expected refused", c.outcomes[slot], stride)
		}
		// The acknowledgements of the next instance carry the counts. counts-kernel compares their values.
		// An instance that a later one has overtaken has no output, and gets its mark from that one.
		instance := slot - slot%stride
		_, isAcknowledged := c.outputs[instance+stride]
		// A send that spans a slot boundary leaves its controller uncounted for the instances on both sides. The evidence of one
		// is not conclusive, so the number of such controllers and instances is limited too.
		hasSpanningSends := len(uncounted[slot]) > 0 && len(uncounted[slot]) <= 1+c.ControllerCount/100 && !slices.ContainsFunc(uncounted[slot], func(controller int) bool {
			return !c.maySendAcrossBoundary(controller, slotRange{instance, instance + stride}) ||
				slices.Contains(uncounted[slot-stride], controller) && slices.Contains(uncounted[slot+stride], controller)
		})
		if isAcknowledged && !c.verify(strideCountsCheck, hasCompleteCounts[slot] || hasSpanningSends) {
			c.addFinding(strideCountsCheck, slot, "no controller has complete counts at stride_slots=%d; uncounted=%v", stride, uncounted[slot])
		}
	}
	for _, sent := range requests {
		// Only these replies name a first slot.
		if sent.isConfirmed() && !sent.Modbus && !sent.Withdrawal {
			c.checkStrideProposal(sent, standing[sent.FirstSlot])
		} else if sent.isUnconfirmedOneSlot() {
			c.checkUnconfirmedStrideProposal(sent)
		}
	}
}

// maySendAcrossBoundary reports whether the kernel sent a datagram of controller within the host lag of the start of one of slots.
func (c *checker) maySendAcrossBoundary(controller int, slots slotRange) bool {
	for slot := slots.first; slot <= slots.last; slot++ {
		if offset, found := c.BoundaryOffsets[slot][controller]; found && offset.Abs() <= max(c.HostLag[slot-1], c.HostLag[slot]) {
			return true
		}
	}
	return false
}

func (c *checker) checkStrideProposal(sent *request, standing []standingProposal) {
	slot, controller := sent.FirstSlot, sent.process.Controller
	stride := c.getStableStride(slot)
	if stride <= 1 {
		return
	}
	if !c.verify(strideSlotsCheck, slot%stride == 0) {
		c.addFinding(strideSlotsCheck, slot, "controller %d named it as first_slot at stride_slots=%d", controller, stride)
	}
	isCertain := slices.Contains(standing, standingProposal{sent, true})
	if !isCertain || c.getConfirmationCount(slot) > 1 {
		return
	}
	if !c.verify(strideProposalCheck, c.hasEffect(slot, sent.SetpointKilowatts)) {
		c.addFinding(strideProposalCheck, slot, "controller %d named it as first_slot of %d kW; output=%d kW, applied=%t",
			controller, sent.SetpointKilowatts, c.outputs[slot], c.appliedAt[slot] != 0)
	}
}

// checkUnconfirmedStrideProposal covers the proposals for one slot that get status 504, as each lost one does. That reply names no slot.
func (c *checker) checkUnconfirmedStrideProposal(sent *request) {
	lastSlot, stride := c.getLastEntrySlot(sent.process, sent.Proposal), c.getStableStride(sent.FirstSlot)
	lastUncommandedSlot, _ := c.getLastUncommandedSlots(sent)
	if stride <= 1 || c.getStableStride(lastSlot) != stride || c.getConfirmationCount(lastSlot) > 1 || lastSlot > min(lastUncommandedSlot, getSlot(sent.process.Killed)) {
		return
	}
	hasEffect := false
	for slot := sent.FirstSlot; slot <= lastSlot; slot++ {
		hasEffect = hasEffect || slot%stride == 0 && c.hasEffect(slot, sent.SetpointKilowatts)
	}
	if !c.verify(strideProposalCheck, hasEffect) {
		c.addFinding(strideProposalCheck, sent.FirstSlot, "controller %d answered %d kW with status 504, and no instance up to slot %d was applied with that value",
			sent.process.Controller, sent.SetpointKilowatts, lastSlot)
	}
}

// hasEffect reports whether slot has an output of at least kilowatts, and is applied. A later slot can be due first if the action delay falls.
func (c *checker) hasEffect(slot Slot, kilowatts int64) bool {
	delays := c.getActionDelays(slot)
	return c.outputs[slot] >= kilowatts && (c.appliedAt[slot] != 0 || delays.first < delays.last)
}

// checkStrideEnd checks that the stride falls to the minimum that the declared links need.
func (c *checker) checkStrideEnd(slot Slot) {
	actual, expected := c.strides[slot].last, max(1, c.declaredStride)
	period := interval{slot.getStart() - strideLimit, (slot + 1).getStart()}
	hasCause := slices.ContainsFunc(c.Faults, func(fault Fault) bool {
		return fault.Kind != faultStride && period.overlaps(interval{fault.Start, fault.End})
	})
	if actual > expected && !c.verify(strideEndCheck, hasCause) {
		c.addFinding(strideEndCheck, slot, "stride_slots=%d after %v without a fault, expected %d", actual, strideLimit, expected)
	}
}
