package roster

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxWeakCount keeps a full roster of the largest cluster inside one datagram.
const maxWeakCount = 400

func getWeakLimit(clusterSize int) int { return min(clusterSize/3, maxWeakCount) }

// NeedsWeakToggle reports whether the weak set disagrees with isWeak about id, and has room to change.
func (r *Roster) NeedsWeakToggle(id model.NodeID, isWeak bool, clusterSize int) bool {
	return r.Weak.Contains(id) != isWeak && (!isWeak || len(r.Weak) < getWeakLimit(clusterSize))
}

// Observation is what a certifier learned in one wave.
type Observation struct {
	// Missing controllers did not acknowledge.
	Missing Set
	// WasAsked is false for a missing controller that may only have been cut off by a dead relay.
	WasAsked func(model.NodeID) bool
	// IsSilentEarly reports whether a missing controller fell silent so early
	// that a tolerated pause ends before the next wave ends.
	IsSilentEarly func(model.NodeID) bool
	// WeakToggles asked to enter or leave the weak set.
	WeakToggles Set
	// Damped controllers flap, and stay unlisted although they acknowledged.
	Damped Set
}

// Draft returns the successor of base, or base itself if nothing changes.
func Draft(base *Roster, id model.RosterID, cluster *model.Cluster, observation Observation) *Roster {
	// A certifier that hears from less than half of the cluster is itself cut off.
	if 2*len(observation.Missing) >= cluster.GetSize() {
		return base
	}
	draft := &Roster{ID: id, Weak: base.Weak.Toggle(observation.WeakToggles)}
	for _, missing := range observation.Missing {
		switch {
		case !base.Lists(missing) || base.Suspect.Contains(missing) || observation.IsSilentEarly(missing):
			draft.Unlisted = append(draft.Unlisted, missing)
		case observation.WasAsked(missing):
			draft.Suspect = append(draft.Suspect, missing)
		}
	}
	damped := slices.DeleteFunc(slices.Clone(observation.Damped), base.Lists)
	if withDamped := draft.Unlisted.Union(damped); len(withDamped) <= cluster.MaxFaults {
		draft.Unlisted = withDamped
	}
	draft.Weak = draft.Weak[:min(len(draft.Weak), getWeakLimit(cluster.GetSize()))]
	if draft.HasSameSets(base) {
		return base
	}
	return draft
}
