package campaign

import (
	"fmt"
	"math/rand/v2"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// In a storm day, sites fail while breakers move, so the audit must accept totals that show a site as unknown.
// In a steady order, no breaker moves during a fault, so the audit requires the exact load of the absent sites.

const (
	// steadyOrderPeriod is the number of seeds of the feeder campaign of which one has a steady order.
	steadyOrderPeriod = 4
	// Each episode has one kind of fault, or a rise. episodeSlots exceeds the time for either.
	episodeSlots, episodeCount = 32, 7
)

// generateFeederCampaignScenario selects the generator for a seed of the feeder campaign.
func generateFeederCampaignScenario(seed int64, maxControllers int) *scenario.Scenario {
	if (seed+1)%steadyOrderPeriod == 0 {
		return generateSteadyOrder(seed, maxControllers)
	}
	return generateFeederScenario(seed, maxControllers)
}

// steadyOrder adds the faults of one scenario.
type steadyOrder struct {
	stormDay
	// faultSlots holds the first slots of the remaining episodes without a rise. Absences end in those.
	faultSlots []int
}

func generateSteadyOrder(seed int64, maxControllers int) *scenario.Scenario {
	generated := scenario.New(0, 0, SlotsPerRun)
	generated.Name, generated.Seed = fmt.Sprintf("feeders-%d", seed), seed
	random := generated.NewRandom(scenario.StreamCampaignEquipment)
	size := min(drawBetween(random, 7, maxFeederClusterSize), maxControllers)
	generated.Controllers, generated.MaxFaults = size, min(drawChoice(random, 2, 2, 3), (size-1)/2)
	generated.Zones, generated.Simulator.RecoverySlots = drawBetween(random, 1, min(size, 4)), recoverySlots
	generated.Feeders = &scenario.Feeders{
		MaxPerSite: drawChoice(random, 4, 8), MinKilowatts: 2000, MaxKilowatts: 9000, CountsAbsentSites: true,
		Parameters: equipment.Parameters{LoadPercent: drawChoice(random, 0, 70, 120.0)},
	}
	// Without a restoration policy, a surplus closes after 16 s, and so breakers move during a fault.
	generated.Policy.MinHoldSeconds = 1
	proposals := &generated.Proposals
	proposals.Pattern, proposals.MaxKilowatts = drawChoice(random, scenario.PatternSingle, scenario.PatternStages), 0
	if proposals.Pattern == scenario.PatternStages {
		proposals.PerSlot, proposals.StageCount, proposals.MeanHoldSlots = 1, 2, 200
	}
	order := steadyOrder{stormDay: stormDay{faultGenerator: newFaultGenerator(random, generated)}}
	order.addEpisodes(random)
	return generated
}

func (o *steadyOrder) addEpisodes(random *rand.Rand) {
	// The order and its rises stay far below the load of the table, because a full window retries feeders.
	stepKilowatts := 100 * o.scenario.Controllers * o.scenario.Feeders.MaxPerSite / 2
	kilowatts := 10 * stepKilowatts
	o.addOrder(8, kilowatts)
	for episode := range episodeCount {
		slot := (episode+1)*episodeSlots + random.IntN(4)
		if episode > 0 && random.IntN(6) == 0 {
			kilowatts += stepKilowatts
			o.addOrder(slot, kilowatts)
		} else {
			o.faultSlots = append(o.faultSlots, slot)
		}
	}
	for len(o.faultSlots) > 0 {
		slot := o.faultSlots[0]
		o.faultSlots = o.faultSlots[1:]
		if len(o.scenario.Faults) < 4 || random.IntN(4) == 0 {
			o.addAbsence(slot)
		}
		drawChoice(random, func(int) {}, o.addStaggeredRestart, o.addStaggeredRestart, o.addRollingRestart,
			o.addRollingRestart, o.addShortFault)(slot)
	}
}

// addAbsence keeps one site away until a later episode, or until the end of the faults.
func (o *steadyOrder) addAbsence(slot int) {
	endSlot := drawChoice(o.random, append([]int{faultSlots}, o.faultSlots...)...)
	o.addTimedFault(scenario.Fault{
		AtSlot: slot, Target: &scenario.Target{Random: new(1)},
		Action: drawChoice(o.random, scenario.ActionKill, scenario.ActionShutdown, scenario.ActionIsolate),
	}, (endSlot-slot)*slotMs)
}

// addStaggeredRestart stops all sites together. A few start seconds after the others.
func (o *steadyOrder) addStaggeredRestart(slot int) {
	action := drawChoice(o.random, scenario.ActionKill, scenario.ActionShutdown)
	for id := range o.scenario.Controllers {
		spreadMs := drawChoice(o.random, 100, 100, 1000, 4000)
		o.addTimedFault(
			scenario.Fault{AtSlot: slot, Action: action, Target: &scenario.Target{IDs: []int{id}}},
			1000+o.random.IntN(spreadMs))
	}
}

// addRollingRestart restarts up to five sites in turn.
func (o *steadyOrder) addRollingRestart(slot int) {
	periodSlots := drawBetween(o.random, 1, 5)
	for index, id := range o.random.Perm(o.scenario.Controllers)[:min(5, o.scenario.Controllers)] {
		o.addTimedFault(scenario.Fault{
			AtSlot: slot + index*periodSlots, Action: scenario.ActionShutdown, Target: &scenario.Target{IDs: []int{id}},
		}, drawBetween(o.random, 20, periodSlots*slotMs))
	}
}

// addShortFault pauses, cuts off or restarts any number of sites.
func (o *steadyOrder) addShortFault(slot int) {
	o.addTimedFault(scenario.Fault{
		AtSlot: slot, Target: o.drawSubset(o.random.Perm(o.scenario.Controllers)),
		Action: drawChoice(o.random, scenario.ActionPause, scenario.ActionIsolate, scenario.ActionKill),
	}, int(o.drawMagnitude(200, 5000)))
}
