package membership

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxRecordsPerCarrier exceeds the number of records that GetReplicaGroups gives a carrier.
const maxRecordsPerCarrier = maxSitesPerCarrier * ReplicaGroupSize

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

// UpdateReplicaGroups returns the groups for next, the successor of a cluster that has groups. isListed reports whether a member of previous runs.
//
// GetReplicaGroups would move nearly every record if one site is added. So a replica stays while it is a carrier, has at most maxRecordsPerCarrier records and,
// if its zone or that of another member has changed, is alone in its zone. It also stays if no running controller is a better one, because no other can take over its copy.
// A vacancy goes to the controller with the fewest records, preferably a running one, then a carrier, then one with room, then one in a further zone.
func UpdateReplicaGroups(previous *model.Cluster, groups [][]model.NodeID, next *model.Cluster, isListed func(model.NodeID) bool) [][]model.NodeID {
	isCarrier := make([]bool, next.GetSize())
	for _, id := range listCarriers(next) {
		isCarrier[id] = true
	}
	updated, recordCounts := make([][]model.NodeID, next.GetSize()), make([]int, next.GetSize())
	groups = slices.Concat(groups, make([][]model.NodeID, max(0, next.GetSize()-len(groups))))
	members := next.ListMembers()
	for _, site := range members {
		updated[site] = []model.NodeID{site}
		for _, replica := range groups[site] {
			hasJoinedZone := func(id model.NodeID) bool {
				return next.Zones[id] == next.Zones[replica] && previous.Zones[id] != previous.Zones[replica]
			}
			if replica != site && isCarrier[replica] && recordCounts[replica] < maxRecordsPerCarrier && !slices.ContainsFunc(updated[site], hasJoinedZone) {
				updated[site] = append(updated[site], replica)
				recordCounts[replica]++
			}
		}
	}
	for _, site := range members {
		getPenalty := func(candidate model.NodeID) (penalty int) {
			for _, isUnsuitable := range [...]bool{
				slices.Contains(updated[site], candidate),
				!slices.Contains(groups[site], candidate) && (!previous.IsMember(candidate) || !isListed(candidate)),
				!isCarrier[candidate],
				recordCounts[candidate] >= maxRecordsPerCarrier,
				slices.ContainsFunc(updated[site], func(id model.NodeID) bool { return next.Zones[id] == next.Zones[candidate] }),
				!slices.Contains(groups[site], candidate),
			} {
				if penalty *= 2; isUnsuitable {
					penalty++
				}
			}
			return penalty*len(members) + recordCounts[candidate]
		}
		for len(updated[site]) < min(ReplicaGroupSize, len(members)) {
			replica := slices.MinFunc(members, func(a, b model.NodeID) int { return cmp.Compare(getPenalty(a), getPenalty(b)) })
			updated[site] = append(updated[site], replica)
			recordCounts[replica]++
		}
	}
	return updated
}

// GetReplicaLoad returns the highest share of its link's capacity that a replica of site needs to receive each of its records once in a slot.
func GetReplicaLoad(cluster *model.Cluster, groups [][]model.NodeID, site model.NodeID) (load float64) {
	for _, replica := range groups[site][1:] {
		recordCount := 0
		for _, group := range groups {
			if slices.Index(group, replica) > 0 {
				recordCount++
			}
		}
		load = max(load, float64(recordCount)/float64(max(1, cluster.GetLink(replica).GetCapacity())))
	}
	return load
}
