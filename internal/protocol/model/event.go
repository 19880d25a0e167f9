package model

import "time"

// EventKind selects the fields of an Event.
type EventKind uint8

// Event kinds, with the fields that each sets besides At.
const (
	// EventProposed: this controller proposed Decision.Proposal for Slot.
	EventProposed EventKind = iota + 1
	// EventDecided: Slot has Decision, learned after Hops datagrams (0 if it
	// came from a peer's history). Decision.Present is false for a refusal.
	// Excluded is whom the slot's roster does not list, or empty if that roster is not known yet.
	EventDecided
	// EventKnown: Slot is marked to Depth, counting out Excluded. Each depth has its own event, also after EventActionMark.
	EventKnown
	// EventApplied: the output became Decision.OutputKilowatts, from Slot, whose Window selects the feeders.
	EventApplied
	// EventOutputCurrent: the output, that of the applied Slot, is current from At to Until. This replaces
	// the earlier claim, so Until = At revokes it. The output is valid while it is current and the controller is live.
	EventOutputCurrent
	// EventLive: the controller became live.
	EventLive
	// EventLease: the controller is live from At to Until, unless EventFenced comes first.
	EventLease
	// EventFenced: the controller is fenced, for Reason.
	EventFenced
	// EventCounts: the Counts of Slot arrived or improved. They cover all controllers but the Excluded.
	EventCounts
	// EventPeerProblem: Peer has the problem Reason. It is rate-limited per peer.
	EventPeerProblem
	// EventOutputChanged: from At on, a read returns another value or other flags, which Output holds.
	EventOutputChanged
	// EventConflict: Peer stated Decision for Slot, which contradicts the decision that this controller holds.
	EventConflict
	// EventCommandDone: the decision of Slot reflects the command CommandID.
	EventCommandDone
	// EventCommandFailed: the command CommandID was not applied and never will be, for CommandError.
	// A command whose outcome the controller cannot establish gets neither event.
	EventCommandFailed
	// EventConfigurationChanged: Configuration has become ConfigurationStatus.Current. The datagrams of the same call already need its addresses.
	EventConfigurationChanged
	// EventConfigurationStored: the controller has received Configuration, which is pending, or else that of an earlier epoch.
	EventConfigurationStored
	// EventWritesConfirmed: the proposals and withdrawals of this process up to the write CommandID are confirmed.
	EventWritesConfirmed
	// EventProposalUndeliverable: during Slot, this controller was in service, but could not deliver Request.
	EventProposalUndeliverable
	// EventCommandApplied: the timely decision of Slot names Command. Every controller that learns such a decision
	// reports it, so one command can have several events.
	EventCommandApplied
	// EventFeederCommand: the command of a feeder of this site has changed, as Feeder states. Slot is the applied slot.
	EventFeederCommand
	// EventFeederPage: FeederPage has arrived.
	EventFeederPage
	// EventActionMark: an action certificate has marked Slot to depth 1. It names no controller, and lacks MissingCount
	// acknowledgements. Slot is applied from DueAt. The event is omitted after EventKnown, and at most one is emitted.
	EventActionMark
)

// Event reports a change of the controller's state. At and Until are monotonic times.
type Event struct {
	Kind  EventKind
	Depth uint8
	Hops  uint8
	Peer  NodeID
	// MissingCount is ActionMark.MissingCount.
	MissingCount uint16
	// Epoch is that whose members Excluded refers to: of the value for EventDecided, where it is 0 for a decision from a history,
	// of the certificate's anchor for EventKnown, and of Slot for EventActionMark and EventApplied.
	Epoch uint32
	At    time.Duration
	Until time.Duration
	// DueAt is the Unix time at which Slot is due, for EventApplied, and for EventDecided unless that comes from a history.
	DueAt    time.Duration
	Slot     Slot
	Decision Decision
	// Levels completes the output of Decision, for EventApplied, and for EventDecided unless that comes from a history.
	Levels GroupLevels
	Counts Counts
	// Excluded is ascending and immutable. Events share it.
	Excluded  []NodeID
	Reason    string
	Output    Actuation
	CommandID uint64
	// CommandError wraps ErrCommandExpired, ErrCommandSuperseded or ErrRefused.
	CommandError  error
	Configuration *Configuration
	Request       *ProposalRequest
	Command       *AppliedCommand
	Feeder        FeederChange
	Window        FeederWindow
	FeederPage    *FeederPage
}

// AppliedCommand is an operator's command as the decided state records it. Source includes the user's name.
type AppliedCommand struct {
	Command
	// Origin is the controller that received the command.
	Origin NodeID
	// AppliedSlot is the slot whose decision first reflects the command.
	AppliedSlot Slot
}
