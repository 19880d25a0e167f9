package campaign

import (
	"math/rand/v2"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// maxOutageMs is the longest of the constant outages.
const maxOutageMs = 4000

// addNoise draws action_wait_ms, stalls of the hosts and constant short outages, each for a quarter of the runs.
// It has its own random stream, so it leaves the other draws of a seed as they would be without it.
func addNoise(generated *scenario.Scenario) {
	random := generated.NewRandom(scenario.StreamCampaignNoise)
	if random.IntN(4) == 0 {
		generated.ActionWaitMs = drawActionWaitMs(random)
	}
	for index := range generated.Changes {
		if random.IntN(4) == 0 {
			generated.Changes[index].ActionWaitMs = new(drawChoice(random, 0, drawActionWaitMs(random)))
		}
	}
	if random.IntN(4) == 0 {
		generated.Simulator.HostStalls = &scenario.HostStalls{
			Percent: drawChoice(random, 1, 5, 30.0), MaxMs: drawChoice(random, 60, 300, 2000.0), UntilSlot: new(lastFaultSlot),
		}
	}
	if random.IntN(4) == 0 {
		addConstantOutages(random, generated)
	}
}

func drawActionWaitMs(random *rand.Rand) float64 {
	return float64(drawChoice(random, 300, drawBetween(random, 1, 300)))
}

// addConstantOutages adds up to three series of outages. Each keeps about 1 to 10% of the controllers cut off.
func addConstantOutages(random *rand.Rand, generated *scenario.Scenario) {
	for range drawBetween(random, 1, 3) {
		durationMs := drawChoice(random, drawBetween(random, 20, 300), drawBetween(random, 300, maxOutageMs))
		outagesPerSlot := drawChoice(random, 0.01, 0.03, 0.1) * float64(generated.Controllers*slotMs) / float64(durationMs)
		generated.Faults = append(generated.Faults, scenario.Fault{
			AtSlot: random.IntN(8), OffsetMs: scenario.Drawable[float64]{Random: true}, DurationMs: new(float64(durationMs)),
			EverySlots: new(min(max(1, int(1/outagesPerSlot)), lastFaultSlot)), UntilSlot: new(lastFaultSlot),
			Action: scenario.ActionIsolate, Target: &scenario.Target{Random: new(min(max(1, int(outagesPerSlot)), generated.Controllers))},
			Direction: drawChoice(random, linkmodel.DirectionBoth, linkmodel.DirectionBoth, linkmodel.DirectionIn, linkmodel.DirectionOut),
		})
	}
}
