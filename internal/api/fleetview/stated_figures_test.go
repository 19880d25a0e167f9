package fleetview_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	neturl "net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestPageFollowsAddedAndRemovedFeederTable(t *testing.T) {
	controller := newStormBackend()
	page := openFleetPage(t, startServer(t, controller, ""))
	page.WaitForText("#zones", "Maintenance\tShed")
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		*configuration = *newFeederBackend().GetConfiguration()
	})
	controller.UpdateState(func(state *backendtest.State) { state.Status.Feeders.FeederCount = 25_000 })
	page.WaitUntil(`!getElement("fetch-feeders").hidden && !/Shed|MW/.test(getElement("zones").innerText)`)

	page.clickElement("#fetch-feeders")
	page.WaitForText("#feeders", "128 of them without a report: the shed and stranded load is unknown.")
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		*configuration = *newStormBackend().GetConfiguration()
	})
	controller.UpdateState(func(state *backendtest.State) { state.Status.Feeders.FeederCount = 0 })
	page.WaitForText("#zones", "Maintenance\tShed", "Region 0\t100\t0\t0\t0\t200.0 MW")
	page.WaitUntil(`getElement("feeders").innerText === ""`)
}

func TestPageShowsNoOutdatedMeasurementAsCurrent(t *testing.T) {
	controller := newFeederBackend()
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Feeders.Slot = backendtest.CurrentSlot - 200
		state.FeederPages[0].Feeders = []model.FeederStatus{{Command: model.FeederCommandOpen}}
	})
	page := openFleetPage(t, startServer(t, controller, ""))
	page.WaitForText("#figures", "Shed\nunknown\nlast measured at 07:59:10 UTC as 4,500.0 MW", "Short\nunknown", "Stranded\nunknown")
	page.clickElement("#fetch-feeders")
	page.WaitForText("#feeders", "Unconfirmed: 1 feeder with a command to open", "Available omits inhibited feeders")
}

func TestPageStatesTheRestorationPolicy(t *testing.T) {
	controller := newStormBackend()
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		policy := &configuration.Cluster.Policy
		policy.RestoresOnlyOnRelease, policy.RestoreStepKilowatts, policy.RestoreInterval = true, 10_000, 5*time.Second
	})
	page := openFleetPage(t, startServer(t, controller, ""))
	page.setField("order-megawatts", "40")
	page.clickElement("#order")
	page.WaitForText("#confirmation", "The load stays off after the order's duration")
	page.clickElement("#cancel")
	const steps = "Load is restored in steps of at most 10.0 MW, one every 5 s."
	page.clickElement("#release")
	page.WaitForText("#confirmation", steps)
	page.clickElement("#confirm")
	page.WaitForText("#command-result.warning", "decided in slot", steps)
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Shedding = model.SheddingStatus{NeedsCommand: true, IsRestoring: true}
	})
	page.WaitForText("#notices", "Restoration needs a release.", "Not yet restored.")
	page.WaitForText("#requests", "after its request has ended\ta release")
}

func TestPageStatesThatALastShareIsARange(t *testing.T) {
	controller := newStormBackend()
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.AbsentSites[10].MinKilowatts, state.Status.AbsentSites[10].MaxKilowatts = 0, 2400
	})
	page := openFleetPage(t, startServer(t, controller, ""))
	page.WaitForText("#notices", "The last share of 1 absent site is known only as a range.")
	page.setField("name-filter", "0160")
	page.WaitForText("#sites", "2.0 MW\t0.4 MW\t0 MW\tits last share is known only as a range")
}

func TestConfirmationHasExactAndCurrentValues(t *testing.T) {
	controller := newStormBackend()
	page := openFleetPage(t, startServer(t, controller, ""))
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Output.Kilowatts, state.Status.Shedding.Order.Kilowatts = 60_250, 60_250
	})
	page.WaitForText("#figures", "Ordered\n60.25 MW")
	for text, expected := range map[string]string{"60 MW": "Order 60 MW", ".5": "Order 0.5 MW", "61.": "Order 61 MW"} {
		page.setField("order-megawatts", text)
		page.clickElement("#order")
		page.WaitForText("#confirmation", expected, "It replaces the order of 60.25 MW.")
		page.clickElement("#cancel")
	}
	controller.UpdateState(func(state *backendtest.State) { state.Error = errors.New("the controller is stopping") })
	page.WaitForText("#stale-notice", "the controller is stopping")
	page.clickElement("#order")
	page.WaitForText("#confirmation", "It replaces any present order.")
	page.WaitUntil(`!getElement("confirmation").innerText.includes("60.25")`)
}

func TestNameFilterIgnoresCaseNormalizationAndRepeatedSpaces(t *testing.T) {
	controller := newStormBackend()
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		copy(configuration.Names, []string{"ΟΔΟΣ", "Mu\u0308hle", "Old  Town"})
	})
	page := openFleetPage(t, startServer(t, controller, ""))
	for text, expected := range map[string]string{"οδος": "0 (ΟΔΟΣ)", "m\u00fchle": "1 (Mu\u0308hle)", "old town": "2 (Old Town)"} {
		page.setField("name-filter", text)
		page.WaitForText("#sites", expected)
	}
}

func TestPageNamesTheStatusOfAProxyError(t *testing.T) {
	target, err := neturl.Parse(startServer(t, newStormBackend(), ""))
	testutil.RequireNoError(t, err)
	var isFailing atomic.Bool
	forwarder := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) }}
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isFailing.Load() {
			http.Error(response, "<html>Bad Gateway</html>", http.StatusBadGateway)
			return
		}
		forwarder.ServeHTTP(response, request)
	}))
	t.Cleanup(proxy.Close)
	page := openFleetPage(t, proxy.URL+"/")
	isFailing.Store(true)
	page.WaitForText("#stale-notice", "HTTP status 502")
}

func TestPageGivesTheRangeOfASiteThatHasMissedChanges(t *testing.T) {
	controller := newStormBackend()
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.AbsentSites = []model.AbsentSite{
			{ID: 160, IsKnown: true, MinKilowatts: 2000, MaxKilowatts: 2000, LaterFallKilowatts: 1500, LaterRiseKilowatts: 700},
			{ID: 161, MaxKilowatts: 2400},
		}
		state.Status.Unlisted, state.Status.InMaintenance, state.Status.Fenced = nil, nil, nil
	})
	page := openFleetPage(t, startServer(t, controller, ""))
	page.WaitForText("#notices", "The shed load of 2 absent or returning sites is unknown", "Missed changes.")
	page.WaitForText("#figures", "Short\n2.0 to 3.5 MW", "Stranded\n0.4 to 1.1 MW")
	page.setField("name-filter", "016")
	page.WaitForText("#sites", "0.5 to 2.0 MW\t0 to 1.5 MW\t0 to 0.7 MW", "unknown\t2.0 MW\t0.4 MW\t0 MW\tslots since its last known contact are missing")
}
