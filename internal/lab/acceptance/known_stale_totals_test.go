package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// A round in which a listed site is silent has no complete sum. The checker excuses that in checkSettledCommands.
func TestKnownIssueOutageInEachSlotStopsTheFeederTotals(t *testing.T) {
	t.Parallel()
	// maxAgeSlots is the 6 s in which an order must be covered.
	const maxAgeSlots, seedCount = 24, 21
	source := parseScenario(t, `controllers: 25
max_faults: 4
slots: 120
feeders: {max_per_site: 4}
proposals: {pattern: single, min_kw: 0, max_kw: 0}
faults:
  - {at_slot: 2, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 740, every_slots: 1}
  - {at_slot: 10, action: order, target: {random: 3}, setpoint_kw: 100000}`)
	isStale := false
	for ; source.Seed <= seedCount && !isStale; source.Seed++ {
		var totalsSlot model.Slot
		runSimulation(t, source, sim.Options{OnStatus: func(at sim.Time, status model.Status) {
			totalsSlot = max(totalsSlot, status.Feeders.Slot)
			isStale = isStale || !at.IsWarmUp && totalsSlot != 0 && status.Slot > totalsSlot+maxAgeSlots
		}})
	}
	testutil.ExpectFailure(t, "FT1", "the newest totals are over 6 s old", isStale, true, false)
}
