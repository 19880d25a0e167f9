package api

import (
	"cmp"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// N981, N983 and N984.
func TestCommandReplyHasKnownStrandedLoad(t *testing.T) {
	closing := model.FeederTotals{OutputKilowatts: 2, ShedKilowatts: 2, StrandedKilowatts: 12, ClosingKilowatts: 12}
	shed := model.FeederTotals{OutputKilowatts: 9, ShedKilowatts: 9}
	mixed := model.FeederTotals{OutputKilowatts: 9, ShedKilowatts: 9, StrandedKilowatts: 3}
	for name, test := range map[string]struct {
		orderKilowatts    int64 // 0 selects a release.
		totals            model.FeederTotals
		isUnlisted        bool
		page              *model.FeederPage
		expectedKilowatts int64
		possibleKilowatts int64
		isIncomplete      bool
	}{
		"lower order":                        {2, closing, false, nil, 0, 12, true},
		"lower order, absent site":           {2, closing, true, &model.FeederPage{ShedKilowatts: 2, StrandedKilowatts: 8}, 8, 4, true},
		"higher order, no answer":            {20, mixed, true, nil, 3, 0, false},
		"release":                            {0, shed, false, nil, 0, 9, true},
		"release, no open feeder":            {0, model.FeederTotals{}, false, nil, 0, 0, false},
		"release, live site":                 {0, mixed, false, nil, 3, 9, true},
		"release, absent site":               {0, shed, true, &model.FeederPage{ShedKilowatts: 8}, 8, 1, true},
		"release, no answer":                 {0, shed, true, nil, 0, 9, true},
		"release, unknown overlap":           {0, mixed, true, &model.FeederPage{StrandedKilowatts: 8}, 8, 4, true},
		"release, only absent load":          {0, mixed, true, &model.FeederPage{StrandedKilowatts: 12}, 12, 0, false},
		"second release, no answer":          {0, model.FeederTotals{StrandedKilowatts: 8}, true, nil, 8, 0, false},
		"release, outdated totals":           {0, model.FeederTotals{Slot: 1}, false, nil, 0, 0, true},
		"release, load of a site is unknown": {0, model.FeederTotals{UnknownSiteCount: 1}, true, nil, 0, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newOptions())
			const site = 3
			configuration := *f.backend.GetConfiguration()
			configuration.Cluster.Policy.Feeders = model.FeederTable{{Site: site, Priority: 1, NominalKilowatts: 8}}
			f.backend.SetConfiguration(&configuration)
			f.backend.UpdateState(func(state *backendtest.State) {
				status := &state.Status
				status.Feeders, status.Output.Kilowatts = test.totals, uint32(test.orderKilowatts)
				status.Feeders.FeederCount, status.Feeders.Slot = 2, cmp.Or(test.totals.Slot, currentSlot)
				status.Unlisted, state.FeederPages = nil, map[model.NodeID]*model.FeederPage{site: test.page}
				if test.isUnlisted {
					status.Unlisted = []model.NodeID{site}
				}
			})
			var result client.CommandResult
			var err error
			if test.orderKilowatts == 0 {
				result, err = f.client.ReleaseHolds(t.Context())
			} else {
				result, err = f.client.OrderSetpoint(t.Context(), test.orderKilowatts, 0)
			}
			testutil.RequireNoError(t, err)
			balance := cmp.Or(result.Balance, &client.Balance{})
			testutil.RequireEqual(t, "stranded_kw", balance.StrandedKilowatts, test.expectedKilowatts)
			testutil.RequireEqual(t, "possibly_stranded_kw", balance.PossiblyStrandedKilowatts, test.possibleKilowatts)
			testutil.RequireEqual(t, "stranded_incomplete", balance.IsStrandedLoadIncomplete, test.isIncomplete)
		})
	}
}

func TestReleaseDirectlyAfterARiseStatesNoUpperBound(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateState(func(state *backendtest.State) {
		state.Status.Output.Kilowatts = 20
		state.Status.Feeders = model.FeederTotals{FeederCount: 2, Slot: currentSlot - 2}
	})
	result, err := f.client.ReleaseHolds(t.Context())
	testutil.RequireNoError(t, err)
	balance := cmp.Or(result.Balance, &client.Balance{})
	testutil.RequireEqual(t, "stranded_incomplete and possibly_stranded_kw", []any{balance.IsStrandedLoadIncomplete, balance.PossiblyStrandedKilowatts}, []any{true, int64(0)})
}

// N1141: a fall removes no pending feeder from the window, so the totals have the new output and no closing load.
func TestFallDuringAnOpeningBoundsTheStrandedLoad(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateState(func(state *backendtest.State) {
		state.Status.Output.Kilowatts = 20
		state.Status.Feeders = model.FeederTotals{FeederCount: 2, Slot: currentSlot, PendingKilowatts: 20}
	})
	result, err := f.client.ReleaseHolds(t.Context())
	testutil.RequireNoError(t, err)
	balance := cmp.Or(result.Balance, &client.Balance{})
	testutil.RequireEqual(t, "stranded_incomplete and possibly_stranded_kw", []any{balance.IsStrandedLoadIncomplete, balance.PossiblyStrandedKilowatts}, []any{true, int64(20)})
}
