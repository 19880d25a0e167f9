package acceptance_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueBacklogExceedsTheIngressBudget(t *testing.T) {
	t.Parallel()
	const seedCount = 12
	source := parseScenario(t, `controllers: 7
max_faults: 3
slots: 100
link: {rate_kbit_s: 256, delay_ms: 100, loss_percent: 0, budget_per_slot: 32}
faults: [{at_slot: 49, action: isolate, target: {all: true}, duration_ms: 2000}]`)
	testutil.RequireNoError(t, overlay.CheckCapacity(new(source.GetCluster())))
	exceedsBudget := false
	for source.Seed = 1; source.Seed <= seedCount && !exceedsBudget; source.Seed++ {
		summary, err := sim.Run(t.Context(), source, sim.Options{})
		testutil.RequireNoError(t, err)
		exceedsBudget = strings.Contains(fmt.Sprint(summary.Violations), "expected at most the budget")
	}
	testutil.ExpectFailure(t, "T4", "exceeds the budget", exceedsBudget, true, false)
}
