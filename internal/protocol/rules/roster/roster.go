// Package roster defines the agreed view of the members: who is listed, and how
// slow each link is. It also holds the rule by which an acknowledgement round changes that view.
package roster

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Roster is immutable.
type Roster struct {
	ID model.RosterID
	// Digest identifies the schedule by which the author assigns roles. A controller
	// with another schedule takes no role whose safety rests on that assignment.
	Digest uint32
	// Unlisted controllers get no lease from the slot that decides this roster.
	Unlisted   Set
	Conditions Entries
	// Network is the slowdown of all links.
	Network Slowdown
	// Topology is the *overlay.Topology of the roster's epoch. It is local, and set once, when a decision names the roster.
	Topology any
}

// GetName returns the parts of the roster's ID.
func (r *Roster) GetName() Name { return ParseID(r.ID) }

// Lists reports whether id is a member.
func (r *Roster) Lists(id model.NodeID) bool { return !r.Unlisted.Contains(id) }

// IsPreferred reports whether id should get roles.
func (r *Roster) IsPreferred(id model.NodeID) bool {
	return r.Lists(id) && r.Conditions.Find(id) == Condition{}
}

// GetSlowdown returns the slowdown that the schedule assumes for id.
func (r *Roster) GetSlowdown(id model.NodeID) Slowdown {
	return r.Network.Max(r.Conditions.Find(id).Slowdown)
}

// ListWeak returns the listed or unlisted controllers that report a condition other than a planned absence.
func (r *Roster) ListWeak() (ids Set) {
	for _, entry := range r.Conditions {
		if entry.Defects &^= PlannedAbsences; entry.Condition != (Condition{}) {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

// UnlistForTransition unlists ids in a draft, and gives DefectInTransition to those that it listed.
func (r *Roster) UnlistForTransition(ids Set) {
	var entries Entries
	for _, id := range ids {
		if condition := r.Conditions.Find(id); r.Lists(id) {
			condition.Defects |= DefectInTransition
			entries = append(entries, Entry{id, condition})
		}
	}
	r.Unlisted, r.Conditions = r.Unlisted.Union(ids), r.Conditions.Override(entries)
}

// GetTransitions returns the part of the roster that an initial roster keeps.
func (r *Roster) GetTransitions() model.Transitions {
	return model.Transitions{
		Digest: r.Digest, IDs: r.ListAbsent(DefectInTransition), InMaintenance: r.ListAbsent(DefectMaintenance),
	}
}

// RestoreTransitions unlists the controllers of transitions, in a roster that has no conditions yet.
func (r *Roster) RestoreTransitions(transitions model.Transitions) {
	r.UnlistForTransition(transitions.IDs)
	var entries Entries
	for _, id := range transitions.InMaintenance {
		entries = append(entries, Entry{id, Condition{Defects: r.Conditions.Find(id).Defects | DefectMaintenance}})
	}
	r.Unlisted, r.Conditions = r.Unlisted.Union(transitions.InMaintenance), r.Conditions.Override(entries)
}

// endTransitions removes DefectInTransition from the controllers that a draft lists.
func (r *Roster) endTransitions() {
	var changes Entries
	for _, entry := range r.Conditions {
		if entry.Defects&DefectInTransition != 0 && r.Lists(entry.ID) {
			entry.Defects &^= DefectInTransition
			changes = append(changes, entry)
		}
	}
	r.Conditions = r.Conditions.Override(changes).normalize(r.Network)
}

// OmitInTransition returns ids without those that have DefectInTransition. Their absence does not count toward max_excluded.
func (r *Roster) OmitInTransition(ids Set) Set {
	return ids.Toggle(r.ListAbsent(DefectInTransition).Intersect(ids))
}

// HasSameContent reports whether the rosters differ at most in their IDs.
func (r *Roster) HasSameContent(other *Roster) bool {
	return r.Network == other.Network && slices.Equal(r.Unlisted, other.Unlisted) && slices.Equal(r.Conditions, other.Conditions)
}

// Delta is the difference between two rosters of one digest.
type Delta struct {
	UnlistedToggles Set
	// Changes holds the new conditions. A zero condition removes the entry.
	Changes Entries
	Network Slowdown
}

// GetDelta returns the delta that turns base into r.
func (r *Roster) GetDelta(base *Roster) Delta {
	delta := Delta{UnlistedToggles: base.Unlisted.Toggle(r.Unlisted), Network: r.Network}
	predicted := base.Conditions.normalize(r.Network)
	if slices.Equal(predicted, r.Conditions) {
		return delta
	}
	for _, entry := range predicted.Override(r.Conditions) {
		if condition := r.Conditions.Find(entry.ID); condition != predicted.Find(entry.ID) {
			delta.Changes = append(delta.Changes, Entry{entry.ID, condition})
		}
	}
	return delta
}

// ApplyDelta returns the roster, named id, that delta turns r into.
func (r *Roster) ApplyDelta(id model.RosterID, delta Delta) *Roster {
	return &Roster{
		ID: id, Digest: r.Digest, Unlisted: r.Unlisted.Toggle(delta.UnlistedToggles),
		Conditions: r.Conditions.Override(delta.Changes).normalize(delta.Network), Network: delta.Network,
	}
}

// CountMissing returns the number of controllers that are unlisted without a planned absence.
func (r *Roster) CountMissing() int { return len(r.Unlisted) - len(r.ListAbsent(PlannedAbsences)) }
