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

const (
	controllerCount = 5
	slotCount       = 20
	// targetIndex is the measured slot that tests alter, and subjectID the controller.
	targetIndex = 10
	subjectID   = model.NodeID(2)
	ms          = time.Millisecond
)

type (
	run    = historytest.Run
	record = history.Record
)

var (
	getTime      = historytest.GetTime
	matchRecords = historytest.Match
	matchMarks   = historytest.MatchMarks
)

func recordRun(t testing.TB, options Options, records []record) *Summary {
	t.Helper()
	recorder, err := NewRecorder(options)
	if err != nil {
		t.Fatal(err)
	}
	recorder.Add(records...)
	summary, err := recorder.Close(history.Resources{})
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

func measureAlteredRun(t *testing.T, alter func(*run)) *Summary {
	altered := historytest.NewRun(controllerCount, 1, slotCount)
	alter(altered)
	return recordRun(t, Options{Header: altered.Header}, altered.GetSorted())
}

func TestRunWithoutFaults(t *testing.T) {
	summary := measureAlteredRun(t, func(*run) {})
	getUniform := func(value Milliseconds) Percentiles { return Percentiles{value, value, value, value} }
	testutil.RequireEqual(t, "summary", *summary, Summary{
		Name: "synthetic", Simulated: true, Controllers: controllerCount, FirstSlot: historytest.FirstSlot, Slots: slotCount, Result: summary.Result,
		ShedMs: getUniform(250), RequestRises: slotCount, GossipCallsPerSlot: summary.CallsPerSlot,
		Verdict: VerdictInconclusive, PlannedSlots: slotCount, RequiredSlots: 2995,
		OnTimeFraction: 1, KnownFraction: 1, AppliedFraction: 1, ValidFraction: 1, HighestFraction: 1, RoundsMax: 2, HopsMax: 5,
		DecisionMs: getUniform(80.04), KnownMs: map[string]Percentiles{"1": getUniform(170.04), "2": getUniform(420.04)},
		DatagramsPerSlot: MeanAndMax{20, 20}, BytesPerSlot: MeanAndMax{1200, 1200}, CallsPerSlot: MeanAndMax{15, 15}, BusiestLinkDatagrams: 4,
		ActionMs: getUniform(250), OutputChanges: slotCount, CountedFraction: 1, CountedSurvivorsFraction: 1,
		LinkClasses: []LinkClass{{
			RateKbitPerSecond: 1000, DelayMs: 5, JitterMs: 2, LossPercent: 0.1, BudgetPerSlot: 128,
			Controllers: controllerCount, OnTimeFraction: 1, DecisionMs: getUniform(80.04), ValidFraction: 1, BytesPerSlot: 480,
		}},
	})
}

func TestHealthComesFromTheFaultSchedule(t *testing.T) {
	// The subject decides the target slot at 400 ms.
	for _, test := range []struct {
		name        string
		fault       history.Fault
		start, end  time.Duration
		missedSlots int64
		maxLatency  Milliseconds
	}{
		{"slow disk", history.FaultDisk, 0, 500 * ms, 1, 400},
		{"lossy link", history.FaultLink, 0, 500 * ms, 1, 400},
		{"ended one second before", history.FaultPause, -1300 * ms, -1000 * ms, 1, 400},
		{"ended within the second before", history.FaultPause, -1300 * ms, -999 * ms, 0, 80.04},
		{"cut off at the last moment of the slot", history.FaultIsolate, 249 * ms, 260 * ms, 0, 80.04},
		{"clock step during the slot", history.FaultClock, 10 * ms, 20 * ms, 0, 80.04},
		{"hit after the slot's end, undecided", history.FaultPause, 250 * ms, 390 * ms, 1, 80.04},
		{"hit after deciding", history.FaultPause, 401 * ms, 410 * ms, 1, 400},
	} {
		t.Run(test.name, func(t *testing.T) {
			summary := measureAlteredRun(t, func(r *run) {
				r.SetTime(matchRecords(history.KindDecided, targetIndex, subjectID), getTime(targetIndex, 400*ms))
				r.AddFault(test.fault, subjectID, getTime(targetIndex, test.start), getTime(targetIndex, test.end))
			})
			testutil.RequireEqual(t, "missed_slots", summary.MissedSlots, test.missedSlots)
			testutil.RequireEqual(t, "decision_ms.max", summary.DecisionMs.Max, test.maxLatency)
		})
	}
}

func TestUnexpectedExitCountsAsMiss(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		r.Remove(historytest.MatchPeriod(subjectID, getTime(targetIndex, 0), model.Never))
		r.Add(record{Kind: history.KindExited, Controller: subjectID, At: getTime(targetIndex, 0)})
	})
	testutil.RequireEqual(t, "on_time_fraction", summary.OnTimeFraction, 0.5)
	testutil.RequireEqual(t, "longest_miss_run", summary.LongestMissRun, int64(slotCount-targetIndex))
	testutil.RequireEqual(t, "decision_ms", summary.DecisionMs, Percentiles{80.04, never, never, never})
	testutil.RequireEqual(t, "unexpected_exits", summary.UnexpectedExits, int64(1))
}

