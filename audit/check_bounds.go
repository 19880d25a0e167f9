package main

import (
	"cmp"
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/specification"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var modelCommandKinds = map[CommandKind]model.CommandKind{
	commandRelease: model.CommandRelease, commandOrder: model.CommandOrder, commandBlock: model.CommandBlock, commandUnblock: model.CommandUnblock,
	commandReleaseAbsent: model.CommandReleaseAbsent,
}

// checkBounds holds the output of each slot between the bounds of the reference specification.
func (c *checker) checkBounds(requests []*request, standing map[Slot][]standingProposal) {
	initial := model.NewCluster(c.ControllerCount-c.AddedCount, c.MaxFaults, 1)
	initial.Policy.ConfirmationCount = c.ConfirmationCount
	reference := specification.NewModel(&initial, c.ControllerCount)
	addRequests(reference, requests)
	addCommands(reference, c.Commands)
	for _, seen := range c.listObservations(standing) {
		slot := Slot(seen.Slot)
		if epoch := c.getEpoch(slot); epoch.StartSlot == slot {
			reference.ChangeConfiguration(&epoch.Cluster, seen.Slot)
		}
		expected := reference.Advance(&seen)
		if !c.verify(validityCheck, seen.Decision.Kilowatts <= expected.MaxSetpointKilowatts) {
			c.addFinding(validityCheck, slot, "the setpoint is %d kW, and %d sites proposed only %d kW", seen.Decision.Kilowatts, c.getConfirmationCount(slot), expected.MaxSetpointKilowatts)
		}
		if !seen.Decision.HasOutput {
			continue
		}
		if expected.Output.Low == expected.Output.High {
			c.totals["slots whose bounds allow one output"]++
		}
		if expected.Output.Low > seen.Decision.Kilowatts {
			c.totals["slots whose lower bound exceeds the setpoint"]++
		}
		output := seen.Decision.OutputKilowatts
		for check, holds := range map[Check]bool{lowerBoundCheck: output >= expected.Output.Low, upperBoundCheck: output <= expected.Output.High} {
			if !c.verify(check, holds) {
				c.addFinding(check, slot, "the output is %d kW, expected %v; the standing requests give %v, the last setpoint %v and the order %v",
					output, expected.Output, expected.Floor, expected.LastSetpoint, expected.Order)
			}
		}
	}
}

// addRequests requires the order of listRequests, in which those of one process are adjacent.
func addRequests(reference *specification.Model, requests []*request) {
	for index, sent := range requests {
		added := specification.ClientRequest{
			Controller: model.NodeID(sent.process.Controller), Kilowatts: uint32(sent.SetpointKilowatts),
			SlotCount: model.Slot(sent.SlotCount), HoldsUntilLowered: sent.Modbus,
		}
		if sent.Modbus {
			added.SourceIndex = 1
		}
		if sent.isConfirmed() {
			added.ConfirmedAt = sent.Received
		}
		first := sent.getFirstSlots()
		added.EarliestSlot, added.LatestSlot = model.Slot(first.first), model.Slot(first.last)
		reference.AddClientRequest(added)
		if isLast := index+1 == len(requests) || requests[index+1].process != sent.process; isLast && sent.process.Killed != never {
			reference.AddCrash(added.Controller, model.Slot(getSlot(sent.process.Killed)))
		}
	}
}

// addCommands leaves out the refused commands, so that any effect of one violates a bound.
func addCommands(reference *specification.Model, commands []Command) {
	var successes []history.Record
	for _, command := range commands {
		if command.getPeriod().first == noLastSlot {
			continue
		}
		record := history.NewCommandRecord(&model.Command{
			Kind: modelCommandKinds[command.Kind], Target: model.NodeID(command.Target), Kilowatts: uint32(command.SetpointKilowatts),
			SlotCount: int64(command.SlotCount), Slot: model.Slot(getSlot(command.Sent)),
		})
		record.At, record.Controller = command.Sent, model.NodeID(command.Controller)
		reference.AddCommand(&record, 0)
		if command.Slot != 0 {
			successes = append(successes, history.NewCommandSuccessRecord(&record, model.Slot(command.Slot)))
		}
	}
	for index := range successes {
		reference.AddCommandSuccess(&successes[index])
	}
}

// observations holds consecutive slots.
type observations []specification.Observation

