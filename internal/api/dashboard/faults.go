package dashboard

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

const (
	maxRequestBytes  = 64 << 10
	maxFaultDuration = time.Hour
)

// Action is a fault that the page can request.
type Action string

// Actions.
const (
	ActionKill   Action = "kill"
	ActionPause  Action = "pause"
	ActionCutOff Action = "cut_off"
)

var verbsByAction = map[Action]string{ActionKill: "Killed", ActionPause: "Paused", ActionCutOff: "Cut off"}

// FaultRequest asks for one fault, which is undone after DurationMs.
type FaultRequest struct {
	Action      Action         `json:"action"`
	Controllers []model.NodeID `json:"controllers"`
	DurationMs  int64          `json:"duration_ms"`
}

// FaultResult is the reply to a FaultRequest. Its Controllers are those that got the fault.
type FaultResult struct {
	FaultRequest
	Skipped []model.NodeID `json:"skipped,omitempty"`
	Message string         `json:"message"`
}

// Controls injects faults.
type Controls interface {
	// InjectFault skips the controllers that have a fault already, and returns the others in ascending order.
	// The handler has validated the request's action, IDs and duration.
	InjectFault(ctx context.Context, request FaultRequest) []model.NodeID
}

func describeControllers(ids []model.NodeID) string {
	const maxRangeCount = 8
	if len(ids) == 1 {
		return fmt.Sprint("controller ", ids[0])
	}
	return fmt.Sprintf("%d controllers (%s)", len(ids), webpage.FormatIDs(ids, maxRangeCount))
}

// newFaultResult returns a 409 error if injected is empty.
func newFaultResult(request FaultRequest, injected []model.NodeID) (FaultResult, error) {
	result := FaultResult{FaultRequest: request}
	result.Controllers = injected
	result.Skipped = slices.DeleteFunc(slices.Clone(request.Controllers), func(id model.NodeID) bool { return slices.Contains(injected, id) })
	if len(injected) == 0 {
		return result, jsonreply.NewError(http.StatusConflict, "%s had a fault already", describeControllers(result.Skipped))
	}
	duration := webpage.FormatDuration(time.Duration(request.DurationMs) * time.Millisecond)
	result.Message = fmt.Sprintf("%s %s for %s.", verbsByAction[request.Action], describeControllers(injected), duration)
	if len(result.Skipped) > 0 {
		result.Message += fmt.Sprintf(" Skipped %s, which had a fault already.", describeControllers(result.Skipped))
	}
	return result, nil
}

func (h *handler) injectFault(request *http.Request) (FaultResult, error) {
	// A foreign name that resolves to this host would otherwise count as the same origin.
	if !isLoopbackHost(request.Host) {
		return FaultResult{}, jsonreply.NewError(http.StatusForbidden, "host=%q, expected a loopback address or localhost", request.Host)
	}
	contentType := request.Header.Get("Content-Type")
	if mediaType, _, _ := mime.ParseMediaType(contentType); mediaType != "application/json" {
		return FaultResult{}, jsonreply.NewError(http.StatusUnsupportedMediaType, "content type=%q, expected application/json", contentType)
	}
	snapshot, err := h.getSnapshot(request)
	if err != nil {
		return FaultResult{}, err
	}
	fault, err := decodeFault(request.Body, countControllerIDs(snapshot.Controllers))
	if err != nil {
		return FaultResult{}, jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	for _, id := range fault.Controllers {
		if !slices.ContainsFunc(snapshot.Controllers, func(controller Controller) bool { return controller.ID == id }) {
			return FaultResult{}, jsonreply.NewError(http.StatusBadRequest, "controller %d has been removed", id)
		}
	}
	return newFaultResult(fault, h.controls.InjectFault(request.Context(), fault))
}

func isLoopbackHost(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	return name == "localhost" || net.ParseIP(name).IsLoopback()
}

func decodeFault(body io.Reader, controllerCount int) (FaultRequest, error) {
	var fault FaultRequest
	decoder := json.NewDecoder(body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&fault); err != nil {
		return fault, fmt.Errorf("decode fault request: %w", err)
	}
	slices.Sort(fault.Controllers)
	fault.Controllers = slices.Compact(fault.Controllers)
	switch {
	case verbsByAction[fault.Action] == "":
		return fault, fmt.Errorf("action=%q, expected kill, pause or cut_off", fault.Action)
	case fault.DurationMs < 1 || fault.DurationMs > maxFaultDuration.Milliseconds():
		return fault, fmt.Errorf("duration_ms=%d, expected 1 to %d", fault.DurationMs, maxFaultDuration.Milliseconds())
	case len(fault.Controllers) == 0 || slices.Max(fault.Controllers) >= model.NodeID(controllerCount):
		return fault, fmt.Errorf("controllers: expected one or more IDs from 0 to %d", controllerCount-1)
	}
	return fault, nil
}

// countControllerIDs includes the IDs of removed controllers below the highest one.
func countControllerIDs(controllers []Controller) int {
	if len(controllers) == 0 {
		return 0
	}
	return int(controllers[len(controllers)-1].ID) + 1
}
