package acceptance_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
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
