package check

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// silenceController lets the lease of controller 4 end at leaseEnd, and delays its decision until 200 ms.
// The others make their action marks at 170 ms.
func silenceController(leaseEnd time.Duration, missingCount uint16) func(*run) {
	return func(r *run) {
		delayDecision(r)
		r.Remove(matchRecords(history.KindLease, targetIndex, 4))
		r.Edit(matchRecords(history.KindLease, targetIndex-1, 4), func(record *record) { record.Until = getTime(targetIndex, leaseEnd) })
		r.ReplaceWithActionMarks(targetIndex, missingCount)
	}
}

func TestActionMarks(t *testing.T) {
	const markOffset = historytest.Depth1Offset
	onRealHosts := func(decidedAt time.Duration) func(*run) {
		return func(r *run) {
			r.Header.Simulated, r.Header.ClockTolerance = false, 5*ms
			silenceController(150*ms, 0)(r)
			r.SetTime(matchRecords(history.KindDecided, targetIndex, 4), getTime(targetIndex, decidedAt))
		}
	}
	runTestCases(t, PromiseKnowledge, []testCase{
		{"nobody is missing", func(r *run) { r.ReplaceWithActionMarks(targetIndex, 0) }, ""},
		{"lost acknowledgements", func(r *run) { r.ReplaceWithActionMarks(targetIndex, 4) }, ""},
		{"more missing than max_excluded", func(r *run) { r.ReplaceWithActionMarks(targetIndex, 5) }, "5 controllers missing, expected at most 4"},
		{"after the lease of a silent controller", silenceController(markOffset, 1), ""},
		{"certificate that ignores the lease", silenceController(markOffset+ms, 1), "controller 4, live until +171.000 ms, lacked level 0"},
		{"lease from an older slot", func(r *run) {
			silenceController(150*ms, 1)(r)
			r.Edit(matchRecords(history.KindLease, targetIndex-2, 4), func(record *record) { record.Until = getTime(targetIndex, 180*ms) })
		}, "controller 4, live until +180.000 ms"},
		{"decision held only by an earlier process", func(r *run) {
			r.ReplaceWithActionMarks(targetIndex, 1)
			r.AddFault(history.FaultKill, 4, getTime(targetIndex, 100*ms), getTime(targetIndex, 110*ms))
			r.Add(record{Kind: history.KindLease, Controller: 4, At: getTime(targetIndex, 120*ms), Until: getTime(targetIndex, 400*ms)})
		}, "controller 4, live until"},
		{"count that omits a silent controller", silenceController(150*ms, 0), "with 0 controllers missing, but 1 lacked the decision"},
		{"only a later mark omits it", func(r *run) {
			silenceController(150*ms, 1)(r)
			r.Edit(matchRecords(history.KindActionMark, targetIndex, 7), func(record *record) { record.MissingCount = 0 })
		}, "controller 7 made an action mark"},
		{"decision within the clock tolerance", onRealHosts(markOffset + 4*ms), ""},
		{"decision beyond the clock tolerance", onRealHosts(markOffset + 6*ms), "but 1 lacked the decision"},
		{"instant before the due time", func(r *run) {
			r.ReplaceWithActionMarks(targetIndex, 0)
			r.Edit(matchRecords(history.KindDecided, targetIndex), func(record *record) { record.Until = getTime(targetIndex, 250*ms) })
			r.Edit(matchRecords(history.KindActionMark, targetIndex, 2), func(record *record) { record.Until -= ms })
		}, "for the instant +249.000 ms"},
		{"applied without its own mark", func(r *run) {
			r.ReplaceWithActionMarks(targetIndex, 0)
			r.SetTime(matchRecords(history.KindActionMark, targetIndex, 2), getTime(targetIndex, 260*ms))
		}, "without depth 1"},
	})
}

func TestOutputStaysInvalidUntilALateInstant(t *testing.T) {
	// Controller 2 applies the slot 50 ms after the others, who are valid from 250 ms on.
	applyLate := func(validUntil time.Duration) func(*run) {
		return func(r *run) {
			r.ReplaceWithActionMarks(targetIndex, 0)
			r.Edit(matchRecords(history.KindActionMark, targetIndex, 2), func(record *record) { record.Until += 50 * ms })
			r.SetTime(matchRecords(history.KindApplied, targetIndex, 2), getTime(targetIndex, 300*ms))
			r.SetTime(matchRecords(history.KindOutputCurrent, targetIndex, 2), getTime(targetIndex, 300*ms))
			r.Edit(matchRecords(history.KindOutputCurrent, targetIndex-1, 2), func(record *record) { record.Until = getTime(targetIndex, validUntil) })
		}
	}
	testutil.RequireEqual(t, "violations if invalid from the due time", checkAlteredRun(applyLate(250*ms)).ViolationCount, int64(0))
	violations := checkAlteredRun(applyLate(300 * ms)).Violations
	if len(violations) != 1 || violations[0].Promise != PromiseAgreement {
		t.Errorf("violations=%v, expected two valid outputs that differ", violations)
	}
}

// After a fall of the action time, a slot that is due 255 ms before its boundary is applied only at that boundary.
func TestValidOutputsChangeWithinClockErrorsOfTheBoundaryOfTheActionDelay(t *testing.T) {
	for dueOffset, expectedCount := range map[time.Duration]int64{245 * ms: 0, 244 * ms: 1} {
		result := checkAlteredRun(func(r *run) {
			r.Edit(matchRecords(history.KindDecided, targetIndex), func(record *record) { record.Until = getTime(targetIndex, dueOffset) })
			for _, kind := range []history.Kind{history.KindApplied, history.KindOutputCurrent} {
				r.SetTime(matchRecords(kind, targetIndex+1, 2), getTime(targetIndex+2, -ms))
			}
		})
		testutil.RequireEqual(t, "violations if due at "+dueOffset.String(), result.ViolationCount, expectedCount)
	}
}
