package fleetview_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	neturl "net/url"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/fleetview"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/webpage/browsertest"
)

// newGroupBackend has 20 MW ordered in North, whose site A is down, and a schedule for South.
func newGroupBackend() *backendtest.Backend {
	controller := backendtest.NewBackend()
	controller.SetGroups(map[model.GroupID]uint32{backendtest.NorthID: 20_000})
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.AbsentSites = []model.AbsentSite{{ID: 0, IsKnown: true}}
		state.Status.GroupOrders = append(state.Status.GroupOrders, model.GroupOrder{
			Group: backendtest.SouthID, Amount: model.Amount{Unit: model.UnitAll},
			StartSlot: backendtest.CurrentSlot + 14_400, EndSlot: backendtest.CurrentSlot + 57_600,
		})
	})
	return controller
}

func (p fleetPage) requireOnFirstScreen(selector string) {
	p.WaitUntil(fmt.Sprintf(`document.querySelector(%q).getBoundingClientRect().bottom + scrollY <= innerHeight`, selector))
}

func TestPageShowsOrdersAndReleasesGroups(t *testing.T) {
	controller := newGroupBackend()
	page := fleetPage{browsertest.OpenDocument(t, startServer(t, controller, ""), "fleet")}
	page.WaitForText("#figures", "Ordered\n20.0 MW", "Shed\n15.0 MW")
	page.WaitForText("#notices", "Missing in groups: 5.0 MW in North.", "Down or cut off: A (site 0).")
	page.WaitForText("#groups", "North\t20.0 MW\t15.0 MW\t5.0 MW\t0 MW\t40.0 MW\t1 of 2\t20.0 MW until a release",
		"all (60.0 MW) from 2027-01-15T09:00:00Z until 2027-01-15T12:00:00Z")
	page.requireOnFirstScreen("#groups")
	page.clickElement("#release-group")
	page.WaitForText("#command-result", "Select a group first.")

	runCommand := func(button, label string) {
		page.clickElement(button)
		page.WaitForText("#confirmation", label+"?")
		page.clickElement("#confirm")
		page.WaitForText("#command-result", label+": decided in slot")
	}
	page.clickElement(`#groups tr[data-key="North/Pocket"]`)
	page.setField("group-amount", "1,500")
	page.clickElement("#order-group")
	page.WaitForText("#command-result", `Amount "1,500": expected`)
	page.setField("group-amount", "12,5 %")
	page.setField("group-start", "2027-01-15T09:00")
	page.setField("group-duration", "43200")
	runCommand("#order-group", "Order 12.5% (3.75 MW) for North/Pocket from 2027-01-15 09:00 UTC for 3 hours")
	page.setField("group-name", "North")
	page.setField("group-amount", "5")
	runCommand("#lower-group", "Lower North to 5 MW")
	runCommand("#release-group", "Release North")
	runCommand("#release", "Release all but groups")
	page.WaitForText("#command-result.warning", "These groups remain ordered: North, South.")
	source, north := model.Source{Interface: model.InterfaceHTTP, Name: "local"}, model.NewGroupSet(backendtest.NorthID)
	testutil.RequireEqual(t, "commands", controller.ListCommands(), []model.Command{
		{Kind: model.CommandGroupOrder, Source: source, SlotCount: 43_200, Group: model.GroupRequest{
			Groups: model.NewGroupSet(backendtest.PocketID), Amount: model.Amount{Unit: model.UnitBasisPoints, Value: 1250},
			StartSlot: backendtest.CurrentSlot + 14_400,
		}},
		{Kind: model.CommandGroupRelease, Source: source, Group: model.GroupRequest{Groups: north, Amount: model.Amount{Value: 5000}, KeepsSchedule: true}},
		{Kind: model.CommandGroupRelease, Source: source, Group: model.GroupRequest{Groups: north}},
		{Kind: model.CommandRelease, Source: source},
	})
}

func TestGroupsFitAPhoneAndKeepTheirNamesAsText(t *testing.T) {
	controller := newGroupBackend()
	controller.GetConfiguration().Cluster.Policy.Groups[2].Name = browsertest.Markup
	page := fleetPage{browsertest.OpenDocument(t, startServer(t, controller, ""), "fleet", browsertest.EmulatePhone())}
	page.WaitForText("#groups", browsertest.Markup)
	page.RequireNoOverflow()
}

