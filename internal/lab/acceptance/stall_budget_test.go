package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The acceptors' horizon reads need the budget that their roles in the stall would reserve.
func TestClusterRecoversFromRestartWithNarrowAcceptorLinks(t *testing.T) {
	t.Parallel()
	source, err := scenario.Load("testdata/restart-with-narrow-acceptors.yaml")
	testutil.RequireNoError(t, err)
	runSimulation(t, source, sim.Options{})
}