// markPeriod adds controller to one set of each slot that overlaps period.
func (o observations) markPeriod(controller int, period interval, getSet func(*specification.Observation) *bitset.BitSet) {
	first := Slot(o[0].Slot)
	for index := max(0, getSlot(period.start)-first); index <= min(Slot(len(o)-1), getSlot(period.end)-first); index++ {
		getSet(&o[index]).Set(uint(controller))
	}
}

func getAbsent(seen *specification.Observation) *bitset.BitSet   { return seen.Absent }
func getDisarmed(seen *specification.Observation) *bitset.BitSet { return seen.Disarmed }
func getImpaired(seen *specification.Observation) *bitset.BitSet { return seen.Impaired }

func (c *checker) listObservations(standing map[Slot][]standingProposal) (all observations) {
	for _, slot := range c.listSlots() {
		all = append(all, c.createObservation(slot, standing[slot]))
	}
	for _, process := range c.Processes {
		all.addProcess(process)
	}
	for _, fault := range c.Faults {
		all.markPeriod(fault.Controller, interval{fault.Start, fault.End}, getImpaired)
		switch {
		case fault.Kind == faultKill:
			all.markPeriod(fault.Controller, interval{fault.Start, fault.End}, getAbsent)
		case fault.End-fault.Start > catchUpLimit && !fault.IsClusterWide:
			// A roster can unlist the controller although no mark shows it.
			all.markPeriod(fault.Controller, interval{fault.Start + catchUpLimit, fault.End}, getAbsent)
		}
	}
	for _, absence := range c.Absences {
		for index := range all {
			slot := Slot(all[index].Slot)
			if getSlot(absence.Start) <= slot && slot <= getSlot(absence.End) && c.getEpoch(slot).isMember(absence.Controller) {
				all[index].Absent.Set(uint(absence.Controller))
				all[index].Impaired.Set(uint(absence.Controller))
			}
		}
	}
	return all
}

func (c *checker) createObservation(slot Slot, proposals []standingProposal) specification.Observation {
	seen, outcome := specification.NewObservation(model.Slot(slot), uint(c.ControllerCount)), c.outcomes[slot]
	output, hasOutput := c.outputs[slot]
	seen.IsDecided, seen.Decision = outcome.isKnown(), model.Decision{Proposal: convertOutcome(outcome), HasOutput: hasOutput, OutputKilowatts: uint32(output)}
	seen.IsFaultFree = c.isFaultFree(getRecoveryPeriod(slot, slotLength)) && c.HostLag[slot] <= recoveryLagLimit
	advance := c.getAdvances(slot).longest
	seen.DueAt = (slot + c.getActionDelays(slot).first).getStart() - advance
	if seen.MayHaveLateMark = true; c.appliedAt[slot] != 0 {
		seen.ActionDelay = int(getSlot(c.appliedAt[slot]+eventTimeTolerance+advance) - slot)
		seen.Advance = min(advance, max(0, (slot+Slot(seen.ActionDelay)).getStart()-c.appliedAt[slot]))
	}
	if marks := c.marks[markKey{slot, 1}]; marks != nil && len(marks.earliest) > 0 {
		// A later mark, as after a restart, can have the exclusions of a much newer slot.
		excluded := slices.MinFunc(slices.Sorted(maps.Keys(marks.earliest)), func(a, b int) int { return cmp.Compare(marks.earliest[a].at, marks.earliest[b].at) })
		seen.MarkDelay = max(1, int(getSlot(marks.earliest[excluded].at)-slot)+1)
		for _, controller := range c.ExcludedLists[excluded] {
			seen.Absent.Set(uint(controller))
		}
	}
	for _, proposal := range proposals {
		if highest := &seen.Proposals[proposal.process.Controller]; uint32(proposal.SetpointKilowatts) >= highest.Kilowatts {
			*highest = convertOutcome(proposal.getOutcome())
		}
	}
	return seen
}

func convertOutcome(outcome Outcome) model.Proposal {
	return model.Proposal{Kilowatts: uint32(outcome.SetpointKilowatts), Proposer: model.NodeID(outcome.Proposer), Present: outcome.Decided}
}

func (o observations) addProcess(process *Process) {
	controller, fencedSince := process.Controller, process.Started
	for _, live := range listLiveIntervals(process) {
		o.markPeriod(controller, interval{fencedSince, live.start}, getDisarmed)
		fencedSince = live.end
	}
	o.markPeriod(controller, interval{fencedSince, process.Exited}, getDisarmed)
	for _, status := range process.Statuses {
		if status.Source != sourceHealth && !status.Armed {
			o.markPeriod(controller, status.getPeriod(), getDisarmed)
		}
	}
}
