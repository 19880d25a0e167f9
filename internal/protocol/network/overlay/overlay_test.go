package overlay_test

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const slot = componenttest.Slot

var linkKinds = []model.Link{
	model.GetReferenceLink(),
	{RateKbitPerSecond: 10_000, Delay: 2 * time.Millisecond, Jitter: time.Millisecond, BudgetPerSlot: 512},
	{RateKbitPerSecond: 64, Delay: 9 * time.Millisecond, Jitter: 2 * time.Millisecond, LossPercent: 0.1, BudgetPerSlot: 16},
	{RateKbitPerSecond: 2000, Delay: 30 * time.Millisecond, Jitter: 20 * time.Millisecond, LossPercent: 1, BudgetPerSlot: 32},
	{RateKbitPerSecond: 256, Delay: 100 * time.Millisecond, BudgetPerSlot: 128, OverheadBytes: 56},
}

// drawCluster returns a valid cluster with a random mix of linkKinds, whose links can carry the committee.
func drawCluster(random *rand.Rand) model.Cluster {
	for {
		size := model.MinControllers + random.IntN([]int{10, 100, 1000}[random.IntN(3)])
		cluster := model.NewCluster(size, random.IntN(min(30, (size-1)/2)+1), 1+random.IntN(min(size, 20)))
		common, otherShare := linkKinds[random.IntN(len(linkKinds))], random.Float64()
		for range size {
			link := common
			if random.Float64() < otherShare {
				link = linkKinds[random.IntN(len(linkKinds))]
			}
			cluster.Links = append(cluster.Links, link)
		}
		if random.IntN(4) == 0 {
			cluster.TrunkKbitPerSecond = 8000
		}
		if cluster.Validate() == nil && membership.CheckCapacity(&cluster) == nil {
			return cluster
		}
	}
}

// drawRoster unlists up to max_faults controllers, and gives a few others a slowdown.
func drawRoster(random *rand.Rand, topology *overlay.Topology) *roster.Roster {
	members := &roster.Roster{ID: roster.Name{Anchor: slot, ActionDelay: 1, Lookback: 1}.GetID(), Digest: topology.Initial.Digest}
	size := topology.Cluster.GetSize()
	for _, id := range random.Perm(size)[:random.IntN(topology.Cluster.MaxFaults+1)] {
		members.Unlisted = members.Unlisted.Union(roster.Set{model.NodeID(id)})
	}
	for id := random.IntN(size); id < size; id += 1 + random.IntN(size) {
		members.Conditions = append(members.Conditions, roster.Entry{ID: model.NodeID(id), Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: uint16(1 + random.IntN(60))}}})
	}
	return members
}

// checkRandomNetworks calls check for the initial and for a random roster of each network, until one fails.
func checkRandomNetworks(t *testing.T, check func(topology *overlay.Topology, members *roster.Roster)) {
	t.Parallel()
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		topology := overlay.NewTopology(drawCluster(random))
		check(topology, topology.Initial)
		if check(topology, drawRoster(random, topology)); t.Failed() {
			t.Fatalf("seed=%d controllers=%d max_faults=%d", seed, topology.Cluster.GetSize(), topology.Cluster.MaxFaults)
		}
	}
}

func TestEveryControllerHasOnePositionInAPreorderTree(t *testing.T) {
	checkRandomNetworks(t, func(topology *overlay.Topology, members *roster.Roster) {
		layout, size := topology.GetLayout(slot, members), topology.Cluster.GetSize()
		if len(layout.Positions) != size+len(layout.Heads) {
			t.Errorf("%d positions, expected one for each controller and each of %d heads", len(layout.Positions), len(layout.Heads))
		}
		for id := range model.NodeID(size) {
			if index := layout.GetIndex(id); layout.GetOccupant(index) != id || layout.Positions[index].IsHead() {
				t.Errorf("controller=%d has index=%d, whose occupant is %d", id, index, layout.GetOccupant(index))
			}
		}
		for index, position := range layout.Positions {
			next := index + 1
			for _, childIndex := range position.Children {
				child := layout.Positions[childIndex]
				if childIndex != next || child.Parent != index || child.Group != position.Group || child.Arrival <= position.Arrival || !slices.Contains(position.Receivers, childIndex) {
					t.Errorf("index=%d %+v has child=%d %+v, expected a later receiver at index %d", index, position, childIndex, child, next)
				}
				next = child.End
			}
			if position.End != next || position.IsHead() != (layout.Heads[position.Group] == index) {
				t.Errorf("index=%d %+v, expected End=%d and heads=%v", index, position, next, layout.Heads)
			}
		}
	})
}

