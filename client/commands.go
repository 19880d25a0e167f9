package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"
)

// ErrOutcomeUnknown is wrapped by the error of a command, proposal or withdrawal that may or may not take effect.
var ErrOutcomeUnknown = errors.New("the command may still take effect")

// CommandSlotHeader is the request header with the slot in which a command was issued. The
// cluster applies commands in the order of these slots, and each in a slot that starts less than 4 s after its own.
// If the quorum is lost during the vote, that slot is decided, and the command takes effect, when the quorum returns.
const CommandSlotHeader = "Gridpact-Command-Slot"

// EarliestSlotHeader is an optional request header with a slot from before the client began to connect. The command fails if
// another one has that slot or a later one. Unlike the slot in CommandSlotHeader, it does not shorten the command's lifetime.
const EarliestSlotHeader = "Gridpact-Earliest-Slot"

// CurrentSlot is the reply of GET /v1/status?only=slot.
type CurrentSlot struct {
	Slot int64 `json:"slot"`
}

// CommandResult is the reply to an operator's command.
type CommandResult struct {
	// Slot is the first slot whose output reflects the command. With a NotArmedReason, it can be the slot that decided it.
	Slot int64 `json:"slot"`
	// Controller is the target of a block or unblock.
	Controller *Site `json:"controller,omitzero"`
	// NotArmedReason is set if the controller is not armed. Its output follows the command only when it is armed again.
	NotArmedReason string `json:"not_armed_reason,omitempty"`
	// Balance is that of the output after an order, or of an output of 0 kW for a release.
	// It is nil for other commands, and without a shortfall, an absent site, or known or unknown stranded load.
	Balance *Balance `json:"balance,omitzero"`
	// Groups has the groups of a command for groups. After any other order or release, it has those that stay ordered.
	Groups []Group `json:"groups,omitempty"`
	// RestoreStepKilowatts is set if the output still has to fall: by at most that much, once in RestoreIntervalMilliseconds.
	RestoreStepKilowatts        int64 `json:"restore_step_kw,omitzero"`
	RestoreIntervalMilliseconds int64 `json:"restore_interval_ms,omitzero"`
}

// ReleaseHolds ends every hold and standing proposal, and the grid-wide order. The orders of groups stay.
func (c *Client) ReleaseHolds(ctx context.Context) (CommandResult, error) {
	return c.executeCommand(ctx, http.MethodPost, "/v1/release", nil)
}

// ReleaseAbsentHolds ends only the holds of sites that are down or cut off, and those that restarted sites have inherited.
func (c *Client) ReleaseAbsentHolds(ctx context.Context) (CommandResult, error) {
	return c.executeCommand(ctx, http.MethodPost, "/v1/release/absent", nil)
}

// ResumeCluster ends the cluster's wait for acceptors with current disks. It continues from the newest
// output that the running controllers hold, and loses what only the missing ones have stored.
func (c *Client) ResumeCluster(ctx context.Context) (CommandResult, error) {
	return c.executeCommand(ctx, http.MethodPost, "/v1/resume", nil)
}

// OrderSetpoint replaces the order, which keeps the output at or above kilowatts for slotCount slots, or until a release if slotCount is 0.
// It succeeds only once the controller has applied the order.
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

// readCommandSlots returns the headers with the controller's slots as of the start of the call, and as of the end of its handshakes.
// It uses the client's clock only for durations, because a paused controller answers with the slot in which it resumes.
func (c *Client) readCommandSlots(ctx context.Context) (http.Header, error) {
	start := time.Now()
	var setupDuration atomic.Int64
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		setupDuration.CompareAndSwap(0, int64(time.Since(start)))
	}})
	// The command then reuses the connection.
	reader := *c
	reader.httpClient = cmp.Or(c.commandClient, c).httpClient
	reply, err := requestJSON[CurrentSlot](ctx, &reader, http.MethodGet, "/v1/status?only=slot", nil)
	formatSlot := func(age time.Duration) []string {
		return []string{strconv.FormatInt(reply.Slot-int64(age/slotDuration), 10)}
	}
	duration := time.Since(start)
	return http.Header{EarliestSlotHeader: formatSlot(duration), CommandSlotHeader: formatSlot(duration - time.Duration(setupDuration.Load()))}, err
}

func (c *Client) executeCommand(ctx context.Context, method, path string, body []byte) (CommandResult, error) {
	header, err := c.readCommandSlots(ctx)
	if err != nil {
		return CommandResult{}, fmt.Errorf("the command was not sent: %w", err)
	}
	return sendCommand[CommandResult](ctx, c, method, path, body, header)
}

// sendCommand adds ErrOutcomeUnknown to the error of a request that the controller may have taken.
func sendCommand[Reply any](ctx context.Context, c *Client, method, path string, body []byte, header http.Header) (Reply, error) {
	header.Set(RequestIDHeader, rand.Text())
	var isSent atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { isSent.Store(true) }})
	result, err := requestJSONWithHeader[Reply](ctx, cmp.Or(c.commandClient, c), method, path, body, header)
	if err != nil && isSent.Load() && !isRefusal(err) {
		err = fmt.Errorf("%w; %w", err, ErrOutcomeUnknown)
	}
	return result, err
}

// isRefusal reports whether err is a reply that means that nothing changed. A proxy can send any 5xx status after it has forwarded the request.
func isRefusal(err error) bool {
	reply, ok := errors.AsType[*Error](err)
	return ok && !errors.Is(err, errProxyReply) && !errors.Is(err, errOtherInstance) && !errors.Is(err, errIndirectReply) &&
		(reply.StatusCode < http.StatusInternalServerError || reply.StatusCode == http.StatusServiceUnavailable)
}
