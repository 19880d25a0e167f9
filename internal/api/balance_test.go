package api

import (
	"errors"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The share of controller 3 is 280 kW.
func TestBalanceSeparatesKnownFromUnknownLoad(t *testing.T) {
	newSite := func(lowest, highest uint32) model.AbsentSite {
		return model.AbsentSite{ID: 3, IsKnown: true, MinKilowatts: lowest, MaxKilowatts: highest}
	}
	f := startFixture(t, newOptions())
	f.backend.SetEmergency(false)
	for name, test := range map[string]struct {
		site          model.AbsentSite
		inMaintenance []model.NodeID
		expected      client.Deviation
	}{
		"left after the rise":  {newSite(280, 280), nil, client.Deviation{}},
		"left before the rise": {newSite(80, 80), nil, client.Deviation{UnconfirmedKilowatts: 200}},
		"left before a fall":   {newSite(400, 400), nil, client.Deviation{StrandedKilowatts: 120}},
		"in maintenance":       {newSite(30, 80), []model.NodeID{3}, client.Deviation{UntakenKilowatts: 200, UnconfirmedKilowatts: 50}},
		"missed a fall and a rise": {
			model.AbsentSite{ID: 3, IsKnown: true, MinKilowatts: 80, MaxKilowatts: 300, LaterFallKilowatts: 50, LaterRiseKilowatts: 100}, nil,
			client.Deviation{UnconfirmedKilowatts: 200, StrandedKilowatts: 20, LaterDeviation: client.LaterDeviation{PossiblyStrandedKilowatts: 100, PossiblyRestoredKilowatts: 50}},
		},
		"missed the present rise": {model.AbsentSite{ID: 3, IsKnown: true, LaterRiseKilowatts: 280}, nil, client.Deviation{UnconfirmedKilowatts: 280}},
		"missed a rise in maintenance": {
			model.AbsentSite{ID: 3, IsKnown: true, LaterRiseKilowatts: 900}, []model.NodeID{3}, client.Deviation{UntakenKilowatts: 280},
		},
		"unknown, with an earlier contact": {model.AbsentSite{ID: 3, MaxKilowatts: 400}, nil, client.Deviation{UnconfirmedKilowatts: 280, StrandedKilowatts: 120}},
		"unknown, in maintenance":          {model.AbsentSite{ID: 3}, []model.NodeID{3}, client.Deviation{UnconfirmedKilowatts: 280}},
	} {
		f.backend.UpdateState(func(state *backendtest.State) {
			state.Status.AbsentSites, state.Status.InMaintenance = []model.AbsentSite{test.site}, test.inMaintenance
		})
		status, err := f.client.GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, name, status.Balance.Deviation, test.expected)
		testutil.RequireEqual(t, name+": site", status.Balance.Sites[0].Deviation, test.expected)
	}
}

func TestRepliesAndMetricsGiveTheBalance(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetEmergency(false)
	f.backend.UpdateState(func(state *backendtest.State) {
		state.Status.Output.Kilowatts = 10_500
		state.Status.AbsentSites = []model.AbsentSite{{ID: 0, IsKnown: true, MinKilowatts: 900, MaxKilowatts: 900}}
	})
	f.backend.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster.MaxSetpointKilowatts = 20_000 })
	f.assertMetrics(nil, "shortfall_watts 500000", "untaken_watts 0", "unconfirmed_watts 100000", "stranded_watts 0")
	order, orderError := f.client.OrderSetpoint(t.Context(), 12_000, 0)
	release, releaseError := f.client.ReleaseHolds(t.Context())
	proposal, proposalError := f.client.SetProposal(t.Context(), 13_000, 1)
	testutil.RequireNoError(t, errors.Join(orderError, releaseError, proposalError))
	testutil.RequireEqual(t, "shortfall of the order", order.Balance.ShortfallKilowatts, 2000)
	testutil.RequireEqual(t, "stranded kW of the release", release.Balance.StrandedKilowatts, 900)
	testutil.RequireEqual(t, "shortfall of the proposal", proposal.ShortfallKilowatts, 3000)
	order, orderError = f.client.OrderSetpoint(t.Context(), 4000, 0)
	testutil.RequireNoError(t, orderError)
	testutil.RequireEqual(t, "shortfall of an order below the output", order.Balance.ShortfallKilowatts, 500)
}

func TestFeederShortfallRefersToTheNewerOfTwoOutputs(t *testing.T) {
	const slot = backendtest.CurrentSlot - 2
	f := startFixture(t, newOptions())
	for appliedSlot, expected := range map[model.Slot]int64{slot - 1: 500, slot + 1: 3000} {
		f.backend.UpdateState(func(state *backendtest.State) {
			state.Status.Output.Slot, state.Status.Output.Kilowatts = appliedSlot, 4000
			state.Status.Feeders = model.FeederTotals{FeederCount: 3, Slot: slot, OutputKilowatts: 1500, ShedKilowatts: 1000}
		})
		status, err := f.client.GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "shortfall kW", *status.Balance.Feeders.ShortfallKilowatts, expected)
	}
}
