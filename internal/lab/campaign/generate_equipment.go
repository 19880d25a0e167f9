package campaign

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

const (
	maxFeederClusterSize = 16
	// generalPercent of the feeder runs have the workload, the links and the faults of the general campaign.
	generalPercent = 30
)

// generateFeederScenario derives a small cluster with feeders and faults of their equipment from the seed.
func generateFeederScenario(seed int64, maxControllers int) *scenario.Scenario {
	maxControllers = min(maxControllers, maxFeederClusterSize)
	generated := generateScenario(seed, maxControllers, false)
	random := generated.NewRandom(scenario.StreamCampaignEquipment)
	if generated.Feeders == nil {
		addFeederTable(random, generated)
	}
	var eventSlots []int
	if generated.Feeders != nil && random.IntN(100) < generalPercent {
		eventSlots = []int{random.IntN(lastFaultSlot), random.IntN(lastFaultSlot)}
	} else {
		generated, eventSlots = generateOrderedEvents(random, seed, maxControllers)
	}
	generated.Name = fmt.Sprintf("feeders-%d", seed)
	generated.Feeders.DriftPercent = drawChoice(random, 0, 0, 3, 20.0)
	generated.Feeders.LightPriority = drawChoice(random, 0, 0, 0, 1, 2)
	for range random.IntN(6) {
		generated.Faults = append(generated.Faults, drawEquipmentFault(random, generated.Controllers, drawSlotNear(random, eventSlots)))
	}
	return generated
}

// generateOrderedEvents sheds by orders alone, so that the output is constant for long, and aims the faults
// at the time at which the orders act. It also returns the slots of the orders.
func generateOrderedEvents(random *rand.Rand, seed int64, maxControllers int) (*scenario.Scenario, []int) {
	size := drawBetween(random, 3, maxControllers)
	generated := scenario.New(size, drawBetween(random, 1, min((size-1)/2, 3)), SlotsPerRun)
	generated.Seed, generated.Zones, generated.Simulator.RecoverySlots = seed, drawBetween(random, 1, min(size, 4)), recoverySlots
	maxKilowatts := generated.Proposals.MaxKilowatts
	addFeederTable(random, generated)
	generated.Feeders.RotationPeriodMs = drawChoice(random, 0, 0, 10_000, 60_000.0)
	generated.Proposals.Pattern, generated.Proposals.MaxKilowatts = scenario.PatternSingle, 0
	if random.IntN(5) == 0 {
		generated.Changes = []scenario.Change{{AtSlot: random.IntN(lastFaultSlot), ShufflesPriorities: true}}
		generated.Slots += slotsPerChange
	}
	eventSlots := []int{drawBetween(random, 8, 40)}
	for range random.IntN(6) {
		last := eventSlots[len(eventSlots)-1]
		eventSlots = append(eventSlots, min(last+drawChoice(random, drawBetween(random, 1, 12), drawBetween(random, 12, 120)), lastFaultSlot))
	}
	eventSlots = slices.Compact(eventSlots)
	for index, slot := range eventSlots {
		order := scenario.Fault{AtSlot: slot, Action: scenario.ActionOrder, Target: &scenario.Target{Random: new(1)}}
		if order.SetpointKilowatts = new(drawBetween(random, maxKilowatts/50, maxKilowatts)); index > 0 && random.IntN(4) == 0 {
			order.Action, order.SetpointKilowatts = scenario.ActionRelease, nil
		} else if len(generated.Changes) > 0 {
			// The table can change only at an output of 0.
			order.SlotCount = faultSlots - slot
		}
		generated.Faults = append(generated.Faults, order)
	}
	generator := newFaultGenerator(random, generated)
	for range random.IntN(7) {
		generator.addFault(drawChoice(random, scenario.ActionKill, scenario.ActionKill, scenario.ActionKill, scenario.ActionIsolate, scenario.ActionIsolate,
			scenario.ActionPartition, scenario.ActionPause, scenario.ActionPowerLoss, scenario.ActionDiskFull, scenario.ActionMaintenance, scenario.ActionClockStep),
			drawSlotNear(random, eventSlots))
	}
	return generated, eventSlots
}

// drawSlotNear favours the action time of one of eventSlots, and the travel of its breakers.
func drawSlotNear(random *rand.Rand, eventSlots []int) int {
	offset := drawChoice(random, drawBetween(random, 0, 3), drawBetween(random, 0, 8), drawBetween(random, -24, 40))
	return min(max(drawChoice(random, eventSlots...)+offset, 0), lastFaultSlot)
}

// drawEquipmentFault returns a fault that is short, long or permanent. None keeps the controllers from recovering.
func drawEquipmentFault(random *rand.Rand, controllerCount, slot int) scenario.Fault {
	fault := scenario.Fault{
		AtSlot: slot, OffsetMs: scenario.Drawable[float64]{Random: true},
		Action:     drawChoice(random, scenario.ActionTrip, scenario.ActionStuckBreaker, scenario.ActionSilentGateway, scenario.ActionInhibit),
		Target:     &scenario.Target{Random: new(drawChoice(random, 1, drawBetween(random, 1, (controllerCount+1)/2)))},
		DurationMs: drawChoice(random, nil, new(float64(drawBetween(random, 100, 4000))), new(float64(drawBetween(random, 4000, 40_000)))),
	}
	if fault.Action != scenario.ActionSilentGateway {
		fault.Point = drawChoice(random, nil, new(random.IntN(2)))
	}
	fault.ClosesBreakers = fault.Action == scenario.ActionInhibit && random.IntN(2) == 0
	return fault
}
