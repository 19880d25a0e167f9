package main

import (
	"net/http"
	"testing"
	"time"
)

// rejectLosingProposal gives status 504 to a proposal of controller 1 for testSlot, which exceeds the setpoint by excessKilowatts.
func rejectLosingProposal(record *Record, excessKilowatts int64) {
	proposal := newTestProposal(testSlot, int64(testSlot)+excessKilowatts, false)
	proposal.Unconfirmed, proposal.Received = true, getTestInstant(30)
	record.Processes[1].Proposals = []Proposal{proposal}
}

func addExpiredRelease(record *Record, kind FaultKind, elapsedMilliseconds int) {
	addTestFaults(record, kind, -1000, 6000, 0)
	record.Commands = []Command{{
		Kind: commandRelease, ExpectedStatus: http.StatusOK, StatusCode: http.StatusConflict, Sent: getTestInstant(0), Received: getTestInstant(elapsedMilliseconds),
	}}
}

// dampTestController counts controller 1 out removalCount times while its link is slow, and leaves it invalid afterwards.
func dampTestController(record *Record, removalCount Slot) {
	addTestFaults(record, faultSlow, -4000, -500, 1)
	for index, event := range record.Processes[0].Events {
		if age := testSlot - 4 - event.Slot; event.Type == eventKnown && age >= 0 && age < 2*removalCount && age%2 == 0 {
			record.Processes[0].Events[index].Excluded = 1
		}
	}
	invalidateReads(record.Processes[1], laterSlot, func(*Status) {})
}

// delayOutcomeAfterRestart faults all acceptors until 2.1 s before testSlot, and controller 2 a little longer. Controller 1 gets the outcome after delay.
func delayOutcomeAfterRestart(record *Record, controllerCount int, isRestart bool, delay time.Duration) {
	addTestFaults(record, faultKill, -4000, -2100, record.Acceptors...)
	addTestFaults(record, faultKill, -4000, -1900, 2)
	for _, acceptor := range record.Acceptors {
		if isRestart {
			restarted := &Process{Controller: acceptor, Disk: diskKept, Parent: acceptor, Started: getTestInstant(-2100), Killed: never, Exited: never}
			record.Processes = append(record.Processes, restarted)
		}
	}
	for controller := record.ControllerCount; controller < controllerCount; controller++ {
		record.Absences = append(record.Absences, Fault{Controller: controller, Start: record.Start, End: never})
	}
	record.ControllerCount = controllerCount
	getTestEvent(record.Processes[1], eventOutcome, 0).At = testSlot.getStart() + delay
}

// omitCountsUnderStride names the controllers of ExcludedLists[listIndex] as uncounted in slotCount slots from testSlot.
// Each has sent a datagram at offset from the start of each of sendSlots, at a host lag of 2 ms.
func omitCountsUnderStride(listIndex int, slotCount Slot, offset time.Duration, sendSlots ...Slot) func(*Record) {
	return func(record *Record) {
		setTestStride(record)
		for _, process := range record.Processes {
			for slot := testSlot; slot < testSlot+slotCount; slot++ {
				read := &process.Reads[slot-firstTestSlot]
				read.Counts.Complete, read.Uncounted = false, listIndex
			}
		}
		record.BoundaryOffsets = map[Slot]map[int]time.Duration{}
		for _, slot := range sendSlots {
			record.HostLag[slot], record.BoundaryOffsets[slot] = 2*time.Millisecond, map[int]time.Duration{}
			for _, controller := range record.ExcludedLists[listIndex] {
				record.BoundaryOffsets[slot][controller] = offset
			}
		}
	}
}

// rejectProposalsOfTwoSites gives status 504 to proposals of controllers 1 and 2 above the setpoint of testSlot, although two sites suffice.
// Each was sent leadTime before that slot.
func rejectProposalsOfTwoSites(leadTime time.Duration) func(*Record) {
	return func(record *Record) {
		record.ConfirmationCount = 2
		rejectLosingProposal(record, 1)
		record.Processes[1].Proposals[0].Sent = testSlot.getStart() - leadTime
		record.Processes[2].Proposals = record.Processes[1].Proposals
	}
}

func rejectProposalUnderStride(excessKilowatts int64) func(*Record) {
	return func(record *Record) {
		setTestStride(record)
		rejectLosingProposal(record, excessKilowatts)
	}
}

