package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// requestTimeout exceeds the longest pause.
const requestTimeout = 10 * time.Second

func (n *node) sendRequest(method, path, body string, reply any) error {
	return n.sendTimedRequest(method, path, body, requestTimeout, reply)
}

func (n *node) sendTimedRequest(method, path, body string, timeout time.Duration, reply any) error {
	statusCode, content, err := n.fetchReply(method, path, body, timeout)
	if err != nil {
		return err
	}
	if statusCode != http.StatusOK {
		return fmt.Errorf("%s %s: status %d: %s", method, path, statusCode, content)
	}
	return json.Unmarshal(content, reply)
}

func (n *node) fetchReply(method, path, body string, timeout time.Duration) (statusCode int, content []byte, err error) {
	ctx, cancel := context.WithTimeout(n.lifetime, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, n.url+path, strings.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	response, err := n.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	return response.StatusCode, content, err
}

// getHealth returns nil if the controller does not answer.
func (n *node) getHealth() *Status {
	sent := getNow()
	statusCode, _, err := n.fetchReply(http.MethodGet, "/healthz", "", requestTimeout)
	if err != nil {
		return nil
	}
	return &Status{Source: sourceHealth, Earliest: sent, Received: getNow(), Live: statusCode == http.StatusOK}
}

// getStatus returns nil if the controller does not answer.
func (n *node) getStatus() *Status {
	var reply struct {
		Slot     Slot
		Live     bool
		Reason   string
		Counters struct {
			SentDatagrams int64 `json:"sent_datagrams"`
		}
		NewestDecided Slot `json:"newest_decided_slot"`
		Output        struct {
			Slot       Slot
			Setpoint   *int64 `json:"setpoint_kw"`
			Valid      bool
			ValidUntil *time.Time `json:"valid_until"`
		}
	}
	sent := getNow()
	if n.sendRequest(http.MethodGet, "/v1/status", "", &reply) != nil {
		return nil
	}
	status := &Status{
		Source: sourceStatus, Earliest: sent, Received: getNow(), Slot: reply.Slot, Live: reply.Live, HasReason: reply.Reason != "",
		Valid: reply.Output.Valid, NewestDecided: reply.NewestDecided, OutputSlot: reply.Output.Slot, SentDatagrams: reply.Counters.SentDatagrams,
	}
	if reply.Output.Setpoint != nil {
		status.HasOutput, status.SetpointKilowatts = true, *reply.Output.Setpoint
	}
	if reply.Output.ValidUntil != nil {
		status.ValidUntil = Instant(reply.Output.ValidUntil.UnixNano())
	}
	return status
}

// addStatus ignores nil.
func (n *node) addStatus(status *Status) {
	if status == nil {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.Statuses = append(n.Statuses, *status)
}

// outcomeReply has the fields that events and slots share.
type outcomeReply struct {
	Slot     Slot
	Setpoint *int64 `json:"setpoint_kw"`
	Proposer int
	Round    int
	Excluded json.RawMessage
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
	Depth     int        `json:"known_depth"`
	AppliedAt *time.Time `json:"applied_at"`
	Counts    Counts
}

func (c *cluster) convertSlot(reply slotReply, sent, received Instant) Read {
	return Read{
		Sent: sent, Received: received, Slot: reply.Slot, Outcome: reply.getOutcome(reply.State), HasSetpoint: reply.Setpoint != nil,
		IsApplied: reply.AppliedAt != nil, Depth: reply.Depth, Excluded: c.internExcluded(reply.Excluded), Counts: reply.Counts,
	}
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

// getRoleHolders returns the controllers of each role in the current slot. One read of /v1/cluster gives the roles that
// each controller's /v1/status gives, early enough in the slot to stop a coordinator before it has acted.
func (n *node) getRoleHolders(timeout time.Duration) (map[string][]int, error) {
	var reply struct {
		Controllers []struct {
			ID    int
			Roles []string
		}
	}
	err := n.sendTimedRequest(http.MethodGet, "/v1/cluster", "", timeout, &reply)
	holders := map[string][]int{}
	for _, controller := range reply.Controllers {
		for _, role := range controller.Roles {
			holders[role] = append(holders[role], controller.ID)
		}
	}
	return holders, err
}
