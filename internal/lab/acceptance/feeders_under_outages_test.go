package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The roster changes in up to every slot. The audit of the equipment allows a new reaction time after each outage,
// so it cannot see that no sum corrects the window.
func TestFailedBreakersAreReplacedUnderConstantOutages(t *testing.T) {
	t.Parallel()
	// The first window has about 50 feeders. 6 s after the order, a quarter more must be selected.
	const deadlineSlot, minWindowCount = 10 + 24, 63
	for _, periodSlots := range []int{1, 2, 4} {
		for seed := 1; seed <= 2; seed++ {
			t.Run(fmt.Sprintf("period=%d/seed=%d", periodSlots, seed), func(t *testing.T) {
				t.Parallel()
				source := parseScenario(t, `controllers: 100
max_faults: 4
slots: 80
seed: %d
feeders: {max_per_site: 4, min_kw: 2000, max_kw: 4000, failed_percent: 30}
proposals: {pattern: single, min_kw: 0, max_kw: 0}
faults:
  - {at_slot: 2, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 740, every_slots: %d}
  - {at_slot: 10, action: order, target: {random: 3}, setpoint_kw: 150000}
`, seed, periodSlots)
				windowCount := 0
				for _, traced := range runSimulationWithEvents(t, source, sim.Options{}).events {
					if traced.Event.Kind == model.EventApplied && traced.Time.SlotIndex <= deadlineSlot {
						windowCount = max(windowCount, traced.Event.Window.Count)
					}
				}
				if windowCount < minWindowCount {
					t.Errorf("window_count=%d in slot %d, expected at least %d", windowCount, deadlineSlot, minWindowCount)
				}
			})
		}
	}
}
