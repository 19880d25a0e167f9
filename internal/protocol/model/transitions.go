package model

// Transitions is the part of a roster that a controller stores, because no acknowledgement round can find it again. It is immutable.
type Transitions struct {
	// Digest is that of the roster.
	Digest uint32
	// IDs lists, in ascending order, the controllers that were added and never listed, or are about to be removed.
	IDs []NodeID
	// InMaintenance lists, in ascending order, the controllers in maintenance, which can be switched off.
	InMaintenance []NodeID
	// LastValidSlot is 0 if only the hash in a roster ID shows when the lists are current. Otherwise they also are up to that slot.
	LastValidSlot Slot
}
