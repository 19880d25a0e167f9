package acceptance_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// orderedEvent ends in a list of faults, whose first orders the kW of the format's first argument in slot 8.
const orderedEvent = mediumCluster + `proposals: {pattern: stages, per_slot: 3, stage_count: 2, mean_hold_slots: 1, max_kw: 0}
faults:
  - {at_slot: 8, action: order, target: {ids: [0]}, setpoint_kw: %d}
`

func (r *runResult) requireFeederSteps(expectedCount int) []report.OutputStep {
	r.t.Helper()
	if len(r.Feeders.Steps) != expectedCount {
		r.t.Fatalf("steps=%+v, expected %d", r.Feeders.Steps, expectedCount)
	}
	return r.Feeders.Steps
}

// checkShedLoad allows a shortfall of 2 MW plus 0.2%, for the meters' errors.
func (r *runResult) checkShedLoad(step report.OutputStep, maxExcessKilowatts int64) {
	r.t.Helper()
	if minError := -2000 - step.OutputKilowatts/500; step.MinErrorKilowatts < minError || step.MaxErrorKilowatts > maxExcessKilowatts {
		r.t.Errorf("step=%+v, expected errors of %d to %d kW", step, minError, maxExcessKilowatts)
	}
}

func TestFeederOrderSettlesWithinTargets(t *testing.T) {
	const crash = "  - {at_slot: 10, offset_ms: random, action: kill, target: {random: 10}}\n"
	for name, test := range map[string]struct {
		keys               string
		maxExcessKilowatts int64
		maxSettlingTime    time.Duration
	}{
		"no faults": {"feeders: {}", 20_000, 1750 * time.Millisecond},
		"low load":  {"feeders: {load_percent: 60}", 20_000, 1750 * time.Millisecond},
		"inhibited": {
			"  - {at_slot: 0, action: inhibit, target: {every: 4}}\nfeeders: {}", 20_000, 1750 * time.Millisecond,
		},
		"combined": {crash + "feeders: {load_percent: 60, exporting_percent: 25, failed_percent: 2}", 40_000, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runSimulation(t, parseScenario(t, "slots: 44\n"+orderedEvent+"%s", 100_000, test.keys), sim.Options{})
			rise := result.requireFeederSteps(1)[0]
			result.checkShedLoad(rise, test.maxExcessKilowatts)
			result.checkLatency("settling_ms", rise.SettlingMs, test.maxSettlingTime)
		})
	}
}

func TestFeedersDelayNoRise(t *testing.T) {
	t.Parallel()
	const keys = mediumCluster + withoutLoss + `slots: 60
proposals: {pattern: emergency, per_slot: 5, active_slots: 8, gap_slots: 11, slot_count: 100}
%s`
	withShares := runSimulation(t, parseScenario(t, keys, ""), sim.Options{})
	withFeeders := runSimulation(t, parseScenario(t, keys, "feeders: {}"), sim.Options{})
	if withFeeders.Feeders.Openings == 0 || withFeeders.ShedMs.Max > withShares.ShedMs.Max {
		t.Errorf("shed_ms=%v with %d openings, expected at most %v", withFeeders.ShedMs, withFeeders.Feeders.Openings, withShares.ShedMs)
	}
}

func TestFeedersOfCrashedSitesCountUntilTheyAreStranded(t *testing.T) {
	t.Parallel()
	var reportedKilowatts int64
	result := runSimulation(t, parseScenario(t, "slots: 100\nfeeders: {}\n"+orderedEvent+`  - {at_slot: 24, action: kill, target: {every: 10, offset: 3}}
  - {at_slot: 48, action: order, target: {ids: [0]}, setpoint_kw: 600000}
  - {at_slot: 80, action: release, target: {ids: [0]}}`, 1_000_000), sim.Options{OnStatus: func(_ sim.Time, status model.Status) {
		reportedKilowatts = status.Feeders.StrandedKilowatts
	}})
	steps := result.requireFeederSteps(3)
	result.checkShedLoad(steps[0], 50_000)
	result.checkLatency("settling_ms of the rise", steps[0].SettlingMs, 1750*time.Millisecond)
	result.checkShedLoad(steps[1], 35_000)
	result.checkLatency("settling_ms of the fall", steps[1].SettlingMs, 6*time.Second)
	stranded := result.Feeders.StrandedKilowatts
	if stranded < 50_000 || max(reportedKilowatts-stranded, stranded-reportedKilowatts) > stranded/50 {
		t.Errorf("stranded=%d kW, reported=%d kW, expected at least 50000 and a difference of at most 2%%", stranded, reportedKilowatts)
	}
}

