package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The host's delay widens the clock frames, and the backoff doubles with each frame that does not verify the clock.
func TestControllersOnBusyHostsAreLiveSoonAfterARestart(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, `controllers: 25
max_faults: 5
slots: 50
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, budget_per_slot: 128}
simulator: {host_delay_ms: 100}
proposals: {pattern: all, min_kw: 0, max_kw: 1000}
faults: [{at_slot: 10, offset_ms: 75, action: kill, target: {all: true}, duration_ms: 1410}]`)
	for source.Seed = 1; source.Seed <= 20; source.Seed++ {
		isLate := runSimulation(t, source, sim.Options{}).Recovery.RestartToLive > report.Milliseconds(repairToServiceLimit.Milliseconds())
		testutil.RequireEqual(t, "a controller is live late", isLate, false)
	}
}
