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
	// SlotsPerRun is the number of measured slots of a generated scenario without changes of the configuration.
	SlotsPerRun = faultSlots + repairSlots + recoverySlots

	// DefaultMaxControllers bounds the size of a generated cluster.
	DefaultMaxControllers = 1000
	// largeClusterPercent of the runs have at least minLargeSize controllers. They take about half of a campaign's time.
	largeClusterPercent = 3
	minLargeSize        = 300
	// emergencyPercent of the runs have the workload of an emergency.
	emergencyPercent = 45
	// maxFaultTolerance bounds max_faults.
	maxFaultTolerance = 30
)

// generateScenario derives a cluster, its links, a workload, a policy, changes and faults from the seed.
func generateScenario(seed int64, maxControllers int, killsPermanently bool) *scenario.Scenario {
	return generateAdaptedScenario(seed, maxControllers, killsPermanently, func(*scenario.Scenario) {})
}

// generateAdaptedScenario is generateScenario, with a call of adaptCluster before the changes and faults are drawn.
func generateAdaptedScenario(
	seed int64, maxControllers int, killsPermanently bool, adaptCluster func(*scenario.Scenario),
) *scenario.Scenario {
	generated := scenario.New(0, 0, SlotsPerRun)
	generated.Name, generated.Seed = fmt.Sprintf("campaign-%d", seed), seed
	random := generated.NewRandom(scenario.StreamCampaign)

	size := drawSize(random, maxControllers)
	generated.Controllers = size
	if random.IntN(20) > 0 {
		generated.MaxFaults = drawBetween(random, 1, min((size-1)/2, maxFaultTolerance))
	}
	generated.Zones = drawBetween(random, 1, min(size, 20))
	generated.Depth = drawChoice(random, 2, 2, drawBetween(random, 1, model.MaxDepth))
	generateNetwork(random, generated)
	if random.IntN(4) == 0 {
		generated.Policy = drawStrictPolicy(random, size)
	}
	if random.IntN(100) < emergencyPercent {
		generateEmergency(random, generated)
	} else {
		generateWorkload(random, generated)
	}
	if random.IntN(8) == 0 {
		generated.MaxExcluded = new(drawBetween(random, generated.MaxFaults, size-1))
	}
	generated.Simulator = scenario.Simulator{
		ClockOffsetMs: drawChoice(random, 0, 1, 1, 4.0), FsyncMs: drawChoice(random, 0.1, 1, 1, 4), RecoverySlots: recoverySlots,
	}
	undeclareRefusedLinks(generated)
	adaptCluster(generated)
	if !killsPermanently {
		generateChanges(generated)
	}
	generateFaults(random, generated, killsPermanently)
	addHoldSettings(generated)
	addZoneDelay(generated)
	restoreCapacity(generated)
	addFeeders(generated)
	addNoise(generated)
	return generated
}

// drawSize makes most clusters small: they run faster, and each fault hits a larger part of them.
func drawSize(random *rand.Rand, maxControllers int) int {
	limit := minLargeSize
	switch percentile := random.IntN(100); {
	case percentile < 62:
		limit = 9
	case percentile < 89:
		limit = 32
	case percentile < 95:
		limit = 100
	case percentile >= 100-largeClusterPercent && maxControllers >= minLargeSize:
		size := drawBetween(random, minLargeSize, maxControllers)
		return drawChoice(random, size, size, size, maxControllers)
	}
	return drawBetween(random, model.MinControllers, min(limit, maxControllers))
}

// generateWorkload favours the pattern that returns to earlier values and leaves holds.
func generateWorkload(random *rand.Rand, generated *scenario.Scenario) {
	proposals, size := &generated.Proposals, generated.Controllers
	proposals.Pattern = drawChoice(random, scenario.PatternAll, scenario.PatternZipf, scenario.PatternSingle, scenario.PatternStanding,
		scenario.PatternStages, scenario.PatternStages, scenario.PatternStages)
	if proposals.Pattern == scenario.PatternZipf || proposals.Pattern == scenario.PatternStages {
		proposals.PerSlot = drawChoice(random, 1, drawBetween(random, 1, size), drawBetween(random, 1, size))
	}
	if proposals.Pattern == scenario.PatternStages {
		proposals.StageCount, proposals.MeanHoldSlots = drawBetween(random, 2, 5), drawChoice(random, 1, 1, 3, 20, 200.0)
	}
	proposals.SlotCount = drawChoice(random, 0, 0, drawBetween(random, 1, 8), drawBetween(random, 8, 200))
	proposals.HoldsUntilLowered = random.IntN(6) == 0
	if random.IntN(3) == 0 {
		proposals.ActiveSlots, proposals.GapSlots = drawBetween(random, 1, 60), drawChoice(random, drawBetween(random, 1, 8), drawBetween(random, 8, 120))
	}
}

// generateEmergency lets any share of the sites ask in events that repeat. In two thirds of the runs a setpoint needs confirmation.
func generateEmergency(random *rand.Rand, generated *scenario.Scenario) {
	proposals, size := &generated.Proposals, generated.Controllers
	confirmationCount := min(size, drawChoice(random, 1, drawBetween(random, 2, 3), drawBetween(random, 2, model.MaxConfirmationCount)))
	generated.Policy.ConfirmationCount = confirmationCount
	proposals.Pattern = scenario.PatternEmergency
	proposals.PerSlot = drawChoice(random, size, drawBetween(random, 1, size), drawBetween(random, confirmationCount, size), min(size, confirmationCount+random.IntN(2)))
	proposals.Trend = drawChoice(random, scenario.TrendEqual, scenario.TrendDistinct, scenario.TrendRising, scenario.TrendFalling)
	proposals.GapSlots, proposals.ActiveSlots = drawBetween(random, 4, 100), drawChoice(random, drawBetween(random, 1, 20), drawBetween(random, 20, 200))
	proposals.StaggerSlots = drawChoice(random, 0, 0, drawBetween(random, 1, 8), drawBetween(random, 8, 80))
	proposals.RepeatSlots = drawChoice(random, 0, 1, drawBetween(random, 2, 8), drawBetween(random, 8, 60))
	// A lifetime below the repeat interval lapses. The request of a Modbus master then still holds.
	proposals.SlotCount = drawChoice(random, drawBetween(random, 2, 8), drawBetween(random, 8, 200), 24*3600*1000/slotMs)
	proposals.HoldsUntilLowered = random.IntN(3) > 0
}

func drawStrictPolicy(random *rand.Rand, controllerCount int) (policy scenario.Policy) {
	policy.ConfirmationCount = drawChoice(random, 0, drawBetween(random, 2, min(controllerCount, model.MaxConfirmationCount)))
	policy.MinHoldSeconds = drawChoice(random, 0, 0.5, 5)
	policy.RestoresOnlyOnRelease = random.IntN(4) == 0
	if random.IntN(2) == 0 {
		policy.RestoreStepKilowatts, policy.RestoreIntervalSeconds = drawBetween(random, 1000, 300_000), drawChoice(random, 0.25, 2)
	}
	return policy
}

func drawBetween(random *rand.Rand, low, high int) int { return low + random.IntN(high-low+1) }

func drawChoice[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
