package requests_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// These tests show why some known issues stay open. Each runs twice, with and without a hold of site 0, so the two runs need different outputs.

// observableState is what the reachable controllers have.
type observableState struct {
	Values   []model.Value
	Disks    []map[model.NodeID]model.RequestRecord
	Censuses []shedding.Census
}

// requireIndistinguishable requires that both runs end with equal disks and censuses on the reachable controllers, and have decided equal values throughout.
func requireIndistinguishable(t *testing.T, runFaults func(hasHold bool) *grid) {
	t.Helper()
	observeRun := func(hasHold bool) (observed observableState) {
		g := runFaults(hasHold)
		g.runSlots(40)
		for _, slot := range slices.Sorted(maps.Keys(g.anchors)) {
			observed.Values = append(observed.Values, g.anchors[slot].Value)
		}
		for _, id := range g.listLearners() {
			observed.Disks, observed.Censuses = append(observed.Disks, g.controllers[id].disk), append(observed.Censuses, g.controllers[id].GetCensus(g.anchors[g.base.Slot]))
		}
		return observed
	}
	testutil.RequireEqual(t, "state with the hold", observeRun(true), observeRun(false))
}

// runOptionalWrite runs slotCount slots. If hasHold is set, site 0 first writes kilowatts, which must then be confirmed or not as isConfirmed says.
func (g *grid) runOptionalWrite(hasHold bool, kilowatts uint32, slotCount int, isConfirmed bool) {
	g.t.Helper()
	if hasHold {
		g.writeRegister(0, kilowatts)
	}
	if g.runSlots(slotCount); hasHold && (g.controllers[0].GetUnconfirmedWrite(relay) == 0) != isConfirmed {
		g.t.Fatalf("isConfirmed=%t, expected %t", !isConfirmed, isConfirmed)
	}
}

// newGridWithOldDisk confirms any hold without member 3 of the group of site 0. Member 1 then fails, and member 2 restarts with its disk from before.
func newGridWithOldDisk(t *testing.T, hasHold bool) (g *grid, outsider model.NodeID) {
	g, outsider = newGridInEmergency(t)
	group := g.groups[0]
	oldDisk := maps.Clone(g.controllers[group[2]].disk)
	g.brokenPath = [2]model.NodeID{0, group[3]}
	g.runOptionalWrite(hasHold, 80_000, 12, true)
	g.controllers[group[1]].isDown, g.controllers[group[2]].disk = true, oldDisk
	g.restartController(group[2])
	return g, outsider
}

// N26.
func TestTwoDisksCannotShowThatNoHoldIsConfirmed(t *testing.T) {
	requireIndistinguishable(t, func(hasHold bool) *grid {
		g, _ := newGridWithOldDisk(t, hasHold)
		g.setCutOff(true, 0)
		return g
	})
}

// N103.
func TestHandoverWaitsForTheOnlyDiskThatCanHaveAConfirmedHold(t *testing.T) {
	runFaults := func(hasHold bool) (g *grid, outsider model.NodeID, nextGroup []model.NodeID) {
		g, outsider = newGridWithOldDisk(t, hasHold)
		g.brokenPath = [2]model.NodeID{}
		g.restartWithEmptyDisk(0)
		nextGroup = slices.Replace(slices.Clone(g.groups[0]), 1, 2, outsider)
		g.replaceGroup(nextGroup, true)
		g.runSlots(40)
		return g, outsider, nextGroup
	}
	requireIndistinguishable(t, func(hasHold bool) *grid {
		g, _, _ := runFaults(hasHold)
		return g
	})
	g, outsider, nextGroup := runFaults(true)
	if !g.controllers[outsider].Replicas.IsHandoverComplete() {
		g.restartController(g.groups[0][1])
		g.replaceGroup(nextGroup, true)
		g.runSlots(40)
	}
	testutil.RequireEqual(t, "handover is complete", g.controllers[outsider].Replicas.IsHandoverComplete(), true)
	// The requests of the other members would otherwise prevent the fall.
	for _, id := range g.groups[0][1:] {
		g.submitCommand(outsider, model.Command{Kind: model.CommandBlock, Target: id})
		g.runSlots(2)
	}
	g.replaceGroup(nextGroup, false)
	g.runSlots(40)
	g.requireOutputAfterEmergency(outsider, 80_000)
}

// W1. Another site's request of 800 kW has ended.
func TestHoldOfAnAbsentGroupLooksLikeAnEndedRequest(t *testing.T) {
	requireIndistinguishable(t, func(hasHold bool) *grid {
		g, outsider := newGridWithOutsider(t)
		g.isDisarmed, g.controllers[0].losesOffers = true, true
		g.writeRegister(outsider, 800)
		g.runOptionalWrite(hasHold, 800, 20, true)
		g.writeRegister(outsider, 0)
		g.runSlots(20)
		g.setCutOff(true, g.groups[0]...)
		g.isDisarmed = false
		return g
	})
}

// newGridWithUnstoredWrites returns a grid in which one site of each of groupCount other groups holds 90,000 kW, and lacks two replicas.
func newGridWithUnstoredWrites(t *testing.T, groupCount int) *grid {
	g := newGrid(t, 4+4*groupCount, model.Policy{})
	g.hasManyHolders = true
	for _, group := range g.groups[1:] {
		if slices.Min(group) == group[0] {
			g.setCutOff(true, group[2:]...)
			g.proposeLoad(group[0], 90_000, 1000)
		}
	}
	g.runSlots(12)
	return g
}

// N116, and H1 if only the site is absent.
func TestOmittedWriteLeavesNoTraceOnTheOtherReplicas(t *testing.T) {
	for absentCount := 1; absentCount <= 2; absentCount++ {
		requireIndistinguishable(t, func(hasHold bool) *grid {
			g := newGridWithUnstoredWrites(t, 9)
			g.setCutOff(true, g.groups[0][absentCount:]...)
			g.runOptionalWrite(hasHold, 80_000, 12, false)
			g.setCutOff(false, g.groups[0]...)
			g.setCutOff(true, g.groups[0][:absentCount]...)
			return g
		})
	}
}

// N104.
func TestThirdUnstoredWriteLeavesNoTraceOfItsValue(t *testing.T) {
	requireIndistinguishable(t, func(isHigh bool) *grid {
		g := newGridWithUnstoredWrites(t, 2)
		g.runUnstoredWrites(func() { g.writeRegister(0, map[bool]uint32{true: 89_000, false: 1000}[isHigh]) })
		return g
	})
}

// H1.
func TestUnregisteredHoldLeavesNoTrace(t *testing.T) {
	requireIndistinguishable(t, func(hasHold bool) *grid {
		g, _ := newGridInEmergency(t)
		g.isLost = func() bool { return g.slotOffset > 0 }
		g.runOptionalWrite(hasHold, 80_000, 4, false)
		g.setCutOff(true, 0)
		g.isLost = func() bool { return false }
		return g
	})
}

// H1.
func TestUnstoredWithdrawalLeavesNoTraceAfterADiskLoss(t *testing.T) {
	requireIndistinguishable(t, func(hasHold bool) *grid {
		g, _ := newGridInEmergency(t)
		g.runUnstoredWrites(func() {
			g.runOptionalWrite(true, 80_000, 12, false)
			g.runOptionalWrite(!hasHold, 0, 12, false)
		})
		g.restartWithEmptyDisk(0)
		return g
	})
}
