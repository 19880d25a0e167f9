package main

import "cmp"

// checkOutcomes checks promise 1 over every event and read, across restarts.
func (c *checker) checkOutcomes() {
	reporters := map[Slot]int{}
	for _, process := range c.Processes {
		compareOutcome := func(slot Slot, outcome Outcome) {
			if !outcome.isKnown() {
				return
			}
			if _, found := c.outcomes[slot]; !found {
				c.outcomes[slot], reporters[slot] = outcome, process.Controller
			}
			if !c.verify(agreementCheck, c.outcomes[slot] == outcome) {
				c.addFinding(agreementCheck, slot, "controller %d reported %+v, controller %d (%s disk) reported %+v",
					reporters[slot], c.outcomes[slot], process.Controller, process.Disk, outcome)
			}
		}
		for _, event := range process.Events {
			compareOutcome(event.Slot, event.Outcome)
		}
		for _, read := range process.Reads {
			compareOutcome(read.Slot, read.Outcome)
		}
	}
}

// checkStoredOutcomes checks the second half of promise 2: a reported outcome survives restarts.
func (c *checker) checkStoredOutcomes() {
	finalHolders, memberCount := map[Slot]int{}, len(c.getEpoch(noLastSlot).Members)
	finalReadStart := map[Slot]Instant{}
	for index, process := range c.Processes {
		for _, read := range process.Reads {
			reported := c.getLevels(index, read.Slot)[0]
			if reported < read.Sent && c.isDiskIntactSince(process, reported) && !c.verify(keptDiskCheck, read.Outcome.isKnown()) {
				c.addFinding(keptDiskCheck, read.Slot, "controller %d (%s disk) reported the outcome at %s, and answered pending at %s",
					process.Controller, process.Disk, formatTime(reported), formatTime(read.Sent))
			}
			if read.Final {
				finalReadStart[read.Slot] = min(cmp.Or(finalReadStart[read.Slot], never), read.Sent)
			}
			if read.Final && read.Outcome.isKnown() {
				finalHolders[read.Slot]++
			}
		}
	}
	for _, slot := range c.listSlots() {
		// Events are still recorded during and after the final read.
		outcome, isReported := c.outcomes[slot], c.isReportedBefore(slot, cmp.Or(finalReadStart[slot], never))
		if isReported && !c.verify(durabilityCheck, finalHolders[slot] > 0) {
			c.addFinding(durabilityCheck, slot, "%+v was reported, and no controller has it at the end", outcome)
		}
		if !c.verify(historyFilledCheck, finalHolders[slot] == memberCount) {
			c.addFinding(historyFilledCheck, slot, "%d of %d controllers have the outcome at the end", finalHolders[slot], memberCount)
		}
	}
}

func (c *checker) isReportedBefore(slot Slot, end Instant) bool {
	for index := range c.Processes {
		if c.getLevels(index, slot)[0] < end {
			return true
		}
	}
	return false
}

// isDiskIntactSince reports whether the audit left the data directory of process undamaged after since.
func (c *checker) isDiskIntactSince(process *Process, since Instant) bool {
	for ; process.Started > since && process.Parent != noProcess; process = c.Processes[process.Parent] {
		if process.Disk == diskCorrupt {
			return false
		}
	}
	return true
}
