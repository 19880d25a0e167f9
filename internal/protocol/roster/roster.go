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

// Delta is the difference between two rosters. It predicts that the base's
// suspects become unlisted, so that a mass failure is spelled out only once.
type Delta struct{ UnlistedToggles, Suspect, WeakToggles Set }

// GetDelta returns the delta that turns base into r.
func (r *Roster) GetDelta(base *Roster) Delta {
	return Delta{UnlistedToggles: base.Unlisted.Toggle(base.Suspect).Toggle(r.Unlisted), Suspect: r.Suspect, WeakToggles: base.Weak.Toggle(r.Weak)}
}

// ApplyDelta returns the roster, named id, that delta turns r into.
func (r *Roster) ApplyDelta(id model.RosterID, delta Delta) *Roster {
	return &Roster{ID: id, Unlisted: r.Unlisted.Toggle(r.Suspect).Toggle(delta.UnlistedToggles), Suspect: delta.Suspect, Weak: r.Weak.Toggle(delta.WeakToggles)}
}
