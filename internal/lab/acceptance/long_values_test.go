package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestLongValuesUnderAStrideCauseNoBacklog(t *testing.T) {
	t.Parallel()
	const seedCount, minValidFraction = 5, 0.98
	source, err := scenario.Load("testdata/long-values-under-a-stride.yaml")
	testutil.RequireNoError(t, err)
	validFraction := 0.0
	for source.Seed = 1; source.Seed <= seedCount; source.Seed++ {
		validFraction += runSimulation(t, source, sim.Options{}).ValidFraction / seedCount
	}
	if validFraction < minValidFraction {
		t.Errorf("mean valid_fraction=%.3f, expected at least %v", validFraction, minValidFraction)
	}
}

// The recovery audit covers only the last 12 slots, so this test checks all of them.
func TestLeasesOutlastABurstOfLossAfterALongDecision(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, longValuesWithBursts)
	for source.Seed = 4; source.Seed <= 10; source.Seed++ {
		runSimulationWithEvents(t, source, sim.Options{}).checkNoFence()
	}
}
