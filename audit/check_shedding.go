package main

import (
	"cmp"
	"maps"
	"slices"
)

// getConfirmedLevel returns the highest value that the confirmation count of slot reaches with selected proposals that certainly stood.
func (c *checker) getConfirmedLevel(slot Slot, proposals []standingProposal, isSelected func(*request) bool) (kilowatts int64, found bool) {
	levels := map[int]int64{}
	for _, proposal := range proposals {
		if controller := proposal.process.Controller; proposal.isCertain && isSelected(proposal.request) {
			levels[controller] = max(levels[controller], proposal.SetpointKilowatts)
		}
	}
	count := c.getConfirmationCount(slot)
	if len(levels) < count {
		return 0, false
	}
	return slices.Sorted(maps.Values(levels))[len(levels)-count], true
}

// appliedEvents holds the applied events of one process, in order.
type appliedEvents []Event

func listAppliedEvents(process *Process) (applied appliedEvents) {
	for _, event := range process.Events {
		if event.Type == eventApplied {
			applied = append(applied, event)
		}
	}
	return applied
}

// getLastBefore returns the zero Event if none precedes at.
func (a appliedEvents) getLastBefore(at Instant) Event {
	count, _ := slices.BinarySearchFunc(a, at, func(event Event, at Instant) int { return cmp.Compare(event.At, at) })
	if count == 0 {
		return Event{}
	}
	return a[count-1]
}

// checkShedTime checks that every controller without a fault sheds what such controllers have requested for 2 s. Unlike
// the lower bound, it does not wait for marked slots, so a cluster that has stopped fails it.
func (c *checker) checkShedTime(standing map[Slot][]standingProposal) {
	var levels []int64
	required := map[Slot]int64{}
	for _, slot := range c.listSlots() {
		period := getRecoveryPeriod(slot, slotLength)
		isUp := func(controller int) bool { return !c.hasFault(controller, period, false) }
		level, _ := c.getConfirmedLevel(slot, standing[slot], func(sent *request) bool { return sent.isStanding() && isUp(sent.process.Controller) })
		if len(c.listFaultyControllers(period)) > c.getMaxExcluded() || !hasMajority(c.getEpoch(slot).Acceptors, isUp) {
			level = 0
		}
		levels = append(levels, level)
		if first := len(levels) - int(recoverySlots); first >= 0 {
			required[slot] = slices.Min(levels[first:])
		}
	}
	for _, process := range c.Processes {
		applied := listAppliedEvents(process)
		for slot := getSlot(process.Started); slot < getSlot(min(process.Killed, c.End))-1; slot++ {
			end := (slot + 1).getStart() + eventTimeTolerance
			if required[slot] == 0 || c.hasFault(process.Controller, interval{end - 2*recoveryLimit, end}, false) {
				continue
			}
			if output := applied.getLastBefore(end).Outcome.SetpointKilowatts; !c.verify(shedTimeCheck, output >= required[slot]) {
				c.addFinding(shedTimeCheck, slot, "controller %d has the output %d kW, and %d sites have requested at least %d kW for 2 s",
					process.Controller, output, c.getConfirmationCount(slot), required[slot])
			}
		}
	}
}
