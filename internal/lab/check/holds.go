package check

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// request is a proposal or a withdrawal that a controller accepted.
type request struct {
	proposal model.Proposal
	// From replacesFrom on, the controller's earlier requests can be ended. It is
	// below firstSlot only if the controller has an early cut-off or a clock that is ahead.
	replacesFrom, firstSlot model.Slot
	holdEnd                 time.Duration
}

// hold is the floor that the setpoint of an applied slot left.
type hold struct {
	model.Proposal
	origin model.Slot
	end    time.Duration
}

// release is the range of slots in which a release can take effect.
type release struct {
	controller          model.NodeID
	firstSlot, lastSlot model.Slot
}

// pendingSlot is the lastSlot of a release that its controller still repeats.
const pendingSlot = model.Slot(1<<63 - 1)

// holdAudit checks that silence never restores load. It sees only the clients' requests and the
// applied slots, in slot order, and ends a hold in the first slot in which anyone can have ended it.
type holdAudit struct {
	// requests holds, for each controller, the request in force in the last checked slot and all later ones.
	requests [][]request
	releases []release
	// releasedThrough is the last checked slot in which a release can have taken effect.
	releasedThrough model.Slot
	// holds has at most one entry for each proposer.
	holds []hold
	// lastSetpoint is the floor of a refused slot.
	lastSetpoint hold
	hasRequests  bool
	// hasUnknownCommand is set after a command that the history does not describe. A block can end holds at any later time.
	hasUnknownCommand bool
}

func (a *holdAudit) addRecord(record *history.Record) {
	id, nextSlot := record.Controller, model.GetSlot(record.At)+1
	switch record.Kind {
	case history.KindRequested:
		a.hasRequests = true
		a.requests[id] = append(a.requests[id], request{record.Decision.Proposal, min(record.Slot, nextSlot), record.Slot, record.Until})
	case history.KindCommandRequested:
		a.releases = append(a.releases, release{id, nextSlot - 1, pendingSlot})
	default:
		index := slices.IndexFunc(a.releases, func(r release) bool { return r.controller == id && r.lastSlot == pendingSlot })
		if index < 0 {
			a.hasUnknownCommand = true
		} else {
			a.releases[index].lastSlot = max(record.Slot, nextSlot)
		}
	}
}

// endReleases ends the releases of a process that has died.
func (a *holdAudit) endReleases(id model.NodeID, at time.Duration) {
	for index := range a.releases {
		if pending := &a.releases[index]; pending.controller == id {
			pending.lastSlot = min(pending.lastSlot, model.GetSlot(at)+1)
		}
	}
}

// discardOldRequests keeps each controller's newest request that can act in the slot, and the later ones.
func (a *holdAudit) discardOldRequests(slot model.Slot) {
	for id, requests := range a.requests {
		for len(requests) > 1 && requests[1].replacesFrom <= slot {
			requests = requests[1:]
		}
		a.requests[id] = requests
	}
}

// findRequest returns the proposer's request in force in the slot, or nil.
func (a *holdAudit) findRequest(proposer model.NodeID, slot model.Slot) *request {
	if int(proposer) >= len(a.requests) || len(a.requests[proposer]) == 0 || a.requests[proposer][0].replacesFrom > slot {
		return nil
	}
	return &a.requests[proposer][0]
}

// endHolds removes the holds that have expired by the slot, or that their proposer or a release can have ended.
func (a *holdAudit) endHolds(slot model.Slot) {
	a.releases = slices.DeleteFunc(a.releases, func(r release) bool { return r.lastSlot < slot })
	if slices.ContainsFunc(a.releases, func(r release) bool { return r.firstSlot <= slot }) {
		a.releasedThrough = slot
	}
	if a.hasRequests {
		a.discardOldRequests(slot)
	}
	a.holds = slices.DeleteFunc(a.holds, func(held hold) bool {
		newest := a.findRequest(held.Proposer, slot)
		return held.end <= slot.GetStart() || held.origin <= a.releasedThrough || newest != nil && newest.replacesFrom > held.origin
	})
	if a.lastSetpoint.origin <= a.releasedThrough {
		a.lastSetpoint = hold{}
	}
}

// addHold takes the setpoint of an applied slot.
func (a *holdAudit) addHold(slot model.Slot, setpoint model.Proposal, isConfirmedByOthers bool) {
	added, source := hold{setpoint, slot, (slot + 1).GetStart()}, a.findRequest(setpoint.Proposer, slot)
	if slot <= a.releasedThrough {
		return
	}
	a.lastSetpoint = added
	// A setpoint that needs confirmation also ends with the proposals that confirm it, which a decision does not name.
	if !isConfirmedByOthers && source != nil && source.proposal.Present && source.proposal.Kilowatts == setpoint.Kilowatts &&
		source.firstSlot <= slot && source.replacesFrom > a.releasedThrough {
		added.end = max(added.end, source.holdEnd)
	}
	a.holds = append(slices.DeleteFunc(a.holds, func(held hold) bool { return held.Proposer == setpoint.Proposer }), added)
}

// checkHolds must run for the slots in ascending order.
func (c *Checker) checkHolds(state *slotState) {
	audit, entry, policy := &c.holds, c.outcomes.getEntry(state.slot), &c.header.Cluster.Policy
	audit.endHolds(state.slot)
	// A slot without an output was still open when the next one was built. A minority's votes in it cannot be told
	// from a decision, so the next slot continues them, although they can have a lower setpoint than the final decision.
	if !entry.hasOutput || entry.decision.Present && (state.isApplied || entry.decision.Kilowatts < audit.lastSetpoint.Kilowatts) {
		audit.lastSetpoint = hold{}
	}
	if !state.isApplied || !entry.hasOutput {
		return
	}
	if audit.hasUnknownCommand {
		c.result.Coverage.Unverifiable++
		return
	}
	if entry.decision.Present {
		audit.addHold(state.slot, entry.decision, policy.ConfirmationCount > 1)
	}
	floor := audit.lastSetpoint
	for _, held := range audit.holds {
		if held.Kilowatts > floor.Kilowatts {
			floor = held
		}
	}
	if floor.Present && floor.origin < state.slot {
		c.result.Coverage.HeldSlots++
	}
	if entry.outputKilowatts < floor.Kilowatts {
		c.addViolation(newViolation(PromiseValidity, state.slot, listIDs(floor.Proposer),
			"the output fell to %d kW, but %s was applied %d slots before, and nobody ended it", entry.outputKilowatts, formatProposal(floor.Proposal), state.slot-floor.origin))
	}
	// Only a simulation is certain to record every request.
	delaysRestoration := policy.MinHold > 0 || policy.RestoreStepKilowatts > 0 || policy.RestoresOnlyOnRelease
	if c.header.Simulated && !audit.hasRequests && !delaysRestoration && entry.decision.Present && entry.outputKilowatts > entry.decision.Kilowatts {
		c.addViolation(newViolation(PromiseValidity, state.slot, listIDs(entry.outputReporter),
			"the output is %d kW, above the setpoint of %s, without a hold or a restoration policy", entry.outputKilowatts, formatProposal(entry.decision)))
	}
}
