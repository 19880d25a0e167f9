package main

import (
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

	page.RunSteps(chromedp.Evaluate[chromedp.Void](`document.getElementById("duration").value = "60000"`))
	for _, id := range []string{"1", "2", "3", "4"} {
		page.RunSteps(chromedp.Focus("#controller-"+id), chromedp.KeyEvent(" "))
	}
	page.RunSteps(chromedp.Focus(`button[data-action="kill"]`), chromedp.KeyEvent(" "))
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
