package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// CommandKind is an operator's command.
type CommandKind string

const (
	commandRelease       CommandKind = "release"
	commandReleaseAbsent CommandKind = "release --absent"
	commandOrder         CommandKind = "order"
	commandBlock         CommandKind = "block"
	commandUnblock       CommandKind = "unblock"
)

// anyStatus is the ExpectedStatus of a command that may succeed or fail.
const anyStatus = 0

// Command is an operator's request and its reply.
type Command struct {
	Kind CommandKind
	// Controller got the request. Target is the subject of a block or unblock.
	Controller, Target int
	// SetpointKilowatts and SlotCount belong to an order. With a SlotCount of 0, it stands until a release.
	SetpointKilowatts int64
	SlotCount         int
	Sent, Received    Instant
	// StatusCode is 0 without a reply, and Slot is 0 unless the reply names the slot that decided the command.
	ExpectedStatus, StatusCode int
	Slot                       Slot
}

func (c Command) formatRequest() (method, path, body string) {
	switch {
	case c.Kind == commandRelease:
		return http.MethodPost, "/v1/release", ""
	case c.Kind == commandReleaseAbsent:
		return http.MethodPost, "/v1/release/absent", ""
	case c.Kind == commandBlock:
		return http.MethodPut, fmt.Sprintf("/v1/blocked/%d", c.Target), ""
	case c.Kind == commandUnblock:
		return http.MethodDelete, fmt.Sprintf("/v1/blocked/%d", c.Target), ""
	case c.SlotCount == 0:
		return http.MethodPut, "/v1/order", fmt.Sprintf(`{"setpoint_kw": %d}`, c.SetpointKilowatts)
	}
	return http.MethodPut, "/v1/order", fmt.Sprintf(`{"setpoint_kw": %d, "slot_count": %d}`, c.SetpointKilowatts, c.SlotCount)
}

// sendCommand sends command early in the next slot, so that the slot in which it arrives is known.
func (c *cluster) sendCommand(command Command, expectedStatus int, timeout time.Duration) (hasExpired bool) {
	method, path, body := command.formatRequest()
	sleepUntil((getSlot(getNow()) + 1).getStart() + clockAllowance)
	command.Sent, command.ExpectedStatus = getNow(), expectedStatus
	statusCode, content, err := c.getNode(command.Controller).fetchReply(method, path, body, timeout)
	var reply struct{ Slot Slot }
	if err == nil && statusCode == http.StatusOK {
		_ = json.Unmarshal(content, &reply) // The command-reply check rejects slot 0.
	}
	command.Received, command.StatusCode, command.Slot = getNow(), statusCode, reply.Slot
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record.Commands = append(c.record.Commands, command)
	return command.hasExpired()
}

// runCommand sends a command that must succeed. It repeats an expired one once, and accepts no second expiry.
func (c *cluster) runCommand(command Command) {
	for range 2 {
		if hasExpired := c.sendCommand(command, http.StatusOK, requestTimeout); !hasExpired {
			return
		}
	}
	c.addError("%s expired twice at controller %d", command.Kind, command.Controller)
}

func (c *cluster) releaseHolds(controller int) {
	c.runCommand(Command{Kind: commandRelease, Controller: controller})
}
