package report

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The output is 10 MW from slot 2 to slot 13. Its first slot opens 6 MW, and a later one 7 MW, which never close.
func TestFeederStepsMeasureTheTrueLoad(t *testing.T) {
	r := historytest.NewRun(controllerCount, 1, slotCount)
	r.Header.Cluster.Policy.Feeders = model.FeederTable{{Priority: 1, NominalKilowatts: 1}, {Point: 1, Priority: 1, NominalKilowatts: 1}}
	r.Edit(func(applied *record) bool { return applied.Kind == history.KindApplied }, func(applied *record) {
		applied.Decision.OutputKilowatts = 0
		if index := applied.Slot - historytest.FirstSlot; index >= 2 && index < 14 {
			applied.Decision.OutputKilowatts = 10_000
		}
	})
	operateBreaker := func(slotIndex int, state history.Feeder) {
		slot, appliedAt := historytest.FirstSlot+model.Slot(slotIndex), getTime(slotIndex+1, 0)
		r.Add(record{Kind: history.KindFeederCommand, At: appliedAt, Slot: slot, Feeder: history.Feeder{Point: state.Point}},
			record{Kind: history.KindFeederState, At: appliedAt + 600*ms, Feeder: state})
	}
	operateBreaker(2, history.Feeder{IsOpen: true, Kilowatts: 6000})
	operateBreaker(3, history.Feeder{Point: 1, IsOpen: true, Kilowatts: 7000})
	operateBreaker(14, history.Feeder{Kilowatts: 5000})

	directory := t.TempDir()
	feeders := recordRun(t, Options{Header: r.Header, OutputDirectory: directory}, r.GetSorted()).Feeders
	testutil.RequireEqual(t, "feeders", *feeders, FeederSummary{
		Rises: 1, FirstErrorKilowatts: ErrorRange{-4000, -4000, -4000, -4000},
		SettledErrorKilowatts: ErrorRange{3000, 3000, 3000, 3000}, SettlingMs: Percentiles{850, 850, 850, 850},
		Openings: 2, Closings: 1, StrandedKilowatts: 7000, LongestOutageMs: 5570.04, Steps: feeders.Steps,
	})
	content, err := os.ReadFile(filepath.Join(directory, FeedersFileName))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "rows", strings.Fields(string(content))[1:], []string{
		"2,0,10000,3000.000,-4000,3000,3000,3000,850.000,2,0", "14,10000,0,3420.040,7000,7000,7000,7000,600.000,0,1",
	})
}
