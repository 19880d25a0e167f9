package plan

import (
	"cmp"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// defaultControllerSlots is the product of cluster size and slot count, to which the time of a run is proportional.
	defaultControllerSlots = 120_000
	// MinSlotCount includes each fault of the storm once.
	MinSlotCount        = 48
	maxDefaultSlotCount = 2000
)

// workload returns one of the scenarios that a plan simulates.
type workload func(*model.Cluster, Options) *scenario.Scenario

// newCalmScenario has no faults, and a fresh proposal from every controller in each slot.
func newCalmScenario(cluster *model.Cluster, options Options) *scenario.Scenario {
	slotCount := cmp.Or(options.SlotCount, min(max(defaultControllerSlots/cluster.GetSize(), MinSlotCount), maxDefaultSlotCount))
	source := scenario.New(cluster.GetSize(), cluster.MaxFaults, slotCount)
	source.Seed, source.Depth, source.Zones = options.Seed, cluster.Depth, min(scenario.ReferenceZones, cluster.GetSize())
	link := convertLink(cluster.Link)
	source.Link = scenario.Link{
		RateKbitPerSecond: &link.RateKbitPerSecond, DelayMs: &link.DelayMs, JitterMs: &link.JitterMs, LossPercent: &link.LossPercent, BudgetPerSlot: &link.BudgetPerSlot,
	}
	return source
}

// getProposerCount returns a tenth of the cluster, and enough for any confirmation count.
func getProposerCount(cluster *model.Cluster) int {
	return min(cluster.GetSize(), max(model.MaxConfirmationCount, cluster.GetSize()/10))
}

// newQuietScenario has no faults, and standing proposals that seldom change.
func newQuietScenario(cluster *model.Cluster, options Options) *scenario.Scenario {
	source := newCalmScenario(cluster, options)
	source.Proposals.Pattern = scenario.PatternStanding
	return source
}

// newStormScenario scales the faults of scenarios/storm.yaml to max_faults, and starts them at slot 0.
func newStormScenario(cluster *model.Cluster, options Options) *scenario.Scenario {
	source := newCalmScenario(cluster, options)
	source.Proposals.Pattern, source.Proposals.PerSlot = scenario.PatternZipf, getProposerCount(cluster)
	newRecurringFault := func(action scenario.Action, target scenario.Target, atSlot, everySlots int, durationMs float64) scenario.Fault {
		return scenario.Fault{
			AtSlot: atSlot, OffsetMs: scenario.Drawable[float64]{Random: true}, Action: action, Target: &target, EverySlots: &everySlots, DurationMs: &durationMs,
		}
	}
	// Each group keeps at most one controller down.
	groups := [][]scenario.Fault{
		{
			newRecurringFault(scenario.ActionKill, scenario.Target{Role: model.RoleRelay, Count: new(1)}, 22, 40, 2000),
			newRecurringFault(scenario.ActionKill, scenario.Target{Role: model.RoleCoordinator, Count: new(1)}, 42, 40, 2000),
		},
		{newRecurringFault(scenario.ActionPause, scenario.Target{Random: new(1)}, 12, 8, 300)},
		{newRecurringFault(scenario.ActionKill, scenario.Target{Random: new(1)}, 8, 8, 2000)},
	}
	groups = groups[:min(len(groups), cluster.MaxFaults)]
	addPermanentKill := func(target scenario.Target) {
		source.Faults = append(source.Faults, scenario.Fault{OffsetMs: scenario.Drawable[float64]{Value: 40}, Action: scenario.ActionKill, Target: &target})
	}
	permanentCount := cluster.MaxFaults - len(groups)
	acceptorCount := min(cluster.MaxFaults/3, permanentCount)
	if acceptorCount > 0 {
		addPermanentKill(scenario.Target{Role: model.RoleAcceptor, Count: &acceptorCount})
	}
	if permanentCount > acceptorCount {
		addPermanentKill(scenario.Target{Random: new(permanentCount - acceptorCount)})
	}
	for _, group := range groups {
		source.Faults = append(source.Faults, group...)
	}
	return source
}