// A relay sends each receiver the decision, each child the verdict, and its parent an offer and an acknowledgement.
func TestEveryPositionFitsItsOccupantsBudget(t *testing.T) {
	checkRandomNetworks(t, func(topology *overlay.Topology, members *roster.Roster) {
		layout, copyCounts := topology.GetLayout(slot, members), map[int]int{}
		for _, position := range layout.Positions {
			for _, receiver := range position.Receivers {
				copyCounts[receiver]++
			}
		}
		for id := range model.NodeID(topology.Cluster.GetSize()) {
			position := layout.GetPosition(id)
			sent, received := len(position.Receivers)+len(position.Children)+2+position.AckCopies, 2*len(position.Children)+copyCounts[layout.GetIndex(id)]+1
			if limit := topology.Cluster.GetLink(id).BudgetPerSlot; max(sent, received) > limit {
				t.Errorf("controller=%d sends %d and receives %d datagrams with %d children, expected at most %d", id, sent, received, len(position.Children), limit)
			}
		}
	})
}

func TestCopiesAndBackupOffersTakeAnotherGroup(t *testing.T) {
	checkRandomNetworks(t, func(topology *overlay.Topology, members *roster.Roster) {
		layout := topology.GetLayout(slot, members)
		for index, position := range layout.Positions {
			for _, receiver := range position.Receivers {
				if copied := layout.Positions[receiver]; copied.Parent != index && copied.Group == position.Group {
					t.Errorf("index=%d sends a copy to index=%d of its own group", index, receiver)
				}
			}
			if position.IsHead() {
				continue
			}
			primary, backup := layout.GetOfferReceivers(index)
			if getGroup(layout, primary) == getGroup(layout, backup) || !backup.IsCollector && layout.Positions[backup.Index].IsLeaf() {
				t.Errorf("index=%d offers to %+v and %+v, expected relays or collectors of two groups", index, primary, backup)
			}
		}
	})
}

func getGroup(layout *overlay.Layout, receiver overlay.OfferReceiver) int {
	if receiver.IsCollector {
		return receiver.Index
	}
	return layout.Positions[receiver.Index].Group
}

func TestRolesGoToDistinctListedControllers(t *testing.T) {
	checkRandomNetworks(t, func(topology *overlay.Topology, members *roster.Roster) {
		roles, listedCount := topology.GetRoles(slot, members), topology.Cluster.GetSize()-len(members.Unlisted)
		for _, ids := range [][]model.NodeID{roles.Coordinators, roles.Heads, roles.GetCoordinators(3), roles.GetCoordinators(9)} {
			hasUnlisted := slices.ContainsFunc(ids, members.Unlisted.Contains)
			if len(roster.NewSet(slices.Clone(ids))) != len(ids) || hasUnlisted && listedCount >= 2*len(ids) {
				t.Errorf("role holders=%v with unlisted=%v, expected distinct listed controllers", ids, members.Unlisted)
			}
		}
		acceptors := roles.GetAcceptors()
		if !slices.Equal(slices.Sorted(slices.Values(acceptors)), slices.Sorted(slices.Values(topology.Committee))) ||
			slices.ContainsFunc(acceptors[:topology.Quorums.Majority], members.Unlisted.Contains) {
			t.Errorf("acceptors=%v with unlisted=%v, expected the committee, with a listed majority first", acceptors, members.Unlisted)
		}
	})
}

func TestScheduleEndsBeforeItsSlotIsDue(t *testing.T) {
	checkRandomNetworks(t, func(topology *overlay.Topology, members *roster.Roster) {
		layout := topology.GetLayout(slot, members)
		timing := &layout.Timing
		if end := timing.Announce + timing.AckTime + timing.VerdictTail; end > timing.ActionDelay.GetStart() && timing.ActionDelay < roster.MaxActionDelay {
			t.Errorf("the certificate is repaired at %v, expected within the action delay: %+v", end, *timing)
		}
		for round := 1; round < 5; round++ {
			if start := timing.GetRoundStart(slot, round); timing.GetRound(slot, start) != round || timing.GetRound(slot, start-1) != max(1, round-1) {
				t.Errorf("round=%d does not begin at its start: %+v", round, *timing)
			}
		}
	})
}

// Controllers build their trees in any order, and with caches of different content.
func TestLayoutDependsOnlyOnTheClusterAndTheRoster(t *testing.T) {
	checkRandomNetworks(t, func(topology *overlay.Topology, members *roster.Roster) {
		other := overlay.NewTopology(topology.Cluster)
		other.GetRoles(slot+overlay.RotationSlots, members)
		other.GetRoles(slot, &roster.Roster{ID: 1, Network: roster.Slowdown{Delay: 9}})
		if !reflect.DeepEqual(other.GetLayout(slot, members), topology.GetLayout(slot, members)) || !slices.Equal(other.GetRoles(slot, members).Heads, topology.GetRoles(slot, members).Heads) {
			t.Error("two topologies of one cluster have different layouts or heads")
		}
	})
}

