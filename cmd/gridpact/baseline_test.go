package main

import "testing"

func TestBaselineRunsNamedExperiment(t *testing.T) {
	runCommand(t, "baseline all-to-all --controllers 20 --max-faults 3", 0, "budget lifted", "| 760 ", "| gridpact")
	runCommand(t, "baseline paxos", exitUsage, "paxos")
	runCommand(t, "baseline --controllers 5000", exitUsage, "controllers=5000")
}
