package client

import (
	"encoding/json"
	"time"
)

// SlotState is the outcome of a slot as one controller knows it.
type SlotState string

// Slot states. Only a decided slot has a setpoint and a proposer.
const (
	StateDecided SlotState = "decided"
	StateRefused SlotState = "refused"
	StatePending SlotState = "pending"
)

// Limits of a request.
const (
	// MaxSlotCount is the largest slot_count of a proposal: 24 hours.
	MaxSlotCount = 24 * 3600 * 4
	// MaxRangeSlots is the most slots in one reply of GET /v1/slots.
	MaxRangeSlots = 1000
)

// Proposal is the body of PUT /v1/proposal.
type Proposal struct {
	SetpointKilowatts int64 `json:"setpoint_kw"`
	SlotCount         int64 `json:"slot_count"`
}

// ProposalRange holds the slots, inclusive, for which a proposal stands.
type ProposalRange struct {
	FirstSlot int64 `json:"first_slot"`
	LastSlot  int64 `json:"last_slot"`
	// ShortfallKilowatts is the part of the proposal that exceeds the total sheddable load.
	ShortfallKilowatts int64 `json:"shortfall_kw,omitzero"`
}

// Withdrawal holds the last slot for which a withdrawn proposal can have stood.
type Withdrawal struct {
	LastSlot int64 `json:"last_slot"`
}

// Counts is the cluster-wide cost of one slot.
type Counts struct {
	Datagrams int64 `json:"datagrams"`
	Bytes     int64 `json:"bytes"`
	Calls     int64 `json:"calls"`
	Rounds    int   `json:"rounds"`
	Hops      int   `json:"hops"`
	// Complete is false while the count of any controller is missing.
	Complete bool `json:"complete"`
	// Uncounted lists the controllers whose counts the total lacks. It is never nil.
	Uncounted []int `json:"uncounted"`
}

// IsKnown reports whether a total has arrived. Otherwise the figures are 0, and are not measurements.
func (c Counts) IsKnown() bool { return c.Datagrams > 0 || c.Complete || len(c.Uncounted) > 0 }

// MarshalJSON encodes unknown figures as null, which decodes as 0.
func (c Counts) MarshalJSON() ([]byte, error) {
	if c.IsKnown() {
		type knownCounts Counts
		return json.Marshal(knownCounts(c))
	}
	return []byte(`{"datagrams":null,"bytes":null,"calls":null,"rounds":null,"hops":null,"complete":false,"uncounted":[]}`), nil
}

// Slot is one controller's record of a slot.
type Slot struct {
	// Slot is Unix milliseconds divided by 250.
	Slot      int64     `json:"slot"`
	StartTime time.Time `json:"start_time"`
	State     SlotState `json:"state"`
	// Epoch is 0 for a pending slot, and if the controller does not hold the slot's configuration.
	Epoch int64 `json:"epoch,omitzero"`
	// SetpointKilowatts and Proposer are nil unless State is StateDecided.
	SetpointKilowatts *int64 `json:"setpoint_kw"`
	Proposer          *int   `json:"proposer"`
	ProposerName      string `json:"proposer_name,omitempty"`
	// OutputKilowatts is the output that the slot leaves, also in shadow mode. It is nil for a slot that is never applied.
	OutputKilowatts *int64 `json:"output_kw,omitzero"`
	// Levels completes the output in a cluster with groups. It is nil in a History, and if the controller has
	// fetched the slot from a peer.
	Levels []GroupLevel `json:"levels,omitzero"`
	// Round is 0 for a pending slot and for one that background recovery closed. It is 1 for a slot that the stride refused.
	Round      int `json:"round"`
	KnownDepth int `json:"known_depth"`
	// Excluded lists the controllers that the marks counted out. It is never nil.
	Excluded []int `json:"excluded"`
	// MissingCount is set while only an action certificate has marked the slot. That many controllers had not
	// answered, and Excluded does not name them.
	MissingCount *int `json:"missing_count,omitzero"`
	// DecidedAt is when this controller learned the outcome, or nil if that is unknown.
	DecidedAt *time.Time `json:"decided_at"`
	// AppliedAt is nil if the slot never became this controller's output.
	AppliedAt *time.Time `json:"applied_at"`
	Counts    Counts     `json:"counts"`
	// SiteOutput is what this controller output at the slot's midpoint. Only a History sets it, if it is known.
	SiteOutput *SiteOutput `json:"site_output,omitzero"`
}

// SlotRange is the reply of GET /v1/slots, in ascending order. It omits slots past retention.
type SlotRange struct {
	Slots []Slot `json:"slots"`
}

// ControllerState is a controller's standing in the newest roster.
type ControllerState string

