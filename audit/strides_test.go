package main

import (
	"slices"
	"testing"
)

// setTestStride gives the record a stride of 2, under which each odd slot is refused and keeps the previous output.
func setTestStride(record *Record) {
	for _, process := range record.Processes {
		for index := range process.Statuses {
			process.Statuses[index].Stride = 2
		}
		process.Proposals = slices.DeleteFunc(process.Proposals, func(sent Proposal) bool { return sent.FirstSlot%2 != 0 })
	}
	for slot := firstTestSlot + 1; slot <= lastTestSlot; slot += 2 {
		setSlotOutcome(record, slot, Outcome{Refused: true})
		setTestOutputs(record, slot, slot, int64(slot-1))
	}
	// The bounds start after firstTestSlot, so they have no setpoint for the next slot to keep.
	setTestOutputs(record, firstTestSlot+1, firstTestSlot+1, 0)
}

// addStrideProposal sets a stride of 2, and gives controller 1 a proposal before cutOff whose reply names firstSlot.
func addStrideProposal(record *Record, cutOff, firstSlot Slot, kilowatts int64) {
	setTestStride(record)
	proposal := newTestProposal(cutOff, kilowatts, false)
	proposal.FirstSlot, proposal.LastSlot = firstSlot, firstSlot
	record.Processes[1].Proposals = []Proposal{proposal}
}

var badStrideRecords = []badRecord{
	{"setpoint between two instances", strideSlotsCheck, func(r *Record) {
		setTestStride(r)
		setSlotOutcome(r, testSlot+1, Outcome{Decided: true})
	}},
	{"first slot between two instances", strideSlotsCheck, func(r *Record) { addStrideProposal(r, testSlot-1, testSlot-1, 1) }},
	{"first slot skips an instance", proposalReplyCheck, func(r *Record) { addStrideProposal(r, testSlot, testSlot+2, 1) }},
	{"proposal has no effect in its instance", strideProposalCheck, func(r *Record) {
		addStrideProposal(r, testSlot-1, testSlot, heldKilowatts)
	}},
	{"instance is not applied", strideProposalCheck, func(r *Record) {
		setTestStride(r)
		forEachProcess(func(p *Process) { removeAppliedEvents(p, testSlot, testSlot+1) })(r)
	}},
	{"no counts under a stride", strideCountsCheck, func(r *Record) {
		setTestStride(r)
		forEachProcess(func(p *Process) { getTestRead(p).Counts = Counts{} })(r)
	}},
	{"stride without a fault", strideEndCheck, func(r *Record) {
		setTestStride(r)
		r.Start -= strideLimit
		r.Faults = []Fault{{Kind: faultStride, Start: r.Start, End: r.End}}
	}},
}

func TestStrideChecksAcceptCorrectRecords(t *testing.T) {
	requireNoFindings(t, map[string]func(*Record){
		"minimum stride": func(r *Record) { setTestStride(r); r.Processes[0].Statuses[0].IsStrideDeclared = true },
		"proposal moves to the next instance": func(r *Record) {
			addStrideProposal(r, testSlot-1, testSlot, 1)
			r.Processes[0].Statuses[0].IsStrideDeclared = true
		},
	})
}
