package overlay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// newMixedTrunkLayout returns the layout of 1,000 controllers in 20 zones with trunks of 2 Mbit/s. Those for which isSlow holds are on LTE.
func newMixedTrunkLayout(isSlow func(id model.NodeID, zone int) bool) (*overlay.Topology, *overlay.Layout) {
	cluster := model.NewCluster(1000, 10, 20)
	cluster.TrunkKbitPerSecond = 2000
	for _, id := range cluster.ListMembers() {
		link := cluster.Link
		if isSlow(id, cluster.Zones[id]) {
			link.Delay, link.Jitter = 30*time.Millisecond, 15*time.Millisecond
		}
		cluster.Links = append(cluster.Links, link)
	}
	topology := overlay.NewTopology(cluster)
	return topology, topology.GetLayout(slot, topology.Initial)
}

func TestOnlyAFewEntriesUnderDifferentHeadsCrossTheTrunkOfAZoneWithUnequalLinks(t *testing.T) {
	topology, layout := newMixedTrunkLayout(func(id model.NodeID, _ int) bool { return id%5 == 1 || id%5 == 3 })
	groupsByZone := map[int][]int{}
	for _, id := range topology.Cluster.ListMembers() {
		position, zone := layout.GetPosition(id), topology.Cluster.Zones[id]
		if layout.Positions[position.Parent].IsHead() {
			groupsByZone[zone] = append(groupsByZone[zone], position.Group)
		} else if parent := layout.GetOccupant(position.Parent); topology.Cluster.Zones[parent] != zone {
			t.Fatalf("id=%d in zone=%d has parent=%d of another zone", id, zone, parent)
		}
	}
	for zone := range 20 {
		groups := slices.Sorted(slices.Values(groupsByZone[zone]))
		if len(groups) < 4 || len(groups) > 5 || len(slices.Compact(slices.Clone(groups))) != len(groups) {
			t.Errorf("zone=%d: groups of the entries=%v, expected 4 or 5 distinct ones", zone, groups)
		}
	}
}

func TestZoneWithoutAFastLinkGetsRelaysOfOtherZones(t *testing.T) {
	topology, layout := newMixedTrunkLayout(func(_ model.NodeID, zone int) bool { return zone == 7 })
	for _, id := range topology.Cluster.ListMembers() {
		if topology.Cluster.Zones[id] == 7 && !layout.GetPosition(id).IsLeaf() {
			t.Errorf("id=%d relays on a slow link, expected a leaf", id)
		}
	}
}

func TestFewSlowLinksBehindNarrowTrunksAreChildrenOfTheHeads(t *testing.T) {
	isSlow := func(id model.NodeID, _ int) bool { return id%25 == 0 }
	topology, layout := newMixedTrunkLayout(isSlow)
	for _, id := range topology.Cluster.ListMembers() {
		if isSlow(id, 0) && !layout.Positions[layout.GetPosition(id).Parent].IsHead() {
			t.Errorf("id=%d is below a relay, expected a head", id)
		}
	}
}

func TestTrunksNeedAStrideOnlyForTheDatagramsThatCrossThem(t *testing.T) {
	for trunkKbitPerSecond, expectsStride := range map[float64]bool{500: false, 200: true} {
		cluster := model.NewCluster(300, 30, 6)
		cluster.TrunkKbitPerSecond = trunkKbitPerSecond
		if stride := overlay.NewTopology(cluster).GetMinStride(); (stride > model.Stride1) != expectsStride {
			t.Errorf("trunk_kbit_s=%v: stride of %d slots, expected a stride=%t", trunkKbitPerSecond, stride.CountSlots(), expectsStride)
		}
	}
}
