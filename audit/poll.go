package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// statusRate is the number of status requests per second to the whole cluster.
	statusRate = 1500
	// restartReadSlots is the length of the history that is read directly after each start.
	restartReadSlots = 60
)

// pollNode reads the stored history once, and then the status at random instants. One in four is followed by another request.
func (c *cluster) pollNode(target *node) {
	random := rand.New(rand.NewPCG(c.options.seed, uint64(target.index)))
	meanInterval := max(50*time.Millisecond, time.Duration(c.options.controllerCount)*time.Second/statusRate)
	readRecentSlots := func(count Slot) {
		current := getSlot(getNow())
		if reads, err := c.getSlots(target, current-count+1, current); err == nil {
			target.addReads(reads)
		}
	}
	if target.Parent != noProcess {
		readRecentSlots(restartReadSlots)
	}
	if target.previousEventID != "" {
		target.probeResumption(target.previousEventID, expectedGap)
	}
	for target.lifetime.Err() == nil {
		target.addStatus(target.getStatus())
		switch random.IntN(40) {
		case 0, 1:
			readRecentSlots(8)
		case 2, 3:
			c.readSlot(target, getSlot(getNow())+1-Slot(random.IntN(8)))
		case 4, 5, 6:
			target.addStatus(target.readInputRegisters())
		case 7:
			target.addStatus(target.getHealth())
		case 8:
			target.probeBadRequest(badRequests[random.IntN(len(badRequests))])
		case 9:
			if eventIDs := target.getRecentEventIDs(); len(eventIDs) > 1 {
				target.probeResumption(eventIDs[0], eventIDs[1])
			}
		}
		time.Sleep(time.Duration(random.Int64N(int64(2 * meanInterval))))
	}
}

// sampleRoles asks controllers in turn for the coordinators and acceptors of each slot, until one answers.
func (c *cluster) sampleRoles(ctx context.Context) {
	for source := 0; ctx.Err() == nil; {
		slot := getSlot(getNow()) + 1
		sleepUntil(slot.getStart() + 100*time.Millisecond)
		for ; getSlot(getNow()+50*time.Millisecond) == slot; time.Sleep(time.Millisecond) {
			if holders, err := c.getNode(source).getRoleHolders(30 * time.Millisecond); err == nil && getSlot(getNow()) == slot {
				c.record.Coordinators[slot] = holders["coordinator"]
				break
			}
			source = (source + 1) % c.options.controllerCount
		}
	}
}

// readFinalHistory reads every slot of the run from every controller. It repeats a read with a pending slot until timeout.
func (c *cluster) readFinalHistory(first, last Slot, timeout time.Duration) {
	deadline := getNow() + timeout
	runConcurrently(c.listControllers(), 8, func(controller int) {
		target := c.getNode(controller)
		for ; ; time.Sleep(time.Second) {
			reads, err := c.getSlots(target, first, last)
			if err != nil {
				c.addError("final read of controller %d: %v", controller, err)
				return
			}
			hasPending := slices.ContainsFunc(reads, func(read Read) bool { return !read.Outcome.isKnown() })
			if !hasPending || getNow() > deadline {
				for index := range reads {
					reads[index].Final = true
				}
				target.addReads(reads)
				return
			}
		}
	})
}
