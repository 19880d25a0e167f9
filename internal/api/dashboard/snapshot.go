// Package dashboard shows a cluster in a browser: live, through an HTTP
// handler, or as a self-contained report of a finished run.
package dashboard

import (
	"context"
	"encoding/json"

	"github.com/mistral-grid/gridpact/internal/plan/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// RecentSlotCount is the number of slots that a live Snapshot should hold.
const RecentSlotCount = 240

// Slot is one slot's result. A nil field is unknown.
type Slot struct {
	Slot int64 `json:"slot"`
	// State is "decided", "refused" or "pending".
	State             string   `json:"state"`
	SetpointKilowatts *uint32  `json:"setpoint_kw"`
	DecisionMs        *float64 `json:"decision_ms"`
	KnownDepth        int      `json:"known_depth"`
	// Rounds and Datagrams are 0 if unknown. Datagrams is cluster-wide.
	Rounds    int `json:"rounds"`
	Datagrams int `json:"datagrams"`
}

// State is the condition of a controller, as far as the source knows it.
type State string

// Controller states. A controller's own view has StateLive for the roster's
// members, StateWeak and StateUnlisted; the lab knows the others.
const (
	StateLive     State = "live"
	StateWeak     State = "weak"
	StateUnlisted State = "unlisted"
	StateFenced   State = "fenced"
	StateDown     State = "down"
	StatePaused   State = "paused"
	StateCutOff   State = "cut_off"
)

// Controller is one cell of the grid.
type Controller struct {
	ID model.NodeID `json:"id"`
	// Name is optional. Zone is the zone's name or index.
	Name  string       `json:"name,omitempty"`
	Zone  string       `json:"zone"`
	State State        `json:"state"`
	Roles []model.Role `json:"roles,omitempty"`
	// Detail is optional text, such as the reason for the state.
	Detail string `json:"detail,omitempty"`
	// FaultCount is the number of faults that the lab has injected into the controller.
	FaultCount int `json:"fault_count,omitempty"`
}

// Figure is one labelled value above the charts.
type Figure struct {
	Label string `json:"label"`
	Value string `json:"value"`
	// Alarm highlights the value.
	Alarm bool `json:"alarm,omitempty"`
}

// Snapshot is all that the page shows. Every string is displayed as text.
type Snapshot struct {
	Title    string `json:"title"`
	Subtitle string `json:"subtitle,omitempty"`
	// ClusterWide is true if latency and depth are those of the last healthy
	// controller, and false if they are the serving controller's own.
	ClusterWide bool `json:"cluster_wide"`
	// Depth is the configured knowledge depth.
	Depth int `json:"depth"`
	// Slots is ascending. Controllers has every controller, ascending by ID.
	Slots       []Slot       `json:"slots"`
	Controllers []Controller `json:"controllers"`
	// Figures follow those that the page derives from Slots.
	Figures []Figure `json:"figures,omitempty"`
	// Alerts are shown prominently: violations, or why the controller is fenced.
	Alerts []string `json:"alerts,omitempty"`
}

// MarshalJSON adds the lower bound with which the page compares the datagrams.
func (s Snapshot) MarshalJSON() ([]byte, error) {
	type fields Snapshot
	return json.Marshal(struct {
		fields
		GossipCallBound int `json:"gossip_call_bound"`
	}{fields(s), bounds.GetGossipCalls(len(s.Controllers), s.Depth)})
}

// Source provides the live state. Each open page calls it about twice a second.
type Source interface {
	GetSnapshot(ctx context.Context) (Snapshot, error)
}

// Action is a fault that the page can request.
type Action string

// Actions.
const (
	ActionKill   Action = "kill"
	ActionPause  Action = "pause"
	ActionCutOff Action = "cut_off"
)

// FaultRequest asks for one fault, which is undone after DurationMs.
type FaultRequest struct {
	Action      Action         `json:"action"`
	Controllers []model.NodeID `json:"controllers"`
	DurationMs  int64          `json:"duration_ms"`
}

// Controls injects faults. The handler has validated the request's action,
// IDs and duration. The page displays the text of an error.
type Controls interface {
	InjectFault(ctx context.Context, request FaultRequest) error
}
