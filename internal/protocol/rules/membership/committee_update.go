package membership

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// UpdateCommittee returns the committee of next, a valid successor of previous. If next names none, the acceptors of
// previous stay as far as they can, and a vacancy goes to a controller that runs, whatever its link.
// absent lists the members that are known not to run.
func UpdateCommittee(previous, next *model.Cluster, absent ...model.NodeID) []model.NodeID {
	committee := next.Committee
	if len(committee) == 0 {
		committee = selectCommittee(next, func(id model.NodeID) preference {
			isAcceptor, isAbsent := slices.Contains(previous.Committee, id), slices.Contains(absent, id)
			switch {
			case isAcceptor && !isAbsent:
				return preferenceRunningAcceptor
			case isAcceptor:
				return preferenceAbsentAcceptor
			case isAbsent:
				return preferenceAbsent
			case previous.IsMember(id):
				return preferenceRunning
			default:
				return preferenceAdded
			}
		})
		// Acceptors that are neighbors vote in the same slots.
		slices.Sort(committee)
		InterleaveZones(committee, next.Zones)
	}
	// Another order would be another committee.
	if slices.Equal(slices.Sorted(slices.Values(committee)), slices.Sorted(slices.Values(previous.Committee))) {
		return previous.Committee
	}
	return committee
}
