package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// newGridWithOutsider returns 12 controllers with hasManyHolders, and one outside the group of site 0 that holds 0 kW.
func newGridWithOutsider(t *testing.T) (g *grid, outsider model.NodeID) {
	for g = newGrid(t, 12, model.Policy{}); slices.Contains(g.groups[0], outsider); {
		outsider++
	}
	g.hasManyHolders = true
	g.writeRegister(outsider, 0)
	return g, outsider
}

func (g *grid) restartControllers(ids ...model.NodeID) {
	for _, id := range ids {
		g.restartController(id)
	}
}

func TestTwoStaleReplicasThatReturnTogetherLoseNoHold(t *testing.T) {
	for name, outsiderKilowatts := range map[string]uint32{"confirming request": 0, "lower request": 90_000} {
		t.Run(name, func(t *testing.T) {
			g, outsider := newGridWithOutsider(t)
			current, stale := g.groups[0][:2], g.groups[0][2:]
			g.setCutOff(true, stale...)
			g.runSlots(4)
			g.writeRegister(outsider, outsiderKilowatts)
			g.writeRegister(0, 80_000)
			g.runSlots(12)
			g.setCutOff(true, current...)
			g.restartControllers(stale...)
			g.writeRegister(outsider, 0)
			g.requireOutput(40, max(outsiderKilowatts, 80_000))
			if absent := g.getStatus().AbsentGroups; outsiderKilowatts > 80_000 && !slices.Contains(absent, 0) {
				t.Errorf("AbsentGroups=%v, expected site 0", absent)
			}
			g.restartControllers(current[1])
			g.runSlots(8)
			g.requireOutput(8, 80_000)
		})
	}
}

func TestTwoMembersWithEmptyDisksLoseNoHold(t *testing.T) {
	for firstIndex := range 3 {
		g, _ := newGridWithOutsider(t)
		g.writeRegister(0, 80_000)
		g.requireOutput(12, 80_000)
		g.setCutOff(true, g.groups[0]...)
		for _, id := range g.groups[0][firstIndex : firstIndex+2] {
			g.restartWithEmptyDisk(id)
		}
		g.requireOutput(20, 80_000)
		g.setCutOff(false, g.groups[0]...)
		g.requireOutput(20, 80_000)
	}
}

func TestThreeReplicasThatHaveCaughtUpAllowAFallAfterARestartOfTheCluster(t *testing.T) {
	g, outsider := newGridWithOutsider(t)
	g.writeRegister(outsider, 90_000)
	g.setCutOff(true, g.groups[0][2:]...)
	g.writeRegister(0, 30_000)
	g.requireOutput(8, 90_000)
	g.setCutOff(false, g.groups[0][2:]...)
	g.requireOutput(8, 90_000)
	g.restartCluster()
	g.setCutOff(true, 0)
	g.requireOutput(8, 90_000)
	g.writeRegister(outsider, 0)
	g.requireFall(30_000)
}

func TestFloorFallsAlthoughAControllerRestartsInEverySlot(t *testing.T) {
	g, outsider := newGridWithOutsider(t)
	g.writeRegister(outsider, 90_000)
	g.writeRegister(0, 30_000)
	g.requireOutput(12, 90_000)
	g.controllers[0].isDown = true
	g.writeRegister(outsider, 0)
	for index, expected := range []uint32{90_000, 90_000, 90_000, 30_000, 30_000} {
		g.restartController(g.groups[0][1+index%3])
		g.requireOutput(1, expected)
	}
}

func TestLostQueriesOfARestartedSiteDoNotBackOff(t *testing.T) {
	for lossSlots := 1; lossSlots < 40; lossSlots++ {
		g, outsider := newGridWithOutsider(t)
		g.writeRegister(outsider, 90_000)
		g.requireOutput(8, 90_000)
		g.restartController(0)
		g.isLost = func() bool { return true }
		g.runSlots(lossSlots)
		g.isLost = func() bool { return false }
		g.writeRegister(outsider, 0)
		g.runSlots(6)
		g.requireOutput(1, 0)
	}
}

func TestStaleReplicasOfManyGroupsLoseNoHold(t *testing.T) {
	g := newGrid(t, 40, model.Policy{})
	current, stale := g.groups[0][:2], g.groups[0][2:]
	// Two absent members in each of the nine other cliques are the stale replicas of 18 sites.
	var outsider model.NodeID
	for _, group := range g.groups[1:] {
		if slices.Min(group) == group[0] {
			outsider = group[0]
			g.setCutOff(true, group[2:]...)
		}
	}
	g.writeRegister(outsider, 10_000)
	g.runSlots(4)
	g.setCutOff(true, stale...)
	g.runSlots(4)
	g.writeRegister(0, 80_000)
	g.requireOutput(12, 80_000)
	g.setCutOff(true, current...)
	g.restartControllers(stale...)
	g.requireOutput(40, 80_000)
	g.restartControllers(current...)
	g.requireOutput(8, 80_000)
	g.writeRegister(0, 0)
	g.requireFall(10_000)
}
