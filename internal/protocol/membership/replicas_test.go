package membership_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// countReplicatedSites checks the groups of cluster, and returns for how many other sites each controller is a replica.
func countReplicatedSites(t *testing.T, cluster *model.Cluster, expectedZoneCount int) []int {
	t.Helper()
	siteCounts := make([]int, cluster.GetSize())
	for site, group := range membership.GetReplicaGroups(cluster) {
		zones, members := map[int]bool{}, map[model.NodeID]bool{}
		for _, id := range group {
			zones[cluster.Zones[id]], members[id] = true, true
			siteCounts[id]++
		}
		siteCounts[site]--
		if expected := min(cluster.GetSize(), membership.ReplicaGroupSize); int(group[0]) != site || len(members) != expected || len(zones) != expectedZoneCount {
			t.Fatalf("site=%d: group=%v in %d zones, expected the site first, and %d members in %d zones", site, group, len(zones), expected, expectedZoneCount)
		}
	}
	return siteCounts
}

func TestReplicaGroupsSpanZones(t *testing.T) {
	for _, test := range []struct{ size, zoneCount int }{{3, 1}, {3, 3}, {4, 2}, {5, 5}, {7, 1}, {21, 7}, {1000, 4}, {1000, 20}, {1003, 17}} {
		cluster := model.NewCluster(test.size, 1, test.zoneCount)
		if busiest := slices.Max(countReplicatedSites(t, &cluster, min(test.zoneCount, membership.ReplicaGroupSize))); busiest > 6 {
			t.Errorf("%+v: a controller replicates %d sites, expected at most 6", test, busiest)
		}
	}
}

func TestNarrowLinksCarryNoReplicasUnlessTheGoodOnesShareAZone(t *testing.T) {
	for name, isGood := range map[string]func(int) bool{"spread": func(id int) bool { return id%10 < 4 }, "one zone": func(id int) bool { return id < 200 }} {
		cluster := model.NewCluster(1000, 30, 5)
		for id := range cluster.GetSize() {
			link := model.GetReferenceLink()
			if !isGood(id) {
				link.RateKbitPerSecond, link.BudgetPerSlot = 64, 16
			}
			cluster.Links = append(cluster.Links, link)
		}
		for id, siteCount := range countReplicatedSites(t, &cluster, membership.ReplicaGroupSize) {
			if isCarrier := isGood(id) || name == "one zone"; siteCount > 0 != isCarrier || siteCount > 9 {
				t.Fatalf("%s: controller=%d replicates %d sites, expected isCarrier=%t and at most 9", name, id, siteCount, isCarrier)
			}
		}
	}
}
