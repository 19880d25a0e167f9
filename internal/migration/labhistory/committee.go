package labhistory

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// migrateCommittee states the initial committee, which the formats before 7 derived from the links: all links that are
// as fast as the reference link, or else the fastest, spread evenly over the zones.
func migrateCommittee(header *history.Header) {
	cluster := &header.Cluster
	if len(cluster.Committee) > 0 || len(cluster.Links) == 0 {
		return
	}
	size, ids := model.GetCommitteeSize(cluster.CountMembers(), cluster.MaxFaults), cluster.ListMembers()
	getCost := func(id model.NodeID) time.Duration { return membership.GetVoteTime(cluster, id) }
	slices.SortStableFunc(ids, func(a, b model.NodeID) int { return cmp.Compare(getCost(a), getCost(b)) })
	limit := max(getCost(ids[size-1]), membership.ReferenceVoteTime)
	ids = slices.DeleteFunc(ids, func(id model.NodeID) bool { return getCost(id) > limit })
	cluster.Committee = membership.InterleaveZones(ids, cluster.Zones)[:size]
}
