package main

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// maxSitesPerChange bounds the sites that a step adds or removes.
	maxSitesPerChange = 20
	// minChangingClusterSize leaves room for a removal and a larger committee.
	minChangingClusterSize = 15
	// committeeChangeLength is about the time that a change of the committee takes. A fault is drawn within it.
	committeeChangeLength = 7 * time.Second
)

// holdDuringStages has the Modbus master of holder write once, between the two lowest stages, and then starts the stages. So the
// output keeps changing, and shows a lost hold at each lowest stage. The result releases the hold and restores the load cycle.
func (i *injector) holdDuringStages(holder int) (restore func()) {
	restoreLoad := i.setLoadPattern(patternNone)
	i.establishOutput(holder, Proposal{SetpointKilowatts: stageKilowatts * 3 / 2, Modbus: true})
	i.loadPattern.Store(int32(patternStages))
	return func() {
		i.releaseHolds(i.drawOrdinaryControllers(1)[0])
		restoreLoad()
	}
}

// proposeRepeatedly offers the highest values to controllers for length, over both interfaces, and reads their status.
func (i *injector) proposeRepeatedly(controllers []int, length time.Duration) {
	for deadline, isModbus := getNow()+length, false; getNow() < deadline; isModbus = !isModbus {
		for _, controller := range controllers {
			target := i.getNode(controller)
			target.recordProposal(Proposal{SetpointKilowatts: i.createSetpoint(99), SlotCount: 1, Modbus: isModbus})
			target.addStatus(target.getStatus())
		}
		time.Sleep(slotLength / 2)
	}
}

// runWithFault calls injectFault at a random instant within committeeChangeLength, while change runs.
func (i *injector) runWithFault(change, injectFault func()) {
	var group sync.WaitGroup
	group.Go(change)
	time.Sleep(i.drawDuration(0, committeeChangeLength))
	injectFault()
	group.Wait()
}

func (i *injector) getSitesPerChange() int {
	return min(maxSitesPerChange, max(3, i.options.controllerCount/50))
}

// addSites starts one new site with the old file, one before its change, and the others afterwards from gridpact config show.
func (i *injector) addSites() {
	sites := i.drawOrdinaryControllers(2)
	defer i.holdDuringStages(sites[0])()
	origin, added := sites[1], idRange{i.options.controllerCount, i.options.controllerCount + i.getSitesPerChange() - 1}.listControllers()
	file, _ := i.showConfiguration(origin)
	for index, controller := range added {
		file += clusterFile(fmt.Sprintf("  - {id: %d, name: site-%[1]d, address: '127.0.0.1:%d', public_key: %s, zone: zone-%d}\n",
			controller, basePort+controller, i.generateSiteKey(controller), index))
	}
	startSites := func(controllers []int, file clusterFile) {
		path := i.saveFile(file)
		i.addedSitesConfigPath = path
		for _, controller := range controllers {
			if err := i.startNodeFromFile(path, controller, diskEmpty, noProcess, nil); err != nil {
				i.addError("%v", err)
			}
		}
	}
	i.record.ControllerCount, i.record.AddedCount = i.record.ControllerCount+len(added), len(added)
	i.getNode(origin).addMistake(i.probeRefusedStart("a new site with the old file", added[1]))
	startSites(added[:1], file)
	i.applyFile(changeDryRun, file, origin)
	i.proposeRepeatedly(added[:1], time.Second)
	change := i.changeConfiguration(file, origin)
	file, _ = i.showConfiguration(origin)
	startSites(added[1:], file)
	for _, controller := range added {
		i.addAbsence(Fault{Controller: controller, Kind: absenceJoining, End: max(change.StartSlot.getStart(), i.getNode(controller).Started)})
	}
	time.Sleep(recoveryLimit)
	i.establishOutput(added[2], Proposal{SetpointKilowatts: i.createSetpoint(50), SlotCount: 8})
}

// removeSites removes an acceptor, a site with the highest hold, the site that takes the command, and others. Two restart from
// the first cluster file, one without its disk. An operator then applies a file from before the removal.
func (i *injector) removeSites() {
	acceptor := i.drawTargets("acceptor", 1, nil)
	sites := slices.DeleteFunc(i.drawOrdinaryControllers(i.getSitesPerChange()+1), func(controller int) bool { return slices.Contains(acceptor, controller) })
	remaining, removed := sites[0], append(acceptor, sites[1:i.getSitesPerChange()]...)
	defer i.holdDuringStages(remaining)()
	i.submitProposal(removed[1], Proposal{SetpointKilowatts: stageKilowatts * 5 / 2, Modbus: true})
	outdated, _ := i.showConfiguration(remaining)
	i.applyFile(changeRequired, i.beginRemoval(outdated, removed), removed[2])
	i.proposeRepeatedly(removed[:3], 2*slotLength)
	i.recordNewEpochs(remaining)
	i.killNodes(removed[:2])
	i.restartNodes(removed[:1], useDisk(diskEmpty))
	i.restartNodes(removed[1:2], useDisk(diskKept))
	i.applyFile(changeMistaken, outdated, remaining)
	i.proposeRepeatedly(removed[:3], 3*time.Second)
	i.killNodes(removed)
}

