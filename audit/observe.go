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
	// recentEventCount is how many events back a probe resumes the event stream.
	recentEventCount = 8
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

type eventReply struct {
	outcomeReply
	ID    string `json:"event_id"`
	Type  string
	Time  time.Time
	Depth int
}

// readEventData returns the next data line of an event stream.
func readEventData(stream *bufio.Reader) ([]byte, error) {
	for {
		line, err := stream.ReadBytes('\n')
		if data, isData := bytes.CutPrefix(line, []byte("data: ")); isData || err != nil {
			return data, err
		}
	}
}

func (c *cluster) readEvents(target *node, stream *bufio.Reader) {
	defer target.live.Store(false)
	for {
		data, err := readEventData(stream)
		if err != nil {
			return
		}
		var reply eventReply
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
		target.recentEventIDs = append(target.recentEventIDs[max(0, len(target.recentEventIDs)+1-recentEventCount):], reply.ID)
		target.mutex.Unlock()
		if eventType == eventLive || eventType == eventFenced {
			target.live.Store(eventType == eventLive)
		}
		if eventType == eventOutcome && int64(event.Slot) > c.newestOutcome.Load() {
			c.newestOutcome.Store(int64(event.Slot))
		}
	}
}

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
		// After the slot's decision, the reply follows that decision's roster, which can name other coordinators.
		sleepUntil(slot.getStart() + time.Millisecond)
		for ; getSlot(getNow()+50*time.Millisecond) == slot; time.Sleep(time.Millisecond) {
			if holders, err := c.getNode(source).getRoleHolders(30 * time.Millisecond); err == nil && getSlot(getNow()) == slot {
				c.record.Coordinators[slot], c.record.Acceptors = holders["coordinator"], holders["acceptor"]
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
