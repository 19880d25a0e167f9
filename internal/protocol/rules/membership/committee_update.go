package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// UpdateCommittee returns the committee of next, a valid successor of previous. If next names none, the acceptors of previous stay as far as they can.
// A vacancy goes to a controller on a good link, preferably one that already runs, in the zone with the fewest acceptors.
// absent lists the members that are known not to run.
func UpdateCommittee(previous, next *model.Cluster, absent ...model.NodeID) []model.NodeID {
	committee := next.Committee
	if len(committee) == 0 {
		committee = selectAcceptors(previous, next, absent)
	}
	// Another order would be another committee.
	if slices.Equal(slices.Sorted(slices.Values(committee)), slices.Sorted(slices.Values(previous.Committee))) {
		return previous.Committee
	}
	return committee
}

func selectAcceptors(previous, next *model.Cluster, absent []model.NodeID) (committee []model.NodeID) {
	const staying, running, down, added = 0, 1, 2, 3
	candidates, acceptorCounts := next.ListMembers(), map[int]int{}
	ranks, costs := make([]int, next.GetSize()), make([]time.Duration, next.GetSize())
	for _, id := range candidates {
		switch costs[id] = max(getVoteTime(next.GetLink(id)), getVoteTime(model.GetReferenceLink())); {
		case slices.Contains(previous.Committee, id) && costs[id] != model.Never:
			ranks[id], costs[id] = staying, 0
		case slices.Contains(absent, id):
			ranks[id] = down
		case previous.IsMember(id):
			ranks[id] = running
		default:
			ranks[id] = added
		}
	}
	for range model.GetCommitteeSize(len(candidates), next.MaxFaults) {
		best := slices.MinFunc(candidates, func(a, b model.NodeID) int {
			return cmp.Or(cmp.Compare(costs[a], costs[b]), cmp.Compare(ranks[a], ranks[b]), cmp.Compare(acceptorCounts[next.Zones[a]], acceptorCounts[next.Zones[b]]))
		})
		committee, candidates = append(committee, best), slices.DeleteFunc(candidates, func(id model.NodeID) bool { return id == best })
		acceptorCounts[next.Zones[best]]++
	}
	return committee
}
