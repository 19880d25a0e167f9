package launcher

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The records of controller 4 end in slot 10, and all marks of the run include it.
func TestOverflowMakesOnlyTheLostRecordsUnverifiable(t *testing.T) {
	const id, lossIndex, slotCount, afterRun, none = 4, 10, 60, 100, -100
	for _, test := range []struct {
		name                                          string
		readError                                     error
		missingIndex, exitIndex, expectedViolatedSlot int
	}{
		{"overflow", labcontrol.ErrOverflow, none, afterRun, none},
		{"no records without an overflow", nil, none, afterRun, lossIndex},
		{"decision missing before the overflow", labcontrol.ErrOverflow, 5, afterRun, 5},
		{"marks of slots after the exit", labcontrol.ErrOverflow, none, 40, 41},
	} {
		t.Run(test.name, func(t *testing.T) {
			run := historytest.NewRun(9, 3, slotCount)
			run.Header.Simulated = false
			isOwn := historytest.MatchPeriod(id, 0, model.Never)
			delivered := slices.DeleteFunc(slices.Clone(run.GetSorted()), func(record history.Record) bool {
				return !isOwn(&record) || record.At > historytest.GetTime(lossIndex, 50*time.Millisecond) ||
					record.Slot == historytest.FirstSlot+model.Slot(test.missingIndex) && record.Kind != history.KindProposed
			})
			run.Remove(isOwn)
			member := &controller{id: id}
			member.records.observed.cluster = &run.Header.Cluster
			err := member.queueRecords(func([]history.Record) ([]history.Record, error) { return delivered, test.readError })
			testutil.RequireEqual(t, "read error is returned", errors.Is(err, test.readError), true)
			member.endTruncatedRecords(historytest.GetTime(test.exitIndex, 200*time.Millisecond))
			run.Add(member.records.pending...)

			checker := check.NewChecker(&run.Header)
			for _, record := range run.GetSorted() {
				checker.CheckRecord(&record)
			}
			result, violatedSlot := checker.Finish(), none
			for _, violation := range result.Violations {
				if violation.Promise == check.PromiseKnowledge && (violatedSlot == none || int(violation.Slot) < violatedSlot) {
					violatedSlot = int(violation.Slot)
				}
			}
			testutil.RequireEqual(t, "first slot that violates promise 4", violatedSlot, test.expectedViolatedSlot)
			if violatedSlot == none && (result.ViolationCount > 0 || result.Coverage.Unverifiable == 0) {
				t.Fatalf("violations=%v unverifiable=%d, expected none and some", result.Violations, result.Coverage.Unverifiable)
			}
		})
	}
}
