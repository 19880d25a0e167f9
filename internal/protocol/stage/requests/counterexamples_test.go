package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// These tests cover the rules that journal/requests-model.md lists as defects.

func TestRaiseOfASiteThatThenDiesKeepsTheFloor(t *testing.T) {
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
	g.writeRegister(0, 80_000)
	g.requireOutput(1, 80_000)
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
