package consensus_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// listSharedConfigs returns the distinct role assignments that the real schedule gives a cluster in the slots of one rotation.
func listSharedConfigs(controllerCount, maxFaults int) (configs []roundConfig) {
	topology := overlay.NewTopology(model.NewCluster(controllerCount, maxFaults, 1))
	for slot := exploredSlot; slot < exploredSlot+model.Slot(controllerCount); slot++ {
		roles := topology.GetRoles(slot, topology.Initial)
		config := roundConfig{acceptorCount: len(topology.Committee), maxCrashes: maxFaults, preparedSetSize: len(roles.Coordinators), controllerCount: controllerCount}
		for round := 1; round <= roundLimit; round++ {
			for index, id := range roles.GetCoordinators(round) {
				config.coordinators[round][index] = int(id)
			}
		}
		if !slices.Contains(configs, config) {
			configs = append(configs, config)
		}
	}
	return configs
}

func getSingleRoleBound(crashCount int) int { return min(crashCount+2, crashCount/2+3) }

func getSharedRoleBound(crashCount int) int { return crashCount + 2 }

// findExcess returns the lowest crash count whose worst round exceeds getBound, or -1.
func findExcess(worstRounds []int, getBound func(crashCount int) int) int {
	for crashCount, round := range worstRounds {
		if round > getBound(crashCount) {
			return crashCount
		}
	}
	return -1
}

// expectWorstRounds checks the worst rounds over configs, which differ only in their coordinators.
func expectWorstRounds(t *testing.T, check func(worstRounds []int) bool, configs ...roundConfig) {
	t.Helper()
	first := configs[0]
	name := fmt.Sprintf("acceptors=%d,prepared=%d,controllers=%d,crashes=%d,%s", first.acceptorCount, first.preparedSetSize, first.controllerCount, first.maxCrashes, first.defect)
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		worstRounds, totalStateCount := make([]int, first.maxCrashes+1), 0
		for _, config := range configs {
			rounds, stateCount := searchWorstRounds(config)
			for crashCount, round := range rounds {
				worstRounds[crashCount] = max(worstRounds[crashCount], round)
			}
			totalStateCount += stateCount
		}
		t.Logf("worst round by crash count=%v states=%d", worstRounds, totalStateCount)
		if slices.Contains(worstRounds, 0) || !check(worstRounds) {
			t.Errorf("unexpected worst rounds %v", worstRounds)
		}
	})
}

func TestExploreRoundBoundWithSingleRoles(t *testing.T) {
	for _, config := range []roundConfig{
		{acceptorCount: 3, preparedSetSize: 3, maxCrashes: 10}, {acceptorCount: 3, preparedSetSize: 5, maxCrashes: 10},
		{acceptorCount: 5, preparedSetSize: 3, maxCrashes: 6}, {acceptorCount: 5, preparedSetSize: 5, maxCrashes: 4},
	} {
		expectWorstRounds(t, func(worstRounds []int) bool { return findExcess(worstRounds, getSingleRoleBound) < 0 }, config)
	}
}

// One crash can waste a round if the coordinator is also a source.
func TestExploreRoundBoundWithSharedRoles(t *testing.T) {
	isWithinBound := func(worstRounds []int) bool { return findExcess(worstRounds, getSharedRoleBound) < 0 }
	for _, size := range [][2]int{{3, 1}, {4, 1}, {5, 1}, {6, 2}, {7, 2}, {8, 2}} {
		expectWorstRounds(t, isWithinBound, listSharedConfigs(size[0], size[1])...)
	}
	// Five acceptors in place of the committee of nine keep the search small.
	config := listSharedConfigs(9, 3)[0]
	config.acceptorCount = 5
	expectWorstRounds(t, isWithinBound, config)
}

// With fewer than 3f controllers the rotation returns to crashed ones, and a known limit applies instead of f+2.
func TestExploreRoundsWhenRotationWraps(t *testing.T) {
	expectWorstRounds(t, func(worstRounds []int) bool { return slices.Equal(worstRounds, []int{2, 3, 5}) }, listSharedConfigs(5, 2)...)
}

// The round search assumes this of the clusters that it is too small for.
func TestNobodyCoordinatesTwiceBeforeEveryoneHas(t *testing.T) {
	for controllerCount := 3; controllerCount <= 60; controllerCount++ {
		topology := overlay.NewTopology(model.NewCluster(controllerCount, controllerCount/3, 1))
		roles := topology.GetRoles(exploredSlot, topology.Initial)
		sequence := slices.Clone(roles.Coordinators)
		for round := 2; len(sequence) < controllerCount; round++ {
			sequence = append(sequence, roles.GetCoordinators(round)...)
		}
		// Relays do not coordinate if there are enough leaves.
		leafCount := 0
		for id := range controllerCount {
			if roles.Source.GetPosition(model.NodeID(id)).IsLeaf() {
				leafCount++
			}
		}
		if distinct := slices.Compact(slices.Sorted(slices.Values(sequence[:leafCount]))); len(distinct) != leafCount {
			t.Errorf("controllers=%d: coordinators=%v, expected each once before any repeats", controllerCount, sequence)
		}
	}
}

func TestExploreRoundBoundRejectsDefects(t *testing.T) {
	for _, broken := range []defect{defectTwoCoordinators, defectNoRotation, defectNoEarlyStopping, defectAlwaysEager} {
		config := roundConfig{acceptorCount: 5, preparedSetSize: 3, maxCrashes: 3, defect: broken}
		expectWorstRounds(t, func(worstRounds []int) bool { return findExcess(worstRounds, getSingleRoleBound) >= 0 }, config)
	}
	config := listSharedConfigs(3, 1)[0]
	config.defect = defectRetainedOffers
	expectWorstRounds(t, func(worstRounds []int) bool { return findExcess(worstRounds, getSharedRoleBound) >= 0 }, config)
}
