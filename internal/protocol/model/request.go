package model

import (
	"errors"
	"time"
)

// Interface is the protocol through which a client reaches a controller.
type Interface uint8

// Interfaces. The values are part of the wire and disk formats.
const (
	InterfaceHTTP Interface = iota
	InterfaceModbus
	InterfaceIEC104
	InterfaceLab
	InterfaceDNP3
	// InterfaceUnknown is that of a Hold of which only the site's bound is known. It is never encoded, so a new
	// interface goes before it.
	InterfaceUnknown
)

func (i Interface) String() string {
	return [...]string{"http", "modbus", "iec104", "lab", "dnp3", "unknown"}[i]
}

// Source identifies a client of one controller. Clients with the same GetDeclaredName share one proposal.
type Source struct {
	Interface Interface
	// Name is the token's name for HTTP, and otherwise the master's IP address or common name.
	Name string
	// DeclaredName is one of Cluster.GetSourceNames. If it is empty, the name of Interface applies.
	DeclaredName string
	// IsAmbiguous is set if the node's settings admit other clients under this name. One of them can own a
	// hold from before the last start, so a write of this client does not end an inherited hold.
	IsAmbiguous bool
}

// ProposalRequest replaces the proposal of Source from the next cut-off.
type ProposalRequest struct {
	Source    Source
	Kilowatts uint32
	// SlotCount is the number of slots for which the proposal stands.
	SlotCount int64
	// HoldsUntilLowered makes a hold outlast SlotCount, until Source proposes less or an operator releases it.
	HoldsUntilLowered bool
	// Delay is by how much the request's arrival at the host can precede its acceptance. A release in that time ends it.
	Delay time.Duration
}

// IsOneSlot reports whether the request is a proposal that creates no hold.
func (r *ProposalRequest) IsOneSlot() bool { return r.SlotCount == 1 && !r.HoldsUntilLowered }

// CommandKind selects an operator's command.
type CommandKind uint8

// Command kinds, with the fields that each uses.
const (
	// CommandRelease ends every hold, standing proposal and grid-wide order, on all controllers.
	CommandRelease CommandKind = iota + 1
	// CommandOrder sets the output to Kilowatts for SlotCount slots, or until a release if SlotCount is 0.
	// It replaces the previous order. A higher setpoint or hold still raises the output.
	CommandOrder
	// CommandBlock ignores the proposals of Target and ends its holds, until CommandUnblock.
	CommandBlock
	CommandUnblock
	// CommandResume ends the wait for acceptors with current disks. The cluster continues from the newest output state that it can reach.
	CommandResume
	// CommandReleaseAbsent ends only the holds of absent sites, and those that restarted sites have inherited.
	CommandReleaseAbsent
	// CommandTest takes the path of an order of Kilowatts to every site, and has no effect on the output or on other commands.
	CommandTest
	// CommandGroupOrder adds an order of Group.Amount to each of Group.Groups. It must not be below their levels.
	CommandGroupOrder
	// CommandGroupRaise is for equipment at Group.RaiseSites: the level is at least Group.Amount until a release.
	CommandGroupRaise
	// CommandGroupRelease lowers each of Group.Groups to at most Group.Amount. CommandRelease leaves the groups.
	CommandGroupRelease
)

// IsForGroups reports whether the command uses Command.Group. It is then ordered only against those of its groups.
func (k CommandKind) IsForGroups() bool { return CommandGroupOrder <= k && k <= CommandGroupRelease }

// CommandLifetimeSlots is the number of slots, from Command.Slot on, in which a command can be applied: 4 s.
const CommandLifetimeSlots = 16

// Command is an operator's command. The controller repeats it until a decision reflects it, or it fails.
type Command struct {
	Kind      CommandKind
	Source    Source
	Target    NodeID
	Kilowatts uint32
	SlotCount int64
	// Slot orders the commands of all controllers. It is a slot that the client has read from a controller,
	// or else the slot in which the request reached the host. 0 means the slot in which the engine gets the command.
	Slot Slot
	// SentAfterSlot is 0, or the earliest slot in which the client can have sent a command whose Slot is only that of its arrival.
	// The command fails if another one has that slot or a later one. Unlike Slot, it can be older than a command's lifetime.
	SentAfterSlot Slot         `json:",omitempty"`
	Group         GroupRequest `json:",omitzero"`
}

// Errors that a refused proposal or a failed command wraps. Such a command was not applied, and never will be.
var (
	// ErrUndeliverable means that the controller cannot get a request to the coordinators now.
	ErrUndeliverable = errors.New("this controller cannot deliver the request")
	// ErrRefused means that the policy or a limit forbids the request.
	ErrRefused = errors.New("request refused")
	// ErrCommandExpired means that CommandLifetimeSlots have passed since Command.Slot.
	ErrCommandExpired = errors.New("the command has expired")
	// ErrCommandSuperseded means that another command has the same Command.Slot, or a later one and was applied first.
	ErrCommandSuperseded = errors.New("another command has superseded this one")
	// ErrCommandRepeated accompanies one of the others if an equal command has the same Command.Slot. That can be a copy of this one.
	ErrCommandRepeated = errors.New("an equal command with this slot is applied or pending, so this can be a resent copy of it")
)

// Hold is a standing request or an order that keeps the output up.
type Hold struct {
	Kilowatts uint32
	Owner     NodeID
	Interface Interface
	// HasOwner is false if the controller cannot attribute the hold to a site.
	HasOwner bool
	// IsOwnerAbsent is set if Owner is down or cut off, so that its source cannot end the hold.
	IsOwnerAbsent bool
	// LastSlot is 0 for a hold that lasts until it is lowered or released.
	LastSlot Slot
}

// SiteBound is the decided upper bound on the holds of a site that cannot state them.
type SiteBound struct {
	Site      NodeID
	Kilowatts uint32
	// LastSlot is 0 for a bound that does not expire.
	LastSlot Slot
	// IsAbsent is set if the site is down or cut off. IsInherited is set if it has restarted, and one of its sources
	// has not written since. Neither is set if too many sites inherit for a census to list them all.
	IsAbsent, IsInherited bool
}

// SheddingStatus names what keeps the output of the applied slot up.
type SheddingStatus struct {
	// IsUnknown is set from the start until a slot is applied. All other fields are zero then.
	IsUnknown bool
	// Setpoint is the proposal that was decided in the same slot.
	Setpoint Proposal
	// Holds has the requests that confirm the floor, highest first, or one Hold without an owner if AreOwnersUnknown or IsFallPending.
	Holds []Hold
	// AreOwnersUnknown is set until a census has told this controller whose requests keep the floor.
	AreOwnersUnknown bool
	// IsFallPending is set if no known requests keep the floor, which waits for a complete census.
	IsFallPending bool
	// RetainedKilowatts is what a refused slot keeps of the last setpoint, or of the output before a change of the configuration.
	RetainedKilowatts uint32
	Blocked           []NodeID
	// Order is an operator's order, if HasOrder. Its Owner is the controller that took the command.
	Order    Hold
	HasOrder bool
	// IsRestoring is set while the restoration policy keeps the output above the setpoint and the holds.
	IsRestoring bool
	// Bounds lists, in ascending order, the absent and inheriting sites whose bounds keep load shed.
	Bounds []SiteBound
	// IsReleasePending is set while a CommandReleaseAbsent waits for its census.
	IsReleasePending bool
	// NeedsCommand is set while only a release or an order lets the output fall.
	NeedsCommand bool
}
