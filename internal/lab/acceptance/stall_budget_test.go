package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The acceptors' horizon reads need the budget that their roles in the stall would reserve.
// The cluster must recover, and only the time that this takes is the known issue.
func TestKnownIssueNarrowAcceptorsDelayTheRecoveryFromARestart(t *testing.T) {
	t.Parallel()
	source, err := scenario.Load("testdata/restart-with-narrow-acceptors.yaml")
	testutil.RequireNoError(t, err)
	result := runSimulation(t, source, sim.Options{})
	testutil.ExpectFailure(t, "S6", "service takes over 5 s", result.Recovery.RepairToService > 5000, true, false)
}
