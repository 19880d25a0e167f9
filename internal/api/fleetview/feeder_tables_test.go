package fleetview_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/webpage/browsertest"
)

// newFeederBackend gives each site of newStormBackend 10 feeders, of which one is open. Sites 150 to 159 have a row.
func newFeederBackend() *backendtest.Backend {
	controller, pages := newStormBackend(), map[model.NodeID]*model.FeederPage{}
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		policy, content := &configuration.Cluster.Policy, configuration.Content
		policy.SheddableKilowatts = nil
		for index := range 25_000 {
			feeder := model.Feeder{Site: model.NodeID(index / 10), Point: uint8(index % 10), Priority: 1, NominalKilowatts: 2000}
			policy.Feeders, content.FeederNames = append(policy.Feeders, feeder), append(content.FeederNames, browsertest.Markup)
			content.FeederNames[index] += string(rune('A' + feeder.Point))
		}
	})
	open := model.FeederStatus{Command: model.FeederCommandOpen, Reading: model.FeederReading{Breaker: model.BreakerOpen}}
	for id := range model.NodeID(2500) {
		if id < 150 || id >= 400 {
			pages[id] = &model.FeederPage{ShedKilowatts: 2000, AvailableKilowatts: 20_000, Feeders: []model.FeederStatus{open}}
		} else if id < 160 {
			pages[id] = &model.FeederPage{IsFromRow: true, StrandedKilowatts: 3000}
		}
	}
	controller.UpdateState(func(state *backendtest.State) {
		state.FeederPages, state.Status.Feeders = pages, model.FeederTotals{
			FeederCount: 25_000, Slot: backendtest.CurrentSlot - 1, IsWindowAtLimit: true,
			ShedKilowatts: 4_500_000, PendingKilowatts: 8000, StrandedKilowatts: 30_000,
		}
	})
	return controller
}

func TestPageShowsMeasuredLoadAndFetchesFeeders(t *testing.T) {
	page := openFleetPage(t, startServer(t, newFeederBackend(), ""))
	page.WaitForText("#figures", "Shed\n4,500.0 MW", "Short\n500.0 MW", "8.0 MW of it at breakers", "Stranded\n30.0 MW",
		"Available\nunknown")
	page.WaitForText("#notices", "No further feeder can open.")
	page.clickElement("#fetch-feeders")
	page.WaitForText("#feeders", "The sites from 128 on are missing", "1,280 feeders. Only 250 rows")
	page.setField("zone-filter", "Region 1")
	page.clickElement("#fetch-feeders")
	page.WaitForText("#feeders", "100 sites, 40 of them without a report: 100.0 MW shed and 30.0 MW stranded.",
		"150 (Substation 0150)\tRegion 1\tmaintenance\twitness\t0 MW\t3.0 MW\tunknown",
		"100 (Substation 0100): "+browsertest.Markup+"A\t0\t1\t2\tunknown\topen\topen\tnone")
}

func TestClientFetchesTheFeedersOfAllSites(t *testing.T) {
	controller, err := client.New(startServer(t, newFeederBackend(), ""), client.Options{})
	testutil.RequireNoError(t, err)
	sites, err := controller.FetchFeeders(t.Context(), client.FleetQuery{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "site count", len(sites), 2500)
	for index, site := range sites {
		testutil.RequireEqual(t, "ID", site.ID, index)
		testutil.RequireEqual(t, "has feeders", site.FeederList != nil, index < 150 || index >= 400)
	}
}
