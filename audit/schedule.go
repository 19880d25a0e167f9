package main

import (
	"context"
	"log"
	"slices"
	"time"
)

const (
	faultFreeLength = 8 * time.Second
	// stepInterval separates a step from the last repair by more than the documented recovery time.
	stepInterval = recoveryLimit + 2*slotLength
)

// runSchedule runs a fault-free step, and then the fault steps in shuffled passes until the duration has elapsed.
// Without a duration it runs one pass. The steps that change the configuration follow once, because the others assume epoch 1.
func (i *injector) runSchedule(ctx context.Context) {
	deadline := never
	if i.options.duration > 0 {
		deadline = getNow() + i.options.duration
	}
	var repeated, final []string
	for _, name := range i.options.stepNames {
		if faultSteps[name].scope != scopeChanging {
			repeated = append(repeated, name)
		} else if i.options.controllerCount >= minChangingClusterSize {
			final = append(final, name)
		}
	}
	i.beginStep("fault-free")
	time.Sleep(faultFreeLength)
	for i.runPass(ctx, repeated, deadline) {
		if deadline == never || getNow() > deadline || len(repeated) == 0 {
			i.runPass(ctx, final, never)
			return
		}
	}
}

func (i *injector) beginStep(name string) {
	log.Printf("step %s", name)
	i.record.Steps = append(i.record.Steps, Step{Name: name, Start: getNow()})
}

// runPass runs the steps in a random order until deadline. It reports whether the schedule can continue.
func (i *injector) runPass(ctx context.Context, names []string, deadline Instant) bool {
	i.random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	for _, name := range names {
		if ctx.Err() != nil || getNow() > deadline {
			break
		}
		i.beginStep(name)
		faultSteps[name].run(i)
		sleepUntil(max(getNow()+2*slotLength, i.getLastRepairTime()+stepInterval))
		i.waitUntilSlowdownsEnd()
		if fenced := i.waitUntilLive(20 * time.Second); len(fenced) > 0 {
			i.addError("%d controllers are not live 20 s after step %s: %v", len(fenced), name, fenced[:min(10, len(fenced))])
			return false
		}
		i.waitForMinStride()
		i.waitUntilSlotsClose(getSlot(i.record.Steps[len(i.record.Steps)-1].Start), getSlot(getNow())-recoverySlots)
	}
	return ctx.Err() == nil
}

// waitUntilSlotsClose waits for the recovery of the slots from first to last, because the disks that the next step loses would
// add to those lost while these slots are open. Small clusters do not wait, so that their steps overlap a recovery.
func (i *injector) waitUntilSlotsClose(first, last Slot) {
	for deadline := getNow() + i.record.getWitnessSearchTime(); getNow() < deadline; time.Sleep(time.Second) {
		reads, err := i.getSlots(i.getNode(i.listControllers()[0]), first, last)
		if err != nil || !slices.ContainsFunc(reads, func(read Read) bool { return !read.Outcome.isKnown() }) {
			return
		}
	}
}

// waitUntilSlowdownsEnd waits for stepInterval after the roster has dropped its last slowdown, because the limits of the next step
// assume the declared links. Its timeout exceeds slowdownLimit, so that slowdownEndCheck fails if the slowdown lasts.
func (i *injector) waitUntilSlowdownsEnd() {
	wasSlowed := func(controller int) bool {
		return getNow() < Instant(i.getNode(controller).slowedAt.Load())+stepInterval
	}
	for deadline := getNow() + slowdownLimit + stepInterval; getNow() < deadline && slices.ContainsFunc(i.listControllers(), wasSlowed); {
		time.Sleep(50 * time.Millisecond)
	}
}

// killCoordinators kills up to 6 current coordinators in each of several slots in a row, until t are dead.
func (i *injector) killCoordinators() {
	var dead []int
	for range 10 {
		targets := i.drawTargets("coordinator", min(1+i.random.IntN(6), i.options.maxFaults-len(dead)), dead)
		i.killNodes(targets)
		dead = append(dead, targets...)
	}
	time.Sleep(time.Second)
	i.restartNodes(dead, useDisk(diskKept))
}