func TestFirstScreenNamesAbsentAndInhibitedSites(t *testing.T) {
	controller := newFeederBackend()
	controller.UpdateState(func(state *backendtest.State) {
		totals := &state.Status.Feeders
		totals.ShedKilowatts, totals.StrandedKilowatts, totals.IsWindowAtLimit, totals.FailedCount = 5_000_000, 0, false, 2
		totals.AvailableSlot, totals.Inoperable = backendtest.CurrentSlot-60, model.NewInoperableSites(7, model.InoperableInhibited)
	})
	page := openFleetPage(t, startServer(t, controller, ""))
	page.WaitForText("#notices", "Down or cut off: Substation 0153 (site 153),", "and 239 more.", "In maintenance: Substation 0150 (site 150),",
		"Substation 0007 (site 7): all of its feeders are inhibited", "2 breakers did not open")
	page.requireOnFirstScreen("#notices")
	page.WaitForText("#figures", "as of 07:59:45 UTC")
	page.WaitForText("#requests", "Order of 5,000.0 MW")
	page.setField("name-filter", "2499")
	page.WaitForText("#sites", "1 matching site.", browsertest.Markup)
}

// G11
func TestConfirmationNamesTheMinimumHoldAndTheResultEndsWithTheOrder(t *testing.T) {
	controller := newStormBackend()
	controller.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster.Policy.MinHold = 7 * time.Minute })
	page := openFleetPage(t, startServer(t, controller, ""))
	page.setField("order-megawatts", "5000")
	page.setField("order-duration", "1200")
	page.clickElement("#order")
	page.WaitForText("#confirmation", "for 5 minutes", "The minimum hold keeps the load off for at least 7 min")
	page.clickElement("#confirm")
	page.WaitForText("#command-result.good", "decided in slot")
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Output.Slot, state.Status.Shedding = backendtest.CurrentSlot+2, model.SheddingStatus{}
	})
	page.WaitForText("#command-result:not(.good)", "no longer in force")
}

func TestLostReplyDelaysNoRelease(t *testing.T) {
	target, err := neturl.Parse(startServer(t, newStormBackend(), ""))
	testutil.RequireNoError(t, err)
	forwarder, isAnswerDue := httputil.NewSingleHostReverseProxy(target), make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut {
			forwarder.ServeHTTP(response, request)
			return
		}
		select {
		case <-isAnswerDue:
		case <-t.Context().Done():
		}
		http.Error(response, `{"error": "the request was resent, and its other copy can have taken effect; this copy has failed: superseded"}`,
			http.StatusGatewayTimeout)
	}))
	t.Cleanup(proxy.Close)
	page := openFleetPage(t, proxy.URL+"/")
	page.setField("order-megawatts", "40")
	for _, selector := range []string{"#order", "#confirm", "#release", "#confirm"} {
		page.clickElement(selector)
	}
	page.WaitForText("#command-result", "Release all: decided")
	close(isAnswerDue)
	page.WaitForText("#earlier-result", "Order 40 MW", "the outcome is unknown", "the browser has sent the command again")
	page.WaitUntil(`!getElement("commands").innerText.includes("superseded")`)
}

func TestInhibitedFeedersDisplaceNoOpenOne(t *testing.T) {
	list := client.FeederList{Feeders: make([]client.Feeder, 300)}
	for index := range list.Feeders {
		list.Feeders[index] = client.Feeder{Name: "closed", FeederReading: client.FeederReading{Breaker: client.BreakerClosed}, IsInhibited: true}
	}
	list.Feeders[299] = client.Feeder{Name: "open", FeederReading: client.FeederReading{Breaker: client.BreakerOpen}, Command: client.FeederCommandOpen}
	site := client.SiteFeeders{Source: client.FeederSourceSite, FeederList: &list}
	site.ShedKilowatts, site.StrandedKilowatts = new(int64), new(int64)
	tables := fleetview.NewPageFeederTables(client.FleetFeeders{Sites: []client.SiteFeeders{site}})
	testutil.RequireEqual(t, "first row", tables[1].Rows[0].Cells[0], "0 (): open")
}
