package check

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// killWithLoss kills controller 4 and loses its records after lossStart. The marks of the target slot still include it.
func killWithLoss(lossStart, killTime time.Duration) func(*run) {
	return func(r *run) {
		r.Header.Simulated = false
		r.Kill(4, killTime)
		r.Remove(matchPeriod(4, lossStart, model.Never), matchMarks(2, targetIndex))
		r.Edit(matchMarks(1, targetIndex), func(record *record) { record.Excluded = nil })
	}
}

func TestLostRecordsOfKilledController(t *testing.T) {
	killAfterMark := killWithLoss(getTime(targetIndex, 50*ms), getTime(targetIndex, 200*ms))
	runTestCases(t, PromiseKnowledge, []testCase{
		{"decision lost, killed before the mark", killWithLoss(getTime(targetIndex, 50*ms), getTime(targetIndex, 120*ms)), ""},
		{"decision lost, killed after the mark", killAfterMark, ""},
		{"the simulator loses no record", func(r *run) {
			killAfterMark(r)
			r.Header.Simulated = true
		}, "controller 4"},
		{"a later record proves the absence", func(r *run) {
			killAfterMark(r)
			r.Add(record{Kind: history.KindFenced, Controller: 4, At: getTime(targetIndex, 190*ms)})
		}, "controller 4"},
		{"killed before the slot began", killWithLoss(getTime(targetIndex-1, 100*ms), getTime(targetIndex-1, 210*ms)), "controller 4, not counted out"},
		{"a running controller stays silent", func(r *run) {
			r.Header.Simulated = false
			r.Remove(matchPeriod(4, getTime(targetIndex, 50*ms), model.Never))
		}, "controller 4"},
	})
	if result := checkAlteredRun(killAfterMark); result.Coverage.Unverifiable == 0 {
		t.Fatal("unverifiable=0, expected the mark that rests on the lost record")
	}
}

func TestLostProposalOfKilledController(t *testing.T) {
	loseProposal := func(killTime time.Duration) func(*run) {
		return func(r *run) {
			r.Header.Simulated = false
			r.Remove(matchPeriod(winnerID, getTime(targetIndex-1, 200*ms), model.Never), func(record *record) bool { return record.At > getTime(targetIndex, 100*ms) })
			r.AddFault(history.FaultKill, winnerID, killTime, model.Never)
		}
	}
	runTestCases(t, PromiseValidity, []testCase{
		{"killed after the cut-off", loseProposal(getTime(targetIndex, 5*ms)), ""},
		{"a running proposer has later records", func(r *run) {
			r.Header.Simulated = false
			r.Remove(matchRecords(history.KindProposed, targetIndex, winnerID))
		}, "made no such proposal"},
	})
}

func TestLostLinkRecordLeavesLowerBound(t *testing.T) {
	loseTraffic := func(r *run) {
		r.Header.Simulated = false
		r.Remove(matchRecords(history.KindTraffic, targetIndex, 4))
	}
	runTestCases(t, PromiseCost, []testCase{
		{"counts above the recorded sum", loseTraffic, ""},
		{"counts below the recorded sum", func(r *run) {
			loseTraffic(r)
			r.Edit(matchRecords(history.KindCounts, targetIndex), func(record *record) { record.Counts.Datagrams = 20 })
		}, "reported 20 datagrams"},
	})
}

func TestRecordsAfterReorderWindow(t *testing.T) {
	for _, test := range []struct {
		name           string
		alter          func(*run)
		violationCount int64
	}{{"decided before the marks", func(*run) {}, 0}, {"decided after the marks", delayDecision, 1}} {
		altered := historytest.NewRun(controllerCount, maxFaults, slotCount)
		altered.Header.Simulated = false
		test.alter(altered)
		// Controller 4 delivers the records of 300 ms only at their end.
		end := getTime(targetIndex, 350*ms)
		isDelayed := matchPeriod(4, getTime(targetIndex, 50*ms), end)
		getDelivery := func(record record) time.Duration {
			if isDelayed(&record) {
				return end
			}
			return record.At
		}
		records := altered.GetSorted()
		slices.SortStableFunc(records, func(a, b record) int { return cmp.Compare(getDelivery(a), getDelivery(b)) })
		if result := checkRecords(&altered.Header, records); result.ViolationCount != test.violationCount || result.Coverage.LateRecords == 0 {
			t.Errorf("%s: violations=%v late=%d, expected %d and some", test.name, result.Violations, result.Coverage.LateRecords, test.violationCount)
		}
	}
}

func TestClockToleranceBetweenHosts(t *testing.T) {
	decideAfterMark := func(tolerance time.Duration) func(*run) {
		return func(r *run) {
			r.Header.Simulated, r.Header.ClockTolerance = false, tolerance
			r.SetTime(matchRecords(history.KindDecided, targetIndex, 4), getTime(targetIndex, historytest.Depth1Offset+3*ms))
			r.SetTime(matchMarks(1, targetIndex, 4), getTime(targetIndex, 200*ms))
		}
	}
	runTestCases(t, PromiseKnowledge, []testCase{
		{"within the tolerance", decideAfterMark(4 * ms), ""},
		{"beyond the tolerance", decideAfterMark(2 * ms), "controller 4"},
	})
}
