package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

func TestAddedSiteReportsTheCountsOfTheMembers(t *testing.T) {
	t.Parallel()
	const seedCount = 15
	source := parseScenario(t, `controllers: 7
max_faults: 1
zones: 3
slots: 48
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 2, loss_percent: 1}
proposals: {pattern: stages, per_slot: 3, stage_count: 3, mean_hold_slots: 200}
changes: [{at_slot: 20, add: 1, start_slot: 8}]`)
	for source.Seed = 1; source.Seed <= seedCount; source.Seed++ {
		runSimulation(t, source, sim.Options{})
	}
}
