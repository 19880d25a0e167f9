package overlay_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// newNarrowRoster returns a roster in which every link has 64 kbit/s, unless isFast.
func newNarrowRoster(topology *overlay.Topology, isFast func(model.NodeID) bool) *roster.Roster {
	members := &roster.Roster{ID: roster.Name{Anchor: slot, ActionDelay: 1, Lookback: 1}.GetID(), Digest: topology.Initial.Digest}
	for _, id := range topology.Cluster.ListMembers() {
		if !isFast(id) {
			members.Conditions = append(members.Conditions, roster.Entry{ID: id, Condition: roster.Condition{Slowdown: roster.Slowdown{Serialization: 72}}})
		}
	}
	return members
}

// countFastRelays ignores the heads, whose role rotates.
func countFastRelays(layout *overlay.Layout, isFast func(model.NodeID) bool) (fastCount, relayCount int) {
	for index := range layout.Positions {
		if position := layout.Positions[index]; !position.IsHead() && !position.IsLeaf() {
			if relayCount++; isFast(layout.GetOccupant(index)) {
				fastCount++
			}
		}
	}
	return fastCount, relayCount
}

func TestRelaysLeaveTheFastestZoneIfItsTrunkIsNarrow(t *testing.T) {
	for trunkKbitPerSecond, expectsFastMajority := range map[float64]bool{0: true, 2500: false} {
		cluster := model.NewCluster(500, 13, 8)
		cluster.TrunkKbitPerSecond = trunkKbitPerSecond
		isFast := func(id model.NodeID) bool { return cluster.Zones[id] == 0 }
		for _, id := range cluster.ListMembers() {
			link := model.Link{RateKbitPerSecond: 512, Delay: time.Millisecond, BudgetPerSlot: 128}
			if isFast(id) {
				link.RateKbitPerSecond = 10_000
			}
			cluster.Links = append(cluster.Links, link)
		}
		topology := overlay.NewTopology(cluster)
		if fastCount, relayCount := countFastRelays(topology.GetLayout(slot, topology.Initial), isFast); 2*fastCount > relayCount != expectsFastMajority {
			t.Errorf("trunk_kbit_s=%v: zone 0 has %d of %d relays, expectsFastMajority=%t", trunkKbitPerSecond, fastCount, relayCount, expectsFastMajority)
		}
	}
}

func TestFewLinksThatCanCoordinateLeaveMostRelayingToOthers(t *testing.T) {
	cluster := model.NewCluster(93, 27, 1)
	cluster.Link.BudgetPerSlot = 64
	topology := overlay.NewTopology(cluster)
	isFast := func(id model.NodeID) bool { return id < 10 }
	if fastCount, relayCount := countFastRelays(topology.GetLayout(slot, newNarrowRoster(topology, isFast)), isFast); 2*fastCount >= relayCount {
		t.Errorf("%d of %d relays have fast links, expected fewer than half", fastCount, relayCount)
	}
}

func TestNarrowAcceptorLeavesMoreThanTheHopOfTheFastLinksToItsDependents(t *testing.T) {
	topology := overlay.NewTopology(model.NewCluster(72, 27, 1))
	members := newNarrowRoster(topology, func(id model.NodeID) bool { return !topology.IsAcceptor(id) })
	fastMargin := topology.GetTree(slot, members).Timing.Hop + timeconst.SkewAllowance
	if margin := topology.GetDependentMargin(slot, members, topology.Committee[0]); margin <= fastMargin {
		t.Errorf("margin=%v, expected above %v", margin, fastMargin)
	}
}

func TestQuorumThatCannotCoordinateRequiresTheLongestStride(t *testing.T) {
	topology := overlay.NewTopology(model.NewCluster(93, 27, 9))
	for fastCount, expected := range map[int]model.Stride{10: model.MaxStride, 85: model.Stride1} {
		members := newNarrowRoster(topology, func(id model.NodeID) bool { return int(id) < fastCount })
		if stride := topology.GetTree(slot, members).Timing.GetRequiredStride(); stride != expected {
			t.Errorf("fastCount=%d: stride=%d, expected %d", fastCount, stride.CountSlots(), expected.CountSlots())
		}
	}
}
