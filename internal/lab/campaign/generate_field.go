package campaign

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// generateFieldScenario is generateScenario with addFieldConditions.
func generateFieldScenario(seed int64, maxControllers int) *scenario.Scenario {
	return generateAdaptedScenario(seed, maxControllers, false, addFieldConditions)
}

// addFieldConditions adds each of these with a probability of a half: gateway CPUs, narrow trunks, two fifths of the
// sites on LTE, slow flash, and late timestamps. It has its own random stream, and adds nothing that `init` would refuse.
func addFieldConditions(generated *scenario.Scenario) {
	random, harsh := generated.NewRandom(scenario.StreamCampaignFieldConditions), *generated
	if random.IntN(2) == 0 {
		harsh.Simulator.CPUFactor = drawChoice(random, 5, 10, 20, 40.0)
	}
	if random.IntN(2) == 0 && harsh.Zones > 1 {
		// The votes cross the trunks whatever the size of a zone.
		const minTrunkKbit = 512
		zoneSize := (harsh.Controllers + harsh.Zones - 1) / harsh.Zones
		harsh.TrunkKbitPerSecond = float64(max(minTrunkKbit, zoneSize*drawChoice(random, 20, 40)))
	}
	if random.IntN(2) == 0 {
		link := scenario.Link{
			RateKbitPerSecond: new(2000.0), DelayMs: new(30.0), JitterMs: new(15.0), LossPercent: new(0.5), BurstMs: new(100.0),
		}
		harsh.LinkOverrides = slices.Clone(harsh.LinkOverrides)
		for _, offset := range []int{1, 3} {
			override := scenario.LinkOverride{IsDeclared: true, Link: link, Target: scenario.Target{Every: new(5), Offset: &offset}}
			harsh.LinkOverrides = append(harsh.LinkOverrides, override)
		}
	}
	if random.IntN(2) == 0 {
		harsh.Simulator.FsyncMs = drawChoice(random, 10, 20, 50.0)
	}
	if random.IntN(2) == 0 {
		harsh.Simulator.LateTimestampPercent = drawChoice(random, 50, 100.0)
	}
	if harsh.Validate() == nil && hasCapacity(harsh.GetCluster()) {
		*generated = harsh
	}
}
