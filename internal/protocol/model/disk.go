package model

import "cmp"

// DiskState says how far an acceptor's stored votes can be trusted.
type DiskState uint8

// Disk states. The values are part of the wire format.
const (
	// DiskUnconfirmed has a vote log, which can be an old copy.
	DiskUnconfirmed DiskState = iota
	// DiskCurrent belongs to an acceptor that knows an output state from after all votes of its earlier processes.
	DiskCurrent
	// DiskUnused has no vote log, and its controller has the first-start token that `gridpact init` wrote.
	DiskUnused
	// DiskEmpty has no vote log, and nothing shows whether its controller has voted before.
	DiskEmpty
	// DiskLost has a corrupt vote log, or has none although its controller has used its first-start token.
	DiskLost
	// DiskCopied has a vote log in a copied data directory, which can be a restored backup.
	DiskCopied
)

// HasVoteLog is false for a disk whose acceptor counts for no quorum until it has caught up.
func (s DiskState) HasVoteLog() bool { return s <= DiskCurrent }

// DiskStatus is what a controller states about its disk.
type DiskStatus struct {
	State DiskState
	// HasData is set if the controller knows of any decision, output or vote for an output state.
	HasData bool
	// NewerPeer is zero unless nothing is decided, and a peer has announced data that the controller cannot read.
	NewerPeer NewerPeer
}

// DataVersion states how new a controller's data is. The zero value is "no data".
type DataVersion struct {
	// Epoch is the newest that the controller knows to be committed. Slot is that of its newest state or decision.
	Epoch uint32
	Slot  Slot
}

// Compare orders versions by epoch, and then by slot.
func (v DataVersion) Compare(other DataVersion) int {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.Slot, other.Slot))
}

// MaxNewerPeerAgeSlots is the limit at which NewerPeer.AgeSlots stays.
const MaxNewerPeerAgeSlots = 1000

// NewerPeer is the announcement of controller ID. It need not have been authentic.
type NewerPeer struct {
	ID NodeID
	DataVersion
	AgeSlots int
}

// IsPresent is false for the zero value.
func (p NewerPeer) IsPresent() bool { return p.DataVersion != DataVersion{} }
