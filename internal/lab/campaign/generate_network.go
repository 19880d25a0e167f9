package campaign

import (
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/hubs"
)

// minTrunkKbitPerSite is about three times what a controller sends in a slot without faults.
const minTrunkKbitPerSite = 40

// generateNetwork gives half of the runs mixed links.
func generateNetwork(random *rand.Rand, generated *scenario.Scenario) {
	for generated.Link = drawOrdinaryLink(random); !hasCapacity(generated.GetCluster()); {
		generated.Link = drawOrdinaryLink(random)
	}
	if random.IntN(2) == 0 {
		addMixedLinks(random, generated)
	}
}

// addZoneDelay delays the datagrams between zones in an eighth of the runs with several zones. It has its own random stream.
func addZoneDelay(generated *scenario.Scenario) {
	random := generated.NewRandom(scenario.StreamCampaignZoneDelay)
	if generated.Zones == 1 || random.IntN(8) > 0 {
		return
	}
	fault := scenario.Fault{
		AtSlot: random.IntN(lastFaultSlot), Action: scenario.ActionLinkChange, Link: scenario.Link{ZoneDelayMs: new(drawChoice(random, 10, 30, 60, 80.0))},
		Target: drawChoice(random, &scenario.Target{All: true}, &scenario.Target{Zone: &scenario.Drawable[int]{Value: random.IntN(generated.Zones)}}),
	}
	// The controllers can discover the delay only while the cluster file has the real zones.
	if random.IntN(2) == 0 || slices.ContainsFunc(generated.Changes, func(change scenario.Change) bool { return change.Zones != nil }) {
		fault.DurationMs = new(float64(drawBetween(random, slotMs, maxDurationMs)))
	}
	generated.Faults = append(generated.Faults, fault)
}

// undeclareRefusedLinks declares no override if `init` would refuse the declared links under the policy.
func undeclareRefusedLinks(generated *scenario.Scenario) {
	if !hasCapacity(generated.GetCluster()) {
		for index := range generated.LinkOverrides {
			override := &generated.LinkOverrides[index]
			override.IsDeclared, override.BudgetPerSlot = false, nil
		}
	}
}

// hasCapacity reports whether `init` accepts the cluster's links.
func hasCapacity(cluster model.Cluster) bool {
	return hubs.CheckCapacity(&cluster) == nil && overlay.CheckCapacity(&cluster) == nil
}

// hasFinalCapacity reports whether `init` accepts each cluster file with the real links as they are after the last fault.
// No permanent link change may have a target that depends on the course of the run.
func hasFinalCapacity(generated *scenario.Scenario) bool {
	schedule := faults.NewSchedule(generated)
	for _, exists := schedule.GetNextTime(); exists; _, exists = schedule.GetNextTime() {
		schedule.PopStep(func(int) []model.Duty { return nil })
	}
	var links []model.Link
	for id := range model.NodeID(generated.Controllers) {
		links = append(links, schedule.GetLinkProfile(id).Link)
	}
	return !slices.ContainsFunc(generated.ListClusterFiles(), func(file model.Cluster) bool {
		realLinks := slices.Clone(links[:file.GetSize()])
		// A site can be declared as an edge site before it is behind NAT.
		for id := range realLinks {
			realLinks[id].IsEdge = file.IsEdge(model.NodeID(id))
		}
		file.Links, file.Committee = realLinks, nil
		return !hasCapacity(file)
	})
}

// restoreCapacity changes only a scenario whose final links `init` would refuse, and on which no cluster has to recover.
// The run still has these links, but each undeclared override and permanent link change ends with the last faults.
func restoreCapacity(generated *scenario.Scenario) {
	if hasFinalCapacity(generated) {
		return
	}
	var declared []scenario.LinkOverride
	for index, override := range generated.LinkOverrides {
		if override.IsDeclared {
			// The index selects a random target, and thus the committee for which the faults were drawn. Overrides without keys preserve it.
			for len(declared) < index {
				declared = append(declared, scenario.LinkOverride{Target: scenario.Target{All: true}})
			}
			declared = append(declared, override)
		} else {
			generated.Faults = append(generated.Faults, scenario.Fault{Action: scenario.ActionLinkChange, Target: &override.Target, Link: override.Link})
		}
	}
	generated.LinkOverrides = declared
	for index := range generated.Faults {
		if fault := &generated.Faults[index]; fault.Action == scenario.ActionLinkChange && fault.DurationMs == nil {
			fault.DurationMs = new(float64((faultSlots - 1 - fault.AtSlot) * slotMs))
		}
	}
}

func drawOrdinaryLink(random *rand.Rand) scenario.Link {
	return scenario.Link{
		RateKbitPerSecond: new(drawChoice(random, 512, 1000, 1000, 10_000.0)),
		DelayMs:           new(drawChoice(random, 0, 1, 5, 5, 10.0)),
		JitterMs:          new(drawChoice(random, 0, 2, 2, 5.0)),
		LossPercent:       new(drawChoice(random, 0, 0.1, 0.1, 1)),
		DuplicatePercent:  new(drawChoice(random, 0, 0, 2.0)),
		BudgetPerSlot:     new(drawChoice(random, 96, 128, 128, 512)),
	}
}

// drawLinkChange returns some keys of a narrow, long, cellular, lossy, tunnelled or fibre link. It has no budget, which no controller can discover.
func drawLinkChange(random *rand.Rand) scenario.Link {
	return drawChoice(random,
		scenario.Link{RateKbitPerSecond: new(drawChoice(random, 64, 128, 256.0))},
		scenario.Link{DelayMs: new(drawChoice(random, 15, 25, 50, 100.0))},
		scenario.Link{RateKbitPerSecond: new(2000.0), DelayMs: new(30.0), JitterMs: new(drawChoice(random, 10, 25.0)), LossPercent: new(1.0)},
		scenario.Link{LossPercent: new(2.0), BurstMs: new(drawChoice(random, 0, 5, 50.0))},
		scenario.Link{OverheadBytes: new(drawChoice(random, 18, 56, 120))},
		scenario.Link{RateKbitPerSecond: new(10_000.0), DelayMs: new(2.0), JitterMs: new(1.0)},
	)
}

func addMixedLinks(random *rand.Rand, generated *scenario.Scenario) {
	if random.IntN(4) == 0 {
		generated.Link.BurstMs = new(drawChoice(random, 5, 20, 100.0))
	}
	if generated.Zones > 1 && random.IntN(3) == 0 {
		zoneSize := (generated.Controllers + generated.Zones - 1) / generated.Zones
		generated.TrunkKbitPerSecond = float64(max(1000, minTrunkKbitPerSite*zoneSize) * drawChoice(random, 1, 2, 10))
	}
	for range drawBetween(random, 1, 3) {
		period := drawBetween(random, 2, 10)
		override := scenario.LinkOverride{IsDeclared: random.IntN(2) == 0, Link: drawLinkChange(random), Target: drawChoice(random,
			scenario.Target{Random: new(1)}, scenario.Target{Random: new(1 + generated.Controllers/10)},
			scenario.Target{Every: &period, Offset: new(random.IntN(period))}, scenario.Target{Zone: &scenario.Drawable[int]{Random: true}}, scenario.Target{All: true},
		)}
		if override.IsDeclared && random.IntN(2) == 0 {
			override.BudgetPerSlot = new(drawChoice(random, 16, 32, 64))
		}
		generated.LinkOverrides = append(generated.LinkOverrides, override)
	}
}
