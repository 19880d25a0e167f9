package model

import "time"

// Proposal is a setpoint and its proposer. The zero value is "no proposal",
// which decides a slot as refused.
type Proposal struct {
	Kilowatts uint32
	Proposer  NodeID
	Present   bool
}

// Exceeds orders proposals by setpoint, then by proposer.
func (p Proposal) Exceeds(other Proposal) bool {
	if p.Present != other.Present {
		return p.Present
	}
	if p.Kilowatts != other.Kilowatts {
		return p.Kilowatts > other.Kilowatts
	}
	return p.Proposer > other.Proposer
}

// RosterID names one roster.
type RosterID uint64

// Value is the subject of one consensus instance.
type Value struct {
	Proposal
	Roster RosterID
	Output OutputState
	Epoch  EpochState
}

// MaxOutputStateBytes bounds OutputState.Encoded, so that each message with a value fits a datagram.
const MaxOutputStateBytes = 1240

// OutputState is what a slot leaves behind: the load to shed, and the holds and
// orders behind it. The zero value is "this slot does not change the output".
type OutputState struct {
	Present   bool
	Kilowatts uint32
	// Encoded is the rest of the state, relative to the value's slot and proposal. Only package shedding interprets it.
	Encoded string
}

// Ballot orders the attempts to decide one slot. Zero is "none".
type Ballot uint64

// Vote is an acceptor's durable state for one slot. A later Vote for the slot replaces it.
type Vote struct {
	Slot     Slot
	Promised Ballot
	Accepted Ballot
	Value    Value
	// IsAdopted marks a copy of another acceptor's vote. Recovery prefers its value like that of a vote,
	// but never counts its holder as a voter.
	IsAdopted bool
	Evidence  VoteEvidence
}

// VoteEvidence lets recovery prove from a majority of stored votes that their setpoint is chosen. The zero value proves nothing.
type VoteEvidence struct {
	// EarlierBallots has bit b set if the vote replaces the acceptor's own vote for the same Proposal in round ballot b.
	// Bit 0 is UnlistedBallots.
	EarlierBallots uint64
	// WasIntact marks a vote in a recovery ballot whose acceptor had neither restarted nor lost data since the slot.
	WasIntact bool
	// ImpliedCount is how many slots after a round's vote its stride refuses, or 0 if the acceptor had promised one of them before the vote.
	ImpliedCount uint8
}

// UnlistedBallots in VoteEvidence.EarlierBallots means that the acceptor can have voted in further round ballots,
// because data formats before 6 stored only the last. No vote has ballot 0.
const UnlistedBallots = 1 << 0

// Decision is the outcome of a slot.
type Decision struct {
	Proposal
	// Round is the round in which the outcome was announced, or 0 for a slot
	// that background recovery closed.
	Round uint8
	// ImpliedCount is how many following slots the decision refuses. It is 0 at a controller that has only fetched the outcome.
	ImpliedCount uint8
	// HasOutput is false for a slot that is never applied, because recovery or a later slot superseded it.
	// Controllers can differ in HasOutput, Round and ImpliedCount, but never in the Proposal, nor in OutputKilowatts if both have it.
	HasOutput       bool
	OutputKilowatts uint32
}

// ConflictsWith reports whether two outcomes of one slot contradict each other.
func (d Decision) ConflictsWith(other Decision) bool {
	return d.Proposal != other.Proposal || d.HasOutput && other.HasOutput && d.OutputKilowatts != other.OutputKilowatts
}

// Counts is the cost of one slot. A datagram belongs to the slot in which it
// was sent, and Bytes includes HeaderOverheadBytes for each.
type Counts struct {
	Datagrams uint32
	Bytes     uint32
	Calls     uint32
	Rounds    uint8
	Hops      uint8
	// Complete is false if any controller is uncounted. Datagrams is 0 until a total has arrived.
	Complete bool
}

// CheckpointChange classifies a new checkpoint by what its loss would undo. A higher value is more important.
type CheckpointChange uint8

const (
	// ChangeNone belongs to a record without a checkpoint.
	ChangeNone CheckpointChange = iota
	// ChangeTransient is a fall, or a rise that the next setpoint can end.
	ChangeTransient
	// ChangeHold is a rise that outlasts its slot, because a hold or the restoration policy keeps it.
	ChangeHold
	// ChangeCommand is a command, a change of the epoch or of the membership, or the first checkpoint of a process.
	ChangeCommand
)

