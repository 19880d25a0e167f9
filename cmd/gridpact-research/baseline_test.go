package main

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/cli"
)

func TestBaselineRunsNamedExperiment(t *testing.T) {
	runCommand(t, "baseline all-to-all --controllers 20 --max-faults 3", 0, "budget lifted", "| 760 ", "| gridpact")
	runCommand(t, "baseline paxos", cli.ExitUsage, "paxos")
	runCommand(t, "baseline --controllers 5000", cli.ExitUsage, "controllers=5000")
}
