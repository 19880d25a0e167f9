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

// Site 0 is absent with a hold of 50 kW. Another site lowers its hold of 800 kW, and ends it just before an order of 100 kW.
func TestKnownIssueBoundedWriteCancelsAnOrder(t *testing.T) {
	runOrder := func(isStored bool) uint32 {
		g := newGrid(t, 12, model.Policy{RestoresOnlyOnRelease: true})
		outsider := g.listDisjointGroups()[1][0]
		g.proposeLoad(outsider, 800, shedding.MaxStandingSlots)
		if g.runSlots(12); isStored {
			g.writeConfirmed(0, 50)
			g.setCutOff(true, 0)
		} else {
			g.runUnstoredWrites(func() { g.writeRegister(0, 50) })
		}
		g.actionDelay = 4
		g.requireOutput(60, 800)
		g.proposeLoad(outsider, 500, shedding.MaxStandingSlots)
		g.runSlots(2)
		g.proposeLoad(outsider, 0, shedding.MaxStandingSlots)
		g.submitCommand(outsider, newOrder(100, 0))
		g.runSlots(200)
		testutil.RequireEqual(t, "floor", g.getState().GetFloor(), 50)
		return g.getOutput()
	}
	testutil.RequireEqual(t, "output with a stored write", runOrder(true), 100)
	testutil.ExpectFailure(t, "N243", "output with an unstored write", runOrder(false), 500, 100)
}

// Site 0 is absent with an unstored write, and so is one of its replicas. It is the only site left with a hold, and confirmation_count is 2.
func TestKnownIssueOneOmittedWriteKeepsTheFloorOfTwoSites(t *testing.T) {
	runPartition := func(writerCount int) uint32 {
		g := newGrid(t, 40, model.Policy{ConfirmationCount: 2})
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
		writeRegisters(false, 0)
		return g.getOutput()
	}
	testutil.RequireEqual(t, "output after 8 unstored writes", runPartition(7), 0)
	testutil.ExpectFailure(t, "N244", "output after 9 unstored writes", runPartition(8), 90_000, 0)
}
