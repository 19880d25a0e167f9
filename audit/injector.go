package main

import (
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

// injector draws targets, instants and disk damage from the seed. One goroutine uses it.
type injector struct {
	*cluster
	random *rand.Rand
	// backupParents has the process that wrote each backup of a data directory.
	backupParents map[int]int
}

const anyRole = ""

func (i *injector) drawDuration(shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(i.random.Int64N(int64(longest-shortest)))
}

func (i *injector) drawControllers(candidates []int, count int) []int {
	i.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	return candidates[:min(count, len(candidates))]
}

// listRoleHolders waits for the next slot and returns the holders of role in it, without those in skipped.
func (i *injector) listRoleHolders(role string, skipped []int) []int {
	listCandidates := func(controllers []int) []int {
		return slices.DeleteFunc(controllers, func(controller int) bool { return slices.Contains(skipped, controller) })
	}
	candidates := listCandidates(i.listControllers())
	source := i.getNode(candidates[i.random.IntN(len(candidates))])
	sleepUntil((getSlot(getNow()) + 1).getStart() + time.Millisecond)
	if role == anyRole {
		return candidates
	}
	holders, err := source.getRoleHolders(requestTimeout)
	// A process that has just started may not listen yet.
	for deadline := getNow() + requestTimeout; err != nil && getNow() < deadline; {
		time.Sleep(slotLength)
		holders, err = source.getRoleHolders(requestTimeout)
	}
	if err != nil {
		i.addError("read roles from controller %d: %v", source.Controller, err)
	}
	return listCandidates(holders[role])
}

// drawTargets returns up to count holders of role, at an instant that is mostly in the busy start of their slot.
func (i *injector) drawTargets(role string, count int, skipped []int) []int {
	targets := i.drawControllers(i.listRoleHolders(role, skipped), count)
	longestOffset := 25 * time.Millisecond
	if role != "coordinator" && i.random.IntN(3) == 0 {
		longestOffset = slotLength
	}
	time.Sleep(i.drawDuration(0, longestOffset))
	return targets
}

func (i *injector) drawRole() string {
	return []string{anyRole, "coordinator", "acceptor", "relay"}[i.random.IntN(4)]
}

// restartNodes restarts killed controllers at once, each with the disk that getDisk returns.
func (i *injector) restartNodes(controllers []int, getDisk func(controller int) Disk) {
	disks, parents := map[int]Disk{}, map[int]int{}
	for _, controller := range controllers {
		previous, directory := i.getNode(controller), i.getDataDirectory(controller)
		disks[controller], parents[controller] = getDisk(controller), previous.index
		var err error
		switch disks[controller] {
		case diskEmpty:
			parents[controller], err = noProcess, os.RemoveAll(directory)
		case diskOld:
			parents[controller], err = i.backupParents[controller], restoreDirectory(directory)
		case diskCorrupt:
			err = corruptDirectory(directory, getSlot(previous.Killed), i.random)
		}
		if err != nil {
			i.addError("prepare %s disk of controller %d: %v", disks[controller], controller, err)
		}
	}
	runConcurrently(controllers, 8, func(controller int) {
		if err := i.startNode(controller, disks[controller], parents[controller], nil); err != nil {
			i.addError("%v", err)
		}
	})
}

func useDisk(disk Disk) func(int) Disk { return func(int) Disk { return disk } }

func (i *injector) drawDisk(int) Disk {
	return []Disk{diskKept, diskEmpty, diskCorrupt}[i.random.IntN(3)]
}

func (i *injector) pauseNodes(controllers []int, getLength func() time.Duration) {
	lengths := map[int]time.Duration{}
	for _, controller := range controllers {
		lengths[controller] = getLength()
	}
	runConcurrently(controllers, len(controllers), func(controller int) { i.pauseNode(controller, lengths[controller]) })
}

// waitForFirstOutcome returns when the first controller has reported the next slot, so that most have not.
func (i *injector) waitForFirstOutcome() {
	next := getSlot(getNow()) + 1
	sleepUntil(next.getStart())
	for i.newestOutcome.Load() < int64(next) && getNow() < next.getStart()+time.Second {
		time.Sleep(200 * time.Microsecond)
	}
}
