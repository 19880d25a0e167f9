package fleetview_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	neturl "net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/webpage/browsertest"
)

// newStormBackend has 2,500 sites of 20 MW in 25 zones, and a share of 2 MW each.
// Of the 250 absent ones, 100 have that share, 100 have none, and 50 have 3 MW.
func newStormBackend() *backendtest.Backend {
	controller := backendtest.NewBackend()
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Cluster, configuration.Names, configuration.ZoneNames = model.NewCluster(2500, 30, 25), nil, nil
		configuration.Cluster.Policy.SheddableKilowatts = slices.Repeat([]uint32{20_000}, 2500)
		for id := range 2500 {
			configuration.Names = append(configuration.Names, fmt.Sprintf("Substation %04d", id))
		}
		for zone := range 25 {
			configuration.ZoneNames = append(configuration.ZoneNames, fmt.Sprint("Region ", zone))
		}
		configuration.Names[2499], configuration.ZoneNames[24] = browsertest.Markup, browsertest.Markup
	})
	controller.UpdateState(func(state *backendtest.State) {
		status := &state.Status
		status.Output = model.Actuation{Slot: backendtest.CurrentSlot - 1, Kilowatts: 5_000_000, Armed: true, Valid: true}
		status.Shedding.Order, status.Shedding.HasOrder = model.Hold{Kilowatts: 5_000_000, Owner: 1, HasOwner: true}, true
		for index := range 250 {
			id, share := model.NodeID(150+index), []uint32{2000, 0, 3000}[index/100]
			status.Unlisted = append(status.Unlisted, id)
			status.AbsentSites = append(status.AbsentSites,
				model.AbsentSite{ID: id, IsKnown: true, MinKilowatts: share, MaxKilowatts: share})
		}
		status.InMaintenance = status.Unlisted[:3]
	})
	return controller
}

func startServer(t testing.TB, controller *backendtest.Backend, tokenFile string) (url string) {
	server, err := api.Start(api.Options{Address: "127.0.0.1:0", TokenFile: tokenFile}, controller)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	return fmt.Sprintf("http://%s/", server.GetAddress())
}

type fleetPage struct{ *browsertest.Browser }

func openFleetPage(t *testing.T, url string, setupSteps ...chromedp.Action[chromedp.Void]) fleetPage {
	page := browsertest.OpenDocument(t, url, "fleet", setupSteps...)
	page.WaitForText("#figures", "Ordered\n5,000.0 MW")
	return fleetPage{page}
}

func (p fleetPage) clickElement(selector string) {
	p.WaitUntil(fmt.Sprintf(`document.querySelector(%q).matches(":not(:disabled)")`, selector))
	p.RunSteps(chromedp.MouseClickXY(p.GetPoint(selector, 0.5)))
}

func (p fleetPage) setField(id, value string) {
	browsertest.EvaluateScript[bool](p.Browser, fmt.Sprintf(
		`Object.assign(getElement(%q), { value: %q }).dispatchEvent(new Event("input", { bubbles: true }))`, id, value))
}

func TestPageShowsAStormAndItsDetailsOnRequest(t *testing.T) {
	page := openFleetPage(t, startServer(t, newStormBackend(), ""))
	page.WaitForText("#figures", "Shed\n4,800.0 MW", "Short\n200.0 MW", "Stranded\n50.0 MW", "Available\n45,300.0 MW",
		"2,250\nof 2,500", "247 down or cut off, 0 fenced, 3 in maintenance")
	page.WaitForText("#sites", "Select a state")
	page.setField("state-filter", "all")
	page.WaitForText("#sites", "2,500 matching sites. Only 250 rows")
	page.WaitForText("#sites tbody tr", "250 (Substation 0250)\tRegion 2\tdown\t0 MW\t2.0 MW")
	page.setField("name-filter", "SCRIPT")
	page.setField("zone-filter", browsertest.Markup)
	page.WaitForText("#sites", "1 matching site.", browsertest.Markup)
	page.setField("name-filter", "")
	page.clickElement(`#zones tr[data-key="Region 3"]`)
	page.WaitForText("#sites", "100 matching sites.", "399 (Substation 0399)\tRegion 3\tdown\t2.0 MW\t0 MW\t1.0 MW")
}

func TestPageShowsNoFigureThatItDoesNotKnow(t *testing.T) {
	controller := newStormBackend()
	page := openFleetPage(t, startServer(t, controller, ""))
	controller.UpdateState(func(state *backendtest.State) { state.Error = errors.New("the controller is stopping") })
	page.WaitForText("#stale-notice", "the controller is stopping")
	page.clickElement("#release")
	page.WaitForText("#confirmation", "the present output and order are unknown")
	controller.UpdateState(func(state *backendtest.State) {
		state.Error, state.Status.Output.Armed, state.Status.Reason = nil, false, "no recent mark"
	})
	page.WaitForText("#notices", "not armed", "no recent mark")
	page.WaitForText("#figures", "Ordered\nunknown", "Shed\nunknown", "Live sites\nunknown")
}

