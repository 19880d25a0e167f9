package wire

import (
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

func (c *coder) codeDiskStatus(disk *model.DiskStatus, flags ...*bool) {
	// The index holds the rare flag, which would otherwise lengthen every reply.
	const stateCount = int(model.DiskCopied) + 1
	index := int(disk.State)
	if disk.NewerPeer.IsPresent() {
		index += stateCount
	}
	if c.codeIndexAndFlags(&index, append(flags, &disk.HasData)...); c.isDecoding {
		c.require(index < 2*stateCount)
		disk.State = model.DiskState(index % stateCount)
	}
	if index >= stateCount {
		codeUnsigned(c, &disk.NewerPeer.ID, model.MaxControllers-1)
		c.codeDataVersion(&disk.NewerPeer.DataVersion)
		codeUnsigned(c, &disk.NewerPeer.AgeSlots, model.MaxNewerPeerAgeSlots)
	}
}

// codeDataVersion codes a version other than "no data".
func (c *coder) codeDataVersion(version *model.DataVersion) {
	codeUnsigned(c, &version.Epoch, math.MaxUint32)
	c.codeSlot(&version.Slot)
	c.require(*version != model.DataVersion{})
}

func (c *coder) codeHolding(holding *consensus.Holding) {
	integrity := int(holding.Integrity)
	if c.codeIndexAndFlags(&integrity, &holding.IsCopy, &holding.IsFinal); c.isDecoding {
		c.require(integrity <= int(consensus.IntegrityLost))
		holding.Integrity = consensus.Integrity(integrity)
	}
}

// codePredecessor codes a predecessor, or none.
func (c *coder) codePredecessor(predecessor *consensus.Predecessor) {
	if c.codeSlot(&predecessor.Slot); predecessor.Slot == 0 {
		return
	}
	c.codeBallot(&predecessor.Ballot)
	c.codeValue(&predecessor.Value)
	c.require(predecessor.Value.Output.Present)
}

func (c *coder) codeAppliedOutput(applied *consensus.AppliedOutput) {
	if c.codeSlot(&applied.Slot); applied.Slot != 0 {
		codeUnsigned(c, &applied.Kilowatts, math.MaxUint32)
	}
}

// StateRequest asks any controller for the newest output state that it knows.
type StateRequest struct {
	// Token is returned in the reply. It is unique to one read.
	Token uint64
	// Floor is that of the sender, or 0. An acceptor's further votes in the slots up to it are late.
	Floor model.Slot
	// IsHandover marks the read of a new committee, whose term begins after Floor. The receiver stores a copy of WriteBack, unless that is none.
	IsHandover bool
	WriteBack  consensus.Predecessor
	// IsPoll asks only for the newest decided state up to Floor, and makes no vote late.
	IsPoll bool
}

func (m *StateRequest) code(c *coder) {
	codeUnsigned(c, &m.Token, math.MaxUint64)
	c.codeSlot(&m.Floor)
	if c.codeFlags(&m.IsHandover, &m.IsPoll); m.IsHandover {
		c.codePredecessor(&m.WriteBack)
		c.require(m.WriteBack.Slot <= m.Floor)
	}
}

// StateReply answers a StateRequest.
type StateReply struct {
	// Token is 0 if the sender's disk withholds the answer. Newest is then its newest decided state, and the reply counts for no quorum.
	Token  uint64
	Disk   model.DiskStatus
	Newest consensus.Predecessor
	// Origin is the sender's oldest stored decision, and NewestStored its newest one if that is after Newest. Each is 0 otherwise.
	Origin, NewestStored model.Slot
	Configuration        ConfigurationID
	// ConfirmedSlot is the newest slot in which Configuration is known to have been in force, or 0.
	ConfirmedSlot model.Slot
}

func (m *StateReply) code(c *coder) {
	codeUnsigned(c, &m.Token, math.MaxUint64)
	hasNewestStored := m.NewestStored != 0
	c.codeDiskStatus(&m.Disk, &hasNewestStored)
	c.codePredecessor(&m.Newest)
	c.codeAppliedOutput(&m.Newest.Applied)
	c.codeSlot(&m.Origin)
	if hasNewestStored {
		c.codeSlot(&m.NewestStored)
		c.require(m.NewestStored != 0)
	}
	c.codeUint32(&m.Configuration.Epoch)
	c.codeUint32(&m.Configuration.ShortHash)
	if m.Configuration.Epoch != 0 {
		c.codeSlot(&m.ConfirmedSlot)
	}
}

// Adopt asks an acceptor to store a vote from which a later slot's output is about to derive.
type Adopt struct{ Vote consensus.Predecessor }

func (m *Adopt) code(c *coder) { c.codePredecessor(&m.Vote) }

// Resume passes model.CommandResume to an acceptor.
type Resume struct {
	// Slot is the slot in which the operator gave the command.
	Slot model.Slot
}

func (m *Resume) code(c *coder) { c.codeSlot(&m.Slot) }

// Pruned answers a Fetch or a Recover that reaches below End, which is the sender's model.History.GetPrunedEnd.
type Pruned struct{ End model.Slot }

func (m *Pruned) code(c *coder) { c.codeSlot(&m.End) }
