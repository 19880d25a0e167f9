package plan

import (
	"cmp"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// defaultControllerSlots is the product of the cluster size and the slot count, to which the time of a plan is proportional.
	defaultControllerSlots = 120_000
	maxDefaultSlotCount    = 1000
	// MinSlotCount includes each fault of the storm once.
	MinSlotCount = 48
	// calmSlotDivisor shortens the calm run, whose slots hardly differ. On a quiet day, a few slots with repairs move the mean.
	calmSlotDivisor = 4
	// lateJitter is the undeclared jitter of the late quiet day.
	lateJitter = 10 * time.Millisecond
)

// workload returns one of the scenarios that a plan simulates.
type workload func(*model.Cluster, Options) *scenario.Scenario

func getSlotCount(cluster *model.Cluster, options Options) int {
	return cmp.Or(options.SlotCount, min(max(defaultControllerSlots/cluster.GetSize(), MinSlotCount), maxDefaultSlotCount))
}

// newCalmScenario has no faults, and a fresh proposal from every controller in each slot.
func newCalmScenario(cluster *model.Cluster, options Options) *scenario.Scenario {
	// Caps and restoration rules would hide changes of the output, on which the action latency is measured.
	unlimited := *cluster
	unlimited.MaxSetpointKilowatts, unlimited.Policy = model.DefaultMaxSetpointKilowatts, model.Policy{ConfirmationCount: cluster.Policy.ConfirmationCount}
	source := scenario.NewForCluster(unlimited, max(getSlotCount(cluster, options)/calmSlotDivisor, MinSlotCount))
	source.Seed = options.Seed
	return source
}

// getProposerCount returns a tenth of the cluster, and enough for any confirmation count.
func getProposerCount(cluster *model.Cluster) int {
	return min(cluster.GetSize(), max(model.MaxConfirmationCount, cluster.GetSize()/10))
}

// newQuietScenario has no faults, and standing proposals that change about once a minute. All other sites propose 0 kW.
func newQuietScenario(cluster *model.Cluster, options Options) *scenario.Scenario {
	source := newCalmScenario(cluster, options)
	source.Slots = getSlotCount(cluster, options)
	proposals := &source.Proposals
	proposals.Pattern, proposals.PerSlot, proposals.StageCount, proposals.MeanHoldSlots = scenario.PatternStages, getProposerCount(cluster), 4, 240
	// An output of 0 kW has no holds and so smaller datagrams. A short run would otherwise measure one case or the other, by its seed.
	proposals.MinKilowatts, proposals.OthersProposeZero = proposals.MaxKilowatts/4, true
	return source
}

// newLateQuietScenario is the quiet day with up to lateJitter more delay on each link than is declared.
// Hosts that wake late have the same effect: the datagrams that miss their deadlines are repaired.
func newLateQuietScenario(cluster *model.Cluster, options Options) *scenario.Scenario {
	source, overrideIndexes := newQuietScenario(cluster, options), map[time.Duration]int{}
	source.Slots = max(source.Slots/calmSlotDivisor, MinSlotCount)
	for id := range cluster.GetSize() {
		jitter := min(cluster.GetLink(model.NodeID(id)).Jitter+lateJitter, model.MaxLinkDelay)
		if _, found := overrideIndexes[jitter]; !found {
			overrideIndexes[jitter] = len(source.LinkOverrides)
			link := scenario.Link{JitterMs: new(timeutil.ConvertToMilliseconds(jitter))}
			source.LinkOverrides = append(source.LinkOverrides, scenario.LinkOverride{Link: link})
		}
		target := &source.LinkOverrides[overrideIndexes[jitter]].Target
		target.IDs = append(target.IDs, id)
	}
	return source
}

// newStormScenario scales the faults of scenarios/storm.yaml to max_faults, and starts them at slot 0.
func newStormScenario(cluster *model.Cluster, options Options) *scenario.Scenario {
	source := newCalmScenario(cluster, options)
	source.Slots = getSlotCount(cluster, options)
	// Draws repeat, so confirmation needs more of them for a setpoint in nearly every slot.
	source.Proposals.Pattern, source.Proposals.PerSlot = scenario.PatternZipf, getProposerCount(cluster)*max(cluster.Policy.ConfirmationCount, 1)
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