// Controller states.
const (
	ControllerListed   ControllerState = "listed"
	ControllerWeak     ControllerState = "weak"
	ControllerUnlisted ControllerState = "unlisted"
	// ControllerRemoved is a former member. It keeps its entry, because Cluster.Controllers is indexed by ID.
	ControllerRemoved ControllerState = "removed"
)

// Controller is one entry of the cluster view.
type Controller struct {
	ID      int             `json:"id"`
	Name    string          `json:"name,omitempty"`
	Zone    string          `json:"zone"`
	State   ControllerState `json:"state"`
	Roles   []string        `json:"roles"`
	Problem string          `json:"problem,omitempty"`
}

// Bounds holds the limits and lower bounds with which a slot's cost is compared.
type Bounds struct {
	SlotMilliseconds     int `json:"slot_ms"`
	DeadlineMilliseconds int `json:"deadline_ms"`
	BudgetPerSlot        int `json:"budget_per_slot"`
	// GossipCalls is (depth+1)(n-2) and GossipDatagrams is (depth+1)(n-1).
	GossipCalls     int `json:"gossip_calls"`
	GossipDatagrams int `json:"gossip_datagrams"`
}

// Cluster is the reply of GET /v1/cluster: the cluster as controller ID sees it in Slot.
type Cluster struct {
	ID                   int          `json:"id"`
	Slot                 int64        `json:"slot"`
	MaxFaults            int          `json:"max_faults"`
	Depth                int          `json:"depth"`
	MaxSetpointKilowatts int64        `json:"max_setpoint_kw"`
	RetentionSlots       int64        `json:"retention_slots"`
	Bounds               Bounds       `json:"bounds"`
	Controllers          []Controller `json:"controllers"`
}

// EventType is the name of a server-sent event.
type EventType string

// Event types, with the fields that each sets besides Type and Time.
const (
	// EventDecided: Slot, SetpointKilowatts, Proposer, Round, LatencyMilliseconds.
	EventDecided EventType = "decided"
	// EventRefused: Slot, Round, LatencyMilliseconds.
	EventRefused EventType = "refused"
	// EventCertified: Slot, MissingCount, LatencyMilliseconds. An action certificate, which names nobody, has marked the slot to depth 1.
	EventCertified EventType = "certified"
	// EventKnown: Slot, Depth, Excluded, LatencyMilliseconds. Each depth has its own event, also after EventCertified.
	EventKnown EventType = "known"
	// EventApplied: Slot, SetpointKilowatts (the output that equipment follows), LatencyMilliseconds, and in shadow mode IntendedKilowatts.
	// In a cluster with groups also TotalKilowatts and Levels.
	EventApplied EventType = "applied"
	// EventFenced: Reason.
	EventFenced EventType = "fenced"
	// EventLive has no other fields.
	EventLive EventType = "live"
	// EventOutput: Output, Armed. The output or one of its flags changed. It needs WatchOptions.IncludeOutput.
	EventOutput EventType = "output"
	// EventGap: Reason. Events before this one were lost; the slots remain readable.
	EventGap EventType = "gap"
)

// ListEventTypes returns the types of a controller's own events, which EventGap is not.
func ListEventTypes() []EventType {
	return []EventType{EventDecided, EventRefused, EventCertified, EventKnown, EventApplied, EventFenced, EventLive, EventOutput}
}

// Event is one server-sent event.
type Event struct {
	// ID is opaque. A stream resumes after it.
	ID   string    `json:"event_id"`
	Type EventType `json:"type"`
	// Time is the instant of the change, by the controller's clock.
	Time              time.Time `json:"time"`
	Slot              int64     `json:"slot,omitzero"`
	SetpointKilowatts *int64    `json:"setpoint_kw,omitzero"`
	IntendedKilowatts *int64    `json:"intended_kw,omitzero"`
	// TotalKilowatts and Levels are those of Output.
	TotalKilowatts *int64       `json:"total_kw,omitzero"`
	Levels         []GroupLevel `json:"levels,omitempty"`
	Output         *Output      `json:"output,omitzero"`
	Armed          *bool        `json:"armed,omitzero"`
	Proposer       *int         `json:"proposer,omitzero"`
	Round          *int         `json:"round,omitzero"`
	Depth          int          `json:"depth,omitzero"`
	Excluded       []int        `json:"excluded,omitzero"`
	MissingCount   *int         `json:"missing_count,omitzero"`
	// LatencyMilliseconds is Time minus the start of Slot.
	LatencyMilliseconds float64 `json:"latency_ms,omitzero"`
	Reason              string  `json:"reason,omitzero"`
}

// StreamStartHeader is the response header of GET /v1/events that holds the
// event ID after which the stream starts.
const StreamStartHeader = "Gridpact-Last-Event-Id"
