package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"
	"time"
)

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
		Slot         Slot
		Live         bool
		Armed        *bool
		Reason       string
		Epoch        int
		ActionDelay  Slot   `json:"action_delay_slots"`
		ActionTimeMs int64  `json:"action_time_ms"`
		Stride       Slot   `json:"stride_slots"`
		StrideReason string `json:"stride_reason"`
		Link         struct{ Declared, Scheduled json.RawMessage }
		Counters     struct {
			SentDatagrams int64 `json:"sent_datagrams"`
		}
		NewestDecided Slot `json:"newest_decided_slot"`
		Output        struct {
			Slot       Slot
			Setpoint   *int64 `json:"setpoint_kw"`
			Depth      int    `json:"known_depth"`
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
		Valid: reply.Output.Valid, NewestDecided: reply.NewestDecided, OutputSlot: reply.Output.Slot, OutputDepth: reply.Output.Depth,
		SentDatagrams: reply.Counters.SentDatagrams, Epoch: reply.Epoch, Stride: reply.Stride,
		IsStrideDeclared: strings.Contains(reply.StrideReason, "the declared links"),
	}
	// A release without these fields acts whenever it is live, at the first boundary.
	status.Armed, status.ActionDelay = reply.Live, max(1, reply.ActionDelay)
	if reply.ActionTimeMs != 0 {
		status.Advance = status.ActionDelay.getStart() - time.Duration(reply.ActionTimeMs)*time.Millisecond
	}
	if reply.Armed != nil {
		status.Armed = *reply.Armed
		n.reportsArmed.Store(true)
	}
	if status.IsSlowed = !bytes.Equal(reply.Link.Declared, reply.Link.Scheduled); status.IsSlowed {
		n.slowedAt.Store(int64(status.Received))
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
