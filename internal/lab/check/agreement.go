package check

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func getOutcome(record *history.Record) model.Proposal {
	if !record.Decision.Present {
		return model.Proposal{}
	}
	return record.Decision.Proposal
}

// checkAgreement compares a decision or a read-back with the slot's first outcome.
func (c *Checker) checkAgreement(record *history.Record) {
	outcome, isReadBack := getOutcome(record), record.Kind == history.KindReadBack
	entry := c.outcomes.getEntry(record.Slot)
	if !entry.isDecided {
		entry.isDecided, entry.decision, entry.reporter = true, outcome, record.Controller
		c.checkValidity(record, entry)
	}
	if outcome != entry.decision {
		promise, verb := PromiseAgreement, "decided"
		if isReadBack && entry.isReported {
			promise, verb = PromiseValidity, "finally stores"
		}
		c.addViolation(newViolation(promise, record.Slot, listIDs(entry.reporter, record.Controller),
			"controller %d decided %s, but controller %d %s %s",
			entry.reporter, formatProposal(entry.decision), record.Controller, verb, formatProposal(outcome)))
	}
	c.checkOutputAgreement(record, entry)
	c.checkEpochAgreement(record, entry)
	if isReadBack && !entry.isReadBack && c.isMeasured(record.Slot) {
		c.result.Coverage.ReadBackSlots++
	}
	entry.isReadBack, entry.isReported = entry.isReadBack || isReadBack, entry.isReported || !isReadBack
}

// checkOutputAgreement compares the output of a decision, if it has one, with the slot's first.
func (c *Checker) checkOutputAgreement(record *history.Record, entry *outcomeEntry) {
	entry.hasDecidingRound = entry.hasDecidingRound || record.Decision.HasOutput || record.Decision.Round > model.ImpliedRound
	switch decision := &record.Decision; {
	case !decision.HasOutput:
	case !entry.hasOutput:
		entry.hasOutput, entry.outputKilowatts, entry.outputReporter = true, decision.OutputKilowatts, record.Controller
	case decision.OutputKilowatts != entry.outputKilowatts:
		c.addViolation(newViolation(PromiseAgreement, record.Slot, listIDs(entry.outputReporter, record.Controller),
			"controller %d decided the output %d kW, but controller %d has %d kW", entry.outputReporter, entry.outputKilowatts, record.Controller, decision.OutputKilowatts))
	}
}

func (c *Checker) reportConflict(record *history.Record) {
	c.addViolation(newViolation(PromiseAgreement, record.Slot, listIDs(record.Controller, record.Peer),
		"controller %d stated %s, which conflicts with the decision of controller %d", record.Peer, formatProposal(record.Decision.Proposal), record.Controller))
}

// checkValidity requires that the slot's first outcome was proposed for it, by its proposer.
func (c *Checker) checkValidity(record *history.Record, entry *outcomeEntry) {
	slot, decision := record.Slot, entry.decision
	proposals := c.outcomes.takeProposals(slot)
	if !decision.Present || slices.Contains(proposals, decision) {
		return
	}
	violation := newViolation(PromiseValidity, slot, listIDs(record.Controller, decision.Proposer),
		"controller %d decided %s, which made no such proposal for the slot", record.Controller, formatProposal(decision))
	hasOtherProposal := slices.ContainsFunc(proposals, func(p model.Proposal) bool { return p.Proposer == decision.Proposer })
	switch {
	case uint(decision.Proposer) >= c.size || hasOtherProposal && !entry.hasDroppedProposals:
		c.addViolation(violation)
	case entry.hasDroppedProposals || slot < c.outcomes.discardedUntil || c.mayHaveLostEvent(decision.Proposer, (slot-1).GetStart(), (slot+1).GetStart()):
		c.result.Coverage.Unverifiable++
	default:
		c.addPendingViolation(decision.Proposer, record.At, violation, func(event *history.Record) bool {
			return event.Kind == history.KindProposed && event.Slot == slot && event.Decision.Kilowatts == decision.Kilowatts
		})
	}
}

// checkReadBack requires that each reported decision of a measured slot was read back,
// unless a later "resume" has given it up.
func (c *Checker) checkReadBack() {
	for _, key := range c.outcomes.chunkOrder {
		for index, entry := range c.outcomes.chunks[key] {
			slot := key*chunkSlots + model.Slot(index)
			if entry.isReported && !entry.isReadBack && c.isMeasured(slot) && slot >= c.resumedSlot {
				c.addViolation(newViolation(PromiseValidity, slot, listIDs(entry.reporter),
					"controller %d reported %s, but the final read-back found the slot nowhere", entry.reporter, formatProposal(entry.decision)))
			}
		}
	}
}
