package report

import (
	"math"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// delaySubject makes the subject decide the target slot at 280 ms and apply it at 300 ms, 50 ms after the others.
func delaySubject(r *run) {
	r.SetTime(matchRecords(history.KindDecided, targetIndex, subjectID), getTime(targetIndex, 280*ms))
	r.SetTime(matchRecords(history.KindApplied, targetIndex, subjectID), getTime(targetIndex, 300*ms))
	r.SetTime(matchRecords(history.KindOutputCurrent, targetIndex, subjectID), getTime(targetIndex, 300*ms))
}

func TestUninformedChanges(t *testing.T) {
	for _, test := range []struct {
		name     string
		alter    func(*run)
		expected int64
	}{
		{"decided after the first application", func(*run) {}, 1},
		{"decided late, but before it", func(r *run) {
			r.SetTime(matchRecords(history.KindDecided, targetIndex, subjectID), getTime(targetIndex, 249*ms))
		}, 0},
		{"applied before the slot's end", func(r *run) {
			r.SetTime(matchRecords(history.KindDecided, targetIndex, subjectID), getTime(targetIndex, 220*ms))
			r.SetTime(matchRecords(history.KindApplied, targetIndex, 0), getTime(targetIndex, 200*ms))
		}, 1},
		{"first applied with the next slot", func(r *run) {
			r.Remove(matchRecords(history.KindApplied, targetIndex))
			r.Remove(matchRecords(history.KindDecided, targetIndex, subjectID), matchRecords(history.KindDecided, targetIndex+1, subjectID))
		}, 2},
		{"has decided a later slot", func(r *run) {
			r.Remove(matchRecords(history.KindDecided, targetIndex, subjectID))
			r.SetTime(matchRecords(history.KindApplied, targetIndex), getTime(targetIndex, 400*ms))
		}, 0},
		{"unhealthy", func(r *run) {
			r.AddFault(history.FaultPause, subjectID, getTime(targetIndex, 10*ms), getTime(targetIndex, 280*ms))
		}, 0},
		{"hit by a fault only afterwards", func(r *run) {
			r.AddFault(history.FaultPause, subjectID, getTime(targetIndex, 260*ms), getTime(targetIndex, 280*ms))
		}, 1},
		{"unchanged output", func(r *run) {
			previous := historytest.GetProposal(targetIndex-1, controllerCount-1).Kilowatts
			for _, index := range []int{targetIndex - 1, targetIndex} {
				r.Edit(matchRecords(history.KindDecided, index), func(record *record) { record.Decision.OutputKilowatts = previous })
			}
		}, 0},
	} {
		summary := measureAlteredRun(t, func(r *run) {
			delaySubject(r)
			test.alter(r)
		})
		testutil.RequireEqual(t, test.name+": uninformed_changes", summary.UninformedChanges, test.expected)
		testutil.RequireEqual(t, test.name+": undisturbed is absent", summary.Undisturbed == nil, true)
	}
}

func TestOnlyOwnStallBeforeTheActionDisturbs(t *testing.T) {
	const pairCount = controllerCount * slotCount
	for _, test := range []struct {
		name       string
		id         model.NodeID
		start, end time.Duration
		// disturbedCount counts the slots from which the stall removes its controller.
		disturbedCount   int
		isSubjectCounted bool
	}{
		{"within the slot", subjectID, 50 * ms, 80 * ms, 1, false},
		{"after the slot's end, before the action", subjectID, 255 * ms, 279 * ms, 2, false},
		{"into the slot", subjectID, -20 * ms, 10 * ms, 2, false},
		{"before the slot", subjectID, -50 * ms, -10 * ms, 1, true},
		{"after the action", subjectID, 301 * ms, 330 * ms, 1, true},
		{"at another controller", 0, 50 * ms, 80 * ms, 1, true},
	} {
		// The simulator records a stall at its start, and a real host at its end.
		for _, recordedAt := range []time.Duration{test.start, test.end} {
			summary := measureAlteredRun(t, func(r *run) {
				r.Header.HasHostStalls = true
				delaySubject(r)
				if test.start < 0 && test.end > 0 {
					r.SetTime(matchRecords(history.KindApplied, targetIndex-1), getTime(targetIndex, 11*ms))
				}
				stall := history.NewHostStallRecord(test.id, getTime(targetIndex, test.end), test.end-test.start)
				stall.At = getTime(targetIndex, recordedAt)
				r.Add(stall)
			})
			undisturbedCount := float64(pairCount - test.disturbedCount)
			expected := Undisturbed{ControllerFraction: undisturbedCount / pairCount, OnTimeFraction: 1}
			expectedMax := Milliseconds(250)
			if test.start < 0 && test.end > 0 {
				expectedMax = 261
			}
			if test.isSubjectCounted {
				expectedMax, expected.MismatchMsPerChange, expected.UninformedChanges = 300, 50.0/slotCount, 1
				expected.OnTimeFraction = (undisturbedCount - 1) / undisturbedCount
			}
			actual := *summary.Undisturbed
			testutil.RequireEqual(t, test.name+": action_ms.max", actual.ActionMs.Max, expectedMax)
			testutil.RequireEqual(t, test.name+": shed_ms.max", actual.ShedMs.Max, expectedMax)
			expected.ActionMs, expected.ShedMs, expected.ValidFraction = actual.ActionMs, actual.ShedMs, actual.ValidFraction
			testutil.RequireEqual(t, test.name+": undisturbed", actual, expected)
			testutil.RequireEqual(t, test.name+": action_ms.max of all", summary.ActionMs.Max, Milliseconds(300))
		}
	}
}

func TestUndisturbedValidTimeOmitsStalledSlots(t *testing.T) {
	// The subject is invalid for the first 50 ms of the slot after the target.
	for stallIndex, invalidMs := range map[int]float64{2: 50, targetIndex + 1: 0} {
		summary := measureAlteredRun(t, func(r *run) {
			r.Header.HasHostStalls = true
			delaySubject(r)
			stall := history.NewHostStallRecord(subjectID, getTime(stallIndex, 130*ms), 30*ms)
			stall.At = stall.Until
			r.Add(stall)
		})
		expected := 1 - invalidMs/((controllerCount*slotCount-1)*250)
		if actual := summary.Undisturbed.ValidFraction; math.Abs(actual-expected) > 1e-9 {
			t.Errorf("stallIndex=%d: valid_fraction=%v, expected %v", stallIndex, actual, expected)
		}
	}
}

func TestUndisturbedControllerThatNeverActsIsInfinitelyLate(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		r.Header.HasHostStalls = true
		r.Remove(historytest.MatchPeriod(subjectID, getTime(targetIndex, 0), model.Never))
	})
	undisturbed := summary.Undisturbed
	testutil.RequireEqual(t, "action_ms.max", undisturbed.ActionMs.Max, never)
	testutil.RequireEqual(t, "shed_ms.max", undisturbed.ShedMs.Max, never)
	testutil.RequireEqual(t, "mismatch_ms_per_change", undisturbed.MismatchMsPerChange, never)
}
