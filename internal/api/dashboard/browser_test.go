package dashboard

import (
	"errors"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/webpage/browsertest"
)

func openClusterPage(t *testing.T, controllerCount int, setupSteps ...chromedp.Action[chromedp.Void]) (*fakeCluster, *browsertest.Browser) {
	cluster := &fakeCluster{snapshot: newTestSnapshot(controllerCount)}
	server := httptest.NewServer(NewHandler(cluster, cluster))
	t.Cleanup(server.Close)
	return cluster, browsertest.OpenPage(t, server.URL+"/", setupSteps...)
}

func (c *fakeCluster) requireKills(t *testing.T, expected ...[]model.NodeID) {
	t.Helper()
	var actual [][]model.NodeID
	c.updateState(func() {
		for _, fault := range c.faults {
			testutil.RequireEqual(t, "fault", fault, FaultRequest{ActionKill, fault.Controllers, 10_000})
			actual = append(actual, fault.Controllers)
		}
	})
	testutil.RequireEqual(t, "requested controllers", actual, expected)
}

func TestFaultControlsReportWhatHappened(t *testing.T) {
	cluster, page := openClusterPage(t, 1000)
	page.RunSteps(chromedp.Click("#select-coordinators"))
	x, y := page.GetPoint(`button[data-action="kill"]`, 0.5)
	page.RunSteps(chromedp.MouseClickXY(x, y), chromedp.MouseClickXY(x, y, chromedp.ClickCount(2)))
	page.WaitForText("#fault-result", "Killed controller 1 for 10 s.")
	page.WaitForText("#state-legend", "1 down")

	page.RunSteps(chromedp.Click("#controller-1"), chromedp.Click("#controller-60"), chromedp.Click(`button[data-action="kill"]`))
	page.WaitForText("#fault-result", "Killed controller 60 for 10 s. Skipped controller 1, which had a fault already.")
	page.RunSteps(chromedp.Click("#controller-1"), chromedp.Click(`button[data-action="kill"]`))
	page.WaitForText("#fault-result", "Nothing was injected: controller 1 had a fault already.")
	cluster.requireKills(t, []model.NodeID{1}, []model.NodeID{1, 60}, []model.NodeID{1})
}

func TestUserTextStaysText(t *testing.T) {
	_, page := openClusterPage(t, 10)
	page.RunSteps(chromedp.Click("#controller-7"))
	for _, selector := range []string{"#title", "#subtitle", "#notices", "#figures", "#output-lines", ".zone-name", "#controller-detail", "#problems tbody"} {
		page.WaitForText(selector, browsertest.Markup)
	}
	page.WaitUntil(`document.getElementById("injected") === null`)
}

func TestLivePageWorksByKeyboard(t *testing.T) {
	cluster, page := openClusterPage(t, 100)
	// The tab order is the four slot buttons, the charts, the grid, the three selection buttons, and Kill.
	page.RunSteps(chromedp.KeyEvent("\t\t\t\t\tn"))
	page.WaitForText("#slot-detail", "Slot 7200000003 at 08:00:00: miss. No decision")
	page.RunSteps(chromedp.KeyEvent(kb.ArrowRight))
	page.WaitForText("#chart-output .readout", "setpoint 4,000 kW")
	page.RunSteps(chromedp.KeyEvent("\t" + kb.ArrowDown + kb.ArrowRight + kb.ArrowRight + " "))
	page.WaitForText("#controller-detail", "Controller 51 ")
	page.RunSteps(chromedp.KeyEvent("\t\t\t\t\r"))
	page.WaitForText("#fault-result", "Killed controller 51 ")
	page.WaitUntil(`document.activeElement.dataset.action === "kill"`)
	cluster.requireKills(t, []model.NodeID{51})
}

func TestLivePageWorksByTouch(t *testing.T) {
	cluster, page := openClusterPage(t, 1000, browsertest.EmulatePhone())
	page.RequireNoOverflow()
	page.RunSteps(chromedp.TapXY(page.GetPoint("#chart-latency .u-over", 10.5/testSlotCount)))
	page.WaitForText("#slot-detail", "Slot 7200000010 ")
	page.WaitUntil(`document.getElementById("controller-700").offsetWidth >= 24`)
	page.RunSteps(chromedp.TapXY(page.GetPoint("#controller-700", 0.5)))
	page.WaitForText("#controller-detail", "Controller 700 ")
	page.RunSteps(chromedp.TapXY(page.GetPoint(`button[data-action="kill"]`, 0.5)))
	page.WaitForText("#fault-result", "Killed controller 700 ")
	cluster.requireKills(t, []model.NodeID{700})
}

func TestStaleDataIsMarked(t *testing.T) {
	cluster, page := openClusterPage(t, 10)
	page.WaitForText("#output-flags", "valid")
	// The request blocks on the mutex. The reason shows that the stale timer fired, and not the request's timeout.
	cluster.updateState(func() {
		page.WaitForText("#stale-notice", "Not updating", "no timely answer")
		page.WaitUntil(`document.getElementById("output-flags").innerText === "present state unknown" && staleTimeoutMs < 1000`)
	})
	page.WaitForText("#output-flags", "valid")
	cluster.updateState(func() { cluster.err = errors.New("the controller is stopping") })
	page.WaitForText("#stale-notice", "Cause: the controller is stopping.")
}

func TestPageFollowsConfigurationChange(t *testing.T) {
	cluster, page := openClusterPage(t, 10)
	cluster.updateState(func() { cluster.snapshot = newTestSnapshot(60) })
	page.WaitForText("#state-legend", "59 live")
	page.WaitForText("#chart-calls", "lower bound for gossip alone: 174")
}

func TestRemovedControllerGetsNoFault(t *testing.T) {
	cluster, page := openClusterPage(t, 10)
	page.RunSteps(chromedp.Click("#controller-7"), chromedp.Click("#controller-2"))
	page.WaitForText("#selection-status", "2 selected")
	cluster.updateState(func() { cluster.snapshot.Controllers = slices.Delete(cluster.snapshot.Controllers, 7, 8) })
	page.WaitForText("#selection-status", "1 selected")
	// The removal can also precede the request by less than the poll interval.
	browsertest.EvaluateScript[bool](page, `dashboard.grid.selection.add(7), dashboard.controls.sendFault("kill").then(() => true)`)
	page.WaitForText("#fault-result", "Nothing was injected: controller 7 has been removed.")
	cluster.requireKills(t)
}
