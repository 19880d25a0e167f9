package campaign

import (
	"fmt"
	"math/rand/v2"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// Every fault ends within the first faultSlots. After repairSlots more, the
	// cluster must be fully recovered for recoverySlots. The repair period includes
	// the 20 s for which the roster keeps out a controller that flapped.
	faultSlots    = 280
	repairSlots   = 108
	recoverySlots = 12
	// SlotsPerRun is the number of measured slots of each generated scenario.
	SlotsPerRun = faultSlots + repairSlots + recoverySlots

	// DefaultMaxControllers bounds the size of a generated cluster.
	DefaultMaxControllers = 300
	// maxFaultTolerance bounds its max_faults.
	maxFaultTolerance = 30
)

// GenerateScenario derives a cluster, its links, a workload and faults from the seed.
func GenerateScenario(seed int64, maxControllers int) *scenario.Scenario {
	generated := scenario.New(0, 0, SlotsPerRun)
	generated.Name, generated.Seed = fmt.Sprintf("campaign-%d", seed), seed
	random := generated.NewRandom(scenario.StreamCampaign)

	// Most clusters are small: they run faster, and each fault hits a larger part of them.
	size := drawBetween(random, model.MinControllers, min(maxControllers, drawSizeLimit(random)))
	generated.Controllers = size
	if random.IntN(20) > 0 {
		generated.MaxFaults = drawBetween(random, 1, min((size-1)/2, maxFaultTolerance))
	}
	generated.Zones = drawBetween(random, 1, min(size, 20))
	generated.Depth = drawChoice(random, 2, 2, drawBetween(random, 1, model.MaxDepth))
	generateLinks(random, generated)
	generated.Proposals.Pattern = drawChoice(random, scenario.PatternAll, scenario.PatternZipf, scenario.PatternSingle, scenario.PatternStanding)
	if generated.Proposals.Pattern == scenario.PatternZipf {
		generated.Proposals.PerSlot = drawBetween(random, 1, size)
	}
	generated.Simulator = scenario.Simulator{
		ClockOffsetMs: drawChoice(random, 0, 1, 1, 4.0), FsyncMs: drawChoice(random, 0.1, 1, 1, 4), RecoverySlots: recoverySlots,
	}
	generateFaults(random, generated)
	return generated
}

func drawSizeLimit(random *rand.Rand) int {
	switch percentile := random.IntN(100); {
	case percentile < 65:
		return 9
	case percentile < 92:
		return 32
	case percentile < 98:
		return 100
	default:
		return model.MaxControllers
	}
}

func generateLinks(random *rand.Rand, generated *scenario.Scenario) {
	rate := drawChoice(random, 512, 1000, 1000, 10_000.0)
	generated.Link = scenario.Link{
		RateKbitPerSecond: &rate,
		DelayMs:           new(drawChoice(random, 0, 1, 5, 5, 10.0)),
		JitterMs:          new(drawChoice(random, 0, 2, 2, 5.0)),
		LossPercent:       new(drawChoice(random, 0, 0.1, 0.1, 1)),
		DuplicatePercent:  new(drawChoice(random, 0, 0, 2.0)),
		BudgetPerSlot:     new(drawChoice(random, 96, 128, 128, 512)),
	}
	if random.IntN(4) == 0 {
		generated.LinkOverrides = []scenario.LinkOverride{{
			Target: scenario.Target{Random: new(1 + generated.Controllers/10)},
			Link:   drawChoice(random, scenario.Link{RateKbitPerSecond: new(rate / 2)}, scenario.Link{LossPercent: new(2.0)}),
		}}
	}
}

func drawBetween(random *rand.Rand, low, high int) int { return low + random.IntN(high-low+1) }

func drawChoice[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
