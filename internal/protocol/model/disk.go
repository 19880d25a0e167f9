package model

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
}
