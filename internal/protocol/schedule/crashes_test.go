package schedule_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestDraftReachesTheFirstRoundWhoseCoordinatorsItLists(t *testing.T) {
	f := componenttest.New(componenttest.NewTopology(), 0)
	f.Decide(f.Slot-1, 100)
	for unlistedCount, expected := range []int{1, 1, 2} {
		draft := &roster.Roster{Unlisted: roster.NewSet(slices.Clone(f.Schedule.GetRoles(f.Slot).Coordinators[:unlistedCount]))}
		testutil.RequireEqual(t, "last round", f.Schedule.GetLastDraftRound(f.Slot, f.Slot-1, draft), expected)
	}
}

func TestSmallClusterOnDeclaredNarrowLinksStretchesRoundsOnlyAfterManyLateSlots(t *testing.T) {
	cluster := model.NewCluster(7, 3, 2)
	cluster.Link.RateKbitPerSecond = 64
	f := componenttest.New(overlay.NewTopology(cluster), 0)
	for _, expected := range []bool{false, true} {
		for range 8 {
			f.SetTime((f.Slot + 1).GetStart())
		}
		testutil.RequireEqual(t, "stretchesRounds", f.Backoff.StretchesRounds(), expected)
	}
}
