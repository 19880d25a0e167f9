package report

import (
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func requireVerdictLine(t *testing.T, summary *Summary, expected string) {
	t.Helper()
	var text strings.Builder
	testutil.RequireNoError(t, summary.WriteText(&text))
	if !strings.Contains(text.String(), expected) {
		t.Errorf("text=%s, expected it to contain %q", &text, expected)
	}
}

// killAllControllers ends every controller at the start of the target slot.
func killAllControllers(r *run) {
	for id := range model.NodeID(controllerCount) {
		r.Remove(historytest.MatchPeriod(id, getTime(targetIndex, 0), model.Never))
		r.AddFault(history.FaultKill, id, getTime(targetIndex, ms), model.Never)
	}
	r.Add(record{Kind: history.KindStealTime, At: getTime(slotCount+1, 0)})
}

func TestSlotWithoutHealthyControllerIsMiss(t *testing.T) {
	summary := measureAlteredRun(t, killAllControllers)
	testutil.RequireEqual(t, "fractions", []float64{summary.OnTimeFraction, summary.KnownFraction, summary.AppliedFraction}, []float64{0.5, 0.5, 0.5})
	testutil.RequireEqual(t, "counts", []int64{summary.SlotsWithoutProposal, summary.SlotsWithoutHealthyController, summary.LongestMissRun}, []int64{0, 10, 10})
	testutil.RequireEqual(t, "decision_ms.p999", summary.DecisionMs.P999, never)
	requireVerdictLine(t, summary, "Target of 99.9% missed: 10 of 20 slots missed 150 ms, 10 of them without a healthy controller")
}

func TestRunThatNeverHadHealthyControllerHasFiniteFractions(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		for id := range model.NodeID(controllerCount) {
			r.AddFault(history.FaultIsolate, id, getTime(-1, 0), model.Never)
		}
	})
	testutil.RequireEqual(t, "fractions", []float64{summary.OnTimeFraction, summary.ValidFraction, summary.HighestFraction}, []float64{0, 0, 0})
}

func TestInterruptedRunIsIncomplete(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		r.Records = slices.DeleteFunc(r.Records, func(record record) bool { return record.At > getTime(targetIndex, 0) })
	})
	testutil.RequireEqual(t, "verdict", summary.Verdict, VerdictIncomplete)
	requireVerdictLine(t, summary, "Incomplete run: it ended after 10 of 20 planned slots")
}

func TestUndecidedSlotWithoutProposalCountsInVerdict(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		r.Remove(func(record *record) bool { return record.Slot == historytest.FirstSlot+targetIndex })
	})
	testutil.RequireEqual(t, "on_time_fraction", summary.OnTimeFraction, 1.0)
	testutil.RequireEqual(t, "late_slots_without_proposal", summary.LateSlotsWithoutProposal, int64(1))
}

func TestVerdictBoundaries(t *testing.T) {
	// 2,995, 4,742 and 6,294 are the tabulated sample sizes for 99.9% reliability at 95% confidence with 0, 1 and 2 failures.
	for _, test := range []struct {
		summary  Summary
		expected Verdict
	}{
		{Summary{}, VerdictInconclusive},
		{Summary{Slots: 2994}, VerdictInconclusive},
		{Summary{Slots: 2995}, VerdictMet},
		{Summary{Slots: 2995, SlotsWithoutProposal: 1}, VerdictInconclusive},
		{Summary{Slots: 999, MissedSlots: 1}, VerdictMissed},
		{Summary{Slots: 1000, MissedSlots: 1}, VerdictInconclusive},
		{Summary{Slots: 4741, MissedSlots: 1}, VerdictInconclusive},
		{Summary{Slots: 4742, MissedSlots: 1}, VerdictMet},
		{Summary{Slots: 6293, MissedSlots: 2}, VerdictInconclusive},
		{Summary{Slots: 6294, MissedSlots: 2}, VerdictMet},
		{Summary{Slots: 2_000_000, MissedSlots: 1990}, VerdictInconclusive},
		{Summary{Slots: 2_000_000, MissedSlots: 1900}, VerdictMet},
		{Summary{Slots: 5000, SlotsWithoutProposal: 100, LateSlotsWithoutProposal: 100}, VerdictMissed},
		{Summary{Slots: 5000, PlannedSlots: 5001}, VerdictIncomplete},
		{Summary{Slots: 5000, PlannedSlots: 5001, Result: check.Result{ViolationCount: 1}}, VerdictViolated},
	} {
		if test.summary.setVerdict(); test.summary.Verdict != test.expected {
			t.Errorf("slots=%d missed=%d: verdict=%s, expected %s", test.summary.Slots, test.summary.MissedSlots, test.summary.Verdict, test.expected)
		}
	}
}
