package main

// checkOutputs checks applied events and status replies.
func (c *checker) checkOutputs() {
	for index, process := range c.Processes {
		previous := Slot(0)
		for _, event := range process.Events {
			if event.Type != eventApplied {
				continue
			}
			c.checkOutputSlot(index, event.Slot, event.Outcome.SetpointKilowatts, event.At)
			if !c.verify(checkOutputDepth, event.Slot > previous) {
				c.addFinding(checkOutputDepth, event.Slot, "controller %d applied it after slot %d", process.Controller, previous)
			}
			previous = event.Slot
		}
		for _, status := range process.Statuses {
			c.checkStatus(index, status)
		}
	}
}

// checkOutputSlot checks that a slot that is the output at an instant has ended, is known to depth 1, and has that setpoint.
func (c *checker) checkOutputSlot(processIndex int, slot Slot, setpointKilowatts int64, at Instant) {
	marked, outcome := c.getLevels(processIndex, slot)[1], c.outcomes[slot]
	holds := marked <= at && (slot+1).getStart() <= at && outcome.Decided && outcome.SetpointKilowatts == setpointKilowatts
	if !c.verify(checkOutputDepth, holds) {
		c.addFinding(checkOutputDepth, slot, "controller %d had output %d kW at %s; the outcome is %+v, and its depth 1 mark is later by %s",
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
	if status.Live && !c.verify(checkLease, status.Earliest <= status.NewestDecided.getStart()+leaseLength) {
		c.addFinding(checkLease, slot, "controller %d answered live after %s (after a pause: %t) with newest_decided_slot=%d",
			controller, formatTime(status.Earliest), status.AfterPause, status.NewestDecided)
	}
	if !status.Valid {
		return
	}
	// From the reply until valid_until, the output must equal the decision of the slot that ended last.
	// That makes any two valid outputs equal at every instant.
	holds := status.Live && status.HasOutput && status.ValidUntil > status.Earliest
	lastValid := status.ValidUntil - 1
	for current := getSlot(min(status.Received, lastValid)); holds && current <= getSlot(lastValid); current++ {
		outcome := c.outcomes[current-1]
		holds = outcome.Decided && outcome.SetpointKilowatts == status.SetpointKilowatts
	}
	if !c.verify(checkValidOutput, holds) {
		c.addFinding(checkValidOutput, slot, "controller %d answered after %s (after a pause: %t) with live=%t and %d kW of slot %d, valid until %s; the previous slot has %+v",
			controller, formatTime(status.Earliest), status.AfterPause, status.Live, status.SetpointKilowatts, status.OutputSlot,
			formatTime(status.ValidUntil), c.outcomes[slot-1])
	}
}
