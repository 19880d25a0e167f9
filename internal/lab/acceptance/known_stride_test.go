package acceptance_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueLongValuesUnderAStrideStartABacklog(t *testing.T) {
	t.Parallel()
	// About seven seeds in ten fail, and the search ends at the first.
	const firstSeed, lastSeed, minValidFraction, strideMs = 1, 20, 0.9, 500
	source, err := scenario.Load("testdata/long-values-under-a-stride.yaml")
	testutil.RequireNoError(t, err)
	// With the scenario's narrow trunks, repairs stay within the zones, and none of 110 seeds had such a backlog.
	source.TrunkKbitPerSecond = 3600
	// The crash of round 1's coordinators causes the third round, which is otherwise rare.
	source.Faults = parseScenario(t, smallCluster+"slots: 50\nfaults: [{at_slot: 8, action: coordinator_chain, count: 5, duration_ms: 2000}]").Faults
	hasBacklog := false
	for source.Seed = firstSeed; source.Seed <= lastSeed && !hasBacklog; source.Seed++ {
		result := runSimulation(t, source, sim.Options{})
		testutil.RequireEqual(t, "the run has a stride", result.StrideRefusedSlots > 0, true)
		thirdRoundIndex := slices.IndexFunc(result.slots, func(slot slotRow) bool { return slot.Rounds > 2 })
		hasBacklog = result.ValidFraction < minValidFraction && thirdRoundIndex >= 0 &&
			slices.ContainsFunc(result.slots[thirdRoundIndex:], func(slot slotRow) bool { return slot.DecisionMs > 3*strideMs })
	}
	testutil.ExpectFailure(t, "N996", "a backlog after a third round leaves under 90% of the outputs valid", hasBacklog, true, false)
}
