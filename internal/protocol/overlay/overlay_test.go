package overlay

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

const testSlot model.Slot = 7_200_000_000

// checkTopologies runs check on seeded clusters from the smallest size to the largest, on the reference link and on random ones.
func checkTopologies(t *testing.T, check func(topology *Topology, random *rand.Rand) error) {
	t.Parallel()
	sizes := []int{64, 100, 127, 300, 999, 1000, 2500, model.MaxControllers}
	for size := model.MinControllers; size <= 40; size++ {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		for seed := range uint64(6) {
			random := rand.New(rand.NewPCG(seed, uint64(size)))
			cluster := model.NewCluster(size, random.IntN(min(30, (size-1)/2)+1), 1+random.IntN(min(size, 20)))
			if seed > 0 {
				cluster.Link = model.Link{
					RateKbitPerSecond: float64(int(32) << random.IntN(16)), BudgetPerSlot: model.MinBudgetPerSlot << random.IntN(6),
					Delay: time.Duration(random.IntN(101)) * time.Millisecond, Jitter: time.Duration(random.IntN(20)) * time.Millisecond,
				}
			}
			if size >= 5 && seed%2 == 1 {
				cluster.FirstRoundCoordinators = 5
			}
			err := cluster.Validate()
			if err == nil {
				err = check(NewTopology(cluster), random)
			}
			if err != nil {
				t.Fatalf("n=%d t=%d seed=%d link=%+v: %v", size, cluster.MaxFaults, seed, cluster.Link, err)
			}
		}
	}
}

// listPath returns a position and its ancestors.
func listPath(tree *Tree, index int) (path []int) {
	for ; index != RootPosition; index = tree.Positions[index].Parent {
		path = append(path, index)
	}
	return path
}

func countDistinct(ids []model.NodeID) int { return len(roster.NewSet(slices.Clone(ids))) }

func drawRoster(topology *Topology, random *rand.Rand, maxCount int) *roster.Roster {
	drawSet := func() roster.Set {
		ids := make([]model.NodeID, random.IntN(maxCount+1))
		for index := range ids {
			ids[index] = model.NodeID(random.IntN(topology.Cluster.GetSize()))
		}
		return roster.NewSet(ids)
	}
	return &roster.Roster{ID: model.RosterID(random.Uint64()), Unlisted: drawSet(), Suspect: drawSet(), Weak: drawSet()}
}

func TestTreeIsInPreorderAndWithinTheBudget(t *testing.T) {
	checkTopologies(t, func(topology *Topology, _ *rand.Rand) error {
		tree, budget := &topology.Tree, topology.Cluster.Link.BudgetPerSlot
		if len(tree.Positions) != topology.Cluster.GetSize() {
			return fmt.Errorf("the tree has %d positions", len(tree.Positions))
		}
		for index := RootPosition; index < len(tree.Positions); index++ {
			position, next := &tree.Root, index+1
			if index != RootPosition {
				position = &tree.Positions[index]
			}
			// A relay receives an offer, a backup offer and an acknowledgement per child, and needs room for repairs.
			if 4*len(position.Children) > budget {
				return fmt.Errorf("position=%d has %d children", index, len(position.Children))
			}
			for _, childIndex := range position.Children {
				child, path := &tree.Positions[childIndex], listPath(tree, childIndex)
				if childIndex != next || child.Parent != index || child.Top != path[len(path)-1] {
					return fmt.Errorf("child %d of position %d is %+v, expected index %d", childIndex, index, child, next)
				}
				if hop := topology.Timing.Hop; child.Arrival < position.Arrival+hop || position.OfferDeadline < child.OfferDeadline+hop || position.AckTimeout < child.AckTimeout+2*hop {
					return fmt.Errorf("parent=%+v does not leave a hop for child=%+v", position, child)
				}
				next = child.End
			}
			if next != position.End {
				return fmt.Errorf("position=%d has end=%d, expected %d", index, position.End, next)
			}
		}
		return nil
	})
}

func TestBackupPathSharesNoRelay(t *testing.T) {
	checkTopologies(t, func(topology *Topology, _ *rand.Rand) error {
		tree := &topology.Tree
		for index := range tree.Positions {
			path := listPath(tree, index)
			backup, exists := tree.GetBackupParent(index)
			if exists != (len(path) > 1) || exists && slices.ContainsFunc(listPath(tree, backup), func(other int) bool { return slices.Contains(path, other) }) {
				return fmt.Errorf("path=%v has backup=%v exists=%t", path, listPath(tree, backup), exists)
			}
		}
		return nil
	})
}

