package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Any change of the draws moves the failing seeds, so the test searches for one.
func TestKnownIssueCrashEverySlotActsLate(t *testing.T) {
	t.Parallel()
	const firstSeed, seedCount, actionLimitMs = 105, 100, 1501
	source, isLate := loadScenario(t, "recovery/crash-every-slot"), false
	for source.Seed = firstSeed; source.Seed < firstSeed+seedCount && !isLate; source.Seed++ {
		isLate = runSimulation(t, source, sim.Options{}).ActionMs.Max > actionLimitMs
	}
	testutil.ExpectFailure(t, "T7", "an action takes over 1,500 ms", isLate, true, false)
}
