package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// An order of 300,000 kW expires while 3 of 9 sites are down, and the policy then gets steps of 50,000 kW. The sites return in slot 132.
func TestKnownIssueFirstStepsAreSkipped(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, `controllers: 9
max_faults: 1
max_excluded: 2
slots: 190
proposals: {pattern: zipf, per_slot: 1, min_kw: 0, max_kw: 1}
changes: [{at_slot: 85, policy: {restore_step_kw: 50000, restore_interval_s: 2}}]
faults:
  - {at_slot: 20, action: order, target: {ids: [0]}, setpoint_kw: 300000, slot_count: 28}
  - {at_slot: 28, action: kill, target: {ids: [6, 7, 8]}, duration_ms: 26000}`)
	slots := runSimulation(t, source, sim.Options{}).slots
	testutil.RequireEqual(t, "output before the outage", slots[27].OutputKilowatts, 300_000)
	testutil.ExpectFailure(t, "N322", "the fall is at most one step", slots[131].OutputKilowatts >= 250_000, false, true)
}