func (i *injector) killRole(role string, disk Disk) {
	targets := i.drawTargets(role, i.options.maxFaults, nil)
	i.killNodes(targets)
	time.Sleep(i.drawDuration(time.Second, 2500*time.Millisecond))
	i.restartNodes(targets, useDisk(disk))
}

// killSingleControllers kills one holder of each role, each after the previous one has recovered.
func (i *injector) killSingleControllers() {
	for _, role := range []string{"relay", "acceptor", "coordinator"} {
		time.Sleep(slotLength)
		targets := i.drawTargets(role, 1, nil)
		i.killNodes(targets)
		time.Sleep(time.Second)
		i.restartNodes(targets, useDisk(diskKept))
		time.Sleep(recoveryLimit)
	}
}

// restartQuickly restarts controllers within the slot in which they were killed, while their leases still run.
func (i *injector) restartQuickly() {
	for range 2 {
		targets := i.drawTargets(i.drawRole(), i.options.maxFaults/2+i.options.maxFaults%2, nil)
		i.killNodes(targets)
		i.restartNodes(targets, i.drawDisk)
		time.Sleep(recoveryLimit)
	}
}

func (i *injector) pauseBriefly() {
	for range 8 {
		// The margin keeps the measured length, which includes the timer's delay, within shortPauseLimit.
		i.pauseNodes(i.drawTargets(i.drawRole(), i.options.maxFaults, nil), func() time.Duration { return shortPauseLimit - 3*time.Millisecond })
		time.Sleep(500 * time.Millisecond)
	}
}

func (i *injector) pauseLong() {
	i.pauseNodes(i.drawTargets(i.drawRole(), i.options.maxFaults, nil), func() time.Duration {
		return i.drawDuration(shortPauseLimit, 3*time.Second)
	})
}

// runStorm kills controllers of random roles in every slot for 20 s, and restarts them 6 slots later. A controller counts against
// t until recoveryLimit after its restart.
func (i *injector) runStorm() {
	const killSlots, downSlots, affectedSlots = 80, 6, 6 + int(recoveryLimit/slotLength)
	var batches [][]int
	for index := range killSlots + downSlots {
		affected := slices.Concat(batches[max(0, index-affectedSlots):]...)
		count := min(1+i.options.maxFaults/affectedSlots, i.options.maxFaults-len(affected))
		if index >= killSlots {
			count = 0
		}
		batches = append(batches, i.drawTargets(i.drawRole(), count, affected))
		i.killNodes(batches[index])
		if index >= downSlots {
			i.restartNodes(batches[index-downSlots], i.drawDisk)
		}
	}
}

func (i *injector) killThirtyPercent() {
	targets := i.drawTargets(anyRole, max(i.options.maxFaults+1, i.options.controllerCount*3/10), nil)
	i.killNodes(targets)
	time.Sleep(4 * time.Second)
	i.restartNodes(targets, useDisk(diskKept))
}

func (i *injector) pauseQuorum() {
	acceptors := i.listRoleHolders("acceptor", nil)
	time.Sleep(i.drawDuration(0, 25*time.Millisecond))
	i.pauseNodes(i.drawControllers(acceptors, len(acceptors)/2+1), func() time.Duration { return 3 * time.Second })
}

// killCluster kills every controller while a decision spreads. lostDiskCount acceptors restart with an empty or corrupt
// disk, lostDelay after the others.
func (i *injector) killCluster(lostDiskCount int, lostDelay time.Duration) {
	lost := i.drawTargets("acceptor", lostDiskCount, nil)
	isLost := func(controller int) bool { return slices.Contains(lost, controller) }
	getDisk := func(controller int) Disk {
		if isLost(controller) {
			return []Disk{diskEmpty, diskCorrupt}[i.random.IntN(2)]
		}
		return diskKept
	}
	controllers := i.drawControllers(i.listControllers(), i.options.controllerCount)
	i.waitForFirstOutcome()
	i.killNodes(controllers)
	time.Sleep(i.drawDuration(0, 2*time.Second))
	if lostDelay > 0 {
		i.restartNodes(slices.DeleteFunc(controllers, isLost), getDisk)
		time.Sleep(lostDelay)
		controllers = lost
	}
	i.restartNodes(controllers, getDisk)
	time.Sleep(time.Second)
}
