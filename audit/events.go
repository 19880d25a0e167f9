package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"time"
)

// recentEventCount is how many events back a probe resumes the event stream.
const recentEventCount = 8

var eventTypes = map[string]EventType{
	"decided": eventOutcome, "refused": eventOutcome, "known": eventKnown, "certified": eventCertified,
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
		if err != nil || !isExpected || (eventType == eventCertified) != (reply.MissingCount != nil) ||
			reply.Depth < 0 || reply.Depth > knowledgeDepth {
			c.addError("controller %d sent an unexpected event: %s", target.Controller, data)
			continue
		}
		event := Event{
			Type: eventType, Slot: reply.Slot, Outcome: reply.getOutcome(reply.Type),
			Round: reply.Round, Depth: reply.Depth, Excluded: c.internExcluded(reply.Excluded),
		}
		if eventType == eventCertified {
			event.Depth, event.MissingCount = 1, *reply.MissingCount
		}
		target.mutex.Lock()
		event.At = convertToHostTime(target.clockSettings, Instant(reply.Time.UnixNano()), getNow())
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

func (n *node) getRecentEventIDs() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.recentEventIDs)
}
