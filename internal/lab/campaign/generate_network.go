package campaign

import (
	"math/rand/v2"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/membership"
)

// minTrunkKbitPerSite is about three times what a controller sends in a slot without faults.
const minTrunkKbitPerSite = 40

// generateNetwork gives half of the runs mixed links. It draws again until both the declared and the real links can carry the committee.
func generateNetwork(random *rand.Rand, generated *scenario.Scenario) {
	isMixed := random.IntN(2) == 0
	for {
		generated.Link, generated.LinkOverrides, generated.TrunkKbitPerSecond = drawOrdinaryLink(random), nil, 0
		if isMixed {
			addMixedLinks(random, generated)
		}
		if membership.CheckCapacity(new(generated.GetCluster())) == nil && canCarryCommittee(generated, nil) {
			return
		}
	}
}

// canCarryCommittee reports whether the real links can carry the committee, also if each of changes hits every link.
func canCarryCommittee(generated *scenario.Scenario, changes []scenario.Link) bool {
	cluster, profiles := generated.GetCluster(), generated.ListLinkProfiles()
	cluster.Committee, cluster.Links = membership.GetCommittee(&cluster), nil
	for _, profile := range profiles {
		worst := profile.Link
		for _, change := range changes {
			change.UpdateProfile(&profile)
			worst.RateKbitPerSecond, worst.OverheadBytes = min(worst.RateKbitPerSecond, profile.RateKbitPerSecond), max(worst.OverheadBytes, profile.OverheadBytes)
		}
		cluster.Links = append(cluster.Links, worst)
	}
	return membership.CheckCapacity(&cluster) == nil
}

// canChangeLinksForGood reports whether a link change may be permanent. One that leaves too little capacity must end, or no recovery is possible.
func canChangeLinksForGood(generated *scenario.Scenario, change scenario.Link) bool {
	changes := []scenario.Link{change}
	for _, fault := range generated.Faults {
		if fault.Action == scenario.ActionLinkChange && fault.DurationMs == nil {
			changes = append(changes, fault.Link)
		}
	}
	return canCarryCommittee(generated, changes)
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