// A decision takes the previous roster's tree until its own has arrived.
func TestUnlistingOneControllerMovesAtMostOneOther(t *testing.T) {
	checkRandomNetworks(t, func(topology *overlay.Topology, members *roster.Roster) {
		before, size := topology.GetLayout(slot, members), topology.Cluster.GetSize()
		if len(members.Unlisted) > 0 {
			return
		}
		for id := 0; id < size; id += 1 + size/20 {
			changed := *members
			changed.ID, changed.Unlisted = members.ID+model.RosterID(id+1)<<10, roster.Set{model.NodeID(id)}
			after, movedCount := topology.GetLayout(slot, &changed), 0
			for other := range model.NodeID(size) {
				if after.GetIndex(other) != before.GetIndex(other) {
					movedCount++
				}
			}
			if movedCount > 2 || !after.GetPosition(model.NodeID(id)).IsLeaf() {
				t.Errorf("unlisting controller=%d moves %d controllers, and leaves it at %+v; expected at most a swap with a leaf", id, movedCount, *after.GetPosition(model.NodeID(id)))
			}
		}
	})
}

func TestNarrowLinksAreLeavesWithoutRoles(t *testing.T) {
	cluster := model.NewCluster(1000, 30, 20)
	for id := range cluster.GetSize() {
		cluster.Links = append(cluster.Links, linkKinds[[]int{1, 0, 0, 0, 2, 2, 2, 2, 2, 2}[id%10]])
	}
	topology := overlay.NewTopology(cluster)
	for offset := range model.Slot(200) {
		for _, duty := range topology.ListDuties(slot+offset*37, nil, nil) {
			if cluster.GetLink(duty.ID) == linkKinds[2] {
				t.Fatalf("offset=%d: duty=%+v is on a 64 kbit/s link", offset, duty)
			}
		}
	}
}

func TestSlowLeafRaisesTheActionDelayAndGetsItsOwnCutOff(t *testing.T) {
	topology := componenttest.NewTopology()
	id := componenttest.FindRelay(topology)
	usual := componenttest.GetLayout(topology)
	slow := topology.GetLayout(slot, &roster.Roster{ID: 1, Conditions: roster.Entries{{ID: id, Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: 80}}}}})
	if position := slow.GetPosition(id); !position.IsLeaf() || !position.IsSlow || position.Lead < 70*time.Millisecond {
		t.Errorf("position=%+v, expected a slow leaf with a lead of about its extra delay", *position)
	}
	if usual.Timing.ActionDelay != 1 || slow.Timing.ActionDelay < 2 || slow.Timing.Announce > usual.Timing.Announce+time.Millisecond {
		t.Errorf("timing=%+v, expected a longer action delay and the same announcement as %+v", slow.Timing, usual.Timing)
	}
}

func TestRelaysRotateAndDigestsTellSchedulesApart(t *testing.T) {
	topology := componenttest.NewTopology()
	if id := componenttest.FindRelay(topology); topology.GetLayout(slot+overlay.RotationSlots, topology.Initial).GetIndex(id) == componenttest.GetLayout(topology).GetIndex(id) {
		t.Errorf("controller=%d relays at the same position in the next rotation", id)
	}
	if digest := topology.Initial.Digest; digest == overlay.NewTopologyWithStride(topology.Cluster, 5).Initial.Digest || digest != componenttest.NewTopology().Initial.Digest {
		t.Errorf("digest=%x, expected the same for the same schedule, and another for another stride", digest)
	}
}

// The plan's monthly traffic of a controller is the mean of those with its link, inside or outside the committee.
func TestControllersWithEqualLinksRelayEquallyOften(t *testing.T) {
	topology := overlay.NewTopology(model.NewCluster(140, 3, 5))
	otherCount := topology.Cluster.GetSize() - len(topology.Committee)
	childCounts := map[model.NodeID]int{}
	for rotation := range model.Slot(otherCount) {
		layout := topology.GetLayout(slot+rotation*overlay.RotationSlots, topology.Initial)
		for id := range model.NodeID(topology.Cluster.GetSize()) {
			if !topology.IsAcceptor(id) {
				childCounts[id] += len(layout.GetPosition(id).Children)
			}
		}
	}
	if counts := slices.Compact(slices.Sorted(maps.Values(childCounts))); len(counts) != 1 || counts[0] == 0 {
		t.Errorf("distinct sums of children=%v over %d rotations, expected one above 0", counts, otherCount)
	}
}
