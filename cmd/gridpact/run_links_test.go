package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func writeScenarioText(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func writeLinkScenario(t *testing.T, lines ...string) string {
	t.Helper()
	return writeScenarioText(t, "controllers: 9\nmax_faults: 2\nzones: 3\nslots: 32\n"+strings.Join(lines, "\n"))
}

func selectRecords(records []history.Record, kind history.Kind) []history.Record {
	return filterRecords(records, func(record history.Record) bool { return record.Kind == kind })
}

func TestRunEmulatesTrunksAndLinkChanges(t *testing.T) {
	t.Parallel()
	const changedDelay = 60 * time.Millisecond
	directory := t.TempDir()
	startLauncher(t, "run", "--out", directory, writeLinkScenario(t,
		"link: {loss_percent: 0, overhead_bytes: 20}",
		"trunk_kbit_s: 2000",
		"link_overrides: [{target: {ids: [1]}, declared: true, delay_ms: 7}, {target: {ids: [2]}, loss_percent: 1, burst_ms: 20}]",
		"faults:",
		"  - {at_slot: 2, action: link_change, target: {ids: [8]}, link: {delay_ms: 60}, duration_ms: 6000}",
		"  - {at_slot: 4, action: kill, target: {ids: [0, 8]}, duration_ms: 250}",
	)).requireExitStatus(0)
	records := readRunHistory(t, directory)
	firstLease, firstSlot := selectRecords(records, history.KindLease)[0], selectRecords(records, history.KindMeasurementStarted)[0].Slot
	if wait := firstSlot.GetStart() - firstLease.At; wait < scenario.DiscoveryTime {
		t.Errorf("the measurement starts %v after the first lease, expected at least %v", wait, scenario.DiscoveryTime)
	}
	testutil.RequireEqual(t, "link changes", len(selectRecords(records, history.KindLinkChanged)), 2)
	// The change must also hold for the processes that start after it.
	start, end := findFaultInterval(t, records, 8, history.FaultLink)
	decisions := filterRecords(selectRecords(records, history.KindDecided), func(record history.Record) bool {
		// A busy host can take a stride, whose refused slots need no datagram.
		isImplied := record.Decision.Round == model.ImpliedRound
		return record.Controller == 8 && record.Slot.GetStart() > start && record.At < end && !isImplied
	})
	for _, record := range decisions {
		if latency := record.At - record.Slot.GetStart(); latency < changedDelay {
			t.Errorf("slot %d: latency=%v, expected at least the link's delay of %v", record.Slot, latency, changedDelay)
		}
	}
	if len(decisions) == 0 {
		t.Error("controller 8 decided nothing on its changed link")
	}
}

func TestRunKeepsStandingProposalsAcrossRestartsAndGaps(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startLauncher(t, "run", "--out", directory, writeLinkScenario(t,
		"link: {loss_percent: 0}",
		"proposals: {pattern: stages, per_slot: 9, stage_count: 2, mean_hold_slots: 100000, min_kw: 100, max_kw: 200, active_slots: 24, gap_slots: 100}",
		"faults: [{at_slot: 0, action: kill, target: {ids: [3]}, duration_ms: 250}, {at_slot: 28, action: release, target: {ids: [5]}}]",
	)).requireExitStatus(0)
	records := readRunHistory(t, directory)
	for id, expected := range map[model.NodeID][]bool{0: {true, false}, 3: {true, true, false}} {
		var actual []bool
		for _, record := range selectRecords(records, history.KindRequested) {
			if record.Controller == id {
				actual = append(actual, record.Decision.Present)
			}
		}
		testutil.RequireEqual(t, "requests, as true for a proposal and false for a withdrawal", actual, expected)
	}
	testutil.RequireEqual(t, "releases", len(selectRecords(records, history.KindCommandRequested)), 1)
}

func TestRunRefusesTrunkOfZoneOnTwoHosts(t *testing.T) {
	t.Parallel()
	startLauncher(t, "run", writeLinkScenario(t, "trunk_kbit_s: 2000"), "--out", t.TempDir(), "--hosts", "127.0.0.1,127.0.0.2", "--host-index", "0",
		"--key-file", "unused", "--data-dir", t.TempDir(), "--start-at", time.Now().Add(time.Hour).Format(time.RFC3339),
	).requireExitStatus(2).waitForOutput("zone 1 is on hosts 0 and 1")
}

func TestRunEmulatesEdgeLinksAndAddressChanges(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startLauncher(t, "run", "--out", directory, writeLinkScenario(t,
		"link: {loss_percent: 0}",
		"link_overrides: [{target: {ids: [7, 8]}, declared: true, edge: true}]",
		"faults: [{at_slot: 4, every_slots: 4, until_slot: 20, action: address_change, target: {ids: [8]}}]",
	)).requireExitStatus(0)
	lostCounts := map[model.NodeID]int{}
	for _, record := range selectRecords(readRunHistory(t, directory), history.KindTraffic) {
		lostCounts[record.Controller] += int(record.Traffic.LostDatagrams)
	}
	if lostCounts[8] == 0 {
		t.Errorf("lost datagrams=%v, expected some at controller 8, whose mappings have ended", lostCounts)
	}
}
