package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// If every site writes, one collector's offer can follow the others by more than Timing.CrashTimeout.
func TestCoordinatorsWaitForASingleQueuedCollector(t *testing.T) {
	t.Parallel()
	const proposals = "proposals: {pattern: emergency, per_slot: %d, slot_count: 200, hold_until_lowered: true, " +
		"active_slots: 24, gap_slots: 16, trend: rising, repeat_slots: 1}"
	for name, cluster := range map[string]struct {
		siteCount int
		settings  string
		seeds     []int64
	}{
		"trunks":       {144, "max_faults: 3\nslots: 120\ntrunk_kbit_s: 768", []int64{1, 19}},
		"narrow links": {300, "max_faults: 10\nslots: 70\nlink: {rate_kbit_s: 512}", []int64{13, 14}},
	} {
		for _, seed := range cluster.seeds {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				source := parseScenario(t, "controllers: %d\nzones: 6\n%s\n"+proposals,
					cluster.siteCount, cluster.settings, cluster.siteCount)
				source.Seed = seed
				if result := runSimulation(t, source, sim.Options{}); result.HighestFraction != 1 {
					t.Errorf("highest_fraction=%g, expected 1", result.HighestFraction)
				}
			})
		}
	}
}
