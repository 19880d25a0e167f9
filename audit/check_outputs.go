package main

import "cmp"

// checkOutputs checks applied events and status replies.
func (c *checker) checkOutputs() {
	for index, process := range c.Processes {
		previous := Slot(0)
		for _, event := range process.Events {
			if event.Type != eventApplied {
				continue
			}
			c.checkOutputSlot(index, event.Slot, event.Outcome.SetpointKilowatts, event.At)
			if !c.verify(outputDepthCheck, event.Slot > previous) {
				c.addFinding(outputDepthCheck, event.Slot, "controller %d applied it after slot %d", process.Controller, previous)
			}
			previous = event.Slot
		}
		for _, status := range process.Statuses {
			c.checkStatus(index, status)
		}
		c.checkFaultFreeOutputs(process)
	}
}

// checkFaultFreeOutputs checks that, without faults, a process stays live, applies each decided slot at its end, and
// answers valid during the next slot.
func (c *checker) checkFaultFreeOutputs(process *Process) {
	appliedAt, fencedIn := map[Slot]Instant{}, map[Slot]bool{}
	for _, event := range process.Events {
		switch event.Type {
		case eventApplied:
			appliedAt[event.Slot] = event.At
		case eventFenced:
			fencedIn[getSlot(event.At)] = true
		}
	}
	invalidAfter := map[Slot]bool{}
	for _, status := range process.Statuses {
		if status.Source != sourceHealth && !status.Valid && getSlot(status.Earliest) == getSlot(status.Received) {
			invalidAfter[getSlot(status.Received)-1] = true
		}
	}
	for slot := getSlot(process.Started) + 1; slot <= getSlot(min(process.Killed, c.End)); slot++ {
		if !c.isFaultFree(getRecoveryPeriod(slot, 2*slotLength)) {
			continue
		}
		delay := cmp.Or(appliedAt[slot], never) - (slot + 1).getStart()
		isApplied := delay <= eventTimeTolerance && !invalidAfter[slot]
		if !c.verify(outputOnTimeCheck, !fencedIn[slot] && (isApplied || c.outcomes[slot].Refused)) {
			c.addFinding(outputOnTimeCheck, slot, "controller %d applied the slot %s after its end; fenced during it: %t; invalid during the next: %t",
				process.Controller, formatDuration(delay), fencedIn[slot], invalidAfter[slot])
		}
	}
}

// checkOutputSlot checks that a slot that is the output at an instant has ended, is known to depth 1, and has that setpoint.
func (c *checker) checkOutputSlot(processIndex int, slot Slot, setpointKilowatts int64, at Instant) {
	marked, outcome := c.getLevels(processIndex, slot)[1], c.outcomes[slot]
	holds := marked <= at && (slot+1).getStart() <= at && outcome.Decided && outcome.SetpointKilowatts == setpointKilowatts
	if !c.verify(outputDepthCheck, holds) {
		c.addFinding(outputDepthCheck, slot, "controller %d had output %d kW at %s; the outcome is %+v, and its depth 1 mark is later by %s",
			c.Processes[processIndex].Controller, setpointKilowatts, formatTime(at), outcome, formatDuration(marked-at))
	}
}

func (c *checker) checkStatus(processIndex int, status Status) {
	controller, slot := c.Processes[processIndex].Controller, getSlot(status.Earliest)
	if status.AfterPause {
		c.totals["status requests served directly after SIGCONT"]++
	}
	if status.HasOutput {
		c.checkOutputSlot(processIndex, status.OutputSlot, status.SetpointKilowatts, status.Received)
	}
	if status.Source == sourceStatus && status.Live && !c.verify(leaseCheck, status.Earliest <= status.NewestDecided.getStart()+leaseLength) {
		c.addFinding(leaseCheck, slot, "controller %d answered live after %s (after a pause: %t) with newest_decided_slot=%d",
			controller, formatTime(status.Earliest), status.AfterPause, status.NewestDecided)
	}
	if !status.Valid {
		return
	}
	// From the reply until valid_until, the output must equal the decision of the slot that ended last.
	// That makes any two valid outputs equal at every instant.
	holds, last := status.Live && status.HasOutput, status.Slot
	if status.Source == sourceStatus {
		holds, last = holds && status.ValidUntil > max(status.Earliest, status.Slot.getStart()), getSlot(status.ValidUntil-1)
	}
	for current := status.Slot; holds && current <= last; current++ {
		outcome := c.outcomes[current-1]
		holds = outcome.Decided && outcome.SetpointKilowatts == status.SetpointKilowatts
	}
	if !c.verify(validOutputCheck, holds) {
		c.addFinding(validOutputCheck, slot, "controller %d answered %s after %s (after a pause: %t) with live=%t and %d kW of slot %d, valid until %s; the previous slot has %+v",
			controller, status.Source, formatTime(status.Earliest), status.AfterPause, status.Live, status.SetpointKilowatts, status.OutputSlot,
			formatTime(status.ValidUntil), c.outcomes[slot-1])
	}
}
