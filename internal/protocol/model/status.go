package model

import "time"

// Role is a duty in one slot.
type Role string

// Roles. A certifier, the root of the acknowledgement tree, is a relay.
const (
	RoleCoordinator Role = "coordinator"
	RoleAcceptor    Role = "acceptor"
	RoleRelay       Role = "relay"
	// RoleHub is the relay of a cell. Only a Duty has it, beside RoleRelay.
	RoleHub Role = "hub"
)

// Duty is one controller's role in a slot.
type Duty struct {
	ID   NodeID
	Role Role
	// End is the scheduled offset from the slot start at which the controller
	// has done its part for the decision.
	End time.Duration
}

// Actuation is the controller's output. Slot is 0 until a setpoint was applied.
type Actuation struct {
	Slot      Slot
	Kilowatts uint32
	// Levels are those of the load groups. Kilowatts does not include them.
	Levels GroupLevels `json:",omitempty"`
	// Epoch is that of Slot. Its configuration gives the shares and the shadow mode. It is 0 for the output from before the start.
	Epoch uint32
	// KnownDepth is the depth to which Slot is marked.
	KnownDepth uint8
	// Armed is set while a new setpoint could be applied. Valid implies Armed.
	Armed, Valid bool
	// IsOutdated marks an output from before the start after which equipment may have seen another. It is never shown.
	IsOutdated bool
	// ChangedAt is the Unix time at which Kilowatts or Levels last changed here, or 0.
	ChangedAt time.Duration
	// ValidUntil is a Unix time, or 0 if the output is invalid.
	ValidUntil time.Duration
}

// PeerProblem names a peer that misbehaves or is absent.
type PeerProblem struct {
	ID     NodeID
	Reason string
}

// Counters are totals since the controller started.
type Counters struct {
	SentDatagrams, SentBytes, ReceivedDatagrams uint64
	// Dropped on receipt.
	MalformedDatagrams, ForgedDatagrams, ReplayedDatagrams uint64
	// ThrottledDatagrams were withheld by the budget governor.
	ThrottledDatagrams uint64
	// ReceivedBytes and SentBytes include HeaderOverheadBytes for each datagram.
	ReceivedBytes uint64
	// ConflictingDecisions counts the EventConflict events. Any is a broken promise.
	ConflictingDecisions uint64
}

// LinkStatus compares the controller's declared link with what it measures.
type LinkStatus struct {
	Declared Link
	// Scheduled is the link that the agreed schedule assumes. It is slower than Declared once a slowdown was discovered.
	Scheduled Link
	// MeasuredRoundTrip is the typical round trip to a well-connected peer, or 0 before the first measurement.
	MeasuredRoundTrip time.Duration
	// MeasuredRateKbitPerSecond is 0 before the first measurement.
	MeasuredRateKbitPerSecond float64
	MeasuredLossPercent       float64
}

// Status is the controller's state at one instant.
type Status struct {
	ID   NodeID
	Slot Slot
	Live bool
	// ReadAt is the Unix time at which the node read the status from the engine.
	ReadAt time.Duration
	// Epoch numbers the configuration in force, from 1.
	Epoch         uint32
	Configuration ConfigurationStatus
	// GroupOrders are those of the newest decision, by group and start. They are immutable.
	GroupOrders []GroupOrder `json:",omitempty"`
	// Reason says why the controller is fenced or not armed. It is empty while Output.Armed.
	Reason string
	// VotingProblem says why an acceptor does not vote, or why the disk is unusable.
	VotingProblem string
	// PendingReason says why past slots are pending here, or is empty.
	PendingReason string
	Roles         []Role
	Output        Actuation
	// Shedding is the state behind the output of the applied slot.
	Shedding SheddingStatus
	Feeders  FeederTotals
	// OverloadState is the name of the controller's overload.State.
	OverloadState string
	// Stride is the agreed interval between consensus instances.
	Stride Stride
	// StrideReason says why Stride is above Stride1, or is empty.
	StrideReason string
	// ActionTime is the agreed time from a slot's start until it is due, and ActionDelay the same in slots, rounded up.
	ActionTime    time.Duration
	ActionDelay   int
	Link          LinkStatus
	ClockVerified bool
	// ClockOffset is the host clock minus the committee's clock, if measured.
	ClockOffset       time.Duration
	NewestDecidedSlot Slot
	// PrunedEnd is History.GetPrunedEnd. A slot below it that is not stored is gone, not pending.
	PrunedEnd Slot
	// Unlisted and Weak are the ascending, immutable sets of the newest roster.
	// Unlisted controllers get no lease; neither kind gets a heavy role.
	Unlisted, Weak []NodeID
	// InMaintenance are those of Unlisted that an operator has taken out.
	InMaintenance []NodeID
	// Fenced is the ascending set of the controllers that have reported a clock which fences them, or that they get no lease.
	Fenced []NodeID
	// Maintenance is the state of this controller.
	Maintenance MaintenanceState
	// Coordinators are those of rounds 1 and 2 of Slot. The previous slot's roster chooses them.
	Coordinators []NodeID
	PeerProblems []PeerProblem
	Counters     Counters
	// Host and the ascending AbsentSites are zero in the engine's status. The driver sets them.
	Host        HostStatus
	AbsentSites []AbsentSite
	// UnnamedSiteCount is how many further sites had not answered when the output was applied. The driver sets it too.
	UnnamedSiteCount int
}