func TestPageOutlastsTheSelectedZone(t *testing.T) {
	controller := newStormBackend()
	page := openFleetPage(t, startServer(t, controller, ""))
	page.setField("zone-filter", "Region 0")
	page.WaitForText("#sites", "100 matching sites.")
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.ZoneNames = append([]string{"Coast"}, configuration.ZoneNames[1:]...)
	})
	page.WaitForText("#zones", "Coast")
}

func TestCommandsAreSentOnlyAfterAConfirmation(t *testing.T) {
	controller := newStormBackend()
	page := openFleetPage(t, startServer(t, controller, ""))
	for _, text := range []string{"1,500", "1.500", "-5", "1e3", "100001"} {
		page.setField("order-megawatts", text)
		page.clickElement("#order")
		page.WaitForText("#command-result", fmt.Sprintf("%q MW: expected 0 to 100000", text))
	}
	page.setField("order-megawatts", "120,5")
	page.setField("order-duration", "3600")
	for _, step := range [][2]string{
		{"#order", "Order 120.5 MW for 15 minutes"}, {"#release-absent", "Release absent sites"}, {"#release", "Release all"},
	} {
		for _, answer := range []string{"#cancel", "#confirm"} {
			page.clickElement(step[0])
			page.WaitForText("#confirmation", step[1]+"?", "The output is now 5,000.0 MW.")
			page.clickElement(answer)
		}
		page.WaitForText("#command-result", step[1]+": decided in slot")
	}
	source := model.Source{Interface: model.InterfaceHTTP, Name: "local"}
	testutil.RequireEqual(t, "commands", controller.ListCommands(), []model.Command{
		{Kind: model.CommandOrder, Kilowatts: 120_500, SlotCount: 3600, Source: source},
		{Kind: model.CommandReleaseAbsent, Source: source}, {Kind: model.CommandRelease, Source: source},
	})
	page.clickElement("#order")
	page.WaitForText("#confirmation", "It replaces the order of 5,000.0 MW.")
}

func TestPageTellsARefusalFromAnUnknownOutcome(t *testing.T) {
	controller := newStormBackend()
	page := openFleetPage(t, startServer(t, controller, ""), browsertest.EmulatePhone())
	for cause, expected := range map[error]string{
		model.ErrUndeliverable: "nothing has changed", backend.ErrOutcomeUnknown: "the outcome is unknown, and",
	} {
		controller.UpdateState(func(state *backendtest.State) { state.RequestError = cause })
		page.clickElement("#release")
		page.clickElement("#confirm")
		page.WaitForText("#command-result", expected)
	}
	page.RequireNoOverflow()
}

// RE2: each read comes from another process than the one that receives the write.
func TestPageRestrictsAWriteToTheProcessOfThePreviousReply(t *testing.T) {
	controller := newStormBackend()
	target, err := neturl.Parse(startServer(t, controller, ""))
	testutil.RequireNoError(t, err)
	var restrictedCount atomic.Int32
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method == http.MethodGet {
			response.Header.Set(client.InstanceHeader, "other")
		} else if response.StatusCode == http.StatusPreconditionFailed {
			restrictedCount.Add(1)
		}
		return nil
	}
	balancer := httptest.NewServer(proxy)
	t.Cleanup(balancer.Close)
	page := openFleetPage(t, balancer.URL+"/")
	for cause, expected := range map[error]string{nil: "decided in slot", model.ErrUndeliverable: "the outcome is unknown, and"} {
		controller.UpdateState(func(state *backendtest.State) { state.RequestError = cause })
		page.clickElement("#release")
		page.clickElement("#confirm")
		page.WaitForText("#command-result", expected)
	}
	testutil.RequireEqual(t, "replies with status 412", restrictedCount.Load(), 2)
}

func TestPageOffersNoCommandToAReader(t *testing.T) {
	const secret = "test-token-0123456789"
	tokenFile := filepath.Join(t.TempDir(), "tokens")
	testutil.RequireNoError(t, os.WriteFile(tokenFile, []byte("display read "+secret+"\n"), 0o600))
	url := startServer(t, newStormBackend(), tokenFile)
	page := openFleetPage(t, startAuthenticatingProxy(t, url, secret))
	page.WaitForText("#commands", `token "display" has the role read`)
	page.WaitUntil(`!getElement("release").checkVisibility()`)
}

// startAuthenticatingProxy adds the password that a user would enter at the browser's prompt.
func startAuthenticatingProxy(t *testing.T, target, secret string) (url string) {
	parsed, err := neturl.Parse(target)
	testutil.RequireNoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(parsed)
		request.Out.SetBasicAuth("", secret)
	}})
	t.Cleanup(proxy.Close)
	return proxy.URL + "/"
}

func BenchmarkFleetOf2500Sites(b *testing.B) {
	url := startServer(b, newStormBackend(), "")
	for _, path := range []string{"v1/fleet", "v1/fleet?sites=all", "fleet/snapshot?zones=true", "fleet/snapshot?zones=true&sites=all"} {
		b.Run(path, func(b *testing.B) {
			for b.Loop() {
				response, err := http.Get(url + path)
				testutil.RequireNoError(b, err)
				byteCount, err := io.Copy(io.Discard, response.Body)
				testutil.RequireNoError(b, errors.Join(err, response.Body.Close()))
				b.ReportMetric(float64(byteCount), "bytes/reply")
			}
		})
	}
}
