package model

import "math"

// UnknownSlot is above every slot. It stands for an upper bound that is not known yet.
const UnknownSlot Slot = math.MaxInt64

// RecoveryPromise is an acceptor's promise of Ballot for all slots up to Through.
type RecoveryPromise struct {
	Ballot  Ballot
	Through Slot
}

// RecoveryState is the part of a vote log that applies to ranges of slots. A later one replaces it.
type RecoveryState struct {
	Promise RecoveryPromise
	// LostThrough is the last slot whose vote can have been lost with an empty, corrupt or copied disk, or 0.
	// It is UnknownSlot until the acceptor has a floor.
	LostThrough Slot
}
