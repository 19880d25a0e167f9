package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

func TestQuietDayMeetsItsByteTargets(t *testing.T) {
	t.Parallel()
	// Each limit is for the mean site of the last link class, in both directions. 96 bytes per slot are 1 GB a month.
	for name, maxBytesPerSlot := range map[string]float64{"quiet-5ms": 190, "quiet-10ms": 250, "quiet-cellular": 96} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := loadScenario(t, "growth/"+name)
			source.Slots = 32
			result := runSimulation(t, source, sim.Options{})
			if actual := result.LinkClasses[len(result.LinkClasses)-1].BytesPerSlot; actual > maxBytesPerSlot {
				t.Errorf("bytes_per_slot=%.1f, expected at most %v", actual, maxBytesPerSlot)
			}
			if result.CountedFraction != 1 || result.ValidFraction < 0.999 || result.LinkClasses[0].OnTimeFraction != 1 {
				t.Errorf("counted_fraction=%v valid_fraction=%v on_time_fraction=%v, expected 1, at least 0.999, and 1",
					result.CountedFraction, result.ValidFraction, result.LinkClasses[0].OnTimeFraction)
			}
			result.checkMarked(0, source.Slots)
		})
	}
}
