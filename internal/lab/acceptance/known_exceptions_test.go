package acceptance_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// hasCompleteCounts reports whether any controller has reported complete counts of the slot slotIndex.
func (r *runResult) hasCompleteCounts(slotIndex model.Slot) bool {
	return slices.ContainsFunc(r.events, func(traced sim.TracedEvent) bool {
		return traced.Event.Kind == model.EventCounts && traced.Event.Slot == r.FirstSlot+slotIndex && traced.Event.Counts.Complete
	})
}

func TestKnownIssueLateSlotLacksCompleteCounts(t *testing.T) {
	t.Parallel()
	result := runSimulationWithEvents(t, parseScenario(t, smallCluster+withoutLoss+
		"slots: 40\nfaults: [{at_slot: 8, action: isolate, target: {all: true}, duration_ms: 2000}]"), sim.Options{})
	result.checkNoOpenSlot()
	testutil.RequireEqual(t, "slot 30 has complete counts", result.hasCompleteCounts(30), true)
	testutil.ExpectFailure(t, "T5", "slot 9 has complete counts", result.hasCompleteCounts(9), false, true)
}

// After the repair, each instance of the remaining stride ends within its first slot, so nobody sends in its last one.
func TestInstanceWithASilentLastSlotHasCounts(t *testing.T) {
	t.Parallel()
	const firstSlot, endSlot = 152, 160
	result := runSimulationWithEvents(t, parseScenario(t, `controllers: 15
max_faults: 3
slots: 200
seed: 2
link: {loss_percent: 0}
link_overrides: [{target: {all: true}, delay_ms: 5, jitter_ms: 0}]
faults: [{at_slot: 10, action: link_change, target: {all: true}, link: {delay_ms: 250}, duration_ms: 30000}]`), sim.Options{})
	result.checkNoOpenSlot()
	decidedCount, countedCount := 0, 0
	for slot := model.Slot(firstSlot); slot < endSlot; slot++ {
		if result.slots[slot].State == report.StateDecided {
			decidedCount++
		}
		if result.hasCompleteCounts(slot) {
			countedCount++
		}
	}
	testutil.RequireEqual(t, "decided slots under a stride of 4", decidedCount, (endSlot-firstSlot)/4)
	testutil.RequireEqual(t, "slots with complete counts", countedCount, endSlot-firstSlot)
}

func TestControllerIsCountedAfterALargeCorrectionOfItsClock(t *testing.T) {
	t.Parallel()
	result := runSimulationWithEvents(t, parseScenario(t, smallCluster+withoutLoss+`slots: 170
faults:
  - {at_slot: 4, action: kill, target: {ids: [1]}, duration_ms: 1000}
  - {at_slot: 5, action: clock_step, target: {ids: [1]}, step_ms: 60000, duration_ms: 2000}`), sim.Options{})
	testutil.RequireEqual(t, "slot 160 has complete counts", result.hasCompleteCounts(160), true)
	testutil.RequireEqual(t, "slot 80 has complete counts", result.hasCompleteCounts(80), true)
}

func TestKnownIssueDeepMarksWaitUntilTheCrashesEnd(t *testing.T) {
	t.Parallel()
	const markLimitMs = 4000
	result := runSimulation(t, loadScenario(t, "recovery/crash-every-slot"), sim.Options{})
	isLate := slices.ContainsFunc(result.slots, func(slot slotRow) bool { return slot.KnownDepth < 2 || slot.KnownMs[1] > markLimitMs })
	testutil.ExpectFailure(t, "T5", "depth 2 is late", isLate, true, false)
}

func TestKnownIssueBurstsInvalidateOutputsWithMaxFaultsDead(t *testing.T) {
	t.Parallel()
	// About one seed in 200 fails, and the search ends there.
	const firstSeed, lastSeed = 160, 1000
	source := parseBareQuorumWithBursts(t)
	isInvalid := false
	for source.Seed = firstSeed; source.Seed <= lastSeed && !isInvalid; source.Seed++ {
		_, err := sim.Run(t.Context(), source, sim.Options{})
		isInvalid = err != nil && strings.Contains(err.Error(), "was invalid for")
	}
	testutil.ExpectFailure(t, "S20", "an output is invalid for over 1% of the time", isInvalid, true, false)
}
