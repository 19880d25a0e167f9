package acceptance_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// The probes, polls and gathers of the start must not congest the trunks either, because a stride would outlast them.
func TestNarrowTrunksCarryAStartAndAnEmergency(t *testing.T) {
	t.Parallel()
	for name, seeds := range map[string][]int64{"harsh/trunk-collapse": {1, 2, 3, 4}, "harsh/trunk-collapse-1000": {2}} {
		source := loadScenario(t, name)
		source.Slots = 48
		for _, source.Seed = range seeds {
			result := runSimulation(t, source, sim.Options{})
			result.checkOnTime(0, source.Slots)
			result.checkLatency("slowest shed_ms", result.ShedMs.Max, 750*time.Millisecond)
			if result.ValidFraction < 0.99 {
				t.Errorf("%s: seed=%d: valid_fraction=%v, expected at least 0.99", name, source.Seed, result.ValidFraction)
			}
		}
	}
}

func TestCrashesDoNotCongestNarrowTrunks(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "harsh/trunk-crashes")
	source.Slots = 64
	for _, source.Seed = range []int64{1, 2, 3} {
		result := runSimulation(t, source, sim.Options{})
		result.checkLatency("slowest shed_ms", result.ShedMs.Max, 750*time.Millisecond)
		if result.StrideRefusedSlots > 0 {
			t.Errorf("seed=%d: stride_refused_slots=%d, expected 0", source.Seed, result.StrideRefusedSlots)
		}
	}
}

// 50 sites share 500 kbit/s. The start takes a stride on some seeds, and its action delay.
func TestTrunksWithTenKilobitsPerSiteDoNotCollapse(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "harsh/trunk-collapse")
	source.Slots, source.TrunkKbitPerSecond = 48, 500
	for _, source.Seed = range []int64{1, 2, 3, 4} {
		result := runSimulation(t, source, sim.Options{})
		result.checkLatency("slowest shed_ms", result.ShedMs.Max, 3*time.Second)
	}
}
