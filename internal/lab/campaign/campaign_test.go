package campaign

import (
	"math"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

func TestQuickCampaign(t *testing.T) {
	const runCount, maxControllers = 100, 40
	result, err := Run(t.Context(), Options{FirstSeed: 1, SlotCount: runCount * SlotsPerRun, WorkerCount: min(4, runtime.GOMAXPROCS(0)), MaxControllers: maxControllers, MaxFailures: 3, MaxShrunkPerKind: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, failure := range result.Failures {
		content, _ := failure.Scenario.Encode()
		t.Errorf("seed=%d: %s\n%s", failure.Scenario.Seed, failure.Cause, content)
	}
	var expectedSlots int64
	for seed := range int64(runCount) {
		expectedSlots += int64(newDefaultGenerator(false)(seed+1, maxControllers).Slots)
	}
	if result.SlotCount != expectedSlots || result.DecisionCount < result.SlotCount || result.MarkCount < result.SlotCount {
		t.Errorf("%d slots, %d decisions, %d marks, expected %d slots and more of the others", result.SlotCount, result.DecisionCount, result.MarkCount, expectedSlots)
	}
	if result.HeldSlotCount < result.SlotCount/20 {
		t.Errorf("%d of %d slots were compared with a hold, expected at least 5%%", result.HeldSlotCount, result.SlotCount)
	}
}

func TestHolderCampaign(t *testing.T) {
	const runCount = 200
	result, err := Run(t.Context(), Options{
		FirstSeed: 1, SlotCount: runCount * SlotsPerRun, WorkerCount: min(4, runtime.GOMAXPROCS(0)), MaxControllers: DefaultMaxControllers, MaxFailures: 3, TargetsHolders: true,
	})
	for _, failure := range result.Failures {
		t.Errorf("seed=%d: %s", failure.Scenario.Seed, failure.Cause)
	}
	if err != nil || result.RunCount != runCount || result.HeldSlotCount < result.SlotCount/20 {
		t.Errorf("error=%v, %d runs, %d of %d slots with a hold, expected %d runs and at least 5%%", err, result.RunCount, result.HeldSlotCount, result.SlotCount, runCount)
	}
}

func TestGroupCampaign(t *testing.T) {
	const runCount = 30
	result, err := Run(t.Context(), Options{
		FirstSeed: 1, SlotCount: runCount * SlotsPerRun, WorkerCount: min(4, runtime.GOMAXPROCS(0)), MaxControllers: DefaultMaxControllers, MaxFailures: 3, TargetsGroups: true,
	})
	for _, failure := range result.Failures {
		t.Errorf("seed=%d: %s", failure.Scenario.Seed, failure.Cause)
	}
	if coverage := result.GroupCoverage; err != nil || coverage.Handovers == 0 || coverage.ExactLevelCount <= coverage.LevelCount/2 {
		t.Errorf("error=%v, coverage=%+v, expected handovers, and equal limits for most levels", err, coverage)
	}
}

func TestFeederCampaign(t *testing.T) {
	const runCount = 40
	result, err := Run(t.Context(), Options{
		FirstSeed: 1, SlotCount: runCount * SlotsPerRun, WorkerCount: min(4, runtime.GOMAXPROCS(0)), MaxControllers: DefaultMaxControllers, MaxFailures: 3, TargetsFeeders: true,
	})
	for _, failure := range result.Failures {
		t.Errorf("seed=%d: %s", failure.Scenario.Seed, failure.Cause)
	}
	if err != nil || result.RunCount != runCount {
		t.Errorf("error=%v, %d runs, expected %d", err, result.RunCount, runCount)
	}
}

// Emptying every disk at once is outside the assumptions, and destroys decisions that were reported as saved.
func TestCampaignFailsWhenEveryDiskLosesSyncedData(t *testing.T) {
	const runCount = 2
	dataLoss := scenario.Fault{AtSlot: faultSlots - 2, Action: scenario.ActionKill, Target: &scenario.Target{All: true}, DurationMs: new(100.0), Disk: scenario.DiskEmpty}
	options := Options{FirstSeed: 1, SlotCount: runCount * SlotsPerRun, WorkerCount: 2, MaxControllers: 5, MaxFailures: runCount, MaxShrunkPerKind: runCount}
	if result, err := Run(t.Context(), options); err != nil || len(result.Failures) != 0 {
		t.Fatalf("failures=%v error=%v, expected none without the data loss", result.Failures, err)
	}
	result, err := runScenarios(t.Context(), options, func(seed int64, maxControllers int) *scenario.Scenario {
		generated := generateScenario(seed, maxControllers, false)
		// The data loss would also undo a command, which is a failure of another kind.
		generated.Faults = append(slices.DeleteFunc(generated.Faults, func(fault scenario.Fault) bool { return fault.Action.IsCommand() }), dataLoss)
		// A cluster without any data waits for an operator, so it cannot pass the recovery check.
		generated.Simulator.RecoverySlots = 0
		return generated
	})
	if err != nil || len(result.Failures) != runCount {
		t.Fatalf("failures=%v error=%v, expected %d failures", result.Failures, err, runCount)
	}
	for _, failure := range result.Failures {
		if !strings.Contains(failure.Cause, "the final read-back found the slot nowhere") || !reflect.DeepEqual(failure.Scenario.Faults, []scenario.Fault{dataLoss}) {
			t.Errorf("seed=%d: cause=%q faults=%+v, expected a lost decision, and the data loss as the only fault", failure.Scenario.Seed, failure.Cause, failure.Scenario.Faults)
		}
	}
}

func TestGeneratedScenariosStayWithinTheAssumptions(t *testing.T) {
	seenActions, largestSize, changingCount := map[scenario.Action]bool{}, 0, 0
	for seed := range int64(300) {
		generated := generateScenario(seed, DefaultMaxControllers, false)
		if err := generated.Validate(); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
		schedule, final := faults.NewSchedule(generated), generated.ListClusterFiles()[generated.GetFinalFileIndex()]
		if err := membership.CheckCapacity(new(generated.GetCluster())); err != nil || !hasFinalCapacity(generated) {
			t.Fatalf("seed=%d: error=%v, expected initial and final links with enough capacity", seed, err)
		}
		changingCount += min(1, len(generated.Changes))
		largestSize = max(largestSize, generated.Controllers)
		for _, fault := range generateFeederScenario(seed, DefaultMaxControllers).Faults {
			if fault.Action.RequiresFeeders() || fault.Action.CopiesDisk() || fault.Action == scenario.ActionResume {
				seenActions[fault.Action] = true
			}
		}
		withEdges := generateEdgeScenario(seed, DefaultMaxControllers)
		if err := withEdges.Validate(); err != nil || len(withEdges.GetCluster().Cells) == 0 {
			t.Fatalf("seed=%d: error=%v, expected a valid scenario with cells", seed, err)
		}
		for _, fault := range withEdges.Faults {
			if fault.Action == scenario.ActionAddressChange {
				seenActions[fault.Action] = true
			}
		}
		damagedDisks, badClocks := map[int]bool{}, map[int]bool{}
		for _, fault := range generated.Faults {
			seenActions[fault.Action] = true
			var bounded map[int]bool
			switch {
			case fault.Action == scenario.ActionBitFlip || fault.Disk == scenario.DiskOld || fault.Disk == scenario.DiskEmpty:
				bounded = damagedDisks
			case fault.StepMs != 0 || math.Abs(fault.DriftPPM) > 100:
				bounded = badClocks
			default:
				continue
			}
			if len(fault.Target.IDs) == 0 {
				t.Fatalf("seed=%d: fault=%+v, expected explicit ids", seed, fault)
			}
			for _, id := range fault.Target.IDs {
				bounded[id] = true
			}
		}
		for _, file := range generated.ListClusterFiles() {
			if committee := membership.GetCommittee(&file); len(damagedDisks) > file.MaxFaults || 2*len(badClocks) >= len(committee) {
				t.Errorf("seed=%d: %d damaged disks with t=%d, %d bad clocks with %d acceptors", seed, len(damagedDisks), file.MaxFaults, len(badClocks), len(committee))
			}
		}
		for at, exists := schedule.GetNextTime(); exists; at, exists = schedule.GetNextTime() {
			step := schedule.PopStep(func(int) []model.Duty { return nil })
			isRetirement := len(step.Targets) > 0 && !slices.ContainsFunc(step.Targets, final.IsMember)
			if model.GetSlot(at) >= faultSlots && !isRetirement {
				t.Fatalf("seed=%d: step=%+v, expected none after slot %d", seed, step, faultSlots)
			}
		}
	}
	if changingCount < 60 || changingCount > 90 {
		t.Errorf("%d of 300 scenarios have changes, expected about a quarter", changingCount)
	}
	if largestSize < minLargeSize {
		t.Errorf("largest size=%d, expected at least %d", largestSize, minLargeSize)
	}
	if len(seenActions) != len(scenario.ListActions()) {
		t.Errorf("actions=%v, expected all of %v", seenActions, scenario.ListActions())
	}
}

func TestWrittenScenarioEqualsTheGeneratedOne(t *testing.T) {
	directory := t.TempDir()
	for seed := range int64(50) {
		failure := Failure{generateScenario(seed, DefaultMaxControllers, false), "first line\nsecond line"}
		path, err := failure.WriteScenario(directory)
		if err != nil {
			t.Fatal(err)
		}
		if loaded, err := scenario.Load(path); err != nil || !reflect.DeepEqual(loaded, failure.Scenario) {
			t.Fatalf("seed=%d: loaded=%+v error=%v, expected %+v", seed, loaded, err, failure.Scenario)
		}
	}
}

func TestShrinkingKeepsNecessaryFaultsAndTheirRepairs(t *testing.T) {
	listActions := func(source *scenario.Scenario) (actions []scenario.Action) {
		for _, fault := range source.Faults {
			actions = append(actions, fault.Action)
		}
		return actions
	}
	source := &scenario.Scenario{TrunkKbitPerSecond: 1000, LinkOverrides: []scenario.LinkOverride{{}, {IsDeclared: true}, {}}}
	for _, action := range []scenario.Action{scenario.ActionPause, scenario.ActionDiskFull, scenario.ActionKill, scenario.ActionIsolate, scenario.ActionReorder} {
		source.Faults = append(source.Faults, scenario.Fault{Action: action})
	}
	shrunk := shrinkFailure(Failure{source, "split in slot 3"}, func(candidate *scenario.Scenario) string {
		switch actions := listActions(candidate); {
		case !slices.Contains(actions, scenario.ActionDiskFull):
			return ""
		case !slices.Contains(actions, scenario.ActionIsolate):
			return "another failure"
		default:
			return "split in slot 4"
		}
	})
	expected := []scenario.Action{scenario.ActionDiskFull, scenario.ActionKill, scenario.ActionIsolate}
	if actual := listActions(shrunk.Scenario); !slices.Equal(actual, expected) || shrunk.Cause != "split in slot 4" {
		t.Errorf("actions=%v cause=%q, expected %v and the cause of the smaller scenario", actual, shrunk.Cause, expected)
	}
	if overrides := shrunk.Scenario.LinkOverrides; len(overrides) != 1 || !overrides[0].IsDeclared || shrunk.Scenario.TrunkKbitPerSecond != 0 {
		t.Errorf("overrides=%+v trunk=%g, expected only the declared override", overrides, shrunk.Scenario.TrunkKbitPerSecond)
	}
}

func TestOnlyLinksThatInitRefusesAreRestored(t *testing.T) {
	for name, test := range map[string]struct {
		target     scenario.Target
		isRestored bool
	}{
		"one acceptor, which init would not choose": {scenario.Target{Role: model.RoleAcceptor, Count: new(1)}, false},
		"every link": {scenario.Target{All: true}, true},
	} {
		source := scenario.New(40, 3, SlotsPerRun)
		source.LinkOverrides = []scenario.LinkOverride{{Target: test.target, Link: scenario.Link{RateKbitPerSecond: new(32.0)}}}
		restoreCapacity(source)
		if isRestored := len(source.Faults) == 1 && source.Faults[0].DurationMs != nil; isRestored != test.isRestored || len(source.Faults)+len(source.LinkOverrides) != 1 {
			t.Errorf("%s: faults=%+v overrides=%+v, expected the narrow links with isRestored=%t", name, source.Faults, source.LinkOverrides, test.isRestored)
		}
	}
}

func TestRestoringLinksKeepsTheDeclaredCluster(t *testing.T) {
	source := scenario.New(40, 3, SlotsPerRun)
	source.LinkOverrides = []scenario.LinkOverride{
		{Target: scenario.Target{All: true}, Link: scenario.Link{RateKbitPerSecond: new(32.0)}},
		{Target: scenario.Target{Random: new(5)}, IsDeclared: true, Link: scenario.Link{DelayMs: new(50.0)}},
	}
	expected := source.GetCluster()
	restoreCapacity(source)
	if actual := source.GetCluster(); len(source.Faults) != 1 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("faults=%+v links=%+v, expected one link change and links=%+v", source.Faults, actual.Links, expected.Links)
	}
}

func TestShardsCoverEachSeedOnce(t *testing.T) {
	const runCount = 25
	options := Options{FirstSeed: 100, SlotCount: runCount * SlotsPerRun, ShardCount: 7}
	nextSeed := options.FirstSeed
	for options.ShardIndex = range options.ShardCount {
		firstSeed, count := options.GetSeedRange()
		if firstSeed != nextSeed || count < 3 || count > 4 {
			t.Errorf("shard=%d: %d runs from seed %d, expected 3 or 4 from seed %d", options.ShardIndex, count, firstSeed, nextSeed)
		}
		nextSeed += count
	}
	if expected := options.FirstSeed + runCount; nextSeed != expected {
		t.Errorf("the shards end before seed %d, expected %d", nextSeed, expected)
	}
}

func TestFailureKindOmitsTheNumbersOfTheRun(t *testing.T) {
	for cause, expected := range map[string]string{
		"promise 4, slot -3: controller 7 applied 20 kW at +1.500 ms, without depth 1":                            "promise 4: controller N applied N kW at N ms, without depth N",
		"seed=5, slot 399 (7195) +187.500 ms: no recovery: 2 of 9 controllers are fenced; controller=1: unlisted": "no recovery: N of N controllers are fenced",
		"seed=5, slot 9 (7195) +007.500 ms: panic at controller=3: floor=5 exceeds the output\ngoroutine 1":       "panic at controller=N: floor=N exceeds the output",
	} {
		if actual := (&Failure{Cause: cause}).GetKind(); actual != expected {
			t.Errorf("kind=%q, expected %q", actual, expected)
		}
	}
}
