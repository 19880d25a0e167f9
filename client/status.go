package client

import "time"

// Output is the load to shed, on which a controller acts.
type Output struct {
	// Slot is 0 and all kilowatt values are nil until a slot was applied.
	Slot int64 `json:"slot"`
	// SetpointKilowatts is the grid-wide output that equipment follows. It is 0 in shadow mode.
	SetpointKilowatts *int64 `json:"setpoint_kw"`
	// TotalKilowatts adds the levels of the groups to it. It is nil without groups.
	TotalKilowatts *int64 `json:"total_kw,omitzero"`
	// Levels has the groups with a level above 0 kW, also in shadow mode.
	Levels []GroupLevel `json:"levels,omitempty"`
	// ShareKilowatts is this site's part of the grid-wide output and of the levels. It is nil if the configuration lists no sheddable load.
	ShareKilowatts *int64 `json:"share_kw"`
	Shadow         bool   `json:"shadow"`
	// IntendedKilowatts and IntendedShareKilowatts are the setpoint and the share as they would be without shadow mode.
	IntendedKilowatts      *int64 `json:"intended_kw"`
	IntendedShareKilowatts *int64 `json:"intended_share_kw"`
	KnownDepth             int    `json:"known_depth"`
	Valid                  bool   `json:"valid"`
	// ValidUntil is nil unless Valid.
	ValidUntil *time.Time `json:"valid_until"`
	// AgeMilliseconds is the time from the start of Slot to the start of the current slot. It is nil if Slot is 0.
	AgeMilliseconds *int64 `json:"age_ms"`
	// ChangedAt is when the value last changed on this controller, or nil if that is unknown.
	ChangedAt *time.Time `json:"changed_at"`
}

// OutputState is the reply of GET /v1/output: the two fields of Status that equipment needs.
type OutputState struct {
	Armed  bool   `json:"armed"`
	Output Output `json:"output"`
}

// Site names a controller.
type Site struct {
	ID   int    `json:"id"`
	Name string `json:"name,omitempty"`
}

// Setpoint is a decided proposal.
type Setpoint struct {
	Kilowatts int64 `json:"setpoint_kw"`
	Proposer  Site  `json:"proposer"`
}

// Hold is a standing request or an operator's order that keeps the output up.
type Hold struct {
	Kilowatts int64 `json:"setpoint_kw"`
	// Owner is the controller that took the proposal or order. It is nil if the hold cannot be attributed to a site.
	Owner *Site `json:"owner"`
	// IsOwnerAbsent is true if Owner is down or cut off, so that its source cannot end the hold.
	IsOwnerAbsent bool `json:"owner_absent,omitzero"`
	// Interface is "http", "modbus", "iec104", "dnp3" or "lab", or "unknown" for a site's Bound. It is empty if Owner is nil.
	Interface string `json:"interface,omitempty"`
	// LastSlot is nil for a hold that lasts until it is lowered or released.
	LastSlot *int64 `json:"last_slot"`
}

// BoundCause says why a site cannot state its holds.
type BoundCause string

// Bound causes.
const (
	// BoundAbsent means that the site is down, cut off or in maintenance.
	BoundAbsent BoundCause = "absent"
	// BoundRestarted means that one of the site's sources has not written since the site's start.
	BoundRestarted BoundCause = "restarted"
	// BoundUncounted means that too many sites have restarted for a census to tell whether this one has.
	BoundUncounted BoundCause = "uncounted"
)

// Bound is the most that a site which cannot state its holds may ask for.
type Bound struct {
	Site      Site  `json:"site"`
	Kilowatts int64 `json:"setpoint_kw"`
	// LastSlot is nil for a bound that does not expire.
	LastSlot *int64     `json:"last_slot"`
	Cause    BoundCause `json:"cause"`
}

// UnservedRequest is a request of one site that the output has not reached.
type UnservedRequest struct {
	// Kilowatts is the least that the site has asked for since SinceSlot.
	Kilowatts int64 `json:"setpoint_kw"`
	SinceSlot int64 `json:"since_slot"`
}

// Link describes one direction of a controller's access link.
type Link struct {
	RateKbitPerSecond  float64 `json:"rate_kbit_s"`
	DelayMilliseconds  float64 `json:"delay_ms"`
	JitterMilliseconds float64 `json:"jitter_ms"`
	LossPercent        float64 `json:"loss_percent"`
	BudgetPerSlot      int     `json:"budget_per_slot"`
	OverheadBytes      int     `json:"overhead_bytes"`
	IsMetered          bool    `json:"metered,omitempty"`
	IsEdge             bool    `json:"edge,omitempty"`
	CPUFactor          float64 `json:"cpu_factor,omitempty"`
}

// MeasuredLink holds what a controller has measured. A value is nil before its first measurement.
type MeasuredLink struct {
	RateKbitPerSecond     *float64 `json:"rate_kbit_s"`
	RoundTripMilliseconds *float64 `json:"round_trip_ms"`
	LossPercent           *float64 `json:"loss_percent"`
}

// LinkStatus compares the link in the configuration, the link that the agreed schedule assumes, and the measurements.
type LinkStatus struct {
	Declared  Link         `json:"declared"`
	Scheduled Link         `json:"scheduled"`
	Measured  MeasuredLink `json:"measured"`
}

// PeerProblem names a peer that misbehaves or is absent.
type PeerProblem struct {
	ID     int    `json:"id"`
	Name   string `json:"name,omitempty"`
	Reason string `json:"reason"`
}

