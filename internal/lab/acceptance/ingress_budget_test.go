package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// runSimulation fails on a violation, and the checker holds each ingress to its budget.
func TestIngressStaysWithinATightBudget(t *testing.T) {
	t.Parallel()
	const seedCount, minCheckedSlots = 2, 20
	for name, network := range map[string]string{
		"two large budgets": "controllers: 30\nmax_faults: 6\nlink: {rate_kbit_s: 10000, delay_ms: 50, jitter_ms: 2, loss_percent: 0, budget_per_slot: 32}\n" +
			"link_overrides: [{target: {random: 2}, declared: true, budget_per_slot: 512}]",
		"one narrow link": "controllers: 19\nmax_faults: 5\nlink: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 0, budget_per_slot: 32}\n" +
			"link_overrides: [{target: {random: 1}, declared: true, rate_kbit_s: 64}]",
		"votes cross the slot boundary": "controllers: 19\nmax_faults: 5\nlink: {rate_kbit_s: 10000, delay_ms: 30, jitter_ms: 25, loss_percent: 0, budget_per_slot: 32}",
	} {
		for seed := range seedCount {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				result := runSimulation(t, parseScenario(t, "%s\nzones: 5\nseed: %d\nslots: 120\nproposals: {pattern: stages, per_slot: 19, stage_count: 2, mean_hold_slots: 3}", network, seed), sim.Options{})
				if slotCount := result.Coverage.LinearCostSlots; slotCount < minCheckedSlots {
					t.Errorf("LinearCostSlots=%d, expected at least %d", slotCount, minCheckedSlots)
				}
			})
		}
	}
}
