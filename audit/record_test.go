package main

import (
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"
)

const (
	firstTestSlot Slot = 1000
	lastTestSlot  Slot = 1060
	testSlot      Slot = 1030
	// Each controller sends testDatagrams datagrams of testBytes in all per slot.
	testDatagrams, testBytes = 8, 600
)

// getTestInstant returns an instant relative to the start of testSlot.
func getTestInstant(milliseconds int) Instant {
	return testSlot.getStart() + time.Duration(milliseconds)*time.Millisecond
}

// newCorrectRecord returns a fault-free run of 5 controllers. Controller 0 proposes the slot's number in each slot.
// Outcomes come at 20 ms, depth 1 at 40 ms, depth 2 at 60 ms, and each controller answers a status request at 100 ms.
func newCorrectRecord() *Record {
	record := &Record{
		Version: recordVersion, ControllerCount: 5, MaxFaults: 1, ConfirmationCount: 1, Acceptors: []int{0, 3, 4}, Start: firstTestSlot.getStart(), End: lastTestSlot.getStart(),
		ExcludedLists: [][]int{{}, {1}, {1, 2, 3}}, HostLag: map[Slot]time.Duration{firstTestSlot: time.Millisecond},
		Traffic: map[Slot]map[int]Traffic{},
	}
	for controller := range record.ControllerCount {
		process := &Process{Controller: controller, Disk: diskEmpty, Parent: noProcess, Started: record.Start - time.Second, Killed: never, Exited: never}
		process.Events = []Event{{Type: eventLive, At: record.Start}}
		for slot := firstTestSlot; slot <= lastTestSlot; slot++ {
			appendSlot(process, slot)
		}
		record.Processes = append(record.Processes, process)
	}
	for slot := firstTestSlot; slot <= lastTestSlot; slot++ {
		record.Processes[0].Proposals = append(record.Processes[0].Proposals, newTestProposal(slot, int64(slot), false))
		record.Traffic[slot] = map[int]Traffic{}
		for controller := range record.ControllerCount {
			record.Traffic[slot][controller] = Traffic{testDatagrams, testBytes}
		}
	}
	return record
}

func appendSlot(process *Process, slot Slot) {
	start, outcome := slot.getStart(), Outcome{Decided: true, SetpointKilowatts: int64(slot)}
	process.Events = append(process.Events,
		Event{Type: eventOutcome, At: start + 20*time.Millisecond, Slot: slot, Outcome: outcome, Round: 2},
		Event{Type: eventKnown, At: start + 40*time.Millisecond, Slot: slot, Depth: 1},
		Event{Type: eventKnown, At: start + 60*time.Millisecond, Slot: slot, Depth: 2},
		Event{Type: eventApplied, At: start + slotLength, Slot: slot, Outcome: Outcome{SetpointKilowatts: int64(slot)}})
	if at := start + 100*time.Millisecond; slot > firstTestSlot {
		process.Statuses = append(process.Statuses, Status{
			Source: sourceStatus, Earliest: at, Received: at, Slot: slot, ActionDelay: 1, Live: true, Armed: true, Valid: true, HasOutput: true, NewestDecided: slot,
			OutputSlot: slot - 1, OutputDepth: 2, SetpointKilowatts: int64(slot - 1), ValidUntil: start + slotLength,
		})
	}
	end := (lastTestSlot + 40).getStart()
	process.Reads = append(process.Reads, Read{
		Sent: end, Received: end, Final: true, Slot: slot, Outcome: outcome, HasSetpoint: true, IsApplied: true, Depth: 2,
		HasOutput: true, OutputKilowatts: int64(slot),
		Counts: Counts{Datagrams: 5 * testDatagrams, Bytes: 5 * testBytes, Rounds: 2, Complete: true},
	})
}

func getTestEvent(process *Process, eventType EventType, depth int) *Event {
	return &process.Events[slices.IndexFunc(process.Events, func(event Event) bool {
		return event.Slot == testSlot && event.Type == eventType && event.Depth == depth
	})]
}

