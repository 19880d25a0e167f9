package overlay_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestTrunkLimitsTheBudgetOfARingInOneZone(t *testing.T) {
	for trunkKbitPerSecond, expectsTightBudget := range map[float64]bool{0: false, 1000: true} {
		cluster := model.NewCluster(93, 27, 9)
		cluster.Link.BudgetPerSlot, cluster.TrunkKbitPerSecond = 512, trunkKbitPerSecond
		topology := overlay.NewTopology(cluster)
		members := &roster.Roster{ID: roster.Name{Anchor: slot, ActionDelay: 1, Lookback: 1}.GetID(), Digest: topology.Initial.Digest}
		for _, id := range cluster.ListMembers() {
			if cluster.Zones[id] != 0 {
				members.Conditions = append(members.Conditions, roster.Entry{ID: id, Condition: roster.Condition{Slowdown: roster.Slowdown{Serialization: 72}}})
			}
		}
		if timing := topology.GetTree(slot, members).Timing; timing.HasTightBudget != expectsTightBudget {
			t.Errorf("trunk_kbit_s=%v: HasTightBudget=%v with RingBudget=%d", trunkKbitPerSecond, timing.HasTightBudget, timing.RingBudget)
		}
	}
}

func TestRolesLeaveTheZoneWithLargeBudgetsIfItsTrunkIsNarrow(t *testing.T) {
	for trunkKbitPerSecond, expectedBudget := range map[float64]int{0: 128, 10_000: 128, 640: 48} {
		cluster := model.NewCluster(144, 3, 6)
		cluster.TrunkKbitPerSecond = trunkKbitPerSecond
		for _, id := range cluster.ListMembers() {
			link := cluster.Link
			if cluster.Zones[id] != 0 {
				link.BudgetPerSlot = 48
			}
			cluster.Links = append(cluster.Links, link)
		}
		topology := overlay.NewTopology(cluster)
		if budget := topology.GetTree(slot, topology.Initial).Timing.Core.Budget; budget != expectedBudget {
			t.Errorf("trunk_kbit_s=%v: the ring's least budget is %d, expected %d", trunkKbitPerSecond, budget, expectedBudget)
		}
	}
}

func TestQuorumThatNeedsANarrowAcceptorHasATightBudget(t *testing.T) {
	for deadCount, expected := range map[int]bool{10: false, 11: true} {
		topology := overlay.NewTopology(model.NewCluster(27, 13, 1))
		members := &roster.Roster{ID: roster.Name{Anchor: slot, ActionDelay: 1, Lookback: 1}.GetID(), Digest: topology.Initial.Digest, Unlisted: topology.Cluster.ListMembers()[3 : 3+deadCount]}
		for id := range model.NodeID(3) {
			members.Conditions = append(members.Conditions, roster.Entry{ID: id, Condition: roster.Condition{Slowdown: roster.Slowdown{Serialization: 72}}})
		}
		if actual := topology.GetTree(slot, members).Timing.HasTightBudget; actual != expected {
			t.Errorf("deadCount=%d: HasTightBudget=%t, expected %t", deadCount, actual, expected)
		}
	}
}

func TestFewGoodLinksThatServeManyNarrowOnesHaveATightBudget(t *testing.T) {
	for goodPeriod, expected := range map[int]bool{9: true, 1: false} {
		cluster := model.NewCluster(761, 16, 17)
		for id := range cluster.GetSize() {
			link := model.Link{RateKbitPerSecond: 64, Delay: time.Millisecond, BudgetPerSlot: 64}
			if id%goodPeriod == 0 {
				link.RateKbitPerSecond = 256
			}
			cluster.Links = append(cluster.Links, link)
		}
		topology := overlay.NewTopology(cluster)
		if timing := topology.GetTree(slot, topology.Initial).Timing; timing.HasTightBudget != expected {
			t.Errorf("goodPeriod=%d: HasTightBudget=%t with RingBudget=%d", goodPeriod, timing.HasTightBudget, timing.RingBudget)
		}
	}
}

func TestCopiesDoNotCrossNarrowTrunks(t *testing.T) {
	for size, zoneCount := range map[int]int{300: 6, 1000: 20} {
		cluster := model.NewCluster(size, 30, zoneCount)
		cluster.TrunkKbitPerSecond = 1000
		topology := overlay.NewTopology(cluster)
		layout := topology.GetLayout(slot, topology.Initial)
		if receiverCount := len(countCopies(layout, overlay.UrgencySteady)); receiverCount != size {
			t.Errorf("size=%d: %d controllers get copies in a steady slot, expected all", size, receiverCount)
		}
		for sender, position := range layout.Positions {
			for _, index := range position.Receivers {
				isLocal := !position.IsHead() && cluster.AreInSameZone(layout.GetOccupant(sender), layout.GetOccupant(index))
				if layout.Positions[index].Parent != sender && !isLocal {
					t.Fatalf("size=%d: the copy from position=%d to position=%d crosses a trunk", size, sender, index)
				}
			}
		}
	}
}

// countTrunkCrossings returns how many datagrams of a decision go to listed controllers from a head or from another zone.
func countTrunkCrossings(topology *overlay.Topology, layout *overlay.Layout) (count int) {
	for sender, position := range layout.Positions {
		for _, index := range position.Receivers {
			receiver := layout.GetOccupant(index)
			if layout.Roster.Lists(receiver) && (position.IsHead() || !topology.Cluster.AreInSameZone(layout.GetOccupant(sender), receiver)) {
				count++
			}
		}
	}
	return count
}

func TestDecisionEntersAZoneAFewTimesAlsoAfterRelaysFail(t *testing.T) {
	const zoneCount, maxCrossingCount = 6, 6 * 6
	cluster := model.NewCluster(300, 30, zoneCount)
	cluster.TrunkKbitPerSecond = 1000
	topology := overlay.NewTopology(cluster)
	initial := topology.GetLayout(slot, topology.Initial)
	members := &roster.Roster{ID: roster.Name{Anchor: slot, ActionDelay: 2, Lookback: 2}.GetID(), Digest: topology.Initial.Digest}
	for _, id := range cluster.ListMembers() {
		if !initial.GetPosition(id).IsLeaf() && len(members.Unlisted) < 12 {
			members.Unlisted = append(members.Unlisted, id)
		}
	}
	for _, layout := range []*overlay.Layout{initial, topology.GetLayout(slot, members)} {
		if count := countTrunkCrossings(topology, layout); count > maxCrossingCount {
			t.Errorf("unlisted=%v: %d datagrams cross a trunk, expected at most %d", layout.Roster.Unlisted, count, maxCrossingCount)
		}
		for _, id := range layout.Roster.Unlisted {
			if !layout.GetPosition(id).IsLeaf() {
				t.Errorf("id=%d is unlisted and relays, expected a leaf", id)
			}
		}
	}
}
