package main

import (
	"testing"
)

// Host 0 has controllers 0 to 4, and host 1 has 5 and 6. Host 2 has only the two that are added.
func TestRunAppliesChangesAcrossHosts(t *testing.T) {
	t.Parallel()
	run := newHostsRun(t, writeScenarioText(t, `controllers: 9
max_faults: 1
zones: 3
slots: 120
changes:
  - {at_slot: 1, origin: 5, add: 2, remove: {ids: [0]}, depth: 3, zones: 2, links: [{target: {ids: [1]}, delay_ms: 6}], proposal_caps: [{target: {ids: [2]}, cap_kw: 9}]}
  - {at_slot: 1, origin: 8, replace_acceptors: {all: true}, policy: {confirmation_count: 2, min_hold_s: 0.5}}`), "5,2")
	for _, host := range []*launcherProcess{run.startHost(0), run.startHost(1), run.startHost(2)} {
		host.requireExitStatus(0)
	}
	merged := run.getPath("merged", 0)
	startLauncher(t, "check", run.getPath("out", 0), run.getPath("out", 1), run.getPath("out", 2), "--clock-tolerance", "0", "--out", merged).requireExitStatus(0)
	if changes := readRunSummary(t, merged).Changes; len(changes) != 2 || !changes[0].InForceMs.IsFinite() || !changes[1].InForceMs.IsFinite() {
		t.Errorf("changes=%+v, expected two that are in force", changes)
	}
}