func TestDeadlineIsInclusive(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		r.SetTime(matchRecords(history.KindDecided, targetIndex, subjectID), getTime(targetIndex, 150*ms))
		r.SetTime(matchRecords(history.KindDecided, targetIndex+1, subjectID), getTime(targetIndex+1, 150*ms+history.Resolution))
	})
	testutil.RequireEqual(t, "missed_slots", summary.MissedSlots, int64(1))
}

func TestDecisionAfterLongOutageCounts(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		r.SetTime(matchRecords(history.KindDecided, targetIndex, subjectID), getTime(targetIndex, time.Hour))
	})
	testutil.RequireEqual(t, "decision_ms.max", summary.DecisionMs.Max, convertDuration(time.Hour))
}

func TestSlotsWithoutHealthyProposalAreOmittedFromFractions(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		for index := targetIndex; index < targetIndex+3; index++ {
			r.Edit(matchRecords(history.KindDecided, index), func(record *record) { record.Decision.Proposal = model.Proposal{} })
		}
		r.Remove(matchRecords(history.KindProposed, targetIndex+1, 0, 1, 3, 4))
		r.AddFault(history.FaultPause, subjectID, getTime(targetIndex+1, 240*ms), getTime(targetIndex+1, 245*ms))
	})
	testutil.RequireEqual(t, "slots_without_proposal", summary.SlotsWithoutProposal, int64(1))
	testutil.RequireEqual(t, "on_time_fraction", summary.OnTimeFraction, 17.0/19)
	testutil.RequireEqual(t, "highest_fraction", summary.HighestFraction, 17.0/19)
	testutil.RequireEqual(t, "longest_miss_run", summary.LongestMissRun, int64(2))
}

func TestLateAndMissingMarks(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		r.SetTime(matchMarks(1, 2, subjectID), getTime(2, 251*ms))
		r.Remove(matchRecords(history.KindApplied, 4, subjectID), matchMarks(2, 6, subjectID))
		// A controller with a fault before its mark does not count.
		r.Remove(matchMarks(2, targetIndex, subjectID))
		r.AddFault(history.FaultPause, subjectID, getTime(targetIndex, 400*ms), getTime(targetIndex, 410*ms))
		r.SetTime(matchMarks(2, 6, 0), getTime(6, 900*ms))
		r.Remove(matchMarks(2, 15, 0))
	})
	testutil.RequireEqual(t, "applied_fraction", summary.AppliedFraction, 0.9)
	testutil.RequireEqual(t, "known_fraction", summary.KnownFraction, 0.95)
	testutil.RequireEqual(t, "known_ms.1.max", summary.KnownMs["1"].Max, Milliseconds(251))
	testutil.RequireEqual(t, "known_ms.2.max", summary.KnownMs["2"].Max, never)
}

func TestActionMarkIsDepth1AndCountsNobodyOut(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) { r.ReplaceWithActionMarks(targetIndex, 1) })
	testutil.RequireEqual(t, "known_ms.1.max", summary.KnownMs["1"].Max, Milliseconds(170.04))
	testutil.RequireEqual(t, "known_ms.2.max", summary.KnownMs["2"].Max, Milliseconds(420.04))
	testutil.RequireEqual(t, "applied_fraction", summary.AppliedFraction, 1.0)
	testutil.RequireEqual(t, "healthy_excluded_slots", summary.HealthyExcludedSlots, int64(0))
}

