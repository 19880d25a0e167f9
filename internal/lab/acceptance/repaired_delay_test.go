package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// measureSlowdownAfterRepair delays all links by delayMs for 15 s. It returns how many slots after the repair any link is still scheduled as slow.
// Many sites exchange no datagram with another zone, so only their delay checks can end their slowdowns.
func measureSlowdownAfterRepair(t *testing.T, delayMs, seed int) int {
	t.Helper()
	const repairSlot = 64
	lastSlowdownSlot, hadStride := 0, false
	runSimulation(t, parseScenario(t, `controllers: 300
max_faults: 10
zones: 20
slots: 120
seed: %d
proposals: {pattern: stages, per_slot: 1, stage_count: 2, mean_hold_slots: 100000}
faults: [{at_slot: 4, action: link_change, target: {all: true}, link: {delay_ms: %d}, duration_ms: 15000}]`, seed, delayMs), sim.Options{OnStatus: func(at sim.Time, status model.Status) {
		if !at.IsWarmUp && status.Link.Scheduled != status.Link.Declared {
			lastSlowdownSlot, hadStride = at.SlotIndex, hadStride || status.Stride > model.Stride1
		}
	}})
	if !hadStride {
		t.Fatalf("delay_ms=%d seed=%d: no stride, expected one during the slowdown", delayMs, seed)
	}
	return lastSlowdownSlot - repairSlot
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
