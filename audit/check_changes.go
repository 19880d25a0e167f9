package main

import (
	"cmp"
	"reflect"
	"slices"
	"time"
)

// changeLimit is the time within which a change of the configuration must be in force.
const changeLimit = 30 * time.Second

// indexEpochs takes epoch 1 from the audit's own arguments.
func (c *checker) indexEpochs() {
	initial := Parameters{
		Members: idRange{0, c.getInitialCount() - 1}.listControllers(), Acceptors: c.Acceptors, MaxFaults: c.MaxFaults, ConfirmationCount: c.ConfirmationCount,
	}
	c.epochs = append([]Epoch{{Number: 1, Parameters: initial, Cluster: c.InitialCluster}}, c.LaterEpochs...)
	c.absencesByController = make([][]Fault, c.ControllerCount)
	for _, absence := range c.Absences {
		c.absencesByController[absence.Controller] = append(c.absencesByController[absence.Controller], absence)
	}
}

func (c *checker) getEpoch(slot Slot) *Epoch {
	index := len(c.epochs) - 1
	for index > 0 && c.epochs[index].StartSlot > slot {
		index--
	}
	return &c.epochs[index]
}

// getConfirmationCount follows the specification, in which an epoch's first slot needs the higher of the two counts.
func (c *checker) getConfirmationCount(slot Slot) int {
	return max(c.getEpoch(slot-1).ConfirmationCount, c.getEpoch(slot).ConfirmationCount)
}

// getRemovalSlot returns the first slot without controller, or noLastSlot.
func (c *checker) getRemovalSlot(controller int) Slot {
	for index := 1; index < len(c.epochs); index++ {
		if c.epochs[index-1].isMember(controller) && !c.epochs[index].isMember(controller) {
			return c.epochs[index].StartSlot
		}
	}
	return noLastSlot
}

// isAbsent reports whether controller has a planned absence in period. If kinds are given, only those count.
func (c *checker) isAbsent(controller int, period interval, kinds ...FaultKind) bool {
	return slices.ContainsFunc(c.absencesByController[controller], func(absence Fault) bool {
		return period.overlaps(interval{absence.Start, absence.End}) && (len(kinds) == 0 || slices.Contains(kinds, absence.Kind))
	})
}

// isConfigurationSpreading reports whether the links can carry a new configuration in period.
func (c *checker) isConfigurationSpreading(period interval) bool {
	return slices.ContainsFunc(c.Changes, func(change Change) bool {
		return change.mayTakeEffect() && period.overlaps(interval{change.Sent, change.Received})
	})
}

func (c Change) mayTakeEffect() bool { return c.Kind == changeRequired || c.Kind == changeConcurrent }

// isSourceOf requires the base epoch to be the previous one, because the file would otherwise undo a change.
func (c Change) isSourceOf(epoch Epoch) bool {
	if len(c.Acceptors) == 0 {
		c.Acceptors = epoch.Acceptors
	}
	return c.mayTakeEffect() && c.Failure == "" && reflect.DeepEqual(c.Parameters, epoch.Parameters) && c.BaseEpoch+1 == epoch.Number &&
		c.EpochNumber == epoch.Number && cmp.Or(c.StartSlot, epoch.StartSlot) == epoch.StartSlot && getSlot(c.Sent) < epoch.StartSlot && epoch.StartSlot <= getSlot(c.Received)
}

// checkChanges checks that the epochs are exactly the changes that succeeded, and that all controllers follow them.
func (c *checker) checkChanges() {
	for _, change := range c.Changes {
		c.checkChangeReply(change)
	}
	for _, epoch := range c.LaterEpochs {
		if !c.verify(epochOriginCheck, slices.ContainsFunc(c.Changes, func(change Change) bool { return change.isSourceOf(epoch) })) {
			c.addFinding(epochOriginCheck, epoch.StartSlot, "epoch %d stems from no successful change of epoch %d", epoch.Number, epoch.Number-1)
		}
	}
	for _, process := range c.Processes {
		c.checkReportedEpochs(process)
		c.checkOutOfService(process)
	}
}

