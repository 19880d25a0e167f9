package campaign

import (
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// tableChangeSlots leaves time for a change of the table between two events.
	tableChangeSlots = 48
	// resumePeriodSlots is how often the operator tries "resume".
	resumePeriodSlots = 12
	// restartPeriodSlots is the period of repeated restarts.
	restartPeriodSlots = 28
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
	generated.Seed, generated.Zones, generated.Simulator.RecoverySlots = seed, drawBetween(random, 1, min(size, 4)), recoverySlots
	maxKilowatts := generated.Proposals.MaxKilowatts
	generated.Feeders = drawFeeders(random, size, maxKilowatts)
	generated.Feeders.RotationPeriodMs = drawChoice(random, 0, 0, 0, 10_000, 60_000.0)
	generated.Proposals.Pattern, generated.Proposals.MaxKilowatts = scenario.PatternSingle, 0
	if random.IntN(4) > 0 {
		// A constant request of 0 kW leaves most slots steady.
		proposals := &generated.Proposals
		proposals.Pattern, proposals.PerSlot, proposals.StageCount, proposals.MeanHoldSlots = scenario.PatternStages, 1, 2, 200
	}
	for range drawChoice(random, 0, 0, 0, 1, 1, 2) {
		addOperatorChange(random, generated)
	}
	day := stormDay{faultGenerator: newFaultGenerator(random, generated), victim: random.IntN(size)}
	day.damagedDiskIDs[0] = day.victim
	day.addOrders(maxKilowatts)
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
				RotationPeriodMs: drawChoice(random, nil, new(0.0), new(10_000.0)), BreakerTimeoutMs: drawChoice(random, nil, new(4000.0)),
			}
		case 3:
			candidate.ShufflesPriorities = true
		default:
			candidate.Feeders = &scenario.FeederChange{AddedCount: drawCount(), RemovedCount: drawCount(), MovedCount: drawCount(), RenamedCount: drawCount()}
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
	return &scenario.Target{IDs: drawChoice(d.random, []int{d.victim}, []int{d.victim}, []int{d.victim}, withVictim, ids[:(len(ids)+1)/2])}
}

// addTimedFault shortens a fault that would outlast the others, and returns the slot of its end.
func (d *stormDay) addTimedFault(fault scenario.Fault, durationMs int) (endSlot int) {
	durationMs = min(durationMs, (faultSlots-2-fault.AtSlot)*slotMs)
	fault.OffsetMs, fault.DurationMs = scenario.Drawable[float64]{Random: true}, new(float64(durationMs))
	d.scenario.Faults = append(d.scenario.Faults, fault)
	return fault.AtSlot + durationMs/slotMs + 1
}

func (d *stormDay) addHostFault() {
	d.addFault(drawChoice(d.random, scenario.ActionKill, scenario.ActionKill, scenario.ActionIsolate, scenario.ActionIsolate,
		scenario.ActionPartition, scenario.ActionPause, scenario.ActionPowerLoss, scenario.ActionDiskFull, scenario.ActionMaintenance,
		scenario.ActionClockStep), d.drawSlot())
}

func (d *stormDay) addEquipmentFault() {
	d.scenario.Faults = append(d.scenario.Faults, drawEquipmentFault(d.random, d.drawSites(), d.drawSlot()))
}

// addInhibit inhibits the victim early, and for long, so that the other faults hit a confirmed inhibit.
func (d *stormDay) addInhibit() {
	d.scenario.Faults = append(d.scenario.Faults, scenario.Fault{
		AtSlot: d.random.IntN(16), Action: scenario.ActionInhibit, Target: d.drawSites(), Point: drawChoice(d.random, nil, new(0), new(0)),
		DurationMs: drawChoice(d.random, nil, nil, new(float64(drawBetween(d.random, 2000, 40_000)))),
	})
}

