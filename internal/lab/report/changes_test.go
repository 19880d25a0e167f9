package report

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestChangeIsInForceWithItsLastHealthyController(t *testing.T) {
	const leadMs = 250 * historytest.RequestLeadSlots
	isSubjectChange := matchRecords(history.KindConfigurationChanged, targetIndex, subjectID)
	for name, test := range map[string]struct {
		alter    func(*run)
		expected Milliseconds
	}{
		"all at once":      {func(*run) {}, leadMs + 80.04},
		"one is late":      {func(r *run) { r.SetTime(isSubjectChange, getTime(targetIndex, 200*ms)) }, leadMs + 200},
		"one only applies": {func(r *run) { r.Remove(isSubjectChange) }, leadMs + 250},
		"one never": {func(r *run) {
			r.Remove(isSubjectChange, historytest.MatchPeriod(subjectID, getTime(targetIndex, 0), model.Never))
		}, never},
		"one is cut off": {func(r *run) {
			r.Remove(isSubjectChange)
			r.AddFault(history.FaultIsolate, subjectID, getTime(targetIndex, 0), model.Never)
		}, leadMs + 80.04},
	} {
		change := measureAlteredRun(t, func(r *run) {
			r.ChangeConfiguration(targetIndex, func(*model.Cluster) {})
			test.alter(r)
		}).Changes[0]
		testutil.RequireEqual(t, name, []any{change.Attempts, change.Epoch, change.StartSlot, change.InForceMs}, []any{1, uint32(2), int64(targetIndex), test.expected})
	}
}

func TestSlotsAreMeasuredByTheMembersAndTheDepthOfTheirEpoch(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		r.ChangeConfiguration(targetIndex, func(next *model.Cluster) { next.Depth, next.Removed = 1, []model.NodeID{subjectID} })
		r.Remove(func(mark *record) bool { return mark.Depth == 2 && mark.At > getTime(targetIndex, 0) })
	})
	testutil.RequireEqual(t, "violations", summary.ViolationCount, 0)
	testutil.RequireEqual(t, "fractions", []float64{summary.OnTimeFraction, summary.KnownFraction, summary.AppliedFraction, summary.CountedFraction}, []float64{1, 1, 1, 1})
}
