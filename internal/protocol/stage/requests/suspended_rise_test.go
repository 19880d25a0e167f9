package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A rise is decided in the first slot of an outage, so nobody applies it. Its hold stands, or ends just before the repair.
func TestFirstMarkAppliesASuspendedRiseOnlyIfItsHoldStands(t *testing.T) {
	for _, heldKilowatts := range []uint32{800, 0} {
		g := newGrid(t, 5, model.Policy{})
		g.actionDelay = 3
		g.runSlots(20)
		g.writeRegister(1, 800)
		g.suspendOutput()
		g.runSlots(10)
		g.requireOutput(1, 800)
		g.writeRegister(1, heldKilowatts)
		g.isDisarmed = false
		if outputs := g.listAppliedOutputs(0, 20); outputs[g.actionDelay-1] != heldKilowatts || slices.Max(outputs) != heldKilowatts {
			t.Errorf("outputs=%v, expected at most %d kW, and that from index %d on", outputs, heldKilowatts, g.actionDelay-1)
		}
	}
}