// addRestart restarts the victim with its disk, without its last writes, with a backup, or with an empty disk.
func (d *stormDay) addRestart() {
	random, victim := d.random, d.getVictim()
	restart := scenario.Fault{AtSlot: d.drawSlot(), Action: scenario.ActionKill, Target: victim}
	switch random.IntN(4) {
	case 0:
	case 1:
		restart.Action = scenario.ActionPowerLoss
		d.addTimedFault(scenario.Fault{AtSlot: max(restart.AtSlot-4, 0), Action: scenario.ActionSlowDisk, Target: victim, FsyncMs: 3000}, 1500)
	case 2:
		restart.Disk = scenario.DiskOld
		action := drawChoice(random, scenario.ActionBackup, scenario.ActionSnapshot)
		d.scenario.Faults = append(d.scenario.Faults, scenario.Fault{AtSlot: random.IntN(restart.AtSlot + 1), Action: action, Target: victim})
	default:
		restart.Disk = scenario.DiskEmpty
	}
	if random.IntN(3) == 0 {
		// The victim keeps failing, and so meets many states of its feeders.
		restart.EverySlots, restart.UntilSlot = new(drawBetween(random, 8, restartPeriodSlots)), new(lastFaultSlot)
		d.addTimedFault(restart, int(d.drawMagnitude(20, 1500)))
		return
	}
	endSlot := d.addTimedFault(restart, int(d.drawMagnitude(20, drawChoice(random, 500, 30_000.0))))
	if random.IntN(3) == 0 {
		// The victim starts while peers that know its state are away.
		others := d.drawSubset(slices.DeleteFunc(random.Perm(d.scenario.Controllers), func(id int) bool { return id == d.victim }))
		outage := scenario.Fault{AtSlot: min(max(endSlot-random.IntN(8), 0), lastFaultSlot), Action: scenario.ActionIsolate, Target: others}
		d.addTimedFault(outage, int(d.drawMagnitude(300, 15_000)))
	}
}

// addLongAbsence lets sites miss whole events and changes.
func (d *stormDay) addLongAbsence() {
	action := drawChoice(d.random, scenario.ActionKill, scenario.ActionKill, scenario.ActionIsolate, scenario.ActionPause)
	target := d.drawSites()
	target.IDs = target.IDs[:min(len(target.IDs), max(d.scenario.MaxFaults, d.random.IntN(5)))]
	d.addTimedFault(scenario.Fault{AtSlot: d.drawSlot(), Action: action, Target: target}, drawBetween(d.random, 5000, 50_000))
}

// addGatewayOutage lets the victim's gateway miss an order. Its controller can be cut off, or restart, meanwhile.
func (d *stormDay) addGatewayOutage() {
	random, victim, slot := d.random, d.getVictim(), drawChoice(d.random, d.orderSlots...)
	outage := scenario.Fault{AtSlot: max(slot-random.IntN(8), 0), Action: scenario.ActionSilentGateway, Target: victim}
	d.addTimedFault(outage, drawBetween(random, 2000, 30_000))
	second := scenario.Fault{AtSlot: min(slot+drawBetween(random, 1, 6), lastFaultSlot), Target: victim}
	second.Action = drawChoice(random, scenario.ActionIsolate, scenario.ActionKill, scenario.ActionPause, scenario.ActionTrip)
	d.addTimedFault(second, drawBetween(random, 500, 40_000))
	if random.IntN(2) == 0 {
		d.addOrder(slot+drawBetween(random, 4, 40), 0)
	}
}

// addMissedEvent keeps as many sites as the cluster tolerates away from a release, and often from the next order.
func (d *stormDay) addMissedEvent() {
	if len(d.releaseSlots) == 0 {
		return
	}
	random, target := d.random, &scenario.Target{}
	for index := range drawChoice(random, 1, d.files[0].MaxExcluded) {
		target.IDs = append(target.IDs, (d.victim+index)%d.scenario.Controllers)
	}
	slot := max(drawChoice(random, d.releaseSlots...)-drawBetween(random, 1, 12), 0)
	absence := scenario.Fault{AtSlot: slot, Action: drawChoice(random, scenario.ActionKill, scenario.ActionIsolate), Target: target}
	d.addTimedFault(absence, drawBetween(random, 5000, 25_000))
}