func (c *checker) checkChangeReply(change Change) {
	slot, hasSucceeded, elapsed := getSlot(change.Received), change.Failure == "", change.Received-change.Sent
	isPreempted := change.Kind == changeConcurrent && slices.ContainsFunc(c.Changes, func(other Change) bool {
		return other.Kind == changeConcurrent && other.BaseEpoch == change.BaseEpoch && other.Failure == ""
	})
	if !c.verify(changeReplyCheck, hasSucceeded == (change.Kind != changeMistaken) || isPreempted) {
		c.addFinding(changeReplyCheck, slot, "a change of epoch %d of kind %q had success=%t: %s", change.BaseEpoch, change.Kind, hasSucceeded, change.Failure)
	}
	if !hasSucceeded || !change.mayTakeEffect() {
		return
	}
	if !c.verify(changeReplyCheck, slices.ContainsFunc(c.LaterEpochs, change.isSourceOf)) {
		c.addFinding(changeReplyCheck, slot, "a change of epoch %d succeeded with epoch %d from slot %d, and no such epoch has its parameters", change.BaseEpoch, change.EpochNumber, change.StartSlot)
	}
	c.addSample("change until in force, step "+c.getStepName(slot), elapsed)
	if !c.verify(changeTimeCheck, elapsed <= changeLimit) {
		c.addFinding(changeTimeCheck, slot, "epoch %d was in force after %s, expected at most %s", change.EpochNumber, formatDuration(elapsed), changeLimit)
	}
}

// checkReportedEpochs checks the epoch of each slot that states one, and that of each armed controller.
func (c *checker) checkReportedEpochs(process *Process) {
	for _, read := range process.Reads {
		if expected := c.getEpoch(read.Slot).Number; read.Epoch != 0 && read.Outcome.isKnown() && !c.verify(epochAgreementCheck, read.Epoch == expected) {
			c.addFinding(epochAgreementCheck, read.Slot, "controller %d gave the slot epoch %d at %s, expected %d", process.Controller, read.Epoch, formatTime(read.Received), expected)
		}
	}
	for _, status := range process.Statuses {
		oldest, newest := c.getEpoch(status.OutputSlot).Number, c.getEpoch(status.Slot).Number
		if status.Epoch != 0 && status.Armed && !c.verify(epochAgreementCheck, oldest <= status.Epoch && status.Epoch <= newest) {
			c.addFinding(epochAgreementCheck, status.Slot, "controller %d was armed in epoch %d, expected %d to %d", process.Controller, status.Epoch, oldest, newest)
		}
	}
}

// isOutOfService reports whether controller is in maintenance or no member throughout period.
func (c *checker) isOutOfService(controller int, period interval) bool {
	return !c.getEpoch(getSlot(period.start)).isMember(controller) && !c.getEpoch(getSlot(period.end)).isMember(controller) ||
		slices.ContainsFunc(c.absencesByController[controller], func(absence Fault) bool {
			return absence.Kind == absenceMaintenance && absence.Start <= period.start && period.end <= absence.End
		})
}

// checkOutOfService checks that equipment can neither rely on such a controller nor believe that it has requested shedding there.
func (c *checker) checkOutOfService(process *Process) {
	for _, status := range process.Statuses {
		if c.isOutOfService(process.Controller, status.getPeriod()) && !c.verify(outOfServiceCheck, !status.Live && !status.Armed && !status.Valid) {
			c.addFinding(outOfServiceCheck, getSlot(status.Earliest), "controller %d answered %s with live=%t, armed=%t and valid=%t",
				process.Controller, status.Source, status.Live, status.Armed, status.Valid)
		}
	}
	for _, proposal := range slices.Concat(process.Proposals, process.RefusedProposals) {
		// A site learns of its removal from the decision of the epoch's first slot.
		if proposal.SetpointKilowatts == 0 || getSlot(proposal.Sent) == c.getRemovalSlot(process.Controller) {
			continue
		}
		if c.isOutOfService(process.Controller, interval{proposal.Sent, proposal.Received}) && !c.verify(outOfServiceCheck, !proposal.Answered) {
			c.addFinding(outOfServiceCheck, getSlot(proposal.Sent), "controller %d accepted %+v", process.Controller, proposal)
		}
	}
}
