package campaign

import (
	"fmt"
	"math/rand/v2"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

const (
	maxFeederClusterSize = 16
	// generalPercent of the feeder runs have the workload, the links and the faults of the general campaign.
	generalPercent = 15
	// exactPercent of them have exact instruments and immediate gateways, so that the history's checker applies all its
	// rules.
	exactPercent = 30
)

// generateFeederScenario derives a small cluster with feeders and faults of their equipment from the seed.
func generateFeederScenario(seed int64, maxControllers int) *scenario.Scenario {
	maxControllers = min(maxControllers, maxFeederClusterSize)
	generated := generateScenario(seed, maxControllers, false)
	random := generated.NewRandom(scenario.StreamCampaignEquipment)
	if generated.Feeders == nil {
		addFeederTable(random, generated)
	}
	if generated.Feeders != nil && random.IntN(100) < generalPercent {
		for range random.IntN(6) {
			target := &scenario.Target{
				Random: new(drawChoice(random, 1, drawBetween(random, 1, (generated.Controllers+1)/2))),
			}
			generated.Faults = append(generated.Faults, drawEquipmentFault(random, target, random.IntN(lastFaultSlot)))
		}
	} else {
		generated = generateStormDay(random, seed, maxControllers)
	}
	generated.Name = fmt.Sprintf("feeders-%d", seed)
	generated.Feeders.DriftPercent = drawChoice(random, 0, 0, 0, 3, 20.0)
	generated.Feeders.LightPriority = drawChoice(random, 0, 0, 0, 0, 0, 0, 1, 2)
	if random.IntN(100) >= exactPercent {
		drawInstruments(random, generated.Feeders)
	}
	return generated
}

// drawInstruments gives each flaw to none, some or all of the feeders. Most
// runs meet the breaker timeout, because only they show whether working equipment is replaced.
func drawInstruments(random *rand.Rand, feeders *scenario.Feeders) {
	feeders.Gateway = drawChoice(random, equipment.ListGatewayKinds()...)
	feeders.MeterLagMs = drawChoice(random, 0, 0, 300, 3000.0)
	feeders.MeterOffsetPercent = drawChoice(random, 0, 2, 2, 6.0)
	feeders.MissingPositionPercent = drawChoice(random, 0, 0, 0, 30, 100.0)
	feeders.IntermediatePositionPercent = drawChoice(random, 0, 100.0)
	feeders.FalseOpenPercent = drawChoice(random, 0, 0, 0, 0, 0, 15.0)
	feeders.FalseClosedPercent = drawChoice(random, 0, 0, 0, 0, 0, 15.0)
	feeders.SlowPercent = drawChoice(random, 0, 0, 0, 0, 20.0)
	timeoutMs := drawChoice(random, 1000, 1000, 2000, 4000.0)
	feeders.BreakerTimeoutMs = timeoutMs
	// The shares of the travel, the poll period and the report's delay, in percent of the timeout.
	shares := drawChoice(random, [3]float64{75, 10, 0}, [3]float64{50, 20, 10}, [3]float64{10, 40, 10},
		[3]float64{10, 80, 0}, [3]float64{30, 10, 45}, [3]float64{100, 100, 50})
	feeders.BreakerMs, feeders.PollMs = timeoutMs*shares[0]/100, timeoutMs*shares[1]/100
	feeders.ReportDelayMs = timeoutMs * shares[2] / 100
}

// drawEquipmentFault returns a fault that is short, long or permanent. None keeps the controllers from recovering.
func drawEquipmentFault(random *rand.Rand, target *scenario.Target, slot int) scenario.Fault {
	fault := scenario.Fault{
		AtSlot:   slot,
		OffsetMs: scenario.Drawable[float64]{Random: true},
		Target:   target,
		Action: drawChoice(random, scenario.ActionTrip, scenario.ActionStuckBreaker, scenario.ActionSilentGateway,
			scenario.ActionSilentGateway, scenario.ActionInhibit, scenario.ActionInhibit, scenario.ActionLocalClose),
		Point: drawChoice(random, nil, new(random.IntN(2))),
		DurationMs: drawChoice(random, nil, new(float64(drawBetween(random, 100, 4000))),
			new(float64(drawBetween(random, 4000, 40_000)))),
	}
	switch fault.Action {
	case scenario.ActionSilentGateway:
		fault.Point, fault.Direction = nil, drawChoice(random, "", "", linkmodel.DirectionIn, linkmodel.DirectionOut)
	case scenario.ActionInhibit:
		fault.ClosesBreakers = random.IntN(2) == 0
	case scenario.ActionLocalClose:
		fault.DurationMs = nil
	default:
	}
	return fault
}
