package membership

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ValidateReplicaGroups returns an error unless each member of cluster has a group of distinct members that begins with itself, and no other ID has one.
func ValidateReplicaGroups(cluster *model.Cluster, groups [][]model.NodeID) error {
	if len(groups) != cluster.GetSize() {
		return fmt.Errorf("%d replica groups, expected %d", len(groups), cluster.GetSize())
	}
	for index, group := range groups {
		site, isValid := model.NodeID(index), len(group) == 0
		if cluster.IsMember(site) {
			isValid = len(group) > 1 && len(group) <= ReplicaGroupSize && group[0] == site
		}
		for rank, id := range group {
			isValid = isValid && cluster.IsMember(id) && slices.Index(group, id) == rank
		}
		if !isValid {
			return fmt.Errorf("replica group of controller %d is %v, expected 2 to %d distinct members from the controller on, or none if it is removed", site, group, ReplicaGroupSize)
		}
	}
	return nil
}

// UpdateReplicaGroups returns the groups for next, the successor of a cluster that has groups.
//
// GetReplicaGroups would move nearly every record if one site is added. So a replica stays while it is a carrier and, if its zone or that
// of another member has changed, alone in its zone. A vacancy goes to the carrier with the fewest records, preferably one that already runs, in a further zone.
func UpdateReplicaGroups(previous *model.Cluster, groups [][]model.NodeID, next *model.Cluster) [][]model.NodeID {
	carriers := listCarriers(next)
	updated, recordCounts := make([][]model.NodeID, next.GetSize()), make([]int, next.GetSize())
	members := next.ListMembers()
	for _, site := range members {
		updated[site] = []model.NodeID{site}
		for rank := 1; int(site) < len(groups) && rank < len(groups[site]); rank++ {
			replica := groups[site][rank]
			hasJoinedZone := func(id model.NodeID) bool {
				return next.Zones[id] == next.Zones[replica] && previous.Zones[id] != previous.Zones[replica]
			}
			if _, isCarrier := slices.BinarySearch(carriers, replica); isCarrier && !slices.ContainsFunc(updated[site], hasJoinedZone) {
				updated[site] = append(updated[site], replica)
				recordCounts[replica]++
			}
		}
	}
	for _, site := range members {
		getPenalty := func(candidate model.NodeID) (penalty int) {
			if slices.ContainsFunc(updated[site], func(id model.NodeID) bool { return next.Zones[id] == next.Zones[candidate] }) {
				penalty++
			}
			if !previous.IsMember(candidate) {
				penalty += 2
			}
			return penalty
		}
		for len(updated[site]) < min(ReplicaGroupSize, len(carriers)) {
			candidates := slices.DeleteFunc(slices.Clone(carriers), func(id model.NodeID) bool { return slices.Contains(updated[site], id) })
			replica := slices.MinFunc(candidates, func(a, b model.NodeID) int {
				return cmp.Or(cmp.Compare(getPenalty(a), getPenalty(b)), cmp.Compare(recordCounts[a], recordCounts[b]))
			})
			updated[site] = append(updated[site], replica)
			recordCounts[replica]++
		}
		if int(site) < len(groups) {
			restoreRanks(updated[site], groups[site])
		}
	}
	return updated
}

// restoreRanks gives the members that remain their indexes in previous, by which the output state names stale replicas.
func restoreRanks(group, previous []model.NodeID) {
	for rank, id := range previous[:min(len(previous), len(group))] {
		if index := slices.Index(group, id); index >= 0 {
			group[rank], group[index] = id, group[rank]
		}
	}
}
