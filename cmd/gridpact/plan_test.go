package main

import (
	"encoding/json"
	"testing"

	"github.com/mistral-grid/gridpact/internal/plan"
)

func TestPlanPrintsBoundsAndVerdict(t *testing.T) {
	runCommand(t, "plan --slots 48 --controllers 100 --max-faults 10", 0, "294 calls", "worst case 11, or 12", "within reach", "committee member")
	runCommand(t, "plan --slots 48 --controllers 10", 0, "max_faults 4")
	runCommand(t, "plan --delay-ms 80 --budget-per-slot 16", 0, "physically out of reach")
	runCommand(t, "plan --controllers 2", exitUsage, "controllers=2")
	runCommand(t, "plan --controllers 2000000000", exitUsage, "controllers=2000000000")
	runCommand(t, "plan --controllers 10 --max-faults 5", exitUsage, "max_faults=5")
	runCommand(t, "plan --delay-ms NaN", exitUsage, "--delay-ms", "expected a number")
	runCommand(t, "plan --config "+t.TempDir()+"/missing.yaml", exitUsage, "missing.yaml")
}

func TestPlanFlagsOverrideClusterFile(t *testing.T) {
	directory := t.TempDir()
	runCommand(t, "init --controllers 20 --max-faults 3 --depth 4 --dir "+directory, 0)
	var result plan.Plan
	err := json.Unmarshal([]byte(runCommand(t, "plan --slots 48 --json --rate-kbit-s 512 --config "+directory+"/cluster.yaml", 0)), &result)
	expected := plan.Input{Controllers: 20, MaxFaults: 3, Depth: 4, Link: plan.Link{RateKbitPerSecond: 512, DelayMs: 5, JitterMs: 2, LossPercent: 0.1, BudgetPerSlot: 128}}
	if err != nil || result.Input != expected || result.Bounds.GossipCalls != 90 {
		t.Errorf("plan=%+v error=%v, expected input %+v and a bound of 90 calls", result, err, expected)
	}
}

func TestPlanPredictsEachLinkClassOfAClusterFile(t *testing.T) {
	directory := t.TempDir()
	runCommand(t, "init --max-faults 2 --restore-only-on-release --dir "+directory+" --inventory "+writeTieredInventory(t), 0)
	commandLine := "plan --slots 48 --config " + directory + "/cluster.yaml"
	runCommand(t, commandLine+" --delay-ms 4", 0, "warning: 4 of 4 zones", "20 controllers on channel: 64 kbit/s, 5 ms", "20 controllers on the default link: 1000 kbit/s, 4 ms")
	runCommand(t, commandLine+" --max-faults 9", 0, "needs 21 acceptors")
	runCommand(t, commandLine+" --controllers 50", exitUsage, "cannot resize")
	runCommand(t, commandLine+" --slots 47", exitUsage, "--slots=47")
}
