package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/webpage/browsertest"
)

const smallClusterKeys = "controllers: 12\nmax_faults: 3\n"

func openSimulatedReport(t *testing.T, scenarioText string) *browsertest.Browser {
	t.Helper()
	directory := t.TempDir()
	scenarioPath := filepath.Join(directory, "scenario.yaml")
	testutil.RequireNoError(t, os.WriteFile(scenarioPath, []byte(scenarioText), 0o600))
	runCommand(t, fmt.Sprintf("sim %s --out %s", scenarioPath, directory), 0)
	return browsertest.OpenPage(t, "file://"+filepath.Join(directory, report.ReportFileName))
}

func TestReportShowsNoRecoveryFromPermanentOutage(t *testing.T) {
	page := openSimulatedReport(t, smallClusterKeys+`slots: 60
faults:
  - {at_slot: 10, action: pause, target: {ids: [11]}, duration_ms: 12000}
  - {at_slot: 20, action: kill, target: {ids: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]}}`)
	page.WaitForText("#recovery", "The loss of service at ", "not reached in 1 case (at least 500.0 ms)")
	page.WaitForText("#figures", "Longest run of late slots\n10 s\nat 5.00 s to the run's end")
}

func TestReportGivesWholeOutageAlthoughFewSlotsHadProposals(t *testing.T) {
	page := openSimulatedReport(t, smallClusterKeys+`slots: 700
proposals: {pattern: single}
faults: [{at_slot: 20, action: kill, target: {ids: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]}, duration_ms: 152000}]`)
	page.WaitForText("#figures", "Longest run of late slots\n2 min 3", "at 5.00 s to 1")
	page.WaitForText("#faults", "2 min 32 s, until 157.00 s")
}

func TestReportMarksLateLinkAndRepairedLinkFault(t *testing.T) {
	page := openSimulatedReport(t, smallClusterKeys+`slots: 80
link_overrides: [{target: {ids: [11]}, declared: true, delay_ms: 100, jitter_ms: 20, rate_kbit_s: 64}]
faults: [{at_slot: 20, action: link_change, target: {ids: [3]}, link: {loss_percent: 50}, duration_ms: 1000}]`)
	page.WaitForText("#recovery", "The repair of a link or disk")
	// The loss of 50% makes the first class late too, on about one seed in ten.
	page.WaitForText("#links .alarm:last-child", "64 kbit/s, 100+20 ms", ", late")
}

func TestReportCountsWholeChainOfCoordinators(t *testing.T) {
	page := openSimulatedReport(t, `controllers: 40
max_faults: 9
slots: 30
link: {delay_ms: 25, loss_percent: 0}
faults: [{at_slot: 10, action: coordinator_chain, count: 9}]`)
	page.WaitForText("#slowest tbody tr", "Coordinators failed or were unreachable: 9 controllers failed over")
	page.WaitUntil("timelineView.slots[10].faultCounts[1] < 9")
}

func TestReportFollowsChangesOfTheConfiguration(t *testing.T) {
	page := openSimulatedReport(t, `controllers: 20
max_faults: 2
slots: 160
link: {loss_percent: 0}
changes:
  - {at_slot: 10, remove: {ids: [19]}}
  - {at_slot: 60, max_faults: 3, depth: 4}`)
	page.WaitForText("#chart-faults", "tolerated: 2, then 3")
	page.WaitForText("#chart-calls", "lower bound for gossip alone: 54, then 51, then 85")
	page.WaitForText("#figures", "Known to depth 2, then 4")
	page.WaitForText("#problems", "None.")
}
