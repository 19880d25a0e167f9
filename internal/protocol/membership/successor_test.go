package membership

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestUpdateReplacesOnlyRemovedAndSlowReplicas(t *testing.T) {
	const slowID = 7
	previous := model.NewCluster(1000, 30, 20)
	groups, next := GetReplicaGroups(&previous), previous
	testutil.RequireEqual(t, "groups without a change", UpdateReplicaGroups(&previous, groups, &next, previous.IsMember), groups)
	for index := range 20 {
		next.Zones, next.Removed = append(slices.Clone(next.Zones), index), append(next.Removed, model.NodeID(11+47*index))
	}
	next.Links = slices.Repeat([]model.Link{next.Link}, next.GetSize())
	next.Links[slowID].BudgetPerSlot = model.MinBudgetPerSlot
	updated := UpdateReplicaGroups(&previous, groups, &next, previous.IsMember)
	testutil.RequireNoError(t, ValidateReplicaGroups(&next, updated))
	recordCounts := make([]int, next.GetSize())
	for _, site := range next.ListMembers() {
		zones := map[int]bool{}
		for rank, id := range updated[site] {
			zones[next.Zones[id]] = true
			recordCounts[id]++
			if rank > 0 && (id == slowID || !previous.IsMember(id)) {
				t.Errorf("group=%v, expected replicas on good links that already run", updated[site])
			}
			if int(site) < len(groups) && !slices.Contains(updated[site], groups[site][rank]) && groups[site][rank] != slowID && next.IsMember(groups[site][rank]) {
				t.Errorf("group=%v, expected the remaining members of %v", updated[site], groups[site])
			}
		}
		testutil.RequireEqual(t, "zone count", len(zones), ReplicaGroupSize)
	}
	testutil.RequireEqual(t, "most records on one controller", slices.Max(recordCounts), ReplicaGroupSize+1)
}

// addSites returns cluster with count more sites, which have link.
func addSites(cluster model.Cluster, count int, link model.Link) model.Cluster {
	var links []model.Link
	for id := range model.NodeID(cluster.GetSize()) {
		links = append(links, cluster.GetLink(id))
	}
	cluster.Zones, cluster.Links = slices.Concat(cluster.Zones, make([]int, count)), append(links, slices.Repeat([]model.Link{link}, count)...)
	return cluster
}

func TestUpdateGivesNoCopyToAControllerThatDoesNotRun(t *testing.T) {
	const size, listedCount = 8, 5
	previous := model.NewCluster(size, 1, 1)
	fastLink := previous.Link
	previous.Link.BudgetPerSlot = NarrowCapacity - 1
	groups, next := GetReplicaGroups(&previous), addSites(previous, 4, fastLink)
	updated := UpdateReplicaGroups(&previous, groups, &next, func(id model.NodeID) bool { return id < listedCount })
	testutil.RequireNoError(t, ValidateReplicaGroups(&next, updated))
	for site, group := range updated {
		if site < size {
			testutil.RequireEqual(t, "members", slices.Sorted(slices.Values(group)), slices.Sorted(slices.Values(groups[site])))
		} else if slices.Max(group[1:]) >= listedCount {
			t.Errorf("group=%v, expected replicas below %d", group, listedCount)
		}
	}
}

func TestNextUpdateRelievesThePilotSitesOfAGrownCluster(t *testing.T) {
	pilot := model.NewCluster(7, 2, 1)
	grown := addSites(pilot, 493, pilot.Link)
	groups := UpdateReplicaGroups(&pilot, GetReplicaGroups(&pilot), &grown, pilot.IsMember)
	testutil.RequireEqual(t, "the pilot sites are overloaded", GetReplicaLoad(&grown, groups, 499) > 1, true)
	groups = UpdateReplicaGroups(&grown, groups, &grown, grown.IsMember)
	for _, site := range grown.ListMembers() {
		testutil.RequireEqual(t, "the load is at most a quarter", GetReplicaLoad(&grown, groups, site) <= 0.25, true)
	}
}
