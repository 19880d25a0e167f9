package api

import (
	"net/http"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (f *fixture) getFleet(query client.FleetQuery) client.Fleet {
	f.Helper()
	fleet, err := f.client.GetFleet(f.Context(), query)
	testutil.RequireNoError(f, err)
	return fleet
}

func newFleetLoad(available, shed, shortfall, unconfirmed, stranded int64) client.FleetLoad {
	return client.FleetLoad{
		AvailableKilowatts: &available, ShedKilowatts: &shed, ShortfallKilowatts: &shortfall,
		UnconfirmedKilowatts: &unconfirmed, StrandedKilowatts: &stranded,
	}
}

// Site 3 has 4,000 of the 10,000 kW of sheddable load, and 280 kW of the output of 700 kW.
func TestFleetAccountsForTheWholeOutput(t *testing.T) {
	ids := []model.NodeID{3}
	newAbsence := func(share uint32) []model.AbsentSite {
		return []model.AbsentSite{{ID: 3, IsKnown: true, MinKilowatts: share, MaxKilowatts: share}}
	}
	for name, test := range map[string]struct {
		status            model.Status
		state             client.SiteState
		load              client.FleetLoad
		unknownShareCount int
	}{
		"live":                 {model.Status{}, client.SiteLive, newFleetLoad(10_000, 700, 0, 0, 0), 0},
		"left after the rise":  {model.Status{AbsentSites: newAbsence(280)}, client.SiteDown, newFleetLoad(6280, 700, 0, 0, 0), 0},
		"left before the rise": {model.Status{AbsentSites: newAbsence(80)}, client.SiteDown, newFleetLoad(6080, 500, 200, 200, 0), 0},
		"left before a fall":   {model.Status{AbsentSites: newAbsence(400)}, client.SiteDown, newFleetLoad(6280, 700, 0, 0, 120), 0},
		"without a history":    {model.Status{Unlisted: ids}, client.SiteDown, newFleetLoad(6000, 420, 280, 280, 0), 1},
		"wrong clock":          {model.Status{Fenced: ids}, client.SiteFenced, newFleetLoad(6000, 420, 280, 280, 0), 1},
		"in maintenance": {
			model.Status{AbsentSites: newAbsence(80), InMaintenance: ids}, client.SiteMaintenance, newFleetLoad(6080, 500, 200, 0, 0), 0,
		},
	} {
		f := startFixture(t, newOptions())
		f.backend.SetEmergency(false)
		f.backend.UpdateState(func(state *backendtest.State) {
			test.status.ID, test.status.Live, test.status.Output = 1, true, state.Status.Output
			state.Status = test.status
		})
		fleet := f.getFleet(client.FleetQuery{Name: "d"})
		testutil.RequireEqual(t, name, fleet.FleetLoad, test.load)
		testutil.RequireEqual(t, name+": state", fleet.Sites[0].State, test.state)
		testutil.RequireEqual(t, name+": unknown shares", fleet.UnknownShareCount, test.unknownShareCount)
	}
}

func TestFleetReplyHasDetailsOnlyOnRequest(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetEmergency(false)
	f.backend.UpdateState(func(state *backendtest.State) { state.Status.Output.Kilowatts = 10_500 })
	f.assertJSON(f.sendRequest(http.MethodGet, "/v1/fleet", ""), `{
		"controller": {"id": 1, "name": "B"}, "slot": 7200000000, "valid": true, "shadow": false, "order_kw": 700, "restoring": true,
		"output_kw": 10500, "available_kw": 10000, "shed_kw": 10000, "shortfall_kw": 500, "unconfirmed_kw": 0, "stranded_kw": 0,
		"site_counts": {"live": 4, "down": 0, "fenced": 0, "maintenance": 0, "unknown": 0}, "unknown_share_count": 0}`)
	fleet := f.getFleet(client.FleetQuery{ListsZones: true, Sites: client.AbsentSites, Zone: "SOUTH"})
	testutil.RequireEqual(t, "load of the zone south", fleet.Zones[1].FleetLoad, newFleetLoad(7000, 7000, 0, 0, 0))
	testutil.RequireEqual(t, "absent sites", fleet.Sites, []client.FleetSite{})
	for query, cause := range map[string]string{
		"sites=dead": "expected one of", "zone=east": "name of a zone", "zones=1": "true or false", "site=A": "parameter=",
		"name=a&name=b": "at most once", "name=%zz": "escape",
	} {
		f.assertError(f.sendRequest(http.MethodGet, "/v1/fleet?"+query, ""), http.StatusBadRequest, cause)
	}
}

func TestFleetOmitsFiguresThatTheControllerCannotKnow(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetOutput(model.Actuation{Slot: currentSlot - 1, Kilowatts: 700, Armed: true, Valid: true})
	testutil.RequireEqual(t, "load without sheddable loads", f.getFleet(client.FleetQuery{}).FleetLoad, client.FleetLoad{})
	f.backend.SetEmergency(true)
	testutil.RequireEqual(t, "load in shadow mode", f.getFleet(client.FleetQuery{}).FleetLoad, newFleetLoad(10_000, 0, 0, 0, 0))
	f.backend.UpdateState(func(state *backendtest.State) { state.Status.Live, state.Status.Output.Armed = false, false })
	fleet := f.getFleet(client.FleetQuery{Sites: string(client.SiteFenced)})
	testutil.RequireEqual(t, "load at a fenced controller", fleet.FleetLoad, client.FleetLoad{})
	testutil.RequireEqual(t, "output at a fenced controller", fleet.OutputKilowatts, nil)
	testutil.RequireEqual(t, "fenced ID and unknown count", []int{fleet.Sites[0].ID, fleet.SiteCounts[client.SiteUnknown]}, []int{1, 3})
}
