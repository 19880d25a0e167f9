package report

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/migration/labhistory"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestActionCoversChangesUntilTheLastHealthyController(t *testing.T) {
	skipTarget := func(r *run) { r.Remove(matchRecords(history.KindApplied, targetIndex, subjectID)) }
	for _, test := range []struct {
		name            string
		alter           func(*run)
		expectedMax     Milliseconds
		expectedChanges int64
	}{
		{"late", func(r *run) {
			r.SetTime(matchRecords(history.KindApplied, targetIndex, subjectID), getTime(targetIndex, 310*ms))
		}, 310, slotCount},
		{"a later slot counts", skipTarget, 500, slotCount},
		{"a slot after the measurement counts", func(r *run) { r.Remove(matchRecords(history.KindApplied, slotCount-1, subjectID)) }, 500, slotCount},
		{"a controller with a fault does not count", func(r *run) {
			skipTarget(r)
			r.AddFault(history.FaultPause, subjectID, getTime(targetIndex, 300*ms), getTime(targetIndex, 310*ms))
		}, 250, slotCount},
		{"a slot without a change does not count", func(r *run) {
			skipTarget(r)
			previous := historytest.GetProposal(targetIndex-1, controllerCount-1).Kilowatts
			r.Edit(matchRecords(history.KindDecided, targetIndex), func(record *record) { record.Decision.OutputKilowatts = previous })
		}, 250, slotCount - 1},
		{"never applied", func(r *run) {
			r.Remove(func(record *record) bool {
				return record.Kind == history.KindApplied && record.Controller == subjectID && record.At > getTime(targetIndex, 0)
			})
		}, never, slotCount},
	} {
		summary := measureAlteredRun(t, test.alter)
		testutil.RequireEqual(t, test.name+": action_ms.max", summary.ActionMs.Max, test.expectedMax)
		testutil.RequireEqual(t, test.name+": output_changes", summary.OutputChanges, test.expectedChanges)
	}
}

func TestCountedFraction(t *testing.T) {
	leaveOutSubject := func(r *run) {
		r.Edit(matchRecords(history.KindCounts, targetIndex), func(record *record) {
			record.Counts, record.Excluded = model.Counts{Datagrams: 16, Bytes: 960}, []model.NodeID{subjectID}
		})
	}
	pauseSubject := func(slotIndex int) func(*run) {
		return func(r *run) {
			leaveOutSubject(r)
			r.AddFault(history.FaultPause, subjectID, getTime(slotIndex, 10*ms), getTime(slotIndex, 20*ms))
		}
	}
	for _, test := range []struct {
		name     string
		alter    func(*run)
		expected [2]float64
	}{
		{"no total", func(r *run) { r.Remove(matchRecords(history.KindCounts, targetIndex)) }, [2]float64{0.95, 0.95}},
		{"wrong total", func(r *run) {
			r.Edit(matchRecords(history.KindCounts, targetIndex), func(record *record) { record.Counts.Bytes++ })
		}, [2]float64{0.95, 0.95}},
		{"healthy controller uncounted", leaveOutSubject, [2]float64{0.95, 0.95}},
		{"unhealthy controller uncounted", pauseSubject(targetIndex), [2]float64{1, 1}},
		{"fault before the total", pauseSubject(targetIndex + 1), [2]float64{0.95, 1}},
		{"fault after the total", pauseSubject(targetIndex + 2), [2]float64{0.95, 0.95}},
		{"improved later", func(r *run) {
			leaveOutSubject(r)
			r.Add(record{Kind: history.KindCounts, At: getTime(targetIndex+5, 0), Slot: historytest.FirstSlot + targetIndex, Counts: model.Counts{Datagrams: 20, Bytes: 1200, Complete: true}})
		}, [2]float64{1, 1}},
	} {
		summary := measureAlteredRun(t, test.alter)
		testutil.RequireEqual(t, test.name, [2]float64{summary.CountedFraction, summary.CountedSurvivorsFraction}, test.expected)
	}
}

