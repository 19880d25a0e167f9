package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/specification"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// heavyLossPercent is the share of a slot's datagrams beyond which their loss can suspend the output.
const heavyLossPercent = 25

// untracedOutput is an output that only the setpoint of a slot from openSince until before slot can explain.
type untracedOutput struct {
	kilowatts       uint32
	openSince, slot model.Slot
}

// observeController adds a controller's present state to the observation of the present slot.
func (c *Checker) observeController(state *slotState, id model.NodeID) {
	controller, seen := &c.controllers[id], &state.observation
	if !controller.isRunning {
		seen.Absent.Set(uint(id))
	}
	if !controller.output.IsArmed {
		seen.Disarmed.Set(uint(id))
	}
	if controller.faults.HasAny(history.FaultKill, history.FaultDisk) || state.slot.GetStart() < controller.linkFaultUntil {
		seen.Impaired.Set(uint(id))
	}
}

// observeRecord passes on what the bounds of the output depend on. It runs after updateController.
func (c *Checker) observeRecord(record *history.Record) {
	id := record.Controller
	switch record.Kind {
	case history.KindRequested:
		c.specified.AddRequest(record)
	case history.KindRequestConfirmed, history.KindRequestProtected:
		c.specified.AddReply(record)
	case history.KindCommandRequested:
		c.specified.AddCommand(record, c.getClockError(id, record.At)-c.committee.step)
		if record.Command == model.CommandResume {
			c.resumedSlot = model.GetSlot(record.At)
		}
	case history.KindCommandSucceeded:
		c.specified.AddCommandSuccess(record)
	case history.KindDecided:
		if state := c.getOrCreateSlot(record.Slot); state != nil {
			state.observation.DecisionDelay = cmp.Or(state.observation.DecisionDelay, max(1, int(model.GetSlot(record.At)-record.Slot)+1))
			c.observeDueTime(state, record)
		}
	case history.KindProposed:
		// After its clock has gone back, a controller can propose twice for one slot.
		if state := c.getOrCreateSlot(record.Slot); state != nil && record.Decision.Kilowatts >= state.observation.Proposals[id].Kilowatts {
			state.observation.Proposals[id] = model.Proposal{Kilowatts: record.Decision.Kilowatts, Proposer: id, Present: true}
		}
	case history.KindStarted, history.KindExited, history.KindFaultStarted, history.KindOutputChanged:
		c.observeController(c.getOrCreateSlot(c.presentSlot), id)
	default:
	}
}

// getMarkDelay counts the boundaries from the start of the marked slot until the mark.
func getMarkDelay(mark *history.Record) int { return max(1, int(model.GetSlot(mark.At)-mark.Slot)+1) }

// observeMark ignores the exclusions of a mark that the certificate of a newer slot has granted. That slot's own mark has the same exclusions.
func (c *Checker) observeMark(state *slotState, mark *history.Record) {
	if seen := &state.observation; seen.MarkDelay == 0 {
		seen.MarkDelay = getMarkDelay(mark)
	}
	if mark.Depth > 1 || mark.Slot < c.newestMarkedSlot {
		return
	}
	c.newestMarkedSlot = mark.Slot
	if !state.hasOwnMark {
		state.hasOwnMark, state.alwaysExcluded = true, slices.Clone(mark.Excluded)
	} else if !slices.Equal(state.alwaysExcluded, mark.Excluded) {
		state.alwaysExcluded = slices.DeleteFunc(state.alwaysExcluded, func(id model.NodeID) bool {
			_, isExcluded := slices.BinarySearch(mark.Excluded, id)
			return !isExcluded
		})
	}
	for _, id := range mark.Excluded {
		state.observation.Absent.Set(uint(id))
	}
}

// checkOutputBounds must run for the slots in ascending order.
func (c *Checker) checkOutputBounds(state *slotState) {
	seen, entry := &state.observation, c.outcomes.getEntry(state.slot)
	seen.IsDecided = entry.isDecided
	seen.Decision = model.Decision{Proposal: entry.decision, HasOutput: entry.hasOutput, OutputKilowatts: entry.outputKilowatts}
	seen.IsFaultFree = c.isMeasured(state.slot) && state.slot < c.presentSlot-1 && !c.header.HasSlowLinks && !state.hasDisturbance && !c.hasDownParticipant(state) &&
		state.cost.hostDelay <= model.SlotDuration/10
	seen.IsLossless = seen.IsFaultFree && !state.hasLateDatagram() && !state.rounds.followsLateDatagram
	seen.MayHaveLateMark = !seen.IsLossless
	seen.HasHeavyLoss = seen.IsFaultFree && 100*state.cost.countLinkLosses() > heavyLossPercent*state.cost.sent.Datagrams
	c.observeAbsences(state)
	c.checkProgress(seen)
	for ; c.specifiedEpoch < c.epochs.GetEpoch(state.slot).Number; c.specifiedEpoch++ {
		c.specified.ChangeConfiguration(c.epochs.FindByNumber(c.specifiedEpoch+1).Cluster, state.slot)
	}
	expected := c.specified.Advance(seen)
	for _, file := range c.listAdmittingFiles(state.slot) {
		expected.MaxSetpointKilowatts = max(expected.MaxSetpointKilowatts, expected.Proposed.GetKilowatts(file.Policy.ConfirmationCount))
	}
	// Only a simulation is certain to record the proposals of a process that is killed.
	if entry.decision.Kilowatts > expected.MaxSetpointKilowatts && (c.header.Simulated || seen.Absent.None() && !c.hasCrashAfter(state.slot)) {
		c.addViolation(newViolation(PromiseValidity, state.slot, listIDs(entry.decision.Proposer),
			"the setpoint is %s, but confirmation_count sites proposed only %d kW, apart from ended requests", formatProposal(entry.decision), expected.MaxSetpointKilowatts))
	}
	if entry.hasOutput {
		c.compareOutput(state.slot, entry, &expected)
	}
}

