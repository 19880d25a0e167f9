package model

// TermID names a term: the consecutive epochs that have the same committee and the same max_faults.
// It is the term's first epoch minus 1, so a cluster whose committee has never changed is in term 0.
type TermID uint32

// Successor is the configuration that begins the next term.
type Successor struct {
	Epoch uint32
	Hash  ConfigurationHash
	// StartSlot is the first slot of the epoch. It is the last slot that the previous committee decides.
	StartSlot Slot
}

// Seal is an acceptor's durable state in the choice of the successor of Term. The zero value is "not sealed".
type Seal struct {
	Term               TermID
	Promised, Accepted Ballot
	// Successor is the value of Accepted. If that is 0, it is a candidate without a StartSlot.
	Successor Successor
}

// IsPresent reports whether the acceptor is sealed.
func (s Seal) IsPresent() bool { return s.Successor.Hash != 0 }

// BeginsTerm reports whether the configuration changes the committee or max_faults.
func (c *Configuration) BeginsTerm() bool { return c.Term != 0 && uint32(c.Term) == c.Epoch-1 }

// GetTermFirstSlot returns the first slot that the committee of a committed configuration decides, or 0 in the first term.
func (c *Configuration) GetTermFirstSlot() Slot {
	if c.BeginsTerm() {
		return c.StartSlot + 1
	}
	return c.TermFirstSlot
}

// IsPending reports whether the stage belongs to a change that is not in force yet.
func (s EpochStage) IsPending() bool { return s != StageStable && s != StageStarting }
