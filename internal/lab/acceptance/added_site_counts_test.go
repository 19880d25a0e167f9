package acceptance_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueAddedSiteReportsOtherCounts(t *testing.T) {
	t.Parallel()
	const seedCount = 30
	source := parseScenario(t, `controllers: 7
max_faults: 1
zones: 3
slots: 48
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 2, loss_percent: 1}
proposals: {pattern: stages, per_slot: 3, stage_count: 3, mean_hold_slots: 200}
changes: [{at_slot: 20, add: 1, start_slot: 8}]`)
	hasDiffered := false
	for source.Seed = 1; source.Seed <= seedCount && !hasDiffered; source.Seed++ {
		summary, err := sim.Run(t.Context(), source, sim.Options{})
		testutil.RequireNoError(t, err)
		hasDiffered = slices.ContainsFunc(summary.Violations, func(violation check.Violation) bool {
			return strings.Contains(violation.Evidence, "for the same controllers")
		})
	}
	testutil.ExpectFailure(t, "N814", "two complete counts of one slot differ", hasDiffered, true, false)
}
