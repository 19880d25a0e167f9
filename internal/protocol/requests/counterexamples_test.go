package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Each of these tests follows a broken variant or a dropped assumption of spec/requests.pml.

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
	for _, id := range g.groups[0][1:] {
		g.controllers[id].isCutOff = true
	}
	g.runSlots(4)
	g.writeRegister(g.listLearners()[1], 0)
	g.writeRegister(0, 80_000)
	g.requireOutput(6, 80_000)
	g.controllers[0].isDown = true
	g.requireOutput(6, 80_000)
	g.controllers[g.groups[0][1]].isCutOff = false
	g.requireOutput(12, 80_000)
}
