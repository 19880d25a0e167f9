package acceptance_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// checkRecoveries runs each scenario on three seeds, with the simulator's recovery check after 60 s.
func checkRecoveries(t *testing.T, scenarios map[string]string) {
	t.Helper()
	for name, text := range scenarios {
		for seed := 1; seed <= 3; seed++ {
			t.Run(fmt.Sprintf("%s,seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				runSimulation(t, parseScenario(t, "slots: 240\nseed: %d\nproposals: {pattern: single, slot_count: 8}\nsimulator: {recovery_slots: 12}\n%s", seed, text), sim.Options{})
			})
		}
	}
}

func TestSurvivorsOfTCrashesOnNarrowLinksReturnToService(t *testing.T) {
	t.Parallel()
	checkRecoveries(t, map[string]string{"128 kbit/s": `controllers: 31
max_faults: 15
link_overrides: [{target: {all: true}, rate_kbit_s: 128}]
faults: [{at_slot: 10, action: kill, target: {role: acceptor, count: 15}}]`})
}

func TestClusterServesWhileAllOfItsFastestSitesAreDown(t *testing.T) {
	t.Parallel()
	const fastSites = "target: {ids: [12, 13, 14, 15, 16, 17]}"
	const cluster = "controllers: 18\nmax_faults: 3\nchanges: [{at_slot: 2, origin: 0, add: 6}]\nlink_overrides: [{" + fastSites + ", declared: true, rate_kbit_s: 10000, delay_ms: 1, jitter_ms: 0}]\n"
	const neverStarted = cluster + "faults: [{at_slot: 1, action: kill, " + fastSites + "}, {at_slot: 60, target: {all: true}, duration_ms: 3000, action: "
	checkRecoveries(t, map[string]string{
		"outage":  neverStarted + "isolate}]",
		"restart": neverStarted + "kill}]",
		"crash":   cluster + "faults: [{at_slot: 60, action: kill, " + fastSites + "}]",
	})
}

func TestAddedSitesThatNeverRanDoNotCountTowardMaxExcluded(t *testing.T) {
	t.Parallel()
	const cluster, neverStarted = "controllers: 10\nmax_faults: 1\n", "faults: [{at_slot: 1, action: kill, target: {ids: [7, 8, 9]}}, "
	checkRecoveries(t, map[string]string{
		"restart of the acceptors": cluster + "changes: [{at_slot: 2, add: 3}]\n" + neverStarted + "{at_slot: 60, action: kill, target: {role: acceptor, count: 5}, duration_ms: 3000}]",
		"slowdown":                 cluster + "changes: [{at_slot: 2, add: 3}]\n" + neverStarted + "{at_slot: 60, action: link_change, target: {all: true}, link: {delay_ms: 100}, duration_ms: 5000}]",
		"outage at the start of a term": cluster + "changes: [{at_slot: 2, add: 3}, {at_slot: 40, origin: 1, replace_acceptors: {ids: [0]}}]\n" +
			neverStarted + "{at_slot: 66, action: isolate, target: {all: true}, duration_ms: 4000}]",
	})
}

func TestDelayBetweenZonesIsDiscovered(t *testing.T) {
	t.Parallel()
	const slowdown = "link: {loss_percent: 0}\nfaults: [{at_slot: 10, action: link_change, target: {all: true}, link: {zone_delay_ms: 80}}]"
	checkRecoveries(t, map[string]string{
		"12 controllers": "controllers: 12\nmax_faults: 2\nzones: 3\n" + slowdown,
		"60 controllers": "controllers: 60\nmax_faults: 4\nzones: 3\n" + slowdown,
	})
}

func TestOverTwoThirdsThatFailAtOnceAreCountedOut(t *testing.T) {
	t.Parallel()
	checkRecoveries(t, map[string]string{"21 of 30": `controllers: 30
max_faults: 2
max_excluded: 29
faults: [{at_slot: 10, action: kill, target: {ids: [9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29]}}]`})
}

func TestActionDelayFallsAfterTheSiteOfASlowLinkHasCrashed(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, smallCluster+withoutLoss+`slots: 72
faults: [{at_slot: 4, action: link_change, target: {ids: [19]}, link: {delay_ms: 120}}, {at_slot: 24, action: kill, target: {ids: [19]}}]`)
	statuses := runSimulationWithStatuses(t, source, sim.Options{}).statuses[0]
	if before, after := statuses[22].ActionDelay, statuses[source.Slots-1].ActionDelay; before <= 1 || after != 1 {
		t.Errorf("action_delay=%d before the crash and %d after 12 s, expected above 1 and 1", before, after)
	}
}

func TestClusterStartsOnNarrowLinks(t *testing.T) {
	t.Parallel()
	for name, text := range map[string]string{
		"probes exceed the acceptors' links": `controllers: 500
max_faults: 1
link: {rate_kbit_s: 10000, delay_ms: 0, loss_percent: 0, budget_per_slot: 512}
link_overrides: [{target: {role: acceptor, count: 5}, rate_kbit_s: 64}]`,
		"the horizon and the proposals exceed one budget": "controllers: 130\nmax_faults: 24\nlink: {rate_kbit_s: 128, delay_ms: 10, loss_percent: 1}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The simulator fails a run whose controllers are not all live within 60 s.
			runSimulation(t, parseScenario(t, "slots: 1\nproposals: {pattern: single, slot_count: 8}\n%s", text), sim.Options{})
		})
	}
}

func TestRefusalWithALongValueIsDecidedInItsFirstRound(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, parseScenario(t, `controllers: 117
max_faults: 12
zones: 17
slots: 120
link: {rate_kbit_s: 512, delay_ms: 10, loss_percent: 0}
policy: {confirmation_count: 8, restore_step_kw: 111176, restore_interval_s: 0.25}
proposals: {pattern: stages, per_slot: 61, stage_count: 3, mean_hold_slots: 1, active_slots: 10, gap_slots: 3}
faults: [{at_slot: 8, action: block, target: {ids: [0]}, site: 81}]`), sim.Options{})
	if result.RoundsMax != 2 {
		t.Errorf("rounds_max=%d, expected 2", result.RoundsMax)
	}
}

func TestFenceOnSlowLinksNamesThem(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, smallCluster+"slots: 40\nfaults: [{at_slot: 2, action: link_change, target: {all: true}, link: {delay_ms: 100}}]")
	isNamed := false
	runSimulation(t, source, sim.Options{OnStatus: func(_ sim.Time, status model.Status) {
		isNamed = isNamed || strings.Contains(status.Reason, "slower than declared")
	}})
	if !isNamed {
		t.Error("no reason names the links, expected that while the controllers are fenced")
	}
}