func TestLocallyClosedFeedersAreReplaced(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, parseScenario(t, "slots: 60\nfeeders: {}\n"+orderedEvent+
		"  - {at_slot: 24, action: inhibit, target: {every: 4}, close_breakers: true, duration_ms: 4000}", 500_000), sim.Options{})
	if step := result.requireFeederSteps(1)[0]; step.ClosingCount < 5 || step.SettledErrorKilowatts < -3000 || step.SettledErrorKilowatts > 35_000 {
		t.Errorf("step=%+v, expected at least 5 closings and a settled error of -3000 to 35000 kW", step)
	}
}

func TestFeederRotationBoundsOutages(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, "slots: 800\nfeeders: {rotation_period_ms: 100000}\n"+orderedEvent, 200_000)
	source.Controllers = 21
	result := runSimulation(t, source, sim.Options{})
	result.checkShedLoad(result.requireFeederSteps(1)[0], 35_000+200_000*3/100)
	result.checkLatency("longest_outage_ms", result.Feeders.LongestOutageMs, 150*time.Second)
}

func TestFeederTableChangesOnlyBetweenEvents(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, "slots: 140\nfeeders: {}\nchanges: [{at_slot: 12, shuffle_priorities: true}]\n"+orderedEvent+
		`  - {at_slot: 48, action: release, target: {ids: [0]}}
  - {at_slot: 120, action: order, target: {ids: [0]}, setpoint_kw: 100000}`, 100_000)
	source.Controllers = 21
	result := runSimulation(t, source, sim.Options{})
	result.checkShedLoad(result.requireFeederSteps(3)[2], 20_000)
	if inForceMs := result.Changes[0].InForceMs; inForceMs < 9000 || inForceMs > 27_000 {
		t.Errorf("in_force_ms=%v, expected a time between the two events", inForceMs)
	}
}

func TestInhibitOutlastsALostDisk(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, "slots: 100\nfeeders: {}\n"+orderedEvent+`  - {at_slot: 0, action: inhibit, target: {ids: [3]}, point: 0}
  - {at_slot: 20, action: kill, target: {ids: [3]}, duration_ms: 500, disk: empty}`, 1_000_000)
	source.Controllers, source.MaxFaults, source.Zones = 7, 1, 1
	if result := runSimulation(t, source, sim.Options{}); result.Feeders.Openings == 0 {
		t.Error("no breaker has opened")
	}
}

func TestUnreadCommandsOfASilentGatewayAreWithdrawn(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, "slots: 100\nfeeders: {}\n"+orderedEvent+"  - {at_slot: 0, action: silent_gateway, target: {ids: [3]}}", 1_000_000)
	source.Controllers, source.MaxFaults, source.Zones = 7, 1, 1
	counts := map[model.FeederCommand]int{}
	runSimulation(t, source, sim.Options{OnEvent: func(event sim.TracedEvent) {
		if event.Controller == 3 && event.Event.Kind == model.EventFeederCommand {
			counts[event.Event.Feeder.Command]++
		}
	}})
	if opened := counts[model.FeederCommandOpen]; opened == 0 || counts[model.FeederCommandNone] != opened {
		t.Errorf("commands=%v, expected the withdrawal of each command to open", counts)
	}
}

func TestRotationContinuesWithAFeederAboveTheLimit(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, "slots: 120\nfeeders: {max_per_site: 1, min_kw: 200000, max_kw: 200000, rotation_period_ms: 10000}\n"+orderedEvent, 10_000)
	source.Controllers, source.MaxFaults, source.Zones = 21, 1, 1
	var isBlocked bool
	result := runSimulation(t, source, sim.Options{OnStatus: func(_ sim.Time, status model.Status) { isBlocked = isBlocked || status.Feeders.IsRotationBlocked }})
	testutil.RequireEqual(t, "rotation alarm", isBlocked, false)
	testutil.RequireEqual(t, "a second breaker has opened", result.Feeders.Openings > 1, true)
	result.checkShedLoad(result.requireFeederSteps(1)[0], 2*300_000)
}

func TestRotationThatStuckBreakersBlockRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, "slots: 240\nfeeders: {max_per_site: 1, min_kw: 200000, max_kw: 200000, rotation_period_ms: 10000}\n"+orderedEvent+
		"  - {at_slot: 18, action: stuck_breaker, target: {all: true}}", 10_000)
	source.Controllers, source.MaxFaults, source.Zones = 21, 1, 1
	var totals model.FeederTotals
	runSimulation(t, source, sim.Options{OnStatus: func(_ sim.Time, status model.Status) { totals = status.Feeders }})
	if !totals.IsRotationBlocked || totals.IsWindowAtLimit || totals.WindowCount > 4 {
		t.Errorf("totals=%+v, expected only the rotation alarm, and at most 4 selected feeders", totals)
	}
}

func TestClosingBreakersRaiseNoStrandedAlarm(t *testing.T) {
	for name, faults := range map[string]string{"working": "", "stuck": "  - {at_slot: 99, action: stuck_breaker, target: {all: true}}\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, "slots: 120\nfeeders: {rotation_period_ms: 20000}\n"+orderedEvent+
				"  - {at_slot: 60, action: order, target: {ids: [0]}, setpoint_kw: 100000}\n%s  - {at_slot: 100, action: release, target: {ids: [0]}}", 200_000, faults)
			source.Controllers, source.MaxFaults, source.Zones = 21, 1, 1
			var totals model.FeederTotals
			var closingKilowatts int64
			runSimulation(t, source, sim.Options{OnStatus: func(at sim.Time, status model.Status) {
				totals, closingKilowatts = status.Feeders, max(closingKilowatts, status.Feeders.ClosingKilowatts)
				if totals.StrandedKilowatts != totals.ClosingKilowatts && (faults == "" || at.SlotIndex < 99) {
					t.Errorf("slot=%d: totals=%+v, expected all stranded load to be closing", at.SlotIndex, totals)
				}
			}})
			testutil.RequireEqual(t, "some load was closing", closingKilowatts > 0, true)
			testutil.RequireEqual(t, "alarm at the end", totals.StrandedKilowatts > totals.ClosingKilowatts, faults != "")
		})
	}
}

func TestOpeningWithALostRecordIsInTheTotals(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, "slots: 60\nfeeders: {}\n"+orderedEvent+`  - {at_slot: 0, action: slow_disk, target: {ids: [3]}, fsync_ms: 5000, duration_ms: 2500}
  - {at_slot: 9, offset_ms: 240, action: power_loss, target: {ids: [3]}, duration_ms: 2000}`, 1_000_000)
	source.Controllers, source.MaxFaults, source.Zones = 7, 1, 1
	var totals model.FeederTotals
	result := runSimulation(t, source, sim.Options{OnStatus: func(_ sim.Time, status model.Status) { totals = status.Feeders }})
	offKilowatts := 1_000_000 + result.requireFeederSteps(1)[0].SettledErrorKilowatts
	if 100*(totals.ShedKilowatts+totals.StrandedKilowatts) < 97*offKilowatts {
		t.Errorf("totals=%+v, expected the shed and stranded load to cover %d kW", totals, offKilowatts)
	}
}

func TestOrderOutlastsTheLossOfAQuarterOfTheSites(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "feeders/quarter-lost")
	testutil.RequireEqual(t, "thousands of feeders", (len(source.GetCluster().Policy.Feeders)+500)/1000, 30)
	step := runSimulation(t, source, sim.Options{}).requireFeederSteps(1)[0]
	if 1000*step.MinErrorKilowatts < -2*step.OutputKilowatts || 100*step.MaxErrorKilowatts > 2*step.OutputKilowatts {
		t.Errorf("step=%+v, expected errors of -0.2 to +2%% of the output", step)
	}
}
