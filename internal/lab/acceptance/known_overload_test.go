package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// One zone has the best links, but its trunk cannot carry the traffic of all roles.
func TestRolesDoNotOverloadTheTrunkOfTheFastestZone(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, `controllers: 500
max_faults: 13
zones: 16
depth: 2
slots: 44
link: {rate_kbit_s: 512, delay_ms: 1, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
  - {target: {random: 50}, declared: true, budget_per_slot: 16, overhead_bytes: 56}
  - {target: {zone: random}, declared: true, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1, budget_per_slot: 64}
  - {target: {random: 50}, loss_percent: 2, burst_ms: 5}
trunk_kbit_s: 2500
policy: {confirmation_count: 3}
proposals: {pattern: emergency, per_slot: 500, min_kw: 0, max_kw: 1000000, slot_count: 2, hold_until_lowered: true, active_slots: 5, gap_slots: 79, trend: distinct, repeat_slots: 58}
simulator: {clock_offset_ms: 0, fsync_ms: 0.1}`)
	for _, source.Seed = range []int64{5001220, 5001221} {
		runSimulation(t, source, sim.Options{}).checkMarked(0, 44)
	}
}

func TestChangesActWhileFastSitesAreCutOff(t *testing.T) {
	t.Parallel()
	source, err := scenario.Load("testdata/fast-sites-cut-off.yaml")
	testutil.RequireNoError(t, err)
	summary, err := sim.Run(t.Context(), source, sim.Options{})
	testutil.RequireNoError(t, err)
	if summary.ActionMs.Max > 10_000 {
		t.Errorf("the slowest change took %v ms, expected at most 10 s", summary.ActionMs.Max)
	}
}

// runWithSeeds requires that source passes the checker and the recovery audit with the seeds 1 to seedCount.
func runWithSeeds(t *testing.T, source *scenario.Scenario, seedCount int64) {
	t.Helper()
	for source.Seed = 1; source.Seed <= seedCount; source.Seed++ {
		runSimulation(t, source, sim.Options{})
	}
}

func TestContinuousWritesOfHundredsOfSitesKeepThePromises(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"hundreds-write-on-narrow-links", "all-sites-write-on-lossy-links"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, err := scenario.Load("testdata/" + name + ".yaml")
			testutil.RequireNoError(t, err)
			runSimulation(t, source, sim.Options{})
		})
	}
}

const longValuesWithBursts = `controllers: 200
max_faults: 5
zones: 3
slots: 100
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.2, budget_per_slot: 96, burst_ms: 100}
policy: {confirmation_count: 8}
proposals: {pattern: emergency, per_slot: 150, min_kw: 0, max_kw: 1000000, slot_count: 2, active_slots: 400, gap_slots: 1, trend: distinct, stagger_slots: 71, repeat_slots: 3}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}`

func TestOutputsStayValidWithLongValuesAndBurstsOfLoss(t *testing.T) {
	t.Parallel()
	runWithSeeds(t, parseScenario(t, longValuesWithBursts), 3)
}

func TestFewSitesThatKeepWritingOnNarrowLinksStayArmed(t *testing.T) {
	t.Parallel()
	runWithSeeds(t, parseScenario(t, `controllers: 8
max_faults: 3
slots: 440
link: {rate_kbit_s: 64, delay_ms: 10, jitter_ms: 2, budget_per_slot: 32}
policy: {confirmation_count: 8}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 88}
simulator: {clock_offset_ms: 4, recovery_slots: 12}`), 10)
}