// beginRemoval records the absences of removed, and returns file without those sites.
func (i *injector) beginRemoval(file clusterFile, removed []int) clusterFile {
	for _, controller := range removed {
		file = file.replaceLine(fmt.Sprintf("- {id: %d,", controller), "")
		i.addAbsence(Fault{Controller: controller, Kind: absenceRemoval, Start: getNow(), End: never})
	}
	return file.omitCommittee()
}

// drawCommittee returns a committee of the size of epoch's, with as few of its acceptors as possible.
func (i *injector) drawCommittee(epoch Epoch) []int {
	candidates := slices.DeleteFunc(i.drawOrdinaryControllers(len(epoch.Members)), func(controller int) bool { return slices.Contains(epoch.Acceptors, controller) })
	return slices.Sorted(slices.Values(append(candidates, epoch.Acceptors...)[:len(epoch.Acceptors)]))
}

// replaceCommittee kills t acceptors of the two committees during the change. They restart once it is in force.
func (i *injector) replaceCommittee() {
	sites := i.drawOrdinaryControllers(2)
	defer i.holdDuringStages(sites[0])()
	file, epoch := i.showConfiguration(sites[1])
	committee := i.drawCommittee(epoch)
	candidates := slices.Compact(slices.Sorted(slices.Values(slices.Concat(committee, epoch.Acceptors))))
	targets := i.drawControllers(slices.DeleteFunc(candidates, func(controller int) bool { return slices.Contains(sites, controller) }), i.options.maxFaults)
	i.runWithFault(func() { i.changeConfiguration(file.setKey("committee", committee), sites[1]) }, func() { i.killNodes(targets) })
	time.Sleep(time.Second)
	i.restartNodes(targets, i.drawDisk)
	time.Sleep(recoveryLimit)
}

// raiseMaxFaults kills the controller that has taken the command and has the hold. The operator repeats the command at another.
func (i *injector) raiseMaxFaults() {
	sites := i.drawOrdinaryControllers(2)
	defer i.holdDuringStages(sites[0])()
	file, epoch := i.showConfiguration(sites[0])
	i.applyFile(changeMistaken, file.setKey("max_faults", len(epoch.Members)/2+1), sites[0])
	i.runWithFault(func() { i.changeConfiguration(file.setKey("max_faults", epoch.MaxFaults+1).omitCommittee(), sites...) }, func() { i.killNodes(sites[:1]) })
	i.restartNodes(sites[:1], useDisk(diskKept))
	time.Sleep(recoveryLimit)
}

// restartDuringChange restarts the cluster during a change of the committee. The operator repeats the command until it succeeds.
func (i *injector) restartDuringChange() {
	sites := i.drawOrdinaryControllers(2)
	defer i.holdDuringStages(sites[0])()
	file, epoch := i.showConfiguration(sites[0])
	file = file.setKey("committee", i.drawCommittee(epoch))
	i.runWithFault(func() { i.changeConfiguration(file, sites...) }, func() { i.killCluster(0, 0) })
	sleepUntil(i.getLastRepairTime() + recoveryLimit)
}

// applyConcurrently has two operators edit different keys of one epoch, and apply their files at once. A third then applies a copy from before.
func (i *injector) applyConcurrently() {
	sites := i.drawOrdinaryControllers(2)
	file, epoch := i.showConfiguration(sites[0])
	files := map[int]clusterFile{
		sites[0]: file.setKey("max_setpoint_kw", epoch.MaxSetpointKilowatts-1), sites[1]: file.setKey("retention_slots", epoch.RetentionSlots+1),
	}
	runConcurrently(sites, len(sites), func(origin int) { i.applyFile(changeConcurrent, files[origin], origin) })
	time.Sleep(slotLength)
	i.applyFile(changeMistaken, file.setKey("confirmation_count", epoch.ConfirmationCount+1), sites[0])
	i.recordNewEpochs(sites[0])
}

// missEpochs raises the confirmation count, lets one site ask alone and then two, and lowers the count again. Meanwhile two acceptors and the site with the hold are down.
func (i *injector) missEpochs() {
	sites := i.drawOrdinaryControllers(3)
	defer i.setLoadPattern(patternNone)()
	i.establishOutput(sites[0], Proposal{SetpointKilowatts: i.createSetpoint(10), Modbus: true})
	origin, acceptors := sites[1], i.drawTargets("acceptor", 2, sites)
	defer i.releaseHolds(origin)
	targets := append(sites[:1:1], acceptors...)[:min(1+len(acceptors), i.options.maxFaults)]
	i.killNodes(targets)
	for _, count := range []int{2, 1} {
		file, _ := i.showConfiguration(origin)
		i.changeConfiguration(file.setKey("confirmation_count", count), origin)
		i.submitProposal(origin, Proposal{SetpointKilowatts: i.createSetpoint(80), SlotCount: 4})
		time.Sleep(5 * slotLength)
		// The hold must outlast a confirmed rise, and the fall after it.
		for _, site := range sites[1:] {
			i.submitProposal(site, Proposal{SetpointKilowatts: i.createSetpoint(50), SlotCount: 8})
		}
		time.Sleep(8*slotLength + recoveryLimit)
	}
	last := len(targets) - 1
	i.restartNodes(targets[:last], useDisk(diskKept))
	i.restartNodes(targets[last:], useDisk(diskEmpty))
	time.Sleep(recoveryLimit)
}
