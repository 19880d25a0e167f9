package acceptance_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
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

// Each outage of 100 ms begins at about the time at which the decision reaches the last leaves.
func TestKnownIssueOutageBeforeALongDecisionEndsALease(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, longValuesWithBursts+`
faults: [{at_slot: 40, offset_ms: 100, action: loss_burst, target: {random: 4}, duration_ms: 100, every_slots: 3, until_slot: 85, direction: both, loss_percent: 100}]`)
	const seedCount = 8
	isFenced := false
	for source.Seed = 1; source.Seed <= seedCount && !isFenced; source.Seed++ {
		events := runSimulationWithEvents(t, source, sim.Options{}).events
		isFenced = slices.ContainsFunc(events, func(traced sim.TracedEvent) bool {
			return traced.Event.Kind == model.EventFenced
		})
	}
	testutil.ExpectFailure(t, "LP1", "a controller is fenced", isFenced, true, false)
}