func TestAllowancesNeedTheirCause(t *testing.T) {
	rejectBesideBlock := func(target int) func(*Record) {
		return func(r *Record) {
			rejectLosingProposal(r, 1)
			r.Commands = []Command{newTestCommand(Command{Kind: commandBlock, Target: target}, testSlot)}
		}
	}
	for name, test := range map[string]struct {
		check      Check
		hasFinding bool
		change     func(*Record)
	}{
		"504 above the confirmed setpoint":  {proposalAcceptedCheck, false, func(r *Record) { r.ConfirmationCount = 2; rejectLosingProposal(r, 1) }},
		"504 at the confirmed setpoint":     {proposalAcceptedCheck, true, func(r *Record) { r.ConfirmationCount = 2; rejectLosingProposal(r, 0) }},
		"504 at a blocked site":             {proposalAcceptedCheck, false, rejectBesideBlock(1)},
		"504 beside another site's block":   {proposalAcceptedCheck, true, rejectBesideBlock(2)},
		"200 after 3.3 s":                   {proposalAcceptedCheck, true, func(r *Record) { getTestProposal(r).Received += 3300 * time.Millisecond }},
		"expiry on a slow link":             {commandReplyCheck, false, func(r *Record) { addExpiredRelease(r, faultSlow, 4000) }},
		"early 409 on a slow link":          {commandReplyCheck, true, func(r *Record) { addExpiredRelease(r, faultSlow, 3900) }},
		"expiry after a slow link's end":    {commandReplyCheck, true, func(r *Record) { addExpiredRelease(r, faultStride, 4000) }},
		"invalid after five removals":       {validInTimeCheck, false, func(r *Record) { dampTestController(r, 5) }},
		"invalid after four removals":       {validInTimeCheck, true, func(r *Record) { dampTestController(r, 4) }},
		"recovery among 100":                {quorumDecidesCheck, false, func(r *Record) { delayOutcomeAfterRestart(r, 100, true, 5*time.Second) }},
		"late recovery among 100":           {quorumDecidesCheck, true, func(r *Record) { delayOutcomeAfterRestart(r, 100, true, 5001*time.Millisecond) }},
		"recovery among 25":                 {quorumDecidesCheck, true, func(r *Record) { delayOutcomeAfterRestart(r, 25, true, 2001*time.Millisecond) }},
		"recovery without a restart":        {quorumDecidesCheck, true, func(r *Record) { delayOutcomeAfterRestart(r, 100, false, 2001*time.Millisecond) }},
		"uncounted for two instances":       {strideCountsCheck, false, omitCountsUnderStride(1, 4, -2*time.Millisecond, testSlot+2)},
		"uncounted without a send":          {strideCountsCheck, true, omitCountsUnderStride(1, 2, 0)},
		"send beyond the host lag":          {strideCountsCheck, true, omitCountsUnderStride(1, 2, -2001*time.Microsecond, testSlot+2)},
		"send in the previous instance":     {strideCountsCheck, true, omitCountsUnderStride(1, 2, 0, testSlot-1)},
		"send in the next instance":         {strideCountsCheck, true, omitCountsUnderStride(1, 2, 0, testSlot+3)},
		"uncounted for three instances":     {strideCountsCheck, true, omitCountsUnderStride(1, 6, 0, testSlot+2, testSlot+4)},
		"three uncounted sites":             {strideCountsCheck, true, omitCountsUnderStride(2, 2, 0, testSlot)},
		"504 for a lost level":              {highestCheck, true, rejectProposalsOfTwoSites(31 * time.Millisecond)},
		"504 at the cut-off":                {highestCheck, false, rejectProposalsOfTwoSites(30 * time.Millisecond)},
		"504 with an effect under a stride": {strideProposalCheck, false, rejectProposalUnderStride(0)},
		"504 for a loss under a stride":     {strideProposalCheck, true, rejectProposalUnderStride(1)},
		"stride from the start":             {strideEndCheck, true, setTestStride},
	} {
		record := newCorrectRecord()
		test.change(record)
		if report := checkRecord(record); (len(report.findings[test.check]) > 0) != test.hasFinding {
			t.Errorf("%s: expected hasFinding=%t for %s:\n%s", name, test.hasFinding, test.check.Name, report.formatText(3))
		}
	}
}
