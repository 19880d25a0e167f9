package requests_test

import (
	"maps"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// These tests cover the rules that journal/requests-model.md lists as defects.

func TestRequestStaysNamedUntilAReplicaAcknowledgesIt(t *testing.T) {
	g := newGrid(t, 12, model.Policy{})
	g.isListed = func(id model.NodeID) bool { return !g.controllers[id].isDown }
	setReplicasDeaf := func(isDeaf bool) {
		for _, id := range g.groups[0][1:] {
			g.controllers[id].isDeaf = isDeaf
		}
	}
	g.writeRegister(1, 0)
	g.runSlots(8)
	g.writeRegister(0, 80_000)
	setReplicasDeaf(true)
	g.isLost = func() bool { return true }
	g.requireOutput(1, 80_000)
	setReplicasDeaf(false)
	g.isLost, g.controllers[0].isDown = func() bool { return false }, true
	g.requireOutput(12, 80_000)
}

func TestDecidedRequestEndsTheWaiverOfItsSite(t *testing.T) {
	g := newGrid(t, 12, model.Policy{})
	for _, id := range g.groups[0] {
		g.controllers[id].isDown = true
	}
	g.runSlots(8)
	other := g.listLearners()[0]
	g.submitCommand(other, releaseCommand)
	g.runSlots(4)
	g.writeRegister(other, 0)
	g.controllers[0].isDown, g.controllers[0].isDeaf = false, true
	g.writeRegister(0, 80_000)
	g.requireOutput(2, 80_000)
	g.controllers[0].isDown = true
	g.requireOutput(12, 80_000)
}

func TestAdoptionDoesNotLowerACopyBelowTheFloor(t *testing.T) {
	g := newGrid(t, 12, model.Policy{ConfirmationCount: 2})
	g.writeRegister(0, 80_000)
	g.writeRegister(1, 80_000)
	g.requireOutput(12, 80_000)
	g.writeRegister(0, 90_000)
	g.writeRegister(2, 30_000)
	g.isLost = func() bool { return true }
	g.requireOutput(1, 80_000)
	g.isLost, g.controllers[0].isDown = func() bool { return false }, true
	g.requireOutput(12, 80_000)
}

func TestOlderCensusDoesNotUndoAFall(t *testing.T) {
	g := newGrid(t, 12, model.Policy{})
	g.controllers[0].losesOffers = true
	g.writeRegister(0, 80_000)
	g.requireOutput(1, 0)
	g.writeRegister(0, 0)
	// The coordinator of the third slot from now misses the next two certificates.
	coordinatorIndex := int(g.slot+2) % len(g.controllers)
	for _, expected := range []uint32{80_000, 0} {
		callCount := 0
		g.isLost = func() bool { callCount++; return callCount == coordinatorIndex+1 }
		g.requireOutput(1, expected)
	}
	g.requireOutput(4, 0)
}

func TestReplicaThatReturnsAfterItsSiteHasDiedAdoptsTheRequest(t *testing.T) {
	g := newGrid(t, 12, model.Policy{})
	g.setCutOff(true, g.groups[0][1:]...)
	g.runSlots(4)
	g.writeRegister(g.listLearners()[1], 0)
	g.writeRegister(0, 80_000)
	g.requireOutput(6, 80_000)
	g.controllers[0].isDown = true
	g.requireOutput(6, 80_000)
	g.controllers[g.groups[0][1]].isCutOff = false
	g.requireOutput(12, 80_000)
}

func (g *grid) setCutOff(isCutOff bool, ids ...model.NodeID) {
	for _, id := range ids {
		g.controllers[id].isCutOff = isCutOff
	}
}

func TestSiteWithAnOldDiskAndNoReplicaPublishesNoVersion(t *testing.T) {
	g := newGrid(t, 12, model.Policy{})
	g.writeRegister(0, 0)
	g.runSlots(8)
	oldDisk := maps.Clone(g.controllers[0].disk)
	g.writeRegister(0, 80_000)
	g.requireOutput(12, 80_000)
	g.setCutOff(true, g.groups[0][1:]...)
	g.controllers[0].disk = oldDisk
	g.restartController(0)
	g.requireOutput(8, 80_000)
	g.setCutOff(false, g.groups[0][1:]...)
	g.requireOutput(40, 80_000)
}

func TestAnswerFromBeforeAnAbsenceVerifiesNoCopy(t *testing.T) {
	g := newGrid(t, 12, model.Policy{})
	staleReplica, others := g.groups[0][1], g.groups[0][2:]
	g.writeRegister(0, 0)
	g.runSlots(8)
	// Only the site answers the restarted replica, which is cut off before the other two are unlisted.
	isListed := g.isListed
	g.isListed = func(model.NodeID) bool { return true }
	g.setCutOff(true, others...)
	g.restartController(staleReplica)
	g.runSlots(4)
	g.setCutOff(true, staleReplica)
	g.isListed = isListed
	g.runSlots(4)
	g.setCutOff(false, others...)
	g.writeRegister(0, 80_000)
	g.requireOutput(40, 80_000)
	// It returns in the slot in which the rest of the group fails.
	g.isListed = func(id model.NodeID) bool { return id != staleReplica }
	g.setCutOff(true, g.groups[0]...)
	g.setCutOff(false, staleReplica)
	g.requireOutput(1, 80_000)
	g.isListed = isListed
	g.requireOutput(12, 80_000)
}

func TestReceiptFromBeforeARestartConfirmsNoOtherCommand(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	order, release := newOrder(80_000, 0), releaseCommand
	order.Slot, release.Slot = g.slot-1, g.slot-1
	g.submitCommand(0, order)
	g.requireOutput(1, 80_000)
	g.restartController(0)
	g.submitCommand(0, release)
	g.requireOutput(4, 80_000)
	g.requireResults(0, model.ErrCommandSuperseded)
}

func TestCensusRaisesTheFloorAfterItsDueSlot(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.controllers[0].losesOffers = true
	g.writeRegister(0, 80_000)
	g.requireOutput(1, 0)
	g.runSlot(false)
	g.requireOutput(1, 80_000)
}

func TestDecidedZeroEndsTheHoldOfASiteThatThenDies(t *testing.T) {
	g := newGrid(t, 12, model.Policy{})
	g.writeRegister(0, 80_000)
	g.requireOutput(12, 80_000)
	g.writeRegister(0, 0)
	g.isLost = func() bool { return true }
	g.requireOutput(1, 80_000)
	g.isLost, g.controllers[0].isDown = func() bool { return false }, true
	g.requireFall(0)
}
