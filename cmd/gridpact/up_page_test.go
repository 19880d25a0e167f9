package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/webpage/browsertest"
)

func TestUpPageShowsOutputThroughOutage(t *testing.T) {
	t.Parallel()
	up := startLauncher(t, "up", "--controllers", "5")
	page := browsertest.OpenPage(t, up.waitForOutput(`Dashboard: (\S+)`)[1])
	// The printed example is "propose KILOWATTS --slot-count 40", and an address unless the default port was free.
	example := strings.Fields(up.waitForOutput(`  \S+ (propose .*)`)[1])
	addressFlags := example[4:]
	startLauncher(t, append([]string{"propose", "120000", "--slot-count", "4000"}, addressFlags...)...).requireExitStatus(0)
	page.WaitForText("#output", "120,000 kW", "Proposed by controller-0")
	page.WaitForText("#holds", "120,000 kW")
	page.WaitUntil(`document.querySelector("#output-flags li").innerText === "valid"`)

	killControllers(page, "1", "2", "3", "4")
	page.WaitForText("#fault-result", "Killed 4 controllers (1–4) for 60 s.")
	page.WaitForText("#notices", "No new decisions.", "Target not met.")
	page.WaitForText("#output", "invalid", "120,000 kW")
	page.WaitForText("#problems", "down\tkilled at ", "0\tfenced")
	page.WaitForText("#misses tbody tr", "No controller decided")

	slot := browsertest.EvaluateScript[string](page, `document.querySelector("#misses tbody th").innerText`)
	slots := startLauncher(t, append([]string{"slots", "--from", slot, "--to", slot}, addressFlags...)...)
	slots.waitForOutput(slot + `\s.*pending`)
	slots.requireExitStatus(0)

	testutil.RequireNoError(t, up.Process.Signal(syscall.SIGINT))
	up.requireExitStatus(0)
	page.WaitForText("#stale-notice", "Not updating")
}

func TestUpPageFollowsChangesOfTheConfiguration(t *testing.T) {
	t.Parallel()
	up, page := startUpWithPage(t)
	up.applyEdit("controller-3", "renamed")
	up.applyEdit(`.*\{id: 2,.*`, "")
	page.WaitForText("#figures", "6 of 6", "Broken promises\n0")
	up.applyEdit("depth: 2", "depth: 3")
	up.waitForOutput(`healthy 6\n`)
	page.WaitForText("#chart-calls", "then 16")
	page.WaitUntil("dashboard.timelineView.slots.some((slot) => slot.knownDepth === 3)")
	page.WaitForText("#figures", "Broken promises\n0")
	testutil.RequireNoError(t, up.Process.Signal(syscall.SIGINT))
	up.requireExitStatus(0)
}

func TestUpPageGivesNoEarlierReasonForAPausedController(t *testing.T) {
	t.Parallel()
	up := startLauncher(t, "up", "--controllers", "7")
	page := browsertest.OpenPage(t, up.waitForOutput(`Dashboard: (\S+)`)[1])
	addressFlags := strings.Fields(up.waitForOutput(`  \S+ (propose .*)`)[1])[4:]
	page.WaitForText("#figures", "7 of 7")
	startLauncher(t, append([]string{"maintenance", "on"}, addressFlags...)...).requireExitStatus(0)
	page.WaitForText("#problems", "0\tfenced", "maintenance")
	startLauncher(t, append([]string{"maintenance", "off"}, addressFlags...)...).requireExitStatus(0)
	page.WaitForText("#figures", "7 of 7")
	processID := up.findControllers()[0]
	testutil.RequireEqual(t, "controller 0 was found", processID > 0, true)
	testutil.RequireNoError(t, syscall.Kill(processID, syscall.SIGSTOP))
	defer func() { testutil.RequireNoError(t, syscall.Kill(processID, syscall.SIGCONT)) }()
	page.WaitForText("#problems", "0\tfenced\tno lease, and the process does not answer")
}

