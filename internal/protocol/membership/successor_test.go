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
	testutil.RequireEqual(t, "groups without a change", UpdateReplicaGroups(&previous, groups, &next), groups)
	for index := range 20 {
		next.Zones, next.Removed = append(slices.Clone(next.Zones), index), append(next.Removed, model.NodeID(11+47*index))
	}
	next.Links = slices.Repeat([]model.Link{next.Link}, next.GetSize())
	next.Links[slowID].BudgetPerSlot = model.MinBudgetPerSlot
	updated := UpdateReplicaGroups(&previous, groups, &next)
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
			if int(site) < len(groups) && id != groups[site][rank] && groups[site][rank] != slowID && next.IsMember(groups[site][rank]) {
				t.Errorf("group=%v, expected the remaining members of %v at their ranks", updated[site], groups[site])
			}
		}
		testutil.RequireEqual(t, "zone count", len(zones), ReplicaGroupSize)
	}
	testutil.RequireEqual(t, "most records on one controller", slices.Max(recordCounts), ReplicaGroupSize+1)
}
