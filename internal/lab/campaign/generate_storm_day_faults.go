package campaign

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file holds the faults of a stormDay.

// addTimedFault shortens a fault that would outlast the others, and returns the slot of its end.
func (d *stormDay) addTimedFault(fault scenario.Fault, durationMs int) (endSlot int) {
	durationMs = min(durationMs, (faultSlots-2-fault.AtSlot)*slotMs)
	fault.OffsetMs, fault.DurationMs = scenario.Drawable[float64]{Random: true}, new(float64(durationMs))
	d.scenario.Faults = append(d.scenario.Faults, fault)
	return fault.AtSlot + durationMs/slotMs + 1
}

func (d *stormDay) addHostFault() {
	d.addFault(
		drawChoice(d.random, scenario.ActionKill, scenario.ActionKill, scenario.ActionIsolate, scenario.ActionIsolate,
			scenario.ActionPartition, scenario.ActionPause, scenario.ActionPowerLoss, scenario.ActionDiskFull,
			scenario.ActionMaintenance, scenario.ActionClockStep),
		d.drawSlot(),
	)
}

func (d *stormDay) addEquipmentFault() {
	d.scenario.Faults = append(d.scenario.Faults, drawEquipmentFault(d.random, d.drawSites(), d.drawSlot()))
}

// addInhibit inhibits the victim early, and for long, so that the other faults hit a confirmed inhibit.
func (d *stormDay) addInhibit() {
	d.scenario.Faults = append(d.scenario.Faults, scenario.Fault{
		AtSlot: d.random.IntN(16), Action: scenario.ActionInhibit, Target: d.drawSites(),
		Point:      drawChoice(d.random, nil, new(0), new(0)),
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
		d.addTimedFault(
			scenario.Fault{
				AtSlot: max(restart.AtSlot-4, 0), Action: scenario.ActionSlowDisk, Target: victim, FsyncMs: 3000,
			},
			1500,
		)
	case 2:
		restart.Disk = scenario.DiskOld
		action := drawChoice(random, scenario.ActionBackup, scenario.ActionSnapshot)
		d.scenario.Faults = append(d.scenario.Faults,
			scenario.Fault{AtSlot: random.IntN(restart.AtSlot + 1), Action: action, Target: victim})
	default:
		restart.Disk = scenario.DiskEmpty
	}
	if random.IntN(3) == 0 {
		d.scenario.Faults = append(d.scenario.Faults,
			drawEquipmentFault(random, victim, max(restart.AtSlot-random.IntN(4), 0)))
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
		others := d.drawSubset(
			slices.DeleteFunc(random.Perm(d.scenario.Controllers), func(id int) bool { return id == d.victim }))
		outage := scenario.Fault{
			AtSlot: min(max(endSlot-random.IntN(8), 0), lastFaultSlot), Action: scenario.ActionIsolate,
			Target: others,
		}
		d.addTimedFault(outage, int(d.drawMagnitude(300, 15_000)))
	}
}

// addLongAbsence lets sites miss whole events and changes.
func (d *stormDay) addLongAbsence() {
	action := drawChoice(d.random, scenario.ActionKill, scenario.ActionKill, scenario.ActionIsolate,
		scenario.ActionPause)
	target := d.drawSites()
	target.IDs = target.IDs[:min(len(target.IDs), max(d.scenario.MaxFaults, d.random.IntN(5)))]
	d.addTimedFault(scenario.Fault{AtSlot: d.drawSlot(), Action: action, Target: target},
		drawBetween(d.random, 5000, 50_000))
}

// addGatewayOutage lets the victim's gateway miss an order. Its controller can be cut off, or restart, meanwhile.
func (d *stormDay) addGatewayOutage() {
	random, victim, slot := d.random, d.getVictim(), drawChoice(d.random, d.orderSlots...)
	outage := scenario.Fault{AtSlot: max(slot-random.IntN(8), 0), Action: scenario.ActionSilentGateway, Target: victim}
	d.addTimedFault(outage, drawBetween(random, 2000, 30_000))
	second := scenario.Fault{AtSlot: min(slot+drawBetween(random, 1, 6), lastFaultSlot), Target: victim}
	second.Action = drawChoice(random, scenario.ActionIsolate, scenario.ActionKill, scenario.ActionPause,
		scenario.ActionTrip)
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
	absence := scenario.Fault{
		AtSlot: slot, Action: drawChoice(random, scenario.ActionKill, scenario.ActionIsolate), Target: target,
	}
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

// addFullRestart stops all sites up to five times, and starts each after its own delay. The victim can be down
// throughout.
func (d *stormDay) addFullRestart() {
	random, slot := d.random, min(d.drawSlot()+d.random.IntN(100), lastFaultSlot)
	action := drawChoice(random, scenario.ActionKill, scenario.ActionKill, scenario.ActionPowerLoss,
		scenario.ActionShutdown)
	spreadMs := drawChoice(random, 100, 400, 400, 6000)
	untilSlot := min(slot+drawChoice(random, 0, 4*restartPeriodSlots), lastFaultSlot)
	for id := range d.scenario.Controllers {
		d.addTimedFault(scenario.Fault{
			AtSlot: slot, EverySlots: new(restartPeriodSlots), UntilSlot: &untilSlot, Action: action,
			Target: &scenario.Target{IDs: []int{id}},
		}, 1000+random.IntN(spreadMs))
	}
	if random.IntN(3) > 0 {
		absence := scenario.Fault{
			AtSlot: max(slot-random.IntN(60), 0), Action: scenario.ActionKill, Target: d.getVictim(),
		}
		d.addTimedFault(absence, drawBetween(random, 20_000, 60_000))
	}
}

// addDiskReplacement follows the replacement of the whole committee, which the inhibited victim can miss.
// It empties the disks of all sites outside the new one, so only that can keep an inhibit.
func (d *stormDay) addDiskReplacement() {
	random, changeSlot, lost := d.random, d.scenario.Changes[0].AtSlot, &scenario.Target{}
	for id := range d.scenario.Controllers {
		if !slices.Contains(d.files[1].Committee, model.NodeID(id)) {
			lost.IDs = append(lost.IDs, id)
		}
	}
	origin := int(d.scenario.PlanChanges()[0].Origin)
	candidates := slices.DeleteFunc(slices.Clone(lost.IDs), func(id int) bool { return id == origin })
	d.victim = drawChoice(random, candidates...)
	d.addInhibit()
	for range random.IntN(3) {
		d.addEquipmentFault()
	}
	lossSlot := changeSlot + changeSpanSlots + random.IntN(16)
	if random.IntN(3) > 0 {
		absence := scenario.Fault{
			AtSlot: changeSlot - random.IntN(8), Action: scenario.ActionKill, Target: d.getVictim(),
		}
		d.addTimedFault(absence, (lossSlot+8-absence.AtSlot)*slotMs)
	}
	d.addTimedFault(
		scenario.Fault{AtSlot: lossSlot, Action: scenario.ActionKill, Target: lost, Disk: scenario.DiskEmpty},
		drawBetween(random, 100, 3000))
}

// addQuorumLoss empties the disks of most sites, so that the cluster usually waits for "resume". The operator uses a
// site that keeps its data.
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
	endSlot := d.addTimedFault(
		scenario.Fault{AtSlot: slot, Action: scenario.ActionKill, Target: lost, Disk: scenario.DiskEmpty},
		drawBetween(random, 100, 5000))
	d.scenario.Faults = append(d.scenario.Faults, scenario.Fault{
		AtSlot: endSlot + resumePeriodSlots, EverySlots: new(resumePeriodSlots), Action: scenario.ActionResume,
		Target: kept,
	})
}
