package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// The first 32 slots include the mass failure, a pause, and the crash of a head. The limits are means of 1,000
// slots, so storm-5ms runs until the rosters and polls of the mass failure no longer dominate its mean.
func TestStormsMeetTheirLatencyAndDatagramLimits(t *testing.T) {
	t.Parallel()
	for name, limits := range map[string]struct {
		latency       float64
		datagramCount float64
		slotCount     int
	}{"storm-5ms": {90, 7200, 96}, "storm-16ms": {150, 8500, 32}, "storm-20ms-fibre": {150, 9000, 32}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := loadScenario(t, "growth/"+name)
			source.Slots = limits.slotCount
			result := runSimulation(t, source, sim.Options{})
			result.checkWithinBudget()
			// The targets allow one later slot in 1,000. Slot 0 keeps the output of the warm-up, and so has fewer copies.
			lateCount := 0
			for _, slot := range result.slots[1:] {
				if slot.DecisionMs > limits.latency {
					lateCount++
				}
			}
			if lateCount > 1 || result.DatagramsPerSlot.Mean > limits.datagramCount || result.HighestFraction < 0.96 {
				t.Errorf("late_slots=%d datagrams=%.0f highest_fraction=%.2f, expected at most 1, %+v, and at least 0.96",
					lateCount, result.DatagramsPerSlot.Mean, result.HighestFraction, limits)
			}
		})
	}
}
