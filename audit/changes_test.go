package main

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const removedTestController = 2

// removeTestController records a correct change, whose epoch lacks removedTestController from testSlot on.
func removeTestController(record *Record) {
	record.InitialCluster = model.NewCluster(record.ControllerCount, record.MaxFaults, record.ControllerCount)
	epoch := Epoch{Number: 2, StartSlot: testSlot, Cluster: record.InitialCluster, Parameters: Parameters{
		Members: []int{0, 1, 3, 4}, Acceptors: record.Acceptors, MaxFaults: 1, ConfirmationCount: 1,
	}}
	epoch.Cluster.Removed = []model.NodeID{removedTestController}
	change := Change{
		Kind: changeRequired, BaseEpoch: 1, Parameters: epoch.Parameters, Sent: getTestInstant(-1000), Received: getTestInstant(50), EpochNumber: 2, StartSlot: testSlot,
	}
	record.LaterEpochs, record.Changes = []Epoch{epoch}, []Change{change}
	record.Absences = []Fault{{Controller: removedTestController, Kind: absenceRemoval, Start: change.Sent, End: never}}
	removed := record.Processes[removedTestController]
	removed.Events = slices.DeleteFunc(removed.Events, func(event Event) bool { return event.Slot >= testSlot })
	removed.Events = append(removed.Events, Event{Type: eventFenced, At: getTestInstant(0)})
	removed.Statuses, removed.Reads = slices.DeleteFunc(removed.Statuses, func(status Status) bool { return status.Slot >= testSlot }), nil
	getTestRead(record.Processes[1]).Epoch, getTestStatus(record.Processes[1]).Epoch = 2, 2
	for _, process := range record.Processes {
		for index := int(testSlot - firstTestSlot); index < len(process.Reads); index++ {
			process.Reads[index].Counts.Datagrams -= testDatagrams
			process.Reads[index].Counts.Bytes -= testBytes
		}
	}
}

func alterAfterRemoval(alter func(*Record)) func(*Record) {
	return func(record *Record) { removeTestController(record); alter(record) }
}

// addSecondChange adds another file of the same base epoch.
func addSecondChange(kind ChangeKind, failure string) func(*Record) {
	return alterAfterRemoval(func(record *Record) {
		second := record.Changes[0]
		second.Kind, second.Failure, second.RetentionSlots = kind, failure, 2000
		record.Changes[0].Kind = changeConcurrent
		record.Changes = append(record.Changes, second)
	})
}

func addTestAbsence(record *Record, kind FaultKind, controller int) {
	record.Absences = append(record.Absences, Fault{Controller: controller, Kind: kind, Start: getTestInstant(-500), End: getTestInstant(500)})
}

var badChangeRecords = []badRecord{
	{"valid change refused", changeReplyCheck, addSecondChange(changeRequired, "refused")},
	{"outdated file accepted", changeReplyCheck, addSecondChange(changeMistaken, "")},
	{"two concurrent changes succeed", changeReplyCheck, addSecondChange(changeConcurrent, "")},
	{"two concurrent changes fail", changeReplyCheck, func(r *Record) {
		r.Changes = slices.Repeat([]Change{{Kind: changeConcurrent, BaseEpoch: 1, Failure: "refused"}}, 2)
	}},
	{"success before the epoch starts", changeReplyCheck, alterAfterRemoval(func(r *Record) { r.Changes[0].Received = getTestInstant(-1) })},
	{"slow change", changeTimeCheck, alterAfterRemoval(func(r *Record) { r.Changes[0].Sent -= changeLimit })},
	{"dry run takes effect", epochOriginCheck, alterAfterRemoval(func(r *Record) { r.Changes[0].Kind = changeDryRun })},
	{"refused change takes effect", epochOriginCheck, alterAfterRemoval(func(r *Record) { r.Changes[0].Failure = "refused" })},
	{"epoch with another committee", epochOriginCheck, alterAfterRemoval(func(r *Record) { r.Changes[0].Acceptors = []int{0, 1, 3} })},
	{"slot in the previous epoch", epochAgreementCheck, alterAfterRemoval(func(r *Record) { getTestRead(r.Processes[1]).Epoch = 1 })},
	{"armed in an ended epoch", epochAgreementCheck, alterAfterRemoval(func(r *Record) { r.Processes[1].Statuses[testSlot-firstTestSlot].Epoch = 1 })},
	{"armed in a future epoch", epochAgreementCheck, alterAfterRemoval(func(r *Record) { r.Processes[1].Statuses[0].Epoch = 2 })},
	{"removed site valid", outOfServiceCheck, alterAfterRemoval(func(r *Record) { r.Processes[removedTestController].Statuses = r.Processes[1].Statuses })},
	{"removed site accepts a proposal", outOfServiceCheck, alterAfterRemoval(func(r *Record) {
		r.Processes[removedTestController].Proposals = []Proposal{newTestProposal(testSlot+2, 1, false)}
	})},
	{"valid in maintenance", outOfServiceCheck, func(r *Record) { addTestAbsence(r, absenceMaintenance, 1) }},
	{"SIGTERM ends with an error", operationCheck, func(r *Record) {
		r.Processes[1].Operations = []Probe{{Sent: getTestInstant(0), Expected: "exit status 0", Actual: "exit status 1"}}
	}},
	{"shutdown delays another output", outputOnTimeCheck, func(r *Record) {
		addTestAbsence(r, absenceShutdown, 2)
		getTestEvent(r.Processes[1], eventApplied, 0).At += 10 * time.Millisecond
	}},
	{"change delays an output", outputOnTimeCheck, alterAfterRemoval(func(r *Record) { getTestEvent(r.Processes[1], eventApplied, 0).At += 10 * time.Millisecond })},
}

func TestChecksAcceptCorrectChanges(t *testing.T) {
	requireNoFindings(t, map[string]func(*Record){
		"removal":                   removeTestController,
		"concurrent change refused": addSecondChange(changeConcurrent, "refused"),
		"outdated file refused":     addSecondChange(changeMistaken, "refused"),
		"dry run":                   addSecondChange(changeDryRun, ""),
	})
}
