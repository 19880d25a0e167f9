package main

import (
	"encoding/json"
	"testing"

	"github.com/mistral-grid/gridpact/internal/plan"
)

func TestPlanPrintsBoundsAndVerdict(t *testing.T) {
	runClientCommand(t, "plan", 0, "2994 calls", "worst case 31, or 32", "within reach", "committee member")
	runClientCommand(t, "plan --controllers 10", 0, "max_faults 4")
	runClientCommand(t, "plan --delay-ms 80", 0, "physically out of reach")
	runClientCommand(t, "plan --controllers 2", exitUsage, "controllers=2")
	runClientCommand(t, "plan --controllers 2000000000", exitUsage, "controllers=2000000000")
	runClientCommand(t, "plan --controllers 10 --max-faults 5", exitUsage, "max_faults=5")
	runClientCommand(t, "plan --delay-ms NaN", exitUsage, "delay_ms=NaN")
	runClientCommand(t, "plan --config "+t.TempDir()+"/missing.yaml", exitUsage, "missing.yaml")
}

func TestPlanFlagsOverrideClusterFile(t *testing.T) {
	directory := t.TempDir()
	runClientCommand(t, "init --controllers 20 --max-faults 3 --depth 4 --dir "+directory, 0)
	var result plan.Plan
	err := json.Unmarshal([]byte(runClientCommand(t, "plan --json --rate-kbit-s 512 --config "+directory+"/cluster.yaml", 0)), &result)
	expected := plan.Input{Controllers: 20, MaxFaults: 3, Depth: 4, RateKbitPerSecond: 512, DelayMs: 5, JitterMs: 2, LossPercent: 0.1, BudgetPerSlot: 128}
	if err != nil || result.Input != expected || result.Bounds.GossipCalls != 90 {
		t.Errorf("plan=%+v error=%v, expected input %+v and a bound of 90 calls", result, err, expected)
	}
}

func TestBaselineRunsNamedExperiment(t *testing.T) {
	runClientCommand(t, "baseline all-to-all --controllers 20 --max-faults 3", 0, "budget lifted", "| 760 ", "| gridpact")
	runClientCommand(t, "baseline paxos", exitUsage, "paxos")
	runClientCommand(t, "baseline --controllers 5000", exitUsage, "controllers=5000")
}

func TestSweepCommandsValidateAndRun(t *testing.T) {
	output := " --out " + t.TempDir()
	runClientCommand(t, "sweep scaling --sizes 10 --depths 2 --slots 4"+output, 0, "datagram_bound", "| 27 ")
	runClientCommand(t, "sweep scaling --depths 9"+output, exitUsage, "depth=9")
	runClientCommand(t, "sweep scaling --workers 0"+output, exitUsage, "--workers=0")
	runClientCommand(t, "sweep", exitUsage, "scaling or frontier")
	frontier := "sweep frontier " + writeRunScenario(t, 10, 2, 8) + output
	runClientCommand(t, frontier+" --parameter budget --values 64,128", 0, "holds through budget_per_slot=64")
	runClientCommand(t, frontier+" --parameter budget --values 64.5", exitUsage, "expected an integer")
	runClientCommand(t, frontier+" --parameter loss --values 101", exitUsage, "loss_percent=101")
	runClientCommand(t, frontier+" --parameter speed", exitUsage, "budget, delay, loss, rate")
}