// upCluster is a running `up` of 7 controllers.
type upCluster struct {
	*launcherProcess
	t *testing.T
	// addressFlags selects controller 0.
	addressFlags []string
}

func startUpWithPage(t *testing.T) (upCluster, *browsertest.Browser) {
	up := startLauncher(t, "up", "--controllers", "7")
	page := browsertest.OpenPage(t, up.waitForOutput(`Dashboard: (\S+)`)[1])
	return upCluster{up, t, strings.Fields(up.waitForOutput(`  \S+ (propose .*)`)[1])[4:]}, page
}

func (u upCluster) runClient(arguments ...string) string {
	return startLauncher(u.t, append(arguments, u.addressFlags...)...).requireExitStatus(0).readOutput()
}

func (u upCluster) applyEdit(pattern, replacement string) {
	content := regexp.MustCompile(pattern).ReplaceAllString(u.runClient("config", "show"), replacement)
	path := filepath.Join(u.t.TempDir(), "cluster.yaml")
	testutil.RequireNoError(u.t, os.WriteFile(path, []byte(content), 0o600))
	u.runClient("config", "apply", path)
}

// killControllers uses the page's controls, with a duration of 60 s.
func killControllers(page *browsertest.Browser, ids ...string) {
	page.RunSteps(chromedp.Evaluate[chromedp.Void](`document.getElementById("duration").value = "60000"`))
	for _, id := range ids {
		page.RunSteps(chromedp.Focus("#controller-"+id), chromedp.KeyEvent(" "))
	}
	page.RunSteps(chromedp.Focus(`button[data-action="kill"]`), chromedp.KeyEvent(" "))
}

func TestUpPageNeverShowsTheStateOfARemovedSite(t *testing.T) {
	t.Parallel()
	up, page := startUpWithPage(t)
	up.runClient("propose", "150000", "--slot-count", "4000")
	page.WaitForText("#holds", "150,000 kW")
	up.applyEdit(`.*\{id: 2,.*`, "")
	up.runClient("release")
	up.runClient("order", "70000")
	page.WaitForText("#holds", "Order of 70,000 kW")
	page.WaitForText("#figures", "6 of 6")
	killControllers(page, "0", "1", "3", "4", "5", "6")
	page.WaitForText("#notices", "No new decisions.")
	page.WaitForText("#output", "70,000 kW", "present state unknown")
	page.WaitForText("#holds", "Order of 70,000 kW")
	page.WaitUntil(`!document.getElementById("holds").innerText.includes("150,000")`)
	page.WaitUntil("dashboard.timelineView.slots.at(-1).outputKilowatts === null")
}

func TestUpPageAlarmsWhileSlotsAreDecidedButOutputsAreHeld(t *testing.T) {
	t.Parallel()
	up, page := startUpWithPage(t)
	up.applyEdit(`max_excluded: \d+`, "max_excluded: 0")
	page.WaitUntil(`!/held|not being served/.test(document.getElementById("notices").innerText)`)
	killControllers(page, "6")
	page.WaitForText("#notices", "Outputs are held.")
	// The reply does not matter: the proposal is in force even if it cannot be confirmed.
	startLauncher(t, append([]string{"propose", "150000", "--slot-count", "4000"}, up.addressFlags...)...)
	page.WaitForText("#notices", "A request is not being served. Controller 0 has asked for 150,000 kW")
	page.WaitUntil(`!document.getElementById("notices").innerText.includes("No new decisions")`)
}

func TestUpPageShowsTheNamesOfSitesAndZones(t *testing.T) {
	t.Parallel()
	up, page := startUpWithPage(t)
	up.applyEdit(`controller-3(.*)zone-\d+`, "Derby${1}North")
	page.WaitForText("#zones", "North")
	killControllers(page, "3")
	page.WaitForText("#problems", "Derby (3)\tdown")
	page.WaitForText("#absent-sites", "Derby (controller 3)")
}
