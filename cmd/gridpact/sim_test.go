package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestSimAndCampaignExitStatus(t *testing.T) {
	directory := t.TempDir()
	writeScenario := func(name, extraKeys string) string {
		path := filepath.Join(directory, name)
		testutil.RequireNoError(t, os.WriteFile(path, []byte("controllers: 7\nmax_faults: 2\nslots: 100\n"+extraKeys), 0o600))
		return path
	}
	valid, output := writeScenario("valid.yaml", ""), " --out "+filepath.Join(directory, "results")
	unrecovered := writeScenario("unrecovered.yaml", "simulator: {recovery_slots: 2}\nfaults: [{at_slot: 0, action: isolate, target: {ids: [1]}}]")
	runCommand(t, "sim "+valid+output+" --slots 8 --trace-slot 2", 0, "decided slot=")
	runCommand(t, "sim "+valid+output+" --slots 8 --print-slots --cpu-profile "+filepath.Join(directory, "cpu.pprof"), 0, "slot 7 ")
	runCommand(t, "sim "+valid+output+" --cpu-profile "+directory, exitUsage, "--cpu-profile")
	runCommand(t, "sim "+unrecovered+output+" --seed 9", exitFailure, "seed=9")
	runCommand(t, "sim "+valid, exitUsage, `"out"`)
	runCommand(t, "sim "+valid+output+" --slots 0", exitUsage, "slots=0")
	runCommand(t, "sim "+valid+" --out "+valid, exitUsage, "--out")
	runCommand(t, "sim "+writeScenario("invalid.yaml", "depth: 9")+output, exitUsage, "invalid.yaml: depth=9")
	runCommand(t, "campaign --workers 0", exitUsage, "--workers=0")
	runCommand(t, "campaign --slots 1 --max-controllers 5"+output, 0, "1 runs from seed 1")
}
