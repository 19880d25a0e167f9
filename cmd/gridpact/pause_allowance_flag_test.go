package main

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestInitWritesThePauseAllowance(t *testing.T) {
	for flag, expected := range map[string]time.Duration{
		"": 0, "--pause-allowance 300ms": 0, "--pause-allowance 50ms": 50 * time.Millisecond,
	} {
		loaded := initializeCluster(t, "--controllers 7 --max-faults 2 "+flag)
		testutil.RequireEqual(t, "PauseAllowance with "+flag, loaded.Cluster.PauseAllowance, expected)
	}
}

func TestPauseAllowanceOutOfRangeIsRefused(t *testing.T) {
	for _, command := range []string{"init --dir " + t.TempDir(), "plan"} {
		for _, milliseconds := range []string{"0", "301"} {
			runCommand(t, command+" --controllers 7 --max-faults 2 --pause-allowance "+milliseconds+"ms", 2,
				"pause_allowance_ms="+milliseconds+", expected 1 to 300")
		}
	}
}
