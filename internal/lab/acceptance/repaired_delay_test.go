package acceptance_test

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// delayRepairSlot is the slot in which the delay of newRepairedDelayScenario ends.
const delayRepairSlot = 64

// newRepairedDelayScenario delays all links by delayMs for 15 s.
func newRepairedDelayScenario(t *testing.T, delayMs, seed int) *scenario.Scenario {
	t.Helper()
	return parseScenario(t, `controllers: 300
max_faults: 10
zones: 20
slots: 120
seed: %d
proposals: {pattern: stages, per_slot: 1, stage_count: 2, mean_hold_slots: 100000}
faults: [{at_slot: 4, action: link_change, target: {all: true}, link: {delay_ms: %d}, duration_ms: 15000}]`, seed, delayMs)
}

// runRepairedDelay reports whether one slot within slowdownLimitSlots of the repair exceeds the datagram limit,
// which is known issue AV6. Any other violation, or a second such slot, fails the test.
func runRepairedDelay(t *testing.T, source *scenario.Scenario, options sim.Options) (exceedsDatagramLimit bool) {
	t.Helper()
	result := runBeyondAssumptions(t, source, options)
	if result.ViolationCount == 0 {
		return false
	}
	first := result.Violations[0]
	isDatagramLimit := first.Promise == check.PromiseCost &&
		strings.Contains(first.Evidence, "datagrams without any fault, expected at most")
	followsRepair := delayRepairSlot <= first.Slot && first.Slot <= delayRepairSlot+slowdownLimitSlots
	if result.ViolationCount > 1 || !isDatagramLimit || !followsRepair {
		t.Fatalf("violation_count=%d, first: %+v", result.ViolationCount, first)
	}
	const maxDatagramCount = 7600
	result.checkSlots(int(first.Slot), int(first.Slot)+1, "at most 7,600 datagrams", func(slot *slotRow) bool {
		return slot.Datagrams <= maxDatagramCount
	})
	return true
}

// measureSlowdownAfterRepair returns how many slots after the repair any link is still scheduled as slow.
// Many sites exchange no datagram with another zone, so only their delay checks can end their slowdowns.
func measureSlowdownAfterRepair(t *testing.T, delayMs, seed int) int {
	t.Helper()
	lastSlowdownSlot, hadStride := 0, false
	source := newRepairedDelayScenario(t, delayMs, seed)
	runRepairedDelay(t, source, sim.Options{OnStatus: func(at sim.Time, status model.Status) {
		if !at.IsWarmUp && status.Link.Scheduled != status.Link.Declared {
			lastSlowdownSlot, hadStride = at.SlotIndex, hadStride || status.Stride > model.Stride1
		}
	}})
	if !hadStride {
		t.Fatalf("delay_ms=%d seed=%d: no stride, expected one during the slowdown", delayMs, seed)
	}
	return lastSlowdownSlot - delayRepairSlot
}

// slowdownLimitSlots is the promised 10 s.
const slowdownLimitSlots = 40

func TestSlowdownEndsSoonAfterItsRepairUnderAStride(t *testing.T) {
	t.Parallel()
	for _, delayMs := range []int{120, 250} {
		for seed := 1; seed <= 2; seed++ {
			if slotCount := measureSlowdownAfterRepair(t, delayMs, seed); slotCount > slowdownLimitSlots {
				t.Errorf("delay_ms=%d seed=%d: the slowdown ended after %d slots, expected at most %d", delayMs, seed, slotCount, slowdownLimitSlots)
			}
		}
	}
}

// About 1 in 10 seeds fails, so a protocol change that moves the random draws still finds one within maxSeed.
func TestKnownIssueSlotAfterARepairedDelayExceedsTheDatagramLimit(t *testing.T) {
	t.Parallel()
	const delayMs, maxSeed = 250, 80
	exceedsDatagramLimit := false
	for seed := 1; seed <= maxSeed && !exceedsDatagramLimit; seed++ {
		exceedsDatagramLimit = runRepairedDelay(t, newRepairedDelayScenario(t, delayMs, seed), sim.Options{})
	}
	testutil.ExpectFailure(t, "AV6", "a slot exceeds the datagram limit", exceedsDatagramLimit, true, false)
}
