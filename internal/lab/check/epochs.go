package check

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// handoverSlots is for how long after an epoch's end its members still take part: they learn of the change, and the acceptors hand over the output.
const handoverSlots = 8

// getParticipants returns the members of the slot's epoch, and of those that have ended within handoverSlots before it. The caller must not change the set.
func (c *Checker) getParticipants(slot model.Slot) *bitset.BitSet {
	return c.getMembers(slot-handoverSlots, slot)
}

// getMembers returns the members of all epochs from firstSlot to lastSlot. The caller must not change the set.
func (c *Checker) getMembers(firstSlot, lastSlot model.Slot) *bitset.BitSet {
	epochs := c.epochs.listEpochs(firstSlot, lastSlot)
	participants := epochs[0].Members
	for _, epoch := range epochs[1:] {
		participants = participants.Union(epoch.Members)
	}
	return participants
}

func (c *Checker) hasDownParticipant(state *slotState) bool {
	return state.downAtStart.IntersectionCardinality(c.getParticipants(state.slot)) > 0
}

// checkConfiguration requires that all controllers commit the same sequence of epochs, each with a cluster file that an operator has applied.
func (c *Checker) checkConfiguration(record *history.Record) {
	if promise, problem := c.epochs.ApplyRecord(record); problem != "" {
		c.addViolation(newViolation(promise, record.Slot, listIDs(record.Controller), "controller %d committed epoch %d, %s", record.Controller, record.Epoch, problem))
	} else if record.Kind == history.KindConfigurationChanged {
		c.controllers[record.Controller].epoch = record.Epoch
		c.adoptBudget(record)
	}
}

// checkEpochAgreement compares the epoch of a decision, if it names one, with the slot's first.
func (c *Checker) checkEpochAgreement(record *history.Record, entry *outcomeEntry) {
	switch {
	case record.Epoch == 0:
	case entry.epoch == 0:
		entry.epoch = record.Epoch
	case entry.epoch != record.Epoch:
		c.addViolation(newViolation(PromiseAgreement, record.Slot, listIDs(record.Controller),
			"controller %d decided the slot in epoch %d, but another did in epoch %d", record.Controller, record.Epoch, entry.epoch))
	}
}

// listAdmittingFiles returns the cluster files under which a slot's setpoint can have been chosen.
// A slot without an output can belong to a branch of the output chain whose change was never committed.
func (c *Checker) listAdmittingFiles(slot model.Slot) []*model.Cluster {
	if c.outcomes.getEntry(slot).hasOutput {
		return c.epochs.files[c.epochs.GetDecidingEpoch(slot).FileIndex:][:1]
	}
	return c.epochs.files
}

// checkSlotEpoch requires that a slot with an output names the epoch that the start slots give it, and that a setpoint is a member's, within the cap under which it was accepted.
func (c *Checker) checkSlotEpoch(slot model.Slot) {
	entry, expected := c.outcomes.getEntry(slot), c.epochs.GetEpoch(slot)
	// At the end of a run, the controllers that have decided an epoch's first slots may still be fetching it.
	isUnreported := entry.epoch > c.epochs.getNewest().Number && slot > c.presentSlot-dueAgeSlots
	if entry.hasOutput && entry.epoch != 0 && entry.epoch != expected.Number && !isUnreported {
		c.addViolation(newViolation(PromiseAgreement, slot, listIDs(entry.outputReporter), "the slot was decided in epoch %d, but belongs to epoch %d", entry.epoch, expected.Number))
	}
	decision := entry.decision
	isAdmitted := func(file *model.Cluster) bool {
		return file.IsMember(decision.Proposer) && decision.Kilowatts <= max(file.GetProposalCap(decision.Proposer), c.specified.GetAcceptedKilowatts(decision.Proposer))
	}
	if decision.Present && !slices.ContainsFunc(c.listAdmittingFiles(slot), isAdmitted) {
		c.addViolation(newViolation(PromiseValidity, slot, listIDs(entry.reporter), "the setpoint is %s, which is no member or has a lower cap", formatProposal(decision)))
	}
}

// checkMembership takes a record by which a controller claims to be live or to have a valid output, or applies a slot.
// An added controller may do that once its epoch is committed. A removed one may until a slot of the epoch without it is marked, and never for such a slot.
func (c *Checker) checkMembership(record *history.Record, claim string) {
	id, epoch := record.Controller, c.markedEpoch
	if record.Kind == history.KindApplied {
		epoch = c.epochs.GetEpoch(record.Slot)
	} else if record.At <= c.markedEpochSince+c.header.ClockTolerance {
		epoch = c.epochs.GetDecidingEpoch(epoch.StartSlot)
	}
	if int(id) >= epoch.GetSize() && int(id) < c.epochs.getNewest().GetSize() || epoch.Members.Test(uint(id)) {
		return
	}
	c.addViolation(newViolation(PromiseKnowledge, model.GetSlot(record.At), listIDs(id), "controller %d %s, but is no member in epoch %d", id, claim, epoch.Number))
}

// checkRemovedLeases requires that no removed controller is live at the first mark of an epoch.
func (c *Checker) checkRemovedLeases(mark *history.Record) {
	epoch := c.epochs.GetEpoch(mark.Slot)
	if epoch.Number <= c.markedEpoch.Number || mark.Epoch < epoch.Number {
		return
	}
	c.markedEpoch, c.markedEpochSince = epoch, mark.At
	for _, id := range epoch.Removed {
		if c.isLiveAtMark(id, mark) {
			violation := newViolation(PromiseKnowledge, mark.Slot, listIDs(mark.Controller, id), "controller %d marked a slot of epoch %d at %s, but the removed controller %d was live until %s",
				mark.Controller, epoch.Number, formatOffset(mark.At, mark.Slot), id, formatOffset(c.controllers[id].output.LeaseEnd, mark.Slot))
			c.addPendingViolation(id, mark.At, violation, func(event *history.Record) bool { return event.Kind == history.KindFenced })
		}
	}
}

// listMarkingFiles returns the cluster files to whose members and limits a mark can refer. That is any, if its epoch is not committed.
func (c *Checker) listMarkingFiles(mark *history.Record) []*model.Cluster {
	if epoch := c.epochs.FindByNumber(mark.Epoch); epoch != nil {
		return c.epochs.files[epoch.FileIndex:][:1]
	}
	return c.epochs.files
}

// getDepthLimit returns the highest depth of a mark that refers to file. If a later epoch is in force at the marking controller, its depth is allowed too.
func (c *Checker) getDepthLimit(mark *history.Record, file *model.Cluster) int {
	if current := c.epochs.FindByNumber(c.controllers[mark.Controller].epoch); current != nil && current.Number > mark.Epoch {
		return max(file.Depth, current.Depth)
	}
	return file.Depth
}

// isInTransition reports whether the removal of a controller was requested, or it was added and had not been live before slot.
func (c *Checker) isInTransition(id model.NodeID, slot model.Slot) bool {
	isJoining := !c.header.Cluster.IsMember(id) && slot.GetStart() < c.controllers[id].firstLeaseAt
	return isJoining || c.epochs.IsRemovalRequested(id)
}

// exceedsMaxExcluded does not count the controllers in transition.
func (c *Checker) exceedsMaxExcluded(mark *history.Record, maxExcluded int) bool {
	excludedCount := len(mark.Excluded)
	for index := 0; index < len(mark.Excluded) && excludedCount > maxExcluded; index++ {
		if c.isInTransition(mark.Excluded[index], mark.Slot) {
			excludedCount--
		}
	}
	return excludedCount > maxExcluded
}
