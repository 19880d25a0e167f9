package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// hasLateRun reports whether a change acts after limitMs with one of seedCount seeds from source.Seed. The search ends at the first.
func hasLateRun(t *testing.T, source *scenario.Scenario, seedCount int, limitMs report.Milliseconds) bool {
	t.Helper()
	for range seedCount {
		if runSimulation(t, source, sim.Options{}).ActionMs.Max > limitMs {
			return true
		}
		source.Seed++
	}
	return false
}

func TestKnownIssueStormWithCellularSitesActsAfterOneSecond(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "cellular")
	source.Seed, source.Slots = 102, 58
	testutil.ExpectFailure(t, "AV8", "a change acts after 1 s", hasLateRun(t, source, 12, 995), true, false)
}

func TestKnownIssueChangeWithFeedersMissesTheActionTime(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "feeders/calm")
	source.Seed, source.Slots = 74003, 92
	testutil.ExpectFailure(t, "N584", "a change waits for the slot boundary", hasLateRun(t, source, 40, 245), true, false)
}

func TestFewPausesOnLongLinksDelayNoChange(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, parseScenario(t, `controllers: 100
max_faults: 6
zones: 5
slots: 160
link: {delay_ms: 20}
proposals: {pattern: zipf, per_slot: 5, min_kw: 0, max_kw: 700000}
faults: [{at_slot: 8, every_slots: 10, until_slot: 40, action: pause, target: {random: 1}, duration_ms: 600}]`), sim.Options{})
	result.checkLatency("slowest action", result.ActionMs.Max, 2*model.SlotDuration)
}