// SlotRecord is what one controller knows about a decided or refused slot.
// A later record for the slot replaces it; Decision never changes.
type SlotRecord struct {
	Slot Slot
	Decision
	// Levels completes the output if HasLevels. That is unset in a cluster without groups, and for a decision that
	// came from a peer's history.
	Levels    GroupLevels `json:",omitempty"`
	HasLevels bool        `json:",omitempty"`
	// CheckpointValue, unless it is nil, becomes the checkpoint of the history. No read returns it.
	CheckpointValue *Value
	// CheckpointChange says how CheckpointValue differs from the previous checkpoint.
	CheckpointChange CheckpointChange
	// KnownDepth counts only the marks that name the controllers that they count out; see GetMarkedDepth.
	KnownDepth uint8
	ActionMark ActionMark
	// Excluded lists, in ascending order, the controllers that this
	// controller's marks of the slot counted out. It is immutable.
	Excluded []NodeID
	// ExcludedLater is the part of Excluded that the first mark has included. Those controllers can have applied the slot.
	ExcludedLater []NodeID
	// AppliedAt is the Unix time at which the slot became the output, or 0.
	AppliedAt time.Duration
	// DecidedAt is the Unix time at which this controller learned the decision, or 0 if that is unknown.
	DecidedAt time.Duration
	// Counts is the exact total of all controllers but the Uncounted, which are ascending and immutable.
	Counts    Counts
	Uncounted []NodeID
}

// ActionMark is a mark of depth 1 that names no controller. It does not show that any given controller has answered.
type ActionMark struct {
	IsPresent bool
	// MissingCount is the number of members whose acknowledgements its issuer lacked, without those that are in
	// transition.
	MissingCount uint16
}

// GetMarkedDepth returns the depth to which any mark has made the slot known.
func (r *SlotRecord) GetMarkedDepth() uint8 {
	if r.ActionMark.IsPresent {
		return max(r.KnownDepth, 1)
	}
	return r.KnownDepth
}

// HasOnlyActionMark reports whether the slot is marked, but Excluded does not name the missing controllers yet.
func (r *SlotRecord) HasOnlyActionMark() bool { return r.ActionMark.IsPresent && r.KnownDepth == 0 }

// Checkpoint is a decided value that a controller stores, because its output alone lacks the order, the blocks and the epoch. The zero value is "none".
type Checkpoint struct {
	// Ballot is 0 unless a rewind has moved the checkpoint to Slot. It then keeps the order of the original slots, like that of a moved vote.
	Ballot Ballot
	Slot   Slot
	Value  Value
}

// History is the protocol's read access to stored decisions. It must include
// every SlotRecord that the engine has emitted in earlier calls.
type History interface {
	// GetDecision returns false if the slot is not stored or its record is corrupt.
	GetDecision(slot Slot) (Decision, bool)
	// GetRecord is GetDecision with the marks and counts.
	GetRecord(slot Slot) (SlotRecord, bool)
	// FindNewestMissing returns the highest slot in [low, high] for which
	// GetDecision returns false. The range has at most 4,096 slots.
	FindNewestMissing(low, high Slot) (Slot, bool)
	// FindNewestStored returns the highest slot in [low, high] for which GetDecision returns true.
	FindNewestStored(low, high Slot) (Slot, bool)
	// FindNewestWritten returns the highest slot in [low, high] that the history is known to have stored, even if that record is lost, or 0.
	FindNewestWritten(low, high Slot) Slot
	// GetCreationSlot returns the last slot whose decision the controller can have stored on an earlier disk. It is UnknownSlot before the first record.
	GetCreationSlot() Slot
	// TryRead runs read, which reads old slots, and returns false if the disk does not answer in time.
	// read can then still be running, so it may use only the History, and variables that the caller then ignores.
	TryRead(read func()) bool
	// GetCheckpoint returns the last SlotRecord.CheckpointValue and its slot.
	GetCheckpoint() Checkpoint
	// GetOldestSlot returns false if nothing is stored.
	GetOldestSlot() (Slot, bool)
	// GetPrunedEnd returns the slot below which decisions and votes may have been deleted under any retention, or 0.
	GetPrunedEnd() Slot
	// GetDeletedEnd returns the slot below which this history has itself deleted all decisions, or 0. It is at most GetPrunedEnd.
	GetDeletedEnd() Slot
}
