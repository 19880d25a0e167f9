package consensus_test

import (
	"fmt"
	"slices"
	"testing"
)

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

func expectWorstRounds(t *testing.T, config roundConfig, check func(worstRounds []int) bool) {
	t.Helper()
	name := fmt.Sprintf("acceptors=%d,controllers=%d,crashes=%d,%s", config.acceptorCount, config.controllerCount, config.maxCrashes, config.defect)
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		worstRounds, stateCount := searchWorstRounds(config)
		t.Logf("worst round by crash count=%v states=%d", worstRounds, stateCount)
		if slices.Contains(worstRounds, 0) || !check(worstRounds) {
			t.Errorf("config=%+v: unexpected worst rounds %v", config, worstRounds)
		}
	})
}

func TestExploreRoundBoundWithSingleRoles(t *testing.T) {
	for _, config := range []roundConfig{{acceptorCount: 3, maxCrashes: 10}, {acceptorCount: 5, maxCrashes: 6}} {
		expectWorstRounds(t, config, func(worstRounds []int) bool { return findExcess(worstRounds, getSingleRoleBound) < 0 })
	}
}

// One crash can waste a round if the coordinator is also a source.
func TestExploreRoundBoundWithSharedRoles(t *testing.T) {
	for _, config := range []roundConfig{
		{acceptorCount: 3, controllerCount: 3, maxCrashes: 1},
		{acceptorCount: 3, controllerCount: 4, maxCrashes: 1},
		{acceptorCount: 5, controllerCount: 6, maxCrashes: 2},
		{acceptorCount: 5, controllerCount: 9, maxCrashes: 3},
		{acceptorCount: 7, controllerCount: 7, maxCrashes: 2},
	} {
		expectWorstRounds(t, config, func(worstRounds []int) bool { return findExcess(worstRounds, getSharedRoleBound) < 0 })
	}
}

// With fewer than 3f controllers the rotation returns to crashed ones, and a known limit applies instead of f+2.
func TestExploreRoundsWhenRotationWraps(t *testing.T) {
	config := roundConfig{acceptorCount: 5, controllerCount: 5, maxCrashes: 2}
	expectWorstRounds(t, config, func(worstRounds []int) bool { return slices.Equal(worstRounds, []int{2, 3, 5}) })
}

func TestExploreRoundBoundRejectsDefects(t *testing.T) {
	for _, broken := range []defect{defectTwoCoordinators, defectNoRotation, defectNoEarlyStopping, defectAlwaysEager} {
		config := roundConfig{acceptorCount: 5, maxCrashes: 3, defect: broken}
		expectWorstRounds(t, config, func(worstRounds []int) bool { return findExcess(worstRounds, getSingleRoleBound) >= 0 })
	}
	config := roundConfig{acceptorCount: 3, controllerCount: 3, maxCrashes: 1, defect: defectRetainedOffers}
	expectWorstRounds(t, config, func(worstRounds []int) bool { return findExcess(worstRounds, getSharedRoleBound) >= 0 })
}
