package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// listDisjointGroups returns one replica group for each set of members. The first is that of site 0.
func (g *grid) listDisjointGroups() [][]model.NodeID {
	return slices.DeleteFunc(slices.Clone(g.groups), func(group []model.NodeID) bool { return slices.Min(group) != group[0] })
}

// Site 0 is absent with a hold. Another site lowers its hold of 800 kW, and ends it just before an order of 100 kW.
func TestBoundedWriteOfAnAbsentSiteCancelsNoOrder(t *testing.T) {
	runOrder := func(isStored bool, holdKilowatts uint32) uint32 {
		g := newGrid(t, 12, model.Policy{RestoresOnlyOnRelease: true})
		outsider := g.listDisjointGroups()[1][0]
		g.proposeLoad(outsider, 800, shedding.MaxStandingSlots)
		if g.runSlots(12); isStored {
			g.writeConfirmed(0, holdKilowatts)
			g.setCutOff(true, 0)
		} else {
			g.runUnstoredWrites(func() { g.writeRegister(0, holdKilowatts) })
		}
		g.actionDelay = 4
		g.requireOutput(60, 800)
		g.proposeLoad(outsider, 500, shedding.MaxStandingSlots)
		g.runSlots(2)
		g.proposeLoad(outsider, 0, shedding.MaxStandingSlots)
		g.submitCommand(outsider, newOrder(100, 0))
		g.runSlots(200)
		testutil.RequireEqual(t, "floor", g.getState().GetFloor(), holdKilowatts)
		return g.getOutput()
	}
	testutil.RequireEqual(t, "output with a stored write", runOrder(true, 50), 100)
	testutil.RequireEqual(t, "output with an unstored write", runOrder(false, 50), 100)
	testutil.RequireEqual(t, "output with an unstored write above the order", runOrder(false, 300), 300)
}

// Site 0 is absent with an unstored write, and so is one of its replicas. The other sites then lower their holds to lastKilowatts.
func TestSiteWithAnOmittedWriteCountsAsOneConfirmingSite(t *testing.T) {
	runPartition := func(confirmationCount, writerCount int, lastKilowatts ...uint32) uint32 {
		g := newGrid(t, 40, model.Policy{ConfirmationCount: confirmationCount})
		writeRegisters := func(areReplicasCutOff bool, kilowatts uint32) {
			for _, group := range g.listDisjointGroups()[1 : 1+writerCount] {
				g.setCutOff(areReplicasCutOff, group[2:]...)
				g.writeRegister(group[0], kilowatts)
			}
			g.runSlots(60)
		}
		writeRegisters(false, 50_000)
		g.runUnstoredWrites(func() { g.writeRegister(0, 1000) })
		g.setCutOff(true, g.groups[0][1])
		writeRegisters(true, 90_000)
		g.requireOutput(1, 90_000)
		for index, group := range g.listDisjointGroups()[1 : 1+writerCount] {
			g.setCutOff(false, group[2:]...)
			if index < len(lastKilowatts) {
				g.writeRegister(group[0], lastKilowatts[index])
			} else {
				g.writeRegister(group[0], 0)
			}
		}
		g.runSlots(60)
		return g.getOutput()
	}
	testutil.RequireEqual(t, "output after 8 unstored writes", runPartition(2, 7), 0)
	testutil.RequireEqual(t, "output after 9 unstored writes", runPartition(2, 8), 0)
	testutil.RequireEqual(t, "output that the absent site can confirm", runPartition(2, 8, 70_000, 300), 70_000)
	testutil.RequireEqual(t, "output with confirmation_count=3", runPartition(3, 8, 70_000, 300), 300)
}
