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

func TestUpPageFollowsChangesOfTheConfiguration(t *testing.T) {
	t.Parallel()
	up := startLauncher(t, "up", "--controllers", "7")
	page := browsertest.OpenPage(t, up.waitForOutput(`Dashboard: (\S+)`)[1])
	addressFlags := strings.Fields(up.waitForOutput(`  \S+ (propose .*)`)[1])[4:]
	applyEdit := func(pattern, replacement string) {
		content := startLauncher(t, append([]string{"config", "show"}, addressFlags...)...).requireExitStatus(0).readOutput()
		path := filepath.Join(t.TempDir(), "cluster.yaml")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(regexp.MustCompile(pattern).ReplaceAllString(content, replacement)), 0o600))
		startLauncher(t, append([]string{"config", "apply", path}, addressFlags...)...).requireExitStatus(0)
	}
	applyEdit("controller-3", "renamed")
	applyEdit(`.*\{id: 2,.*`, "")
	page.WaitForText("#figures", "6 of 6", "Broken promises\n0")
	applyEdit("depth: 2", "depth: 3")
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
