package campaign

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// erosionPercent of the runs erode the committee, if the campaign admits minErosionSize controllers.
	erosionPercent = 5
	minErosionSize = 21
	// wavePeriodSlots covers the urgent timeout and one change of the committee.
	wavePeriodSlots = 150
	waveCount       = 3
)

// scenarioGenerator derives a run from its seed.
type scenarioGenerator = func(seed int64, maxControllers int) *scenario.Scenario

// addAcceptorTimeouts gives some runs of generate so short a timeout that their faults replace acceptors, and return
// them.
func addAcceptorTimeouts(generate scenarioGenerator) scenarioGenerator {
	return func(seed int64, maxControllers int) *scenario.Scenario {
		generated := generate(seed, maxControllers)
		if random := generated.NewRandom(scenario.StreamCampaignCommittee); random.IntN(4) == 0 {
			generated.AcceptorTimeoutMs = new(drawChoice(random, 0, 2000, 5000, 10_000.0))
		}
		return generated
	}
}

func isErosionSeed(seed int64, maxControllers int) bool {
	random := (&scenario.Scenario{Seed: seed}).NewRandom(scenario.StreamCampaignCommittee, 1)
	return maxControllers >= minErosionSize && random.IntN(100) < erosionPercent
}

// generateErosionScenario kills waves of up to max_faults acceptors for good. Together they are a majority of the first
// committee in most runs. Some runs add an operator's change, a partition and a restart of all others.
func generateErosionScenario(seed int64, maxControllers int) *scenario.Scenario {
	lastWaveSlot := (waveCount - 1) * wavePeriodSlots
	generated := scenario.New(0, 0, lastWaveSlot+wavePeriodSlots+repairSlots+recoverySlots)
	generated.Name, generated.Seed, generated.Simulator.RecoverySlots = fmt.Sprintf(
		"campaign-%d",
		seed,
	), seed, recoverySlots
	random := generated.NewRandom(scenario.StreamCampaignCommittee, 2)
	maxFaults := drawBetween(random, 2, min(6, max(2, (maxControllers/3-3)/2)))
	size := min(maxControllers, 3*model.GetCommitteeSize(maxControllers, maxFaults)+random.IntN(20))
	generated.Controllers, generated.MaxFaults, generated.MaxExcluded = size, maxFaults, new(
		model.GetLargestMinority(size),
	)
	generated.Zones = drawChoice(random, 1, drawBetween(random, 5, 12))
	generateEmergency(random, generated)
	generated.Policy.ConfirmationCount = 0
	addFault := func(action scenario.Action, atSlot int, target scenario.Target, durationMs *float64) {
		generated.Faults = append(generated.Faults, scenario.Fault{
			AtSlot: atSlot, OffsetMs: scenario.Drawable[float64]{Random: true}, Action: action, Target: &target, DurationMs: durationMs,
		})
	}
	for wave := range waveCount {
		count := drawBetween(random, maxFaults/2+1, maxFaults)
		addFault(
			scenario.ActionKill,
			wave*wavePeriodSlots+random.IntN(8),
			scenario.Target{Role: model.RoleAcceptor, Count: &count},
			nil,
		)
	}
	// No wave follows these, so they may delay a replacement for any time.
	drawLateSlot := func() int { return lastWaveSlot + random.IntN(wavePeriodSlots-24) }
	if random.IntN(2) == 0 {
		target := scenario.Target{Random: new(drawBetween(random, 1, size/2))}
		addFault(scenario.ActionIsolate, drawLateSlot(), target, new(float64(drawBetween(random, 250, 6000))))
	}
	if random.IntN(3) == 0 {
		addFault(
			scenario.ActionKill,
			drawLateSlot(),
			scenario.Target{All: true},
			new(float64(drawBetween(random, 250, 6000))),
		)
	}
	if random.IntN(2) == 0 {
		// A site that the waves have killed could apply no change, and the last one is the last to become an acceptor.
		generated.Changes = []scenario.Change{{AtSlot: random.IntN(lastWaveSlot), Origin: new(size - 1), Depth: new(3)}}
	}
	return generated
}
