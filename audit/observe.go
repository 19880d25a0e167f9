package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

const (
	// statusRate is the number of status requests per second to the whole cluster.
	statusRate = 1500
	// restartReadSlots is the length of the history that is read directly after each start.
	restartReadSlots = 60
)

var eventTypes = map[string]EventType{
	"decided": eventOutcome, "refused": eventOutcome, "known": eventKnown,
	"applied": eventApplied, "live": eventLive, "fenced": eventFenced,
}

// observeNode records a process's events, from its first one, and polls it until it exits.
func (c *cluster) observeNode(target *node) {
	for ; target.lifetime.Err() == nil; time.Sleep(25 * time.Millisecond) {
		// Without a context, the stream is read to its end after a kill.
		response, err := target.client.Get(target.url + "/v1/events?replay=true")
		if err != nil {
			continue
		}
		if response.StatusCode == http.StatusOK {
			target.reachable.Store(true)
			c.observers.Go(func() { c.pollNode(target) })
			c.readEvents(target, bufio.NewReader(response.Body))
		}
		response.Body.Close()
		select {
		case <-target.lifetime.Done():
		case <-time.After(requestTimeout):
			c.addError("event stream of running controller %d ended, status %d", target.Controller, response.StatusCode)
		}
		return
	}
}

func (c *cluster) readEvents(target *node, stream *bufio.Reader) {
	defer target.live.Store(false)
	for {
		line, err := stream.ReadBytes('\n')
		if err != nil {
			return
		}
		data, isData := bytes.CutPrefix(line, []byte("data: "))
		if !isData {
			continue
		}
		var reply struct {
			slotReply
			Type  string
			Time  time.Time
			Depth int
		}
		err = json.Unmarshal(data, &reply)
		eventType, isExpected := eventTypes[reply.Type]
		if err != nil || !isExpected || reply.Depth < 0 || reply.Depth > knowledgeDepth {
			c.addError("controller %d sent an unexpected event: %s", target.Controller, data)
			continue
		}
		event := Event{
			Type: eventType, At: Instant(reply.Time.UnixNano()), Slot: reply.Slot, Outcome: reply.getOutcome(reply.Type),
			Round: reply.Round, Depth: reply.Depth, Excluded: c.internExcluded(reply.Excluded),
		}
		target.mutex.Lock()
		target.Events = append(target.Events, event)
		target.mutex.Unlock()
		if eventType == eventLive || eventType == eventFenced {
			target.live.Store(eventType == eventLive)
		}
		if eventType == eventOutcome && int64(event.Slot) > c.newestOutcome.Load() {
			c.newestOutcome.Store(int64(event.Slot))
		}
	}
}

// pollNode reads the stored history once, and then the status and recent slots at random instants.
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
	for target.lifetime.Err() == nil {
		if status := target.getStatus(); status != nil {
			target.addStatus(status)
		}
		if random.IntN(20) == 0 {
			readRecentSlots(8)
		}
		time.Sleep(time.Duration(random.Int64N(int64(2 * meanInterval))))
	}
}

// sampleCoordinators asks controllers in turn for the coordinators of each slot, until one answers.
func (c *cluster) sampleCoordinators(ctx context.Context) {
	for source := 0; ctx.Err() == nil; {
		slot := getSlot(getNow()) + 1
		sleepUntil(slot.getStart() + 100*time.Millisecond)
		for ; getSlot(getNow()+50*time.Millisecond) == slot; time.Sleep(time.Millisecond) {
			if holders, err := c.getNode(source).getRoleHolders(30 * time.Millisecond); err == nil && getSlot(getNow()) == slot {
				c.record.Coordinators[slot] = holders["coordinator"]
				break
			}
			source = (source + 1) % len(c.nodes)
		}
	}
}

// readFinalHistory reads every slot of the run from every controller. It repeats a read with a pending slot until timeout.
func (c *cluster) readFinalHistory(first, last Slot, timeout time.Duration) {
	deadline := getNow() + timeout
	runConcurrently(c.listControllers(), 4, func(controller int) {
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
