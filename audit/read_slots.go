package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// outcomeReply has the fields that events and slots share.
type outcomeReply struct {
	Slot         Slot
	Setpoint     *int64 `json:"setpoint_kw"`
	Proposer     int
	Round        int
	Excluded     json.RawMessage
	MissingCount *int `json:"missing_count"`
}

func (r outcomeReply) getOutcome(state string) Outcome {
	outcome := Outcome{Decided: state == "decided", Refused: state == "refused", Proposer: r.Proposer}
	if r.Setpoint != nil {
		outcome.SetpointKilowatts = *r.Setpoint
	}
	return outcome
}

type slotReply struct {
	outcomeReply
	State     string
	Epoch     int
	Depth     int        `json:"known_depth"`
	AppliedAt *time.Time `json:"applied_at"`
	Output    *int64     `json:"output_kw"`
	Counts    struct {
		Counts
		Uncounted json.RawMessage
	}
}

func (c *cluster) convertSlot(reply slotReply, sent, received Instant) Read {
	read := Read{
		Sent: sent, Received: received, Slot: reply.Slot, Outcome: reply.getOutcome(reply.State), HasSetpoint: reply.Setpoint != nil,
		IsApplied: reply.AppliedAt != nil, Depth: reply.Depth, Excluded: c.internExcluded(reply.Excluded), Counts: reply.Counts.Counts,
		Uncounted: c.internExcluded(reply.Counts.Uncounted), Epoch: reply.Epoch, MissingCount: reply.MissingCount,
	}
	if reply.Output != nil {
		read.HasOutput, read.OutputKilowatts = true, *reply.Output
	}
	return read
}

// readSlot records one slot if the controller answers.
func (c *cluster) readSlot(target *node, slot Slot) {
	var reply slotReply
	sent := getNow()
	if target.sendRequest(http.MethodGet, fmt.Sprintf("/v1/slots/%d", slot), "", &reply) == nil {
		target.addReads([]Read{c.convertSlot(reply, sent, getNow())})
	}
}

// getSlots reads the slots from first to last, inclusive.
func (c *cluster) getSlots(target *node, first, last Slot) ([]Read, error) {
	const pageSize = 1000
	var reads []Read
	for ; first <= last; first += pageSize {
		var reply struct{ Slots []slotReply }
		sent := getNow()
		path := fmt.Sprintf("/v1/slots?from=%d&to=%d", first, min(last, first+pageSize-1))
		if err := target.sendRequest(http.MethodGet, path, "", &reply); err != nil {
			return nil, err
		}
		received := getNow()
		for _, slot := range reply.Slots {
			reads = append(reads, c.convertSlot(slot, sent, received))
		}
	}
	return reads, nil
}

func (n *node) addReads(reads []Read) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.Reads = append(n.Reads, reads...)
}

// internExcluded returns the index of a JSON list of controllers in Record.ExcludedLists.
func (c *cluster) internExcluded(encoded json.RawMessage) int {
	if len(encoded) <= len("[]") {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, found := c.excludedIndexes[string(encoded)]
	if !found {
		var controllers []int
		if err := json.Unmarshal(encoded, &controllers); err != nil {
			c.record.Errors = append(c.record.Errors, fmt.Sprintf("decode excluded=%s: %v", encoded, err))
		}
		index = len(c.record.ExcludedLists)
		c.excludedIndexes[string(encoded)] = index
		c.record.ExcludedLists = append(c.record.ExcludedLists, controllers)
	}
	return index
}
