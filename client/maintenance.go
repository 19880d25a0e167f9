package client

import (
	"context"
	"net/http"
)

// MaintenanceState says whether an operator has taken a controller out of service.
type MaintenanceState string

// Maintenance states.
const (
	MaintenanceOff MaintenanceState = "off"
	// MaintenanceEntering means that the controller is fenced, and that slots can still wait for it.
	MaintenanceEntering MaintenanceState = "entering"
	// MaintenanceOn means that no slot waits for the controller, so it can be switched off.
	MaintenanceOn MaintenanceState = "on"
)

// Version describes a controller's build.
type Version struct {
	Build string `json:"build"`
	// ProtocolVersion is the one in force, and MaxProtocolVersion the newest that the build implements.
	ProtocolVersion    int `json:"protocol_version"`
	MaxProtocolVersion int `json:"max_protocol_version"`
}

// EnterMaintenance takes the controller that c addresses out of service, and returns once no slot waits for it.
// The controller refuses with status 409 if the cluster would have no quorum without it, or would exceed max_excluded.
func (c *Client) EnterMaintenance(ctx context.Context) (CommandResult, error) {
	return sendCommand[CommandResult](ctx, c, http.MethodPut, "/v1/maintenance", nil, http.Header{})
}

// LeaveMaintenance reverses EnterMaintenance. It waits a few seconds for the controller to be armed; NotArmedReason is set if it is not.
func (c *Client) LeaveMaintenance(ctx context.Context) (CommandResult, error) {
	return sendCommand[CommandResult](ctx, c, http.MethodDelete, "/v1/maintenance", nil, http.Header{})
}
