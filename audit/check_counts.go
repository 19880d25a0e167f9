package main

// checkCounts checks promise 5.
func (c *checker) checkCounts() {
	complete := map[Slot]Counts{}
	for _, process := range c.Processes {
		for _, read := range process.Reads {
			if !read.Counts.Complete {
				continue
			}
			if _, found := complete[read.Slot]; !found {
				complete[read.Slot] = read.Counts
			}
			if !c.verify(checkCountsEqual, complete[read.Slot] == read.Counts) {
				c.addFinding(checkCountsEqual, read.Slot, "controller %d reported %+v, another %+v", process.Controller, read.Counts, complete[read.Slot])
			}
		}
	}
	// The target is 7,000 datagrams for 1,000 controllers. Small clusters also have a fixed cost for the committee.
	limit := int64(max(7*c.ControllerCount, 4*c.ControllerCount+600))
	for _, slot := range c.listSlots() {
		if !c.isFaultFree(getRecoveryPeriod(slot, 4*slotLength)) {
			continue
		}
		counts := complete[slot]
		if !c.verify(checkCountsPresent, counts.Complete) {
			c.addFinding(checkCountsPresent, slot, "no controller has complete counts for a fault-free slot")
		} else if !c.verify(checkCountsLinear, counts.Datagrams <= limit) {
			c.addFinding(checkCountsLinear, slot, "datagrams=%d in a fault-free slot, expected at most %d", counts.Datagrams, limit)
		}
		const name = "most datagrams in a fault-free slot"
		c.totals[name] = max(c.totals[name], int(counts.Datagrams))
	}
	c.checkKernelCounts(complete)
}

// checkKernelCounts compares the sum of complete counts between two kernel samples with the kernel's difference.
// It uses no sample during a fault or its recovery, when a late datagram can be counted in an earlier slot.
func (c *checker) checkKernelCounts(complete map[Slot]Counts) {
	var previous KernelSample
	for _, sample := range c.KernelSamples {
		if !c.isFaultFree(getRecoveryPeriod(sample.Slot, 0)) {
			continue
		}
		sum, isComplete := int64(0), previous.Slot != 0
		for slot := previous.Slot; isComplete && slot < sample.Slot; slot++ {
			sum, isComplete = sum+complete[slot].Datagrams, complete[slot].Complete
		}
		expected := sample.Datagrams - previous.Datagrams
		if isComplete && !c.verify(checkCountsKernel, sum == expected) {
			c.addFinding(checkCountsKernel, previous.Slot, "the complete counts of %d slots add up to %d datagrams, the kernel counted %d",
				sample.Slot-previous.Slot, sum, expected)
		}
		previous = sample
	}
}
