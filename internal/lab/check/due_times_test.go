package check

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
)

// advanceChange makes the target slot due after 180 ms. All apply it then, except that controller 2 is later by delay.
func advanceChange(r *run, delay time.Duration) {
	dueAt := getTime(targetIndex, 180*ms)
	getChangeTime := func(record *record) time.Duration {
		if record.Controller == 2 {
			return dueAt + delay
		}
		return dueAt
	}
	r.Edit(matchRecords(history.KindDecided, targetIndex), func(record *record) { record.Until = dueAt })
	r.Edit(matchRecords(history.KindApplied, targetIndex), func(record *record) { record.At, record.Until = getChangeTime(record), dueAt })
	r.Edit(matchRecords(history.KindOutputCurrent, targetIndex), func(record *record) { record.At = getChangeTime(record) })
	lacksDueTime := func(record *record) bool { return record.Kind == history.KindDecided && record.Until == 0 }
	r.Edit(lacksDueTime, func(record *record) { record.Until = (record.Slot + 1).GetStart() })
}

func TestDueTimeBetweenBoundaries(t *testing.T) {
	runTestCases(t, PromiseAgreement, []testCase{
		{"change within the timing error", func(r *run) { advanceChange(r, TimingError) }, ""},
		{"late change", func(r *run) { advanceChange(r, TimingError+ms) }, "had the valid output"},
		{"two due times", func(r *run) {
			advanceChange(r, 0)
			r.Edit(matchRecords(history.KindDecided, targetIndex, 2), func(record *record) { record.Until += ms })
		}, "has the slot due at"},
	})
	runTestCases(t, PromiseKnowledge, []testCase{
		{"early change", func(r *run) { advanceChange(r, -TimingError-ms) }, "before it was due at +180.000 ms"},
	})
}
