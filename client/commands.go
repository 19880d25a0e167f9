package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
)

// ErrOutcomeUnknown is wrapped by the error of a command that may or may not take effect.
var ErrOutcomeUnknown = errors.New("the command may still take effect")

// CommandResult is the reply to an operator's command.
type CommandResult struct {
	// Slot is the slot whose decision reflects the command.
	Slot int64 `json:"slot"`
	// Controller is the target of a block or unblock.
	Controller *Site `json:"controller,omitzero"`
}

// ReleaseHolds ends every hold, standing proposal and order in the cluster.
func (c *Client) ReleaseHolds(ctx context.Context) (CommandResult, error) {
	return c.executeCommand(ctx, http.MethodPost, "/v1/release", nil)
}

// OrderSetpoint sets the output for slotCount slots, or until a release if slotCount is 0.
func (c *Client) OrderSetpoint(ctx context.Context, kilowatts, slotCount int64) (CommandResult, error) {
	order := map[string]int64{"setpoint_kw": kilowatts}
	if slotCount != 0 {
		order["slot_count"] = slotCount
	}
	body, err := json.Marshal(order)
	if err != nil {
		return CommandResult{}, err
	}
	return c.executeCommand(ctx, http.MethodPut, "/v1/order", body)
}

// BlockProposer makes the cluster ignore the proposals of controller, and ends its holds.
// controller is an ID, a name, "id:ID" or "name:NAME".
func (c *Client) BlockProposer(ctx context.Context, controller string) (CommandResult, error) {
	return c.executeCommand(ctx, http.MethodPut, "/v1/blocked/"+url.PathEscape(controller), nil)
}

// UnblockProposer reverses BlockProposer.
func (c *Client) UnblockProposer(ctx context.Context, controller string) (CommandResult, error) {
	return c.executeCommand(ctx, http.MethodDelete, "/v1/blocked/"+url.PathEscape(controller), nil)
}

func (c *Client) executeCommand(ctx context.Context, method, path string, body []byte) (CommandResult, error) {
	var isSent atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { isSent.Store(true) }})
	result, err := requestJSON[CommandResult](ctx, c, method, path, body)
	if HasStatusCode(err, http.StatusGatewayTimeout) || err != nil && isSent.Load() && !errors.As(err, new(*Error)) {
		err = fmt.Errorf("%w; %w", err, ErrOutcomeUnknown)
	}
	return result, err
}
