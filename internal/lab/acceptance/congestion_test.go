package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// A run fails unless every controller becomes live within 60 s.
func TestClusterStartsOnLinksThatItsOwnRequestsCanOverload(t *testing.T) {
	t.Parallel()
	for name, text := range map[string]string{
		"acceptors with a fortieth of the declared rate": `controllers: 169
max_faults: 24
zones: 2
seed: 6004383
link: {jitter_ms: 0, loss_percent: 0, duplicate_percent: 2}
link_overrides:
  - {target: {all: true}, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1, overhead_bytes: 120}
  - {target: {every: 9, offset: 1}, rate_kbit_s: 64}`,
		"ten links that can coordinate": `controllers: 90
max_faults: 24
zones: 6
link: {rate_kbit_s: 512, delay_ms: 25, jitter_ms: 5, loss_percent: 1, budget_per_slot: 32}
link_overrides: [{target: {random: 10}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, budget_per_slot: 64}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSimulation(t, parseScenario(t, "slots: 8\nproposals: {pattern: single}\n%s", text), sim.Options{})
		})
	}
}
