package main

import (
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"time"
)

// newTestCommand returns a command that slot decides.
func newTestCommand(command Command, slot Slot) Command {
	command.Sent, command.Received = slot.getStart()-100*time.Millisecond, slot.getStart()+30*time.Millisecond
	command.ExpectedStatus, command.StatusCode, command.Slot = http.StatusOK, http.StatusOK, slot
	return command
}

// addTestOrder orders heldKilowatts for slotCount slots from testSlot, and keeps the output at that value until last.
func addTestOrder(record *Record, slotCount int, last Slot) {
	record.Commands = append(record.Commands, newTestCommand(Command{Kind: commandOrder, SetpointKilowatts: heldKilowatts, SlotCount: slotCount}, testSlot))
	setTestOutputs(record, testSlot, last, heldKilowatts)
}

// addTimedOutRelease adds a release that was sent before testSlot, and got no reply.
func addTimedOutRelease(record *Record) {
	record.Commands = append(record.Commands, Command{Kind: commandRelease, Controller: 1, Sent: getTestInstant(-900), Received: getTestInstant(-400)})
}

// addIgnoredRequests gives each of controllers a standing request above every setpoint, from testSlot on.
func addIgnoredRequests(record *Record, controllers ...int) {
	proposal := newTestProposal(testSlot, heldKilowatts, false)
	proposal.SlotCount, proposal.LastSlot = daySlots, testSlot+Slot(daySlots)-1
	for _, controller := range controllers {
		record.Processes[controller].Proposals = []Proposal{proposal}
	}
}

// confirmTestProposals sets a confirmation count of 2, and makes controller 4 propose what controller 0 does.
func confirmTestProposals(record *Record) {
	record.ConfirmationCount, record.Processes[4].Proposals = 2, record.Processes[0].Proposals
}

// lowerTestHold makes the master of addTestHold halve its request in laterSlot. The output is then kilowatts.
func lowerTestHold(record *Record, kilowatts int64) {
	addTestHold(record, laterSlot-1)
	addTestFaults(record, faultSlow, 2500, 3500, 1)
	record.Processes[1].Proposals = append(record.Processes[1].Proposals, newTestProposal(laterSlot, heldKilowatts/2, true))
	setTestOutputs(record, laterSlot, lastTestSlot, kilowatts)
}

// loseRunnerUp gives controller 1 a Modbus request below that of controller 2, and then kills controller 1 and ends the
// higher request. Controller 3 marks the earlier slots only afterwards, without controller 1.
func loseRunnerUp(record *Record) {
	const first = firstTestSlot + 2
	winner := newTestProposal(first, heldKilowatts, false)
	winner.SlotCount, winner.LastSlot = int(laterSlot-first)+1, laterSlot
	record.Processes[1].Proposals, record.Processes[2].Proposals = []Proposal{newTestProposal(first, heldKilowatts/2, true)}, []Proposal{winner}
	setTestOutputs(record, first, laterSlot, heldKilowatts)
	addTestFaults(record, faultKill, 3000, 9000, 1)
	for slot := first; slot < laterSlot; slot++ {
		record.Processes[3].Events = append(record.Processes[3].Events, Event{Type: eventKnown, At: record.End, Slot: slot, Depth: 1, Excluded: 1})
	}
}

func removeAppliedEvents(process *Process, slots ...Slot) {
	process.Events = slices.DeleteFunc(process.Events, func(event Event) bool { return event.Type == eventApplied && slices.Contains(slots, event.Slot) })
}

// loseTestWrite kills controller 1 directly after its reply to a request that is never shed.
func loseTestWrite(record *Record, isConfirmed bool) {
	addIgnoredRequests(record, 1)
	record.Processes[1].Proposals[0].Unconfirmed = !isConfirmed
	addTestFaults(record, faultSlow, -200, 9000, 1)
	record.Processes[1].Killed = getTestInstant(-10)
}

// releaseCutOffTestHold cuts off the site of addTestHold, and ends its hold with release --absent in laterSlot.
func releaseCutOffTestHold(record *Record) {
	addTestHold(record, laterSlot-1)
	addTestFaults(record, faultCut, 500, 4000, 1)
	record.Commands = []Command{newTestCommand(Command{Kind: commandReleaseAbsent}, laterSlot)}
}

func TestAbsentReleaseCheckAcceptsAnEndedHold(t *testing.T) {
	record := newCorrectRecord()
	releaseCutOffTestHold(record)
	if report := checkRecord(record); report.comparisons[releaseAbsentCheck] == 0 || len(report.findings[releaseAbsentCheck]) > 0 {
		t.Errorf("expected comparisons and no finding of %s:\n%s", releaseAbsentCheck.Name, report.formatText(3))
	}
}

