package schedule_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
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

func TestLateSlotsStretchRoundsUnderTightBudgetsOnceCongestionHasRaisedTheActionDelay(t *testing.T) {
	for _, test := range []struct {
		budgetPerSlot int
		actionDelay   model.Slot
		expected      bool
	}{{32, 4, true}, {32, 1, false}, {128, 4, false}} {
		cluster := model.NewCluster(9, 2, 2)
		cluster.Link.BudgetPerSlot = test.budgetPerSlot
		f := componenttest.New(overlay.NewTopology(cluster), 0)
		f.Learn(componenttest.NewDecide(f.Slot, 100, f.NewRoster(f.Slot-1, test.actionDelay, roster.Roster{})))
		for range 10 {
			f.SetTime((f.Slot + 1).GetStart())
		}
		if actual := f.Schedule.Backoff.StretchesRounds(); actual != test.expected {
			t.Errorf("%+v: stretchesRounds=%t", test, actual)
		}
	}
}