func TestCommitteeIsSpreadOverZonesAndKeepsAQuorumWithTDown(t *testing.T) {
	checkTopologies(t, func(topology *Topology, _ *rand.Rand) error {
		size, zones, memberCounts := len(topology.Committee), topology.Cluster.Zones, map[int]int{}
		for id, zone := range zones {
			if memberCounts[zone] += 0; topology.IsAcceptor(model.NodeID(id)) {
				memberCounts[zone]++
			}
		}
		counts := slices.Collect(maps.Values(memberCounts))
		if countDistinct(topology.Committee) != size || slices.Max(counts)-slices.Min(counts) > 1 {
			return fmt.Errorf("committee=%v has %v members by zone", topology.Committee, memberCounts)
		}
		if 2*topology.Quorums.Majority <= size || size-topology.Cluster.MaxFaults < topology.Quorums.Majority || topology.ProposeFanOut < topology.Quorums.Majority {
			return fmt.Errorf("quorums=%+v proposeFanOut=%d", topology.Quorums, topology.ProposeFanOut)
		}
		return nil
	})
}

func TestEveryControllerHasOnePositionUnderAnyRoster(t *testing.T) {
	checkTopologies(t, func(topology *Topology, random *rand.Rand) error {
		size := topology.Cluster.GetSize()
		for _, maxCount := range []int{0, size / 10, size / 2, 3 * size} {
			layout := topology.GetLayout(testSlot+model.Slot(random.IntN(1000)), drawRoster(topology, random, maxCount))
			for id := range model.NodeID(size) {
				if occupant := layout.GetOccupant(layout.GetPosition(id)); occupant != id {
					return fmt.Errorf("the position of controller=%d holds controller=%d", id, occupant)
				}
			}
			if countDistinct(layout.Certifiers) != CertifierCount || countDistinct(layout.Acceptors) != len(topology.Committee) {
				return fmt.Errorf("certifiers=%v acceptors=%v", layout.Certifiers, layout.Acceptors)
			}
			for round := 1; round <= 40; round++ {
				if ids := layout.GetCoordinators(round); countDistinct(ids) != layout.GetFirstOrdinal(round+1)-layout.GetFirstOrdinal(round) {
					return fmt.Errorf("round=%d has coordinators=%v", round, ids)
				}
			}
		}
		return nil
	})
}

func TestHeavyRolesAvoidUnlistedAndWeakControllers(t *testing.T) {
	checkTopologies(t, func(topology *Topology, random *rand.Rand) error {
		members := drawRoster(topology, random, topology.Cluster.GetSize()/12)
		for _, duty := range topology.ListDuties(testSlot, members.Unlisted, members.Weak.Union(members.Suspect)) {
			if duty.Role != model.RoleAcceptor && !members.IsPreferred(duty.ID) {
				return fmt.Errorf("duty=%+v under roster=%+v", duty, members)
			}
		}
		return nil
	})
}

func TestRolesRotateEvenlyWithOneHeavyRoleAtATime(t *testing.T) {
	topology := NewTopology(model.NewCluster(1000, 30, 20))
	candidateCount, turnCounts, previous := 1000-len(topology.Committee), map[model.NodeID]int{}, roster.Set{}
	for slot := range model.Slot(candidateCount) {
		var holders, coordinators []model.NodeID
		for _, duty := range topology.ListDuties(testSlot+slot, nil, nil) {
			if holders = append(holders, duty.ID); duty.Role == model.RoleCoordinator {
				coordinators = append(coordinators, duty.ID)
				turnCounts[duty.ID]++
			}
		}
		if countDistinct(holders) != len(holders) || slices.ContainsFunc(coordinators, previous.Contains) {
			t.Fatalf("slot=%d: holders=%v, expected no second role, and no coordinator of %v", slot, holders, previous)
		}
		previous = roster.NewSet(coordinators)
	}
	if counts := slices.Collect(maps.Values(turnCounts)); len(counts) != candidateCount || slices.Min(counts) != slices.Max(counts) {
		t.Errorf("%d controllers coordinated %d to %d times, expected %d equally often", len(counts), slices.Min(counts), slices.Max(counts), candidateCount)
	}
}

func TestLeasesAndCertificatesOutlastAFaultFreeSlot(t *testing.T) {
	checkTopologies(t, func(topology *Topology, _ *rand.Rand) error {
		timing := &topology.Timing
		expiry := (timing.LeaseChain + 1).GetStart() - 2*timing.ClockError
		if timing.Collect >= timing.Announce || timing.Announce+timing.Spread-timing.Hop > timing.Pull ||
			timing.Lease < model.SlotDuration+timing.Pull || expiry < timing.WaveEnd+timing.Spread {
			return fmt.Errorf("timing=%+v", *timing)
		}
		return nil
	})
}
