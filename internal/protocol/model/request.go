package model

import "errors"

// Interface is the protocol through which a client reaches a controller.
type Interface uint8

// Interfaces. The values are part of the wire and disk formats.
const (
	InterfaceHTTP Interface = iota
	InterfaceModbus
	InterfaceIEC104
	InterfaceLab
)

func (i Interface) String() string { return [...]string{"http", "modbus", "iec104", "lab"}[i] }

// Source identifies a client of one controller. Each source has at most one proposal.
type Source struct {
	Interface Interface
	// Name is the token's name for HTTP, and the master's IP address for Modbus and IEC 104.
	Name string
}

// ProposalRequest replaces the proposal of Source from the next cut-off.
type ProposalRequest struct {
	Source    Source
	Kilowatts uint32
	// SlotCount is the number of slots for which the proposal stands.
	SlotCount int64
	// HoldsUntilLowered makes a hold outlast SlotCount, until Source proposes less or an operator releases it.
	HoldsUntilLowered bool
}

// CommandKind selects an operator's command.
type CommandKind uint8

// Command kinds, with the fields that each uses.
const (
	// CommandRelease ends every hold, standing proposal and order, on all controllers.
	CommandRelease CommandKind = iota + 1
	// CommandOrder sets the output to Kilowatts for SlotCount slots, or until a release if SlotCount is 0.
	// It replaces the previous order. A higher setpoint or hold still raises the output.
	CommandOrder
	// CommandBlock ignores the proposals of Target and ends its holds, until CommandUnblock.
	CommandBlock
	CommandUnblock
)

// Command is an operator's command. The controller repeats it until a decision reflects it.
type Command struct {
	Kind      CommandKind
	Source    Source
	Target    NodeID
	Kilowatts uint32
	SlotCount int64
}

// Errors that a refused proposal or command wraps.
var (
	// ErrUndeliverable means that the controller cannot get a request to the coordinators now.
	ErrUndeliverable = errors.New("this controller cannot deliver the request")
	// ErrRefused means that the policy or a limit forbids the request.
	ErrRefused = errors.New("request refused")
)

// Hold is a floor on the output that a decided proposal has left.
type Hold struct {
	Kilowatts uint32
	Owner     NodeID
	Interface Interface
	// HasOwner is false for a hold that was merged from several.
	HasOwner bool
	// LastSlot is 0 for a hold that lasts until it is lowered or released.
	LastSlot Slot
}

// SheddingStatus is an OutputState in readable form.
type SheddingStatus struct {
	// Setpoint is the proposal that was decided in the same slot.
	Setpoint Proposal
	Holds    []Hold
	Blocked  []NodeID
	// Order is an operator's order, if HasOrder. Its Owner is the controller that took the command.
	Order    Hold
	HasOrder bool
	// IsRestoring is set while the restoration policy keeps the output above the setpoint and the holds.
	IsRestoring bool
}