func TestAppliedRequiresTheSlotsOwnBoundary(t *testing.T) {
	for _, test := range []struct {
		delay, clockTolerance time.Duration
		expected              float64
	}{
		{5 * ms, 0, 1}, {5*ms + history.Resolution, 0, 0.95}, {7 * ms, 2 * ms, 1}, {8 * ms, 2 * ms, 0.95}, {model.SlotDuration, 0, 0.95},
	} {
		summary := measureAlteredRun(t, func(r *run) {
			r.Header.ClockTolerance = test.clockTolerance
			r.SetTime(matchRecords(history.KindApplied, targetIndex, subjectID), getTime(targetIndex+1, test.delay))
		})
		if summary.AppliedFraction != test.expected {
			t.Errorf("delay=%v clockTolerance=%v: applied_fraction=%v, expected %v", test.delay, test.clockTolerance, summary.AppliedFraction, test.expected)
		}
	}
}

func TestOutputValidityAndMismatch(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		// The subject skips one slot, applies the next 50 ms late, and later is 20 ms late.
		for _, kind := range []history.Kind{history.KindApplied, history.KindOutputCurrent} {
			r.Remove(matchRecords(kind, 2, subjectID))
			r.SetTime(matchRecords(kind, 3, subjectID), getTime(4, 50*ms))
			r.SetTime(matchRecords(kind, targetIndex, subjectID), getTime(targetIndex+1, 20*ms))
		}
		// Its lease lapses for 180 ms.
		r.Remove(matchRecords(history.KindLease, 15, subjectID))
	})
	testutil.RequireEqual(t, "output_mismatch_ms", summary.OutputMismatchMs, Mismatch{Total: 320, Longest: 300, LongestAtEquipment: 300, LongestWithOutput: 300})
	if expected := 1 - (320+180.02)/(controllerCount*slotCount*250); math.Abs(summary.ValidFraction-expected) > 1e-9 {
		t.Errorf("valid_fraction=%v, expected %v", summary.ValidFraction, expected)
	}
}

func TestDipNeedsStandingProposal(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		for _, index := range []int{targetIndex, targetIndex + 1, targetIndex + 2} {
			r.Edit(matchRecords(history.KindProposed, index, subjectID), func(record *record) { record.Decision.Kilowatts = 1_000_000 })
		}
	})
	testutil.RequireEqual(t, "highest_fraction", summary.HighestFraction, 0.85)
	testutil.RequireEqual(t, "setpoint_dips", summary.SetpointDips, int64(2))
}

func TestHealthyExcludedSlots(t *testing.T) {
	for _, test := range []struct {
		name       string
		start, end time.Duration
		expected   int64
	}{
		{"pause of 300 ms", 0, 300 * ms, 1},
		{"longer pause", 0, 301 * ms, 0},
		{"ended 2 s before", -3000 * ms, -2000 * ms, 1},
		{"ended less than 2 s before", -3000 * ms, -1999 * ms, 0},
		{"began after the mark", 500 * ms, 1500 * ms, 1},
	} {
		summary := measureAlteredRun(t, func(r *run) {
			r.Edit(matchRecords(history.KindKnown, targetIndex), func(record *record) { record.Excluded = []model.NodeID{subjectID} })
			r.AddFault(history.FaultPause, subjectID, getTime(targetIndex, test.start), getTime(targetIndex, test.end))
		})
		testutil.RequireEqual(t, test.name+": healthy_excluded_slots", summary.HealthyExcludedSlots, test.expected)
	}
}

func TestRecoveryTimes(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		restart := getTime(targetIndex, 100*ms)
		r.Remove(historytest.MatchPeriod(0, getTime(5, 0), getTime(targetIndex+2, 0)), matchRecords(history.KindLease, targetIndex+2, 0))
		r.AddFault(history.FaultKill, 0, getTime(5, 0), restart)
		r.Add(record{Kind: history.KindDecided, At: restart + ms, Slot: historytest.FirstSlot + 6})
		r.Remove(matchRecords(history.KindKnown, targetIndex+1, subjectID))
	})
	testutil.RequireEqual(t, "recovery", summary.Recovery, Recovery{Restarts: 1, RestartToDecision: 480, RestartToLive: 730, RepairToService: 570.04})
}

func TestBusiestLinkCoversBothDirections(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		r.Edit(matchRecords(history.KindTraffic, targetIndex, subjectID), func(record *record) { record.Traffic.IngressDatagrams = 130 })
	})
	testutil.RequireEqual(t, "busiest_link_datagrams", summary.BusiestLinkDatagrams, int64(130))
	testutil.RequireEqual(t, "over_budget_slots", summary.OverBudgetSlots, int64(1))
}
