package sim

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The cores carry the steady slots, but not every slot of the emergency that begins in slot 16.
const saturatingEmergency = `
controllers: 312
max_faults: 4
slots: 64
link: {delay_ms: 20}
link_overrides:
  - {target: {every: 10}, declared: true, rate_kbit_s: 10000, delay_ms: 20, budget_per_slot: 512}
  - {target: {every: 5, offset: 1}, declared: true, delay_ms: 30, jitter_ms: 15, loss_percent: 0.5, budget_per_slot: 64}
proposals: {pattern: emergency, per_slot: 40, trend: rising, gap_slots: 16, active_slots: 40, repeat_slots: 4, slot_count: 20}
faults: [{at_slot: 16, action: isolate, target: {random: 6}}]
simulator: {cpu_factor: 4.5, controllers_per_core: 78}`

func runSaturatingEmergency(t *testing.T, seed int64) *report.Summary {
	t.Helper()
	source, err := scenario.Parse([]byte(saturatingEmergency), "test")
	testutil.RequireNoError(t, err)
	source.Seed = seed
	return runWithoutViolation(t, source, Options{})
}

// The limit of 0.98 for the valid fraction is in the test of known issue SH1.
func TestEmergencyOnSaturatedHostsCausesNoStall(t *testing.T) {
	for seed := range int64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			summary := runSaturatingEmergency(t, seed)
			if summary.DecisionMs.Max > 900 || summary.ValidFraction < 0.95 {
				t.Errorf("slowest decision=%v, valid fraction=%v, expected at most 900 ms and at least 0.95",
					summary.DecisionMs.Max, summary.ValidFraction)
			}
		})
	}
}

// About one seed in five fails, and the search ends at the first.
func TestKnownIssueEmergencyOnSaturatedHostsInvalidatesOutputs(t *testing.T) {
	t.Parallel()
	const maxSeedCount, minValidFraction = 40, 0.98
	hasInvalidOutputs := false
	for seed := int64(0); seed < maxSeedCount && !hasInvalidOutputs; seed++ {
		validFraction := runSaturatingEmergency(t, seed).ValidFraction
		if hasInvalidOutputs = validFraction < minValidFraction; validFraction < 0.95 {
			t.Errorf("seed=%d: valid fraction=%v, expected at least 0.95", seed, validFraction)
		}
	}
	testutil.ExpectFailure(t, "SH1", "under 98% of the outputs are valid", hasInvalidOutputs, true, false)
}
