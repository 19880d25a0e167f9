package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// requestFromOwnSource writes at an even site over Modbus, and at an odd one over HTTP.
func (g *grid) requestFromOwnSource(id model.NodeID, kilowatts uint32) {
	if id%2 == 0 {
		g.writeRegister(id, kilowatts)
	} else {
		g.proposeLoad(id, kilowatts, shedding.MaxStandingSlots)
	}
}

func (g *grid) disarmCluster() {
	g.isDisarmed = true
	g.runSlots(10)
}

// getHighestOutputAfterOutage arms the cluster 8 slots from now.
func (g *grid) getHighestOutputAfterOutage() uint32 {
	g.runSlots(8)
	g.isDisarmed = false
	return slices.Max(g.listAppliedOutputs(0, 12))
}

func TestRestartedSitesInheritNoSourceOfAnotherSite(t *testing.T) {
	g := newGrid(t, 24, model.Policy{})
	for id := range model.NodeID(24) {
		g.requestFromOwnSource(id, 100+uint32(id))
	}
	g.runSlots(1)
	g.restartCluster()
	g.requireOutput(8, 123)
	for id := range model.NodeID(24) {
		g.requestFromOwnSource(id, 0)
	}
	g.runSlots(8)
	g.requireOutput(4, 0)
}

func TestOutputFallsToTheBoundsOfManyRestartedSites(t *testing.T) {
	const restartedCount, siteCount = 40, 200
	for _, confirmationCount := range []int{1, 3} {
		g := newGrid(t, siteCount, model.Policy{ConfirmationCount: confirmationCount})
		for id := range model.NodeID(restartedCount) {
			g.writeRegister(id, 100)
		}
		g.runSlots(4)
		for id := range model.NodeID(restartedCount) {
			g.restartController(id)
		}
		for _, step := range []struct{ requested, expected uint32 }{{800, 800}, {300, 300}, {0, 100}} {
			for id := model.NodeID(restartedCount); id < siteCount; id++ {
				g.writeRegister(id, step.requested)
			}
			g.runSlots(4)
			g.requireOutput(4, step.expected)
		}
	}
}

func TestRoundedValueOfAFailedSiteRaisesNoOutputAfterAnOutage(t *testing.T) {
	g := newGrid(t, 14, model.Policy{})
	g.disarmCluster()
	for id := range model.NodeID(7) {
		g.writeRegister(id, 100)
	}
	g.writeRegister(0, 900)
	g.runSlots(2)
	g.controllers[6].isDown = true
	for id := range model.NodeID(6) {
		g.writeRegister(id, 0)
	}
	testutil.RequireEqual(t, "highest output kW", g.getHighestOutputAfterOutage(), 100)
}

func TestRoundedExpiryOfAFailedSiteRaisesNoOutputAfterAnOutage(t *testing.T) {
	g := newGrid(t, 14, model.Policy{})
	g.disarmCluster()
	for id := range model.NodeID(6) {
		g.proposeLoad(id, 100, shedding.MaxStandingSlots)
	}
	g.proposeLoad(6, 900, 4)
	g.runSlots(2)
	g.controllers[6].isDown = true
	testutil.RequireEqual(t, "highest output kW", g.getHighestOutputAfterOutage(), 100)
}

func TestHoldOfASiteThatFailedBeforeAnOutageConfirmsNoRise(t *testing.T) {
	for failsBeforeOutage, expected := range map[bool]uint32{true: 0, false: 800} {
		g := newGrid(t, 14, model.Policy{ConfirmationCount: 2})
		g.proposeLoad(9, 800, shedding.MaxStandingSlots)
		g.runSlots(4)
		g.controllers[9].isDown = failsBeforeOutage
		g.disarmCluster()
		g.proposeLoad(0, 800, shedding.MaxStandingSlots)
		g.proposeLoad(1, 800, shedding.MaxStandingSlots)
		g.runSlots(2)
		g.controllers[9].isDown = true
		g.proposeLoad(1, 0, shedding.MaxStandingSlots)
		testutil.RequireEqual(t, "highest output kW", g.getHighestOutputAfterOutage(), expected)
	}
}

// The state has no room for 200 exact values. The highest writer then ends its request, and all others fail.
func TestWriteOfAnOutageIsConfirmedOnlyIfItOutlastsItsSite(t *testing.T) {
	const writerCount = 200
	g := newGrid(t, writerCount+1, model.Policy{})
	g.disarmCluster()
	for id := range model.NodeID(writerCount) {
		g.writeRegister(id, 1000+uint32(id))
	}
	g.runSlots(4)
	highestConfirmed := uint32(0)
	for id := range model.NodeID(writerCount) {
		if g.controllers[id].GetWriteProgress(relay).ConfirmedID != 0 && id < writerCount-1 {
			highestConfirmed = 1000 + uint32(id)
		}
		g.controllers[id].isDown = id < writerCount-1
	}
	g.writeRegister(writerCount-1, 0)
	if actual := g.getHighestOutputAfterOutage(); actual != highestConfirmed || actual == 0 {
		t.Errorf("output=%d kW, expected the highest confirmed write, %d kW", actual, highestConfirmed)
	}
}

// N620: the other sites state no hold below the setpoint, and the census lacks the site that confirms it.
func TestOutputFallsToTheSetpointOfASiteThatOnlySends(t *testing.T) {
	const writerCount = 150
	g := newGrid(t, writerCount+1, model.Policy{})
	g.proposeLoad(writerCount, 300, shedding.MaxStandingSlots)
	g.runSlots(4)
	g.controllers[writerCount].isDeaf = true
	for _, step := range []struct{ requested, expected uint32 }{{800, 800}, {200, 300}} {
		for id := range model.NodeID(writerCount) {
			g.writeRegister(id, step.requested)
		}
		g.runSlots(4)
		g.requireOutput(4, step.expected)
	}
}
