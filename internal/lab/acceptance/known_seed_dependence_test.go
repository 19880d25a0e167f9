package acceptance_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// This is the run of TestRiseIsShedAtOnceOnBusyHosts with the following seeds. The search ends at the first that fails.
func TestKnownIssueRiseOnBusyHostsMissesTheDeadlineWithOtherSeeds(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 40
	source := loadScenario(t, "emergency/rise")
	source.Slots, source.Simulator.HostDelayMs, source.Simulator.ClockOffsetMs = 54, 15, 2
	hasLateSlot := false
	for attempt := 0; attempt < maxSeedCount && !hasLateSlot; attempt++ {
		source.Seed++
		result := runSimulation(t, source, sim.Options{})
		testutil.RequireEqual(t, "a rise is shed", result.ShedMs.Max > 0, true)
		hasLateSlot = slices.ContainsFunc(result.slots, func(slot slotRow) bool { return !slot.OnTime })
	}
	testutil.ExpectFailure(t, "CI2", "a slot misses 150 ms", hasLateSlot, true, false)
}