// Counters are totals since the controller started.
type Counters struct {
	SentDatagrams        uint64 `json:"sent_datagrams"`
	SentBytes            uint64 `json:"sent_bytes"`
	ReceivedDatagrams    uint64 `json:"received_datagrams"`
	MalformedDatagrams   uint64 `json:"malformed_datagrams"`
	ForgedDatagrams      uint64 `json:"forged_datagrams"`
	ReplayedDatagrams    uint64 `json:"replayed_datagrams"`
	ThrottledDatagrams   uint64 `json:"throttled_datagrams"`
	ReceivedBytes        uint64 `json:"received_bytes"`
	ConflictingDecisions uint64 `json:"conflicting_decisions"`
}

// Status is a controller's state at one instant. No slice in it is nil, except those about groups.
type Status struct {
	ID   int    `json:"id"`
	Name string `json:"name,omitempty"`
	Slot int64  `json:"slot"`
	// Epoch numbers the configuration in force, from 1.
	Epoch         int64               `json:"epoch"`
	Configuration ConfigurationStatus `json:"configuration"`
	Committee     CommitteeStatus     `json:"committee"`
	Version       Version             `json:"version"`
	Maintenance   MaintenanceState    `json:"maintenance"`
	Live          bool                `json:"live"`
	// Armed is true while a new setpoint could be applied.
	Armed bool `json:"armed"`
	// Reason says why the controller is fenced or not armed. It is empty while Armed.
	Reason string `json:"reason"`
	// VotingProblem says why an acceptor does not vote, or why the disk is unusable.
	VotingProblem string `json:"voting_problem"`
	// PendingReason says why past slots are pending on this controller, or is empty.
	PendingReason string `json:"pending_reason,omitempty"`
	// Roles holds any of "coordinator", "acceptor" and "relay".
	Roles  []string `json:"roles"`
	Output Output   `json:"output"`
	// IsSheddingStateUnknown is true from the start until a slot is applied. The state behind the
	// output, which is the fields from Setpoint to AbsentGroups, is then empty whatever the cluster holds.
	IsSheddingStateUnknown bool `json:"shedding_state_unknown"`
	// Setpoint is nil if Output.Slot was refused.
	Setpoint *Setpoint `json:"setpoint"`
	Holds    []Hold    `json:"holds"`
	Order    *Hold     `json:"order"`
	Blocked  []Site    `json:"blocked"`
	// GroupOrders has the started and the scheduled orders of all groups, as of the newest decision.
	GroupOrders []GroupOrder `json:"group_orders,omitempty"`
	// Restoring is true while the restoration policy keeps the output above the setpoint and the holds.
	Restoring bool `json:"restoring"`
	// RetainedKilowatts is what a refused slot keeps of the last setpoint.
	RetainedKilowatts int64 `json:"retained_kw"`
	// IsFallPending is true while a hold whose requests have ended waits for word of every site.
	IsFallPending bool `json:"fall_pending"`
	// Bounds lists the absent and restarted sites that keep load shed, by ascending ID.
	Bounds []Bound `json:"bounds"`
	// IsReleasePending is true while a ReleaseAbsentHolds waits for its census.
	IsReleasePending bool `json:"release_pending"`
	// NeedsCommand is true while the policy lets the output fall only after a release or an order.
	NeedsCommand bool `json:"needs_command"`
	// AbsentGroups lists the sites of Bounds.
	AbsentGroups []Site `json:"absent_groups"`
	// UnservedRequest is nil unless this site has asked for more than the output for a second longer than the action delay.
	UnservedRequest *UnservedRequest `json:"unserved_request"`
	// OverloadState is normal, late, congested, stalled or collapsed.
	OverloadState string `json:"overload_state,omitempty"`
	// StrideSlots is the agreed interval between consensus instances: 1, or under overload 2 or 4.
	StrideSlots int `json:"stride_slots"`
	// StrideReason says why StrideSlots is above 1.
	StrideReason string `json:"stride_reason,omitempty"`
	// ActionTimeMilliseconds is the agreed time from a slot's start until it is due.
	ActionTimeMilliseconds int64 `json:"action_time_ms"`
	// ActionDelaySlots is the same time in slots, rounded up.
	ActionDelaySlots int        `json:"action_delay_slots"`
	Link             LinkStatus `json:"link"`
	ClockVerified    bool       `json:"clock_verified"`
	// ClockOffsetMilliseconds is the host clock minus the committee's clock.
	ClockOffsetMilliseconds float64 `json:"clock_offset_ms"`
	NewestDecidedSlot       int64   `json:"newest_decided_slot"`
	// InMaintenance are those of Unlisted that an operator has taken out of service.
	InMaintenance []int `json:"in_maintenance"`
	// Unlisted controllers get no lease. Neither they nor Weak ones get a heavy role.
	Unlisted []int `json:"unlisted"`
	Weak     []int `json:"weak"`
	// CountedOut lists the controllers that the newest mark counted out. They may not follow the output.
	CountedOut []int `json:"counted_out"`
	// CountedOutLoadKilowatts is their sheddable load. It is nil if the configuration lists none.
	CountedOutLoadKilowatts *int64 `json:"counted_out_load_kw"`
	// CountedOutShareKilowatts is their part of the output that equipment sees. It is nil if CountedOutLoadKilowatts is.
	CountedOutShareKilowatts *int64        `json:"counted_out_share_kw"`
	Balance                  Balance       `json:"balance"`
	PeerProblems             []PeerProblem `json:"peer_problems"`
	Counters                 Counters      `json:"counters"`
	Host                     Host          `json:"host"`
	Usage                    Usage         `json:"usage"`
}
