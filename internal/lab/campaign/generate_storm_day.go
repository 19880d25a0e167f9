package campaign

import (
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

const (
	// tableChangeSlots leaves time for a change of the table between two events.
	tableChangeSlots = 48
	// resumePeriodSlots is how often the operator tries "resume".
	resumePeriodSlots = 12
	// restartPeriodSlots is the period of repeated restarts.
	restartPeriodSlots = 28
	// minReplacementSize has a whole second committee for max_faults=1.
	minReplacementSize = 10
)

// stormDay sheds by orders alone, so that the output is constant for long. It aims most
// faults at one site, and at the times at which orders act, because bugs need several faults at once.
type stormDay struct {
	*faultGenerator
	victim int
	// eventSlots holds the slots of the orders and the releases, which orderSlots and releaseSlots hold apart.
	eventSlots, orderSlots, releaseSlots []int
}

func generateStormDay(random *rand.Rand, seed int64, maxControllers int) *scenario.Scenario {
	size := drawBetween(random, 3, min(drawChoice(random, 5, 8, 12), maxControllers))
	generated := scenario.New(size, drawChoice(random, 1, drawBetween(random, 1, (size-1)/2)), SlotsPerRun)
	replacesCommittee := size >= minReplacementSize && generated.MaxFaults == 1 && random.IntN(2) == 0
	generated.Seed, generated.Simulator.RecoverySlots = seed, recoverySlots
	generated.Zones = drawBetween(random, 1, min(size, 4))
	maxKilowatts := generated.Proposals.MaxKilowatts
	generated.Feeders = drawFeeders(random, size, maxKilowatts)
	generated.Feeders.RotationPeriodMs = drawChoice(random, 0, 0, 0, 10_000, 60_000.0)
	generated.Proposals.Pattern, generated.Proposals.MaxKilowatts = scenario.PatternSingle, 0
	if random.IntN(4) > 0 {
		// A constant request of 0 kW leaves most slots steady.
		proposals := &generated.Proposals
		proposals.Pattern, proposals.PerSlot, proposals.StageCount, proposals.MeanHoldSlots = scenario.PatternStages, 1, 2, 200
	}
	if replacesCommittee {
		generated.Changes = []scenario.Change{
			{AtSlot: drawBetween(random, 24, 100), ReplacedAcceptors: &scenario.Target{All: true}},
		}
		generated.Slots += slotsPerChange
	} else {
		for range drawChoice(random, 0, 0, 0, 1, 1, 2) {
			addOperatorChange(random, generated)
		}
	}
	day := stormDay{faultGenerator: newFaultGenerator(random, generated), victim: random.IntN(size)}
	day.damagedDiskIDs[0] = day.victim
	day.addOrders(maxKilowatts)
	if replacesCommittee {
		day.addDiskReplacement()
		return generated
	}
	// Each run uses a random subset of the kinds, so that rare combinations are dense in some runs.
	kinds := []func(){
		day.addHostFault, day.addEquipmentFault, day.addEquipmentFault, day.addRestart, day.addRestart,
		day.addLongAbsence, day.addGatewayOutage, day.addMissedEvent,
	}
	random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
	kinds = kinds[:drawBetween(random, 1, len(kinds))]
	for range random.IntN(8) {
		drawChoice(random, kinds...)()
	}
	if random.IntN(2) == 0 {
		day.addInhibit()
	}
	if len(generated.Changes) > 0 && random.IntN(2) == 0 {
		day.addMissedChange()
	}
	drawChoice(random, func() {}, func() {}, func() {}, day.addFullRestart, day.addQuorumLoss)()
	return generated
}

// addOperatorChange adds a change of the members, the committee, the table or its settings, if a draw is feasible.
func addOperatorChange(random *rand.Rand, generated *scenario.Scenario) {
	earlier, base := generated.Changes, generated.ListClusterFiles()[generated.GetFinalFileIndex()]
	change := scenario.Change{AtSlot: random.IntN(lastFaultSlot / 2)}
	if len(earlier) > 0 {
		change.AtSlot += earlier[len(earlier)-1].AtSlot
	}
	drawCount := func() int { return drawChoice(random, 0, 1, drawBetween(random, 1, 4)) }
	for range maxDrawCount {
		candidate := change
		switch random.IntN(6) {
		case 0:
			drawMemberEdit(random, generated, &base, &candidate)
		case 1:
			candidate.ReplacedAcceptors = &scenario.Target{All: true}
		case 2:
			candidate.Feeders = &scenario.FeederChange{
				RotationPeriodMs: drawChoice(random, nil, new(0.0), new(10_000.0)),
				BreakerTimeoutMs: drawChoice(random, nil, new(4000.0)),
			}
		case 3:
			candidate.ShufflesPriorities = true
		default:
			candidate.Feeders = &scenario.FeederChange{
				AddedCount: drawCount(), RemovedCount: drawCount(), MovedCount: drawCount(),
				RenamedCount: drawCount(),
			}
		}
		generated.Changes = append(slices.Clip(earlier), candidate)
		if areChangesFeasible(generated) {
			generated.Slots += slotsPerChange
			return
		}
	}
	generated.Changes = earlier
}

// changesTable reports whether change needs an output of 0.
func changesTable(change scenario.Change) bool {
	return change.ShufflesPriorities || change.Feeders.EditsRows()
}

// addOrders adds orders, releases, and dips that are shorter than a breaker's operation.
func (d *stormDay) addOrders(maxKilowatts int) {
	random, kilowatts := d.random, 0
	slot := drawBetween(random, 8, 40)
	for range drawBetween(random, 1, 8) {
		switch choice := random.IntN(6); {
		case kilowatts == 0 || choice < 2:
			kilowatts = drawBetween(random, maxKilowatts/50, maxKilowatts)
		case choice < 4:
			for range drawChoice(random, 1, 1, 2, 3) {
				d.addOrder(slot, 0)
				slot += drawBetween(random, 1, drawChoice(random, 2, 4, 8))
				d.addOrder(slot, kilowatts)
				slot += drawBetween(random, 1, drawChoice(random, 4, 40))
			}
			continue
		default:
			d.addOrder(slot, 0)
			slot += drawBetween(random, 8, 60)
		}
		d.addOrder(slot, kilowatts)
		slot += drawChoice(random, drawBetween(random, 1, 6), drawBetween(random, 6, 40), drawBetween(random, 24, 80))
	}
	for _, change := range d.scenario.Changes {
		if changesTable(change) {
			d.addOrder(change.AtSlot, 0)
			d.addOrder(change.AtSlot+tableChangeSlots, kilowatts)
		}
	}
	if random.IntN(3) == 0 {
		d.addOrder(slot, 0)
	}
}

// addOrder adds a release for 0 kW. If the table is to change, no order outlasts the faults.
func (d *stormDay) addOrder(slot, kilowatts int) {
	if slot > lastFaultSlot {
		return
	}
	command := scenario.Fault{AtSlot: slot, Action: scenario.ActionRelease, Target: &scenario.Target{Random: new(1)}}
	if kilowatts > 0 {
		command.Action, command.SetpointKilowatts = scenario.ActionOrder, &kilowatts
		d.orderSlots = append(d.orderSlots, slot)
		if slices.ContainsFunc(d.scenario.Changes, changesTable) {
			command.SlotCount = faultSlots - slot
		}
	} else {
		d.releaseSlots = append(d.releaseSlots, slot)
	}
	d.scenario.Faults, d.eventSlots = append(d.scenario.Faults, command), append(d.eventSlots, slot)
}

// drawSlot favours the action time of an order or a release, and the travel of its breakers.
func (d *stormDay) drawSlot() int {
	random := d.random
	offset := drawChoice(random, drawBetween(random, 0, 3), drawBetween(random, -4, 8), drawBetween(random, -24, 40))
	return min(max(drawChoice(random, d.eventSlots...)+offset, 0), lastFaultSlot)
}

func (d *stormDay) getVictim() *scenario.Target { return &scenario.Target{IDs: []int{d.victim}} }

// drawSites returns the victim, alone or with others, or other sites.
func (d *stormDay) drawSites() *scenario.Target {
	ids := d.drawSubset(d.random.Perm(d.scenario.Controllers)).IDs
	withVictim := slices.Compact(slices.Sorted(slices.Values(append(ids[1:], d.victim))))
	return &scenario.Target{
		IDs: drawChoice(d.random, []int{d.victim}, []int{d.victim}, []int{d.victim}, withVictim, ids[:(len(ids)+1)/2]),
	}
}
