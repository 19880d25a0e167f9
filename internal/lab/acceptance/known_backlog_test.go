package acceptance_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The checker allows twice the budget during a backlog. This test allows no excess from 2 s after the repair.
func TestKnownIssueBacklogExceedsTheIngressBudget(t *testing.T) {
	t.Parallel()
	const seedCount, settledSlot = 12, 66
	source := parseScenario(t, `controllers: 7
max_faults: 3
slots: 100
link: {rate_kbit_s: 256, delay_ms: 100, loss_percent: 0, budget_per_slot: 32}
faults: [{at_slot: 49, action: isolate, target: {all: true}, duration_ms: 2000}]`)
	testutil.RequireNoError(t, overlay.CheckCapacity(new(source.GetCluster())))
	exceedsBudget := false
	for source.Seed = 1; source.Seed <= seedCount && !exceedsBudget; source.Seed++ {
		options := sim.Options{OutputDirectory: t.TempDir()}
		_, err := sim.Run(t.Context(), source, options)
		testutil.RequireNoError(t, err)
		exceedsBudget = slices.ContainsFunc(readSlots(t, options.OutputDirectory, source.Depth)[settledSlot:], func(slot slotRow) bool { return slot.IsOverBudget })
	}
	testutil.ExpectFailure(t, "T4", "exceeds the budget", exceedsBudget, true, false)
}

// Only an edited cluster file has these budgets.
func TestKnownIssueWritesOverloadTheSmallestBudget(t *testing.T) {
	t.Parallel()
	const seedCount = 20
	source := parseScenario(t, `controllers: 24
max_faults: 2
zones: 4
slots: 200
link: {budget_per_slot: 16}
proposals: {pattern: stages, per_slot: 22, min_kw: 0, max_kw: 1000000, stage_count: 50, mean_hold_slots: 4, slot_count: 400}`)
	testutil.RequireEqual(t, "CheckCapacity fails", overlay.CheckCapacity(new(source.GetCluster())) != nil, true)
	isInvalid := false
	for source.Seed = 1; source.Seed <= seedCount && !isInvalid; source.Seed++ {
		// A run with a summary can also fail the budget check, which is T2.
		summary, err := sim.Run(t.Context(), source, sim.Options{})
		if summary == nil {
			t.Fatalf("seed=%d: %v", source.Seed, err)
		}
		isInvalid = summary.ValidFraction < 0.99
	}
	testutil.ExpectFailure(t, "N246", "outputs are invalid for over 1% of the time", isInvalid, true, false)
}