// observeAbsences completes the observation of a slot that closes.
func (c *Checker) observeAbsences(state *slotState) {
	seen := &state.observation
	seen.Absent.InPlaceUnion(state.rounds.unlisted)
	seen.Absent.InPlaceIntersection(c.getParticipants(state.slot))
	if state.hasOwnMark {
		seen.Acknowledged.InPlaceUnion(seen.Absent)
		for _, id := range state.alwaysExcluded {
			seen.Acknowledged.Clear(uint(id))
		}
	}
	// A site in maintenance keeps its output. While all are, the mark stands for the application.
	if due := c.findSlot(state.slot + model.Slot(seen.MarkDelay)); state.hasOwnMark && seen.ActionDelay == 0 &&
		due != nil && due.slot <= c.presentSlot && !due.hasSiteInService {
		seen.ActionDelay, seen.MayHaveLateMark = seen.MarkDelay, true
	}
}

// checkProgress requires that a cluster without any fault applies slots. The bounds of the output say nothing about one that has stopped.
func (c *Checker) checkProgress(seen *specification.Observation) {
	if c.unappliedRun++; !seen.IsFaultFree || seen.ActionDelay != 0 {
		c.unappliedRun = 0
	}
	if c.unappliedRun == specification.FaultFreeResponseSlots {
		c.addViolation(newViolation(PromiseRounds, seen.Slot, listIDs(), "no controller applied any of the last %d slots, although no fault was active", c.unappliedRun))
	}
}

// hasCrashAfter reports whether a process ended so soon after the slot that its records of the slot can be lost.
func (c *Checker) hasCrashAfter(slot model.Slot) bool {
	for later := slot; later <= slot+model.GetSlot(pendingViolationTimeout); later++ {
		if state := c.findSlot(later); state != nil && len(state.crashes) > 0 {
			return true
		}
	}
	return false
}

func (c *Checker) compareOutput(slot model.Slot, entry *outcomeEntry, expected *specification.Expectation) {
	kilowatts, coverage := entry.outputKilowatts, &c.result.Coverage
	if coverage.OutputSlots++; expected.Output.Low == expected.Output.High {
		coverage.ExactOutputSlots++
	}
	if expected.Output.Low > entry.decision.Kilowatts {
		coverage.HeldSlots++
	}
	if expected.OpenSince != 0 {
		c.untracedOutputs = append(c.untracedOutputs, untracedOutput{kilowatts, expected.OpenSince, slot})
	}
	problem := fmt.Sprintf("too little load is shed: the output is %d kW, expected at least %d kW", kilowatts, expected.Output.Low)
	if kilowatts >= expected.Output.Low {
		if kilowatts <= expected.Output.High {
			return
		}
		problem = fmt.Sprintf("too much load is shed: the output is %d kW, expected at most %d kW", kilowatts, expected.Output.High)
	}
	if c.header.HasEarlierPolicyRules && kilowatts >= max(expected.Floor.Low, expected.Order.Low) {
		coverage.Unverifiable++
		return
	}
	c.addViolation(newViolation(PromiseValidity, slot, listIDs(entry.outputReporter),
		"%s; the standing requests give %v, the last setpoint %v, the order %v, and the slot's proposals %d kW",
		problem, expected.Floor, expected.LastSetpoint, expected.Order, expected.MaxSetpointKilowatts))
}

// checkUntracedOutputs requires that each output that rested on an undecided slot is explained by that slot's final decision.
func (c *Checker) checkUntracedOutputs() {
	for _, output := range c.untracedOutputs {
		isTraced, isOpen := false, false
		for slot := output.openSince; slot < output.slot; slot++ {
			entry := c.outcomes.getEntry(slot)
			isTraced, isOpen = isTraced || entry.decision.Kilowatts >= output.kilowatts, isOpen || !entry.isDecided
		}
		switch {
		case isTraced:
		case isOpen:
			c.result.Coverage.Unverifiable++
		default:
			c.addViolation(newViolation(PromiseValidity, output.slot, listIDs(), "the output is %d kW, which traces to no decided slot", output.kilowatts))
		}
	}
}
