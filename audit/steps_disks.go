package main

import (
	"slices"
	"time"
)

// backUpDisks restarts controllers, and copies their data directories meanwhile.
func (i *injector) backUpDisks(controllers []int) {
	i.killNodes(controllers)
	for _, controller := range controllers {
		i.backupParents[controller] = i.getNode(controller).index
		if err := backUpDirectory(i.getDataDirectory(controller)); err != nil {
			i.addError("back up controller %d: %v", controller, err)
		}
	}
	i.restartNodes(controllers, useDisk(diskKept))
}

func (i *injector) restoreOldDisks() {
	targets := i.drawTargets("acceptor", i.options.maxFaults, nil)
	i.backUpDisks(targets)
	time.Sleep(3 * time.Second)
	i.waitForFirstOutcome()
	i.killNodes(targets)
	i.restartNodes(targets, useDisk(diskOld))
}

// listAcceptorsLast returns all controllers in a random order, with the acceptors at the end.
func (i *injector) listAcceptorsLast() []int {
	acceptors := slices.Clone(i.record.Acceptors)
	others := slices.DeleteFunc(i.listControllers(), func(controller int) bool { return slices.Contains(acceptors, controller) })
	return append(i.drawControllers(others, len(others)), i.drawControllers(acceptors, len(acceptors))...)
}

// restartWithOldOutput restarts the cluster with one disk from before the last rise, while more than max_excluded
// controllers start late. That controller is read every 10 ms, and must not be armed with its old output.
func (i *injector) restartWithOldOutput() {
	defer i.setLoadPattern(patternNone)()
	controllers, lateCount := i.listAcceptorsLast(), i.record.getMaxExcluded()+1
	late, restored, others := controllers[:lateCount], controllers[lateCount:lateCount+1], controllers[lateCount+1:]
	i.backUpDisks(restored)
	time.Sleep(recoveryLimit)
	i.runCommand(Command{Kind: commandOrder, Controller: others[0], SetpointKilowatts: i.createSetpoint(90)})
	time.Sleep(recoveryLimit)
	i.killNodes(controllers)
	i.restartNodes(restored, useDisk(diskOld))
	i.restartNodes(others, useDisk(diskKept))
	for target, end := i.getNode(restored[0]), getNow()+stepInterval; getNow() < end; time.Sleep(10 * time.Millisecond) {
		target.addStatus(target.getStatus())
	}
	i.restartNodes(late, useDisk(diskKept))
	time.Sleep(stepInterval)
	i.releaseHolds(others[0])
}

// loseOnlyInformedDisk applies an order with a bare majority of the acceptors. The next majority shares one acceptor
// with it, whose disk is empty. The cluster must wait for the others, or keep the output.
func (i *injector) loseOnlyInformedDisk() {
	defer i.setLoadPattern(patternNone)()
	acceptors := i.drawControllers(slices.Clone(i.record.Acceptors), len(i.record.Acceptors))
	half := len(acceptors) / 2
	uninformed, shared, informed := acceptors[:half], acceptors[half:half+1], acceptors[half+1:]
	i.killNodes(uninformed)
	time.Sleep(recoveryLimit)
	i.sendCommand(Command{Kind: commandOrder, Controller: shared[0], SetpointKilowatts: i.createSetpoint(50)}, anyStatus, requestTimeout)
	i.killNodes(acceptors[half:])
	i.restartNodes(shared, useDisk(diskEmpty))
	i.restartNodes(uninformed, useDisk(diskKept))
	time.Sleep(3 * time.Second)
	i.restartNodes(informed, useDisk(diskKept))
	time.Sleep(stepInterval)
	i.releaseHolds(shared[0])
}

// loseQuorumDuringVote kills a majority of the acceptors just before the only slot with a proposal. The votes of the
// others must not become the output unless the slot is decided.
func (i *injector) loseQuorumDuringVote() {
	defer i.setLoadPattern(patternNone)()
	controllers := i.listAcceptorsLast()
	targets := controllers[len(controllers)-len(i.record.Acceptors)/2-1:]
	slot := getSlot(getNow()) + 1
	sleepUntil(slot.getStart())
	i.submitProposal(controllers[0], Proposal{SetpointKilowatts: i.createSetpoint(99), SlotCount: 1})
	sleepUntil(slot.getStart() + decisionDeadline)
	i.killNodes(targets)
	time.Sleep(13 * time.Second)
	i.restartNodes(targets, useDisk(diskKept))
	time.Sleep(stepInterval)
}
