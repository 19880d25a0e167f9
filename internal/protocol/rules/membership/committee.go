// Package membership chooses the committee, and checks that the links can carry it.
package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// getVoteTime returns the part of an acceptor's round trip that its own link causes, or model.Never if the link cannot carry an acceptor.
// It includes timeconst.MeteredPenalty.
func getVoteTime(link model.Link) time.Duration {
	if !canCarryAcceptor(link) {
		return model.Never
	}
	if link.IsMetered {
		link.Delay += timeconst.MeteredPenalty
	}
	return 2*(link.Delay+link.Jitter) + 4*link.GetSerializationTime(model.TypicalPayloadBytes)
}

// GetCommittee returns cluster.Committee or, if that is empty, the controllers with the
// fastest links, spread evenly over the zones. With equal links the choice is that of data format 1.
func GetCommittee(cluster *model.Cluster) []model.NodeID {
	if len(cluster.Committee) > 0 {
		return cluster.Committee
	}
	size, ids := consensus.NewQuorums(cluster.CountMembers(), cluster.MaxFaults).CommitteeSize, cluster.ListMembers()
	getCost := func(id model.NodeID) time.Duration { return getVoteTime(cluster.GetLink(id)) }
	slices.SortStableFunc(ids, func(a, b model.NodeID) int { return cmp.Compare(getCost(a), getCost(b)) })
	// Any link as good as the reference link is eligible, so that a few fast zones do not get the whole committee.
	limit := max(getCost(ids[size-1]), getVoteTime(model.GetReferenceLink()))
	return InterleaveZones(slices.DeleteFunc(ids, func(id model.NodeID) bool { return getCost(id) > limit }), cluster.Zones)[:size]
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
