package campaign

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// generateEdgeScenario derives a cluster with edge sites. It has the usual faults, and also ones that hit hubs and
// addresses.
func generateEdgeScenario(seed int64, maxControllers int) *scenario.Scenario {
	random := (&scenario.Scenario{Seed: seed}).NewRandom(scenario.StreamCampaign)
	generated := drawEdgeCluster(random, seed, maxControllers)
	for !isEdgeClusterAccepted(generated) {
		generated = drawEdgeCluster(random, seed, maxControllers)
	}
	if random.IntN(100) < emergencyPercent {
		generateEmergency(random, generated)
	} else {
		generateWorkload(random, generated)
	}
	generateFaults(random, generated, false)
	addHubFaults(random, generated)
	restoreCapacity(generated)
	addFeeders(generated)
	addNoise(generated)
	return generated
}

// drawEdgeCluster gives the core sites evenly spaced IDs. A third of the clusters later add, remove or convert sites.
func drawEdgeCluster(random *rand.Rand, seed int64, maxControllers int) *scenario.Scenario {
	const minSize = 8
	size := drawBetween(random, minSize, max(minSize, min(maxControllers, drawChoice(random, 16, 16, 40, 40, 150))))
	coreCount := drawBetween(random, 5, max(5, size*drawChoice(random, 20, 60)/100))
	generated := scenario.New(size, drawBetween(random, 1, (coreCount-3)/2), SlotsPerRun)
	generated.Name, generated.Seed, generated.Zones = fmt.Sprintf(
		"campaign-edge-%d",
		seed,
	), seed, drawBetween(
		random,
		1,
		8,
	)
	generated.MaxExcluded = drawChoice(random, nil, new(model.GetLargestMinority(size)))
	generated.Simulator = scenario.Simulator{
		ClockOffsetMs: drawChoice(random, 0, 1, 4.0),
		FsyncMs:       1,
		RecoverySlots: recoverySlots,
	}
	generated.Link = drawChoice(random, drawOrdinaryLink(random), scenario.Link{
		RateKbitPerSecond: new(
			2000.0,
		),
		DelayMs:       new(30.0),
		JitterMs:      new(15.0),
		LossPercent:   new(0.5),
		BudgetPerSlot: new(64),
		IsMetered:     new(random.IntN(2) == 0),
	})
	generated.Link.IsEdge = new(true)
	core := scenario.LinkOverride{IsDeclared: true, Link: scenario.Link{
		RateKbitPerSecond: new(10_000.0), DelayMs: new(3.0), JitterMs: new(1.0), LossPercent: new(0.1),
		BudgetPerSlot: new(drawChoice(random, 128, 512, 1024)), IsMetered: new(false), IsEdge: new(false),
	}}
	for index := range coreCount {
		core.Target.IDs = append(core.Target.IDs, index*(size-2)/coreCount)
	}
	generated.LinkOverrides = []scenario.LinkOverride{core}
	if random.IntN(3) == 0 {
		addEdgeChange(random, generated, &scenario.Target{IDs: []int{drawChoice(random, core.Target.IDs...)}})
	}
	return generated
}

// addEdgeChange adds edge sites, or removes coreSite or declares it as an edge site.
func addEdgeChange(random *rand.Rand, generated *scenario.Scenario, coreSite *scenario.Target) {
	change := drawChoice(random,
		scenario.Change{AddedCount: drawBetween(random, 1, 2)}, scenario.Change{Removed: coreSite},
		scenario.Change{Links: []scenario.DeclaredLink{{Target: *coreSite, Link: scenario.Link{IsEdge: new(true)}}}})
	change.AtSlot = random.IntN(lastFaultSlot)
	generated.Changes, generated.Slots = []scenario.Change{change}, generated.Slots+slotsPerChange
}

// isEdgeClusterAccepted reports whether `init` and `config apply` accept each cluster file.
func isEdgeClusterAccepted(generated *scenario.Scenario) bool {
	isRefused := func(file model.Cluster) bool { return !hasCapacity(file) }
	return generated.Validate() == nil && !slices.ContainsFunc(generated.ListClusterFiles(), isRefused)
}

// addHubFaults adds address changes, and faults of active hubs. A series of those also hits the hubs that take over.
func addHubFaults(random *rand.Rand, generated *scenario.Scenario) {
	for range drawBetween(random, 1, 6) {
		slot := random.IntN(lastFaultSlot)
		fault := scenario.Fault{
			AtSlot: slot, OffsetMs: scenario.Drawable[float64]{Random: true}, Action: scenario.ActionAddressChange,
			Target: &scenario.Target{Random: new(drawBetween(random, 1, generated.Controllers))},
		}
		if random.IntN(3) > 0 {
			fault.Action = drawChoice(random, scenario.ActionKill, scenario.ActionPause, scenario.ActionIsolate)
			fault.Target = &scenario.Target{Role: model.RoleHub, Count: new(drawChoice(random, 1, 1, 3))}
			fault.DurationMs = new(float64(drawChoice(random, 300, drawBetween(random, 1, maxDurationMs))))
		}
		if random.IntN(2) == 0 {
			fault.EverySlots, fault.UntilSlot = new(
				drawBetween(random, 1, 24),
			), new(
				min(slot+random.IntN(40), lastFaultSlot),
			)
		}
		generated.Faults = append(generated.Faults, fault)
	}
}
