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
	// About one seed in 80 fails, and the search ends at the first.
	const firstSeed, lastSeed, minValidFraction, strideMs = 61, 300, 0.9, 500
	source, err := scenario.Load("testdata/long-values-under-a-stride.yaml")
	testutil.RequireNoError(t, err)
	// With the scenario's narrow trunks, repairs stay within the zones, and none of 110 seeds had such a backlog.
	source.TrunkKbitPerSecond = 3600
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
