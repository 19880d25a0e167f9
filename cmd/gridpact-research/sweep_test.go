package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestSweepCommandsValidateAndRun(t *testing.T) {
	output := " --out " + t.TempDir()
	runCommand(t, "sweep scaling --sizes 10 --depths 2 --slots 4"+output, 0, "datagram_bound", "| 27 ")
	runCommand(t, "sweep scaling --depths 9"+output, cli.ExitUsage, "depth=9")
	runCommand(t, "sweep scaling --workers 0"+output, cli.ExitUsage, "--workers=0")
	runCommand(t, "sweep", cli.ExitUsage, "frontier, scaling")
	scenarioPath := filepath.Join(t.TempDir(), "scenario.yaml")
	testutil.RequireNoError(t, os.WriteFile(scenarioPath, []byte("controllers: 10\nmax_faults: 2\nslots: 8\nzones: 3\nlink: {loss_percent: 0}\n"), 0o600))
	frontier := "sweep frontier " + scenarioPath + output
	runCommand(t, frontier+" --parameter budget --values 64,128", 0, "holds through budget_per_slot=64")
	runCommand(t, frontier+" --parameter budget --values 64.5", cli.ExitUsage, "expected an integer")
	runCommand(t, frontier+" --parameter loss --values 101", cli.ExitUsage, "loss_percent=101")
	runCommand(t, frontier+" --parameter speed", cli.ExitUsage, "budget, delay, loss, rate")
}
