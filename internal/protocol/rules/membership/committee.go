// Package membership chooses the committee, and checks that the links can carry it.
package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// spreadAllowance is how much longer than the reference link's, or than that of the links that could hold the whole
// committee, a link's vote time may be for the sake of an even spread. See journal/committee-survival.md.
const spreadAllowance = 10 * time.Millisecond

// ReferenceVoteTime is GetVoteTime on the reference link.
var ReferenceVoteTime = getLinkVoteTime(model.GetReferenceLink())

// GetVoteTime returns the part of an acceptor's round trip that the link of id causes, or model.Never if id cannot be
// an acceptor.
func GetVoteTime(cluster *model.Cluster, id model.NodeID) time.Duration {
	if link := cluster.GetLink(id); canCarryAcceptor(link) {
		return getLinkVoteTime(link)
	}
	return model.Never
}

// getLinkVoteTime includes timeconst.MeteredPenalty.
func getLinkVoteTime(link model.Link) time.Duration {
	if link.IsMetered {
		link.Delay += timeconst.MeteredPenalty
	}
	return 2*(link.Delay+link.Jitter) + 4*link.GetSerializationTime(model.TypicalPayloadBytes)
}

// getZoneLimit returns the most acceptors that one zone should hold. The loss of that many leaves a majority.
func getZoneLimit(cluster *model.Cluster) int {
	return max(cluster.MaxFaults, (model.GetCommitteeSize(cluster.CountMembers(), cluster.MaxFaults)+2)/3)
}

// getFastVoteTime returns the vote time up to which all links count as equally fast.
func getFastVoteTime(cluster *model.Cluster) time.Duration {
	var voteTimes []time.Duration
	for _, id := range cluster.ListMembers() {
		if voteTime := GetVoteTime(cluster, id); voteTime != model.Never {
			voteTimes = append(voteTimes, voteTime)
		}
	}
	slices.Sort(voteTimes)
	fastest := voteTimes[:min(len(voteTimes), model.GetCommitteeSize(cluster.CountMembers(), cluster.MaxFaults))]
	return slices.Max(append(fastest, ReferenceVoteTime)) + spreadAllowance
}

// preference orders the candidates for a seat. It takes precedence over their links and zones.
type preference int

const (
	preferenceRunningAcceptor preference = iota
	preferenceAbsentAcceptor
	preferenceSubstitute
	preferenceRunning
	preferenceAbsent
	preferenceAdded
	preferenceIneligible
)

// candidate is a controller that can take a seat.
type candidate struct {
	id         model.NodeID
	preference preference
	voteTime   time.Duration
	// zoneRank is the number of acceptors that its zone has before this candidate takes a seat.
	zoneRank int
}

// rankCandidates returns ids in the order in which they should join the acceptors in seated. Within one preference,
// fast links come first, and are spread evenly over the zones. Slower links precede only the candidates that would
// take their zone beyond getZoneLimit.
func rankCandidates(
	cluster *model.Cluster, seated, ids []model.NodeID, getPreference func(model.NodeID) preference,
) []candidate {
	candidates := make([]candidate, len(ids))
	for index, id := range ids {
		candidates[index] = candidate{id: id, preference: getPreference(id), voteTime: GetVoteTime(cluster, id)}
		if candidates[index].voteTime == model.Never {
			candidates[index].preference = preferenceIneligible
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.preference, b.preference), cmp.Compare(a.voteTime, b.voteTime))
	})
	acceptorCounts := CountByZone(cluster, seated)
	for index := range candidates {
		zone := cluster.Zones[candidates[index].id]
		candidates[index].zoneRank = acceptorCounts[zone]
		acceptorCounts[zone]++
	}
	zoneLimit, fastVoteTime := getZoneLimit(cluster), getFastVoteTime(cluster)
	getCost := func(c candidate) time.Duration {
		if c.zoneRank >= zoneLimit {
			return model.Never
		}
		return max(c.voteTime, fastVoteTime)
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.preference, b.preference), cmp.Compare(getCost(a), getCost(b)),
			cmp.Compare(a.zoneRank, b.zoneRank), cmp.Compare(cluster.Zones[a.id], cluster.Zones[b.id]))
	})
	return candidates
}

// selectCommittee fills all seats of cluster.
func selectCommittee(cluster *model.Cluster, getPreference func(model.NodeID) preference) []model.NodeID {
	committee := make([]model.NodeID, model.GetCommitteeSize(cluster.CountMembers(), cluster.MaxFaults))
	candidates := rankCandidates(cluster, nil, cluster.ListMembers(), getPreference)
	for seat := range committee {
		committee[seat] = candidates[seat].id
	}
	return committee
}

// GetCommittee returns cluster.Committee or, if that is empty, the committee for a new cluster. With equal links that
// must remain the choice of cluster file version 1, which is the only one that does not state its committee.
func GetCommittee(cluster *model.Cluster) []model.NodeID {
	if len(cluster.Committee) > 0 {
		return cluster.Committee
	}
	return selectCommittee(cluster, func(model.NodeID) preference { return preferenceRunning })
}

// CountByZone returns how many of ids each zone has, by zone index.
func CountByZone(cluster *model.Cluster, ids []model.NodeID) []int {
	counts := make([]int, slices.Max(cluster.Zones)+1)
	for _, id := range ids {
		counts[cluster.Zones[id]]++
	}
	return counts
}

// InterleaveZones reorders ids in place: the first of each zone, then the second of each, and so on.
func InterleaveZones(ids []model.NodeID, zones []int) []model.NodeID {
	ranks, memberCounts := make([]int, len(zones)), map[int]int{}
	for _, id := range ids {
		ranks[id] = memberCounts[zones[id]]
		memberCounts[zones[id]]++
	}
	slices.SortStableFunc(ids, func(a, b model.NodeID) int {
		return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(zones[a], zones[b]))
	})
	return ids
}