func getTestRead(process *Process) *Read     { return &process.Reads[testSlot-firstTestSlot] }
func getTestStatus(process *Process) *Status { return &process.Statuses[testSlot-firstTestSlot-1] }
func getTestProposal(r *Record) *Proposal    { return &r.Processes[0].Proposals[testSlot-firstTestSlot] }

// restartTestProcess kills a controller at the start of testSlot and restarts it at once.
// The new process keeps the later events, and is live after liveDelay.
func restartTestProcess(record *Record, controller int, disk Disk, liveDelay time.Duration) *Process {
	previous, at := record.Processes[controller], getTestInstant(1)
	restarted := &Process{Controller: controller, Disk: disk, Parent: controller, Started: at, Killed: never, Exited: never, Reads: previous.Reads}
	if disk == diskEmpty {
		restarted.Parent = noProcess
	}
	split := slices.IndexFunc(previous.Events, func(event Event) bool { return event.At > at })
	restarted.Events = append([]Event{{Type: eventLive, At: at + liveDelay}}, previous.Events[split:]...)
	previous.Events, previous.Reads, previous.Statuses, previous.Killed, previous.Exited = previous.Events[:split], nil, nil, at, at
	record.Processes = append(record.Processes, restarted)
	record.Faults = append(record.Faults, Fault{Controller: controller, Kind: faultKill, Start: at - 1, End: at})
	for _, process := range record.Processes {
		if len(process.Reads) > 0 {
			getTestRead(process).Counts = Counts{}
		}
	}
	return restarted
}

// pauseTestControllers records a pause from 1 s before testSlot until 1 s after its start, and changes no event.
func pauseTestControllers(record *Record, controllers ...int) {
	addTestFaults(record, faultPause, -1000, 1000, controllers...)
}

func addTestFaults(record *Record, kind FaultKind, startMilliseconds, endMilliseconds int, controllers ...int) {
	for _, controller := range controllers {
		record.Faults = append(record.Faults, Fault{Controller: controller, Kind: kind, Start: getTestInstant(startMilliseconds), End: getTestInstant(endMilliseconds)})
	}
}

// newTestProposal returns an accepted proposal for slot alone.
func newTestProposal(slot Slot, kilowatts int64, isModbus bool) Proposal {
	sent := slot.getStart() - 100*time.Millisecond
	return Proposal{Sent: sent, Received: sent, Modbus: isModbus, Answered: true, SetpointKilowatts: kilowatts, SlotCount: 1, FirstSlot: slot, LastSlot: slot}
}

// addLosingProposal gives controller 1 a proposal above the decision, for the slotCount slots that end with testSlot.
func addLosingProposal(record *Record, slotCount int) {
	proposal := record.Processes[0].Proposals[int(testSlot-firstTestSlot)+1-slotCount]
	proposal.SetpointKilowatts, proposal.SlotCount, proposal.LastSlot = int64(testSlot)+1, slotCount, testSlot
	record.Processes[1].Proposals = []Proposal{proposal}
}

// delayWithFailedCoordinators makes controller 1 decide testSlot after 151 ms.
func delayWithFailedCoordinators(record *Record, coordinators ...int) {
	record.MaxFaults, record.Coordinators = len(coordinators), map[Slot][]int{testSlot: coordinators}
	pauseTestControllers(record, coordinators...)
	getTestEvent(record.Processes[1], eventOutcome, 0).At = getTestInstant(151)
}

func TestRecordSurvivesWriteAndRead(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "record.gob.gz"), newCorrectRecord()
	expected.ExcludedLists[0] = nil // The encoding does not distinguish an empty list from nil.
	if err := writeRecord(path, expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := readRecord(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("readRecord returned a different record, error=%v", err)
	}
	expected.Version--
	if err := writeRecord(path, expected); err != nil {
		t.Fatal(err)
	}
	if _, err := readRecord(path); err == nil {
		t.Errorf("version=%d was read, expected an error", expected.Version)
	}
}