func TestLinkClassesHaveTheirOwnResultsAndBudgets(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		profiles := slices.Repeat([]linkmodel.Profile{{Link: model.GetReferenceLink()}}, controllerCount)
		profiles[subjectID] = linkmodel.Profile{Link: model.Link{RateKbitPerSecond: 64, BudgetPerSlot: 4, OverheadBytes: 10}, Burst: 20 * ms}
		r.Header.Links = history.NewLinkClasses(profiles)
		r.SetTime(matchRecords(history.KindDecided, targetIndex, subjectID), getTime(targetIndex, 160*ms))
		r.Remove(matchRecords(history.KindOutputCurrent, 3, subjectID))
		r.Add(record{Kind: history.KindLinkChanged, Controller: subjectID, At: getTime(slotCount-2, 10*ms), Link: history.LinkLimits{BudgetPerSlot: 3}})
	})
	testutil.RequireEqual(t, "link_classes[1:]", summary.LinkClasses[1:], []LinkClass{{
		RateKbitPerSecond: 64, BudgetPerSlot: 4, OverheadBytes: 10, BurstMs: 20,
		Controllers: 1, OnTimeFraction: 0.95, DecisionMs: Percentiles{80.02, 160, 160, 160}, ValidFraction: 0.95, BytesPerSlot: 560,
	}})
	if reference := summary.LinkClasses[0]; reference.Controllers != 4 || reference.OnTimeFraction != 1 || reference.ValidFraction != 1 || reference.DecisionMs.Max != 80.04 {
		t.Errorf("reference class=%+v, expected 4 controllers that are always on time and valid", reference)
	}
	testutil.RequireEqual(t, "over_budget_slots", summary.OverBudgetSlots, int64(2))
}

// Each fixture is a simulation by the last release that wrote its format: 7 controllers, one of which restarts.
// From format 3 on they also have standing requests and a release. In format 5, the output rises during an outage.
func TestOldHistoryFormatsGiveTheirOriginalResults(t *testing.T) {
	for format, unverifiableCount := range map[string]int64{"format2": 0, "format3": 0, "format4": 0, "format5": 1, "format6": 0} {
		t.Run(format, func(t *testing.T) { compareWithOriginalResults(t, "testdata/"+format, unverifiableCount) })
	}
}

func compareWithOriginalResults(t *testing.T, directory string, unverifiableOutputCount int64) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var expected Summary
	content, err := os.ReadFile(directory + "/summary.json")
	requireNoError(err)
	requireNoError(json.Unmarshal(content, &expected))
	expected.Coverage.Unverifiable += unverifiableOutputCount
	file, err := os.Open(directory + "/history.bin")
	requireNoError(err)
	defer func() { _ = file.Close() }()
	reader, err := labhistory.NewReader(file, file.Name())
	requireNoError(err)
	merger, err := history.NewMerger([]*history.Reader{reader}, 0)
	requireNoError(err)
	actual, err := ReplayHistory(merger, "")
	requireNoError(err)
	listResults := func(s *Summary) []any {
		// These releases derived other bounds of the output, or none.
		s.Coverage.OutputSlots, s.Coverage.ExactOutputSlots, s.Coverage.HeldSlots = 0, 0, 0
		// The original summaries have only these two.
		mismatch := []Milliseconds{s.OutputMismatchMs.Total, s.OutputMismatchMs.Longest}
		return []any{s.Slots, s.Result, s.DecisionMs, s.KnownMs, s.AppliedFraction, s.ValidFraction, mismatch, s.BytesPerSlot, s.CallsPerSlot, s.Recovery}
	}
	testutil.RequireEqual(t, "results", listResults(actual), listResults(&expected))
}

func TestOffersAreNotGossipCalls(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		r.Edit(func(record *record) bool { return record.Kind == history.KindTraffic }, func(record *record) { record.Traffic.SentOffers = 1 })
	})
	testutil.RequireEqual(t, "calls, offers and gossip calls", []MeanAndMax{summary.CallsPerSlot, summary.OffersPerSlot, summary.GossipCallsPerSlot}, []MeanAndMax{{15, 15}, {5, 5}, {10, 10}})
}