var badBoundRecords = []badRecord{
	{"returning site revives a released hold", releaseAbsentCheck, func(r *Record) {
		releaseCutOffTestHold(r)
		setTestOutputs(r, laterSlot+6, laterSlot+6, heldKilowatts)
	}},
	{"confirmed write is lost", lowerBoundCheck, func(r *Record) { loseTestWrite(r, true) }},
	{"no confirmation without a fault", proposalAcceptedCheck, func(r *Record) {
		addIgnoredRequests(r, 1)
		confirmTestProposals(r)
		r.Processes[1].Proposals[0].Unconfirmed = true
	}},
	{"lowered request restores all load", lowerBoundCheck, func(r *Record) { lowerTestHold(r, int64(lastTestSlot)) }},
	{"dead runner-up restores load", lowerBoundCheck, loseRunnerUp},
	{"confirmed request is not shed", lowerBoundCheck, func(r *Record) { confirmTestProposals(r); addIgnoredRequests(r, 1, 2) }},
	{"request is not shed during a fault", shedTimeCheck, func(r *Record) { addIgnoredRequests(r, 1); addTestFaults(r, faultKill, 0, 9000, 2) }},
	{"old release ends a newer order", lowerBoundCheck, func(r *Record) { addTimedOutRelease(r); addTestOrder(r, 0, testSlot+2) }},
	{"order outlasts its slots", upperBoundCheck, func(r *Record) { addTestOrder(r, 4, testSlot+4) }},
	{"refused order sheds", upperBoundCheck, func(r *Record) {
		addTestOrder(r, 4, testSlot+3)
		r.Commands[0].StatusCode, r.Commands[0].Slot = http.StatusConflict, 0
	}},
	{"unconfirmed request sheds", upperBoundCheck, func(r *Record) {
		confirmTestProposals(r)
		addIgnoredRequests(r, 1)
		setTestOutputs(r, laterSlot, laterSlot, heldKilowatts)
	}},
	{"unconfirmed setpoint", validityCheck, func(r *Record) { r.ConfirmationCount = 2 }},
	{"hold outlasts a block", upperBoundCheck, func(r *Record) {
		addTestHold(r, lastTestSlot)
		r.Commands = []Command{newTestCommand(Command{Kind: commandBlock, Target: 1}, laterSlot), newTestCommand(Command{Kind: commandUnblock, Target: 1}, laterSlot+2)}
	}},
	{"late while the action delay changes", outputOnTimeCheck, func(r *Record) {
		getTestStatus(r.Processes[2]).ActionDelay = 2
		removeAppliedEvents(r.Processes[1], testSlot, testSlot+1)
	}},
	{"acknowledged slot is applied three slots late", outputOnTimeCheck, func(r *Record) {
		addTestHold(r, lastTestSlot)
		const anchor = laterSlot - laterSlot%4
		removeAppliedEvents(r.Processes[1], anchor, anchor+1, anchor+2)
	}},
	{"uncounted although another clock jumped", countsPresentCheck, func(r *Record) {
		addTestFaults(r, faultClock, -5000, -4900, 2)
		forEachProcess(func(p *Process) { getTestRead(p).Counts.Complete, getTestRead(p).Uncounted = false, 1 })(r)
	}},
	{"minority beyond t accepts a proposal", undeliverableCheck, func(r *Record) { addTestFaults(r, faultCut, -3000, 500, 0, 1) }},
}

func TestBoundsAcceptCorrectRecords(t *testing.T) {
	requireNoFindings(t, map[string]func(*Record){
		"unconfirmed write is lost":    func(r *Record) { loseTestWrite(r, false) },
		"lowered request":              func(r *Record) { lowerTestHold(r, heldKilowatts/2) },
		"unconfirmed request":          func(r *Record) { confirmTestProposals(r); addIgnoredRequests(r, 1) },
		"order for four slots":         func(r *Record) { addTestOrder(r, 4, testSlot+3) },
		"order after an older release": func(r *Record) { addTimedOutRelease(r); addTestOrder(r, 0, lastTestSlot) },
	})
}

func TestStepsAreAssignedByScope(t *testing.T) {
	actual := assignSteps([]string{"emergency", "misfire", "dead-proposer"}, []int{1, 3}, rand.New(rand.NewPCG(1, 1)))
	if expected := [][]string{{"emergency", "dead-proposer"}, {"emergency", "misfire"}}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("steps=%v, expected %v", actual, expected)
	}
	if names := slices.Concat(assignSteps([]string{"storm", "dead-proposer"}, []int{2, 8}, rand.New(rand.NewPCG(1, 1)))...); !slices.Equal(names, []string{"storm"}) {
		t.Errorf("steps=%v, expected storm once", names)
	}
}
