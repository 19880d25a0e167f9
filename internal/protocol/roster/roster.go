// Package roster defines the agreed member list, and how an acknowledgement
// wave changes it.
package roster

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// InitialID names the roster that lists every controller.
	InitialID model.RosterID = 0
	// UnknownID marks a decision that was read from a history, which stores no rosters.
	UnknownID model.RosterID = 1
	// AuthorBits is the number of low bits of an ID that hold the author's index.
	AuthorBits = 2
)

// GetID returns the ID of the roster that a certifier drafts in the wave of
// anchor. The decision of anchor fixes the certifiers, and each drafts once, so
// an ID never names two rosters.
func GetID(anchor model.Slot, certifierIndex int) model.RosterID {
	return model.RosterID(anchor)<<AuthorBits | model.RosterID(certifierIndex)
}

// Roster is immutable. The zero value is the initial roster.
type Roster struct {
	ID model.RosterID
	// Unlisted controllers get no lease from the slot that decides this roster.
	Unlisted Set
	// Suspect controllers missed the last wave, but may have been silent only briefly.
	Suspect Set
	// Weak controllers report a slow or lossy link, a bad disk or a bad clock.
	Weak Set
}

// Lists reports whether id is a member.
func (r *Roster) Lists(id model.NodeID) bool { return !r.Unlisted.Contains(id) }

// IsPreferred reports whether id should get heavy roles.
func (r *Roster) IsPreferred(id model.NodeID) bool {
	return r.Lists(id) && !r.Suspect.Contains(id) && !r.Weak.Contains(id)
}

// HasSameSets reports whether the rosters differ at most in their IDs.
func (r *Roster) HasSameSets(other *Roster) bool {
	return slices.Equal(r.Unlisted, other.Unlisted) && slices.Equal(r.Suspect, other.Suspect) && slices.Equal(r.Weak, other.Weak)
}

// Toggle returns the set-wise symmetric difference, with the ID of other. It
// both computes a delta (new.Toggle(base)) and applies one (base.Toggle(delta)).
func (r *Roster) Toggle(other *Roster) *Roster {
	return &Roster{ID: other.ID, Unlisted: r.Unlisted.Toggle(other.Unlisted), Suspect: r.Suspect.Toggle(other.Suspect), Weak: r.Weak.Toggle(other.Weak)}
}
