package membership

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// UpdateCommittee sets the committee of next, an operator's valid successor of previous. If next names none, the
// declared acceptors of previous stay as far as they can, and a vacancy goes to a controller that runs, whatever its
// link. The substitutes are those of previous, as far as they still apply. absent lists the members that are known not
// to run.
func UpdateCommittee(previous, next *model.Cluster, absent ...model.NodeID) {
	if len(next.Committee) == 0 {
		declared := previous.GetDeclaredCommittee()
		next.Substitutions = nil
		next.Committee = selectCommittee(next, func(id model.NodeID) preference {
			isAcceptor, isAbsent := slices.Contains(declared, id), slices.Contains(absent, id)
			switch {
			case isAcceptor && !isAbsent:
				return preferenceRunningAcceptor
			case isAcceptor:
				return preferenceAbsentAcceptor
			case isAbsent:
				return preferenceAbsent
			case isSubstituteOfRemoved(previous, next, id):
				return preferenceSubstitute
			case slices.Contains(previous.Committee, id):
				// Its own acceptor would be left without a substitute.
				return preferenceAbsent
			case previous.IsMember(id):
				return preferenceRunning
			default:
				return preferenceAdded
			}
		})
		// Acceptors that are neighbors vote in the same slots.
		slices.Sort(next.Committee)
		InterleaveZones(next.Committee, next.Zones)
	}
	SetSubstitutions(next, previous.Substitutions)
	// Another order would be another committee.
	if HaveSameMembers(next.Committee, previous.Committee) {
		next.Committee = previous.Committee
	}
}

func isSubstituteOfRemoved(previous, next *model.Cluster, id model.NodeID) bool {
	return slices.ContainsFunc(previous.Substitutions, func(entry model.Substitution) bool {
		return entry.Substitute == id && !next.IsMember(entry.Acceptor)
	})
}

// HaveSameMembers reports whether two committees differ at most in their order.
func HaveSameMembers(first, second []model.NodeID) bool {
	return slices.Equal(slices.Sorted(slices.Values(first)), slices.Sorted(slices.Values(second)))
}
