package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// parseBareQuorumWithBursts returns a scenario in which each quorum needs every surviving acceptor, on lossy links of 100 ms.
func parseBareQuorumWithBursts(t *testing.T) *scenario.Scenario {
	t.Helper()
	return parseScenario(t, `controllers: 8
max_faults: 3
slots: 400
link: {rate_kbit_s: 10000, delay_ms: 10, jitter_ms: 0, loss_percent: 1, budget_per_slot: 96, burst_ms: 100}
link_overrides: [{target: {all: true}, delay_ms: 100}]
proposals: {pattern: single}
faults: [{at_slot: 158, offset_ms: random, action: kill, target: {ids: [0, 3, 6]}}]
simulator: {clock_offset_ms: 1, recovery_slots: 12}`)
}

// Without retransmitted proposals, about one seed in ten fails the recovery check.
func TestBareQuorumRecoversUnderBurstsOfLoss(t *testing.T) {
	t.Parallel()
	const seedCount = 20
	source := parseBareQuorumWithBursts(t)
	for source.Seed = 1; source.Seed <= seedCount; source.Seed++ {
		runSimulation(t, source, sim.Options{})
	}
}