// addMissedChange keeps the victim away from a change. It can return with another disk.
func (d *stormDay) addMissedChange() {
	random, slot := d.random, drawChoice(d.random, d.scenario.Changes...).AtSlot
	d.addTimedFault(scenario.Fault{
		AtSlot: max(slot-random.IntN(12), 0), Action: scenario.ActionKill, Target: d.getVictim(),
		Disk: drawChoice(random, scenario.DiskKeep, scenario.DiskOld, scenario.DiskEmpty),
	}, drawBetween(random, 10_000, 60_000))
}

// addFullRestart stops all sites up to five times, and starts each after its own delay. The victim can be down throughout.
func (d *stormDay) addFullRestart() {
	random, slot := d.random, min(d.drawSlot()+d.random.IntN(100), lastFaultSlot)
	action := drawChoice(random, scenario.ActionKill, scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionShutdown)
	spreadMs, untilSlot := drawChoice(random, 100, 400, 400, 6000), min(slot+drawChoice(random, 0, 4*restartPeriodSlots), lastFaultSlot)
	for id := range d.scenario.Controllers {
		d.addTimedFault(scenario.Fault{
			AtSlot: slot, EverySlots: new(restartPeriodSlots), UntilSlot: &untilSlot, Action: action, Target: &scenario.Target{IDs: []int{id}},
		}, 1000+random.IntN(spreadMs))
	}
	if random.IntN(3) > 0 {
		absence := scenario.Fault{AtSlot: max(slot-random.IntN(60), 0), Action: scenario.ActionKill, Target: d.getVictim()}
		d.addTimedFault(absence, drawBetween(random, 20_000, 60_000))
	}
}

// addQuorumLoss empties the disks of most sites, so that the cluster usually waits for "resume". The operator uses a site that keeps its data.
func (d *stormDay) addQuorumLoss() {
	random, slot := d.random, min(d.drawSlot()+d.random.IntN(100), lastFaultSlot-tableChangeSlots)
	isKeepable := func(id int) bool {
		return !slices.Contains(d.damagedDiskIDs, id) && !slices.ContainsFunc(d.files, func(file model.Cluster) bool {
			return !file.IsMember(model.NodeID(id))
		})
	}
	ids := random.Perm(d.scenario.Controllers)
	keptIndex := slices.IndexFunc(ids, isKeepable)
	if keptIndex < 0 {
		return
	}
	kept, lostCount := &scenario.Target{IDs: []int{ids[keptIndex]}}, drawBetween(random, len(ids)/2+1, len(ids)-1)
	lost := &scenario.Target{IDs: slices.Delete(ids, keptIndex, keptIndex+1)[:lostCount]}
	// The cluster continues from the data of that site, so it must have missed no order and no change.
	d.scenario.Faults = slices.DeleteFunc(d.scenario.Faults, func(fault scenario.Fault) bool {
		isHostFault := !fault.Action.IsCommand() && !fault.Action.RequiresFeeders()
		return isHostFault && (len(fault.Target.IDs) == 0 || slices.Contains(fault.Target.IDs, kept.IDs[0]))
	})
	for index := range d.scenario.Faults {
		// "resume" beside an old disk that its controller does not recognize can lose an inhibit; see docs/feeders.md.
		if d.scenario.Faults[index].Action == scenario.ActionSnapshot {
			d.scenario.Faults[index].Action = scenario.ActionBackup
		}
	}
	endSlot := d.addTimedFault(scenario.Fault{AtSlot: slot, Action: scenario.ActionKill, Target: lost, Disk: scenario.DiskEmpty}, drawBetween(random, 100, 5000))
	d.scenario.Faults = append(d.scenario.Faults, scenario.Fault{
		AtSlot: endSlot + resumePeriodSlots, EverySlots: new(resumePeriodSlots), Action: scenario.ActionResume, Target: kept,
	})
}
