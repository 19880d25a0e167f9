package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// resumeAfterOutage restarts the cluster 1,000 slots later, from only its last output.
func (g *grid) resumeAfterOutage() {
	g.statedOutput = model.Actuation{Slot: g.base.Slot, Kilowatts: g.getOutput()}
	g.base.Value = model.Value{Output: shedding.RecoverState(shedding.Base{Slot: firstTestSlot - 1, Value: g.anchors[firstTestSlot-1].Value}, g.base.Slot, g.getOutput())}
	g.slot += 1000
	g.restartCluster()
}

func TestHoldThatExpiredDuringAnOutageEndsTheRecoveredOutput(t *testing.T) {
	for _, isSiteDown := range []bool{false, true} {
		g, outsider := newGridWithFewHolders(t)
		g.writeConfirmed(outsider, 30_000)
		g.proposeLoad(0, 70_000, 100)
		g.requireOutput(12, 70_000)
		g.resumeAfterOutage()
		g.controllers[0].isDown, g.isDisarmed = isSiteDown, true
		g.requireOutput(12, 70_000)
		g.isDisarmed, g.statedOutput.Slot = false, g.slot
		g.runSlots(12)
		g.requireOutput(8, 30_000)
	}
}

func TestHoldThatExpiredBeforeAnOutageDoesNotAccountForALostOne(t *testing.T) {
	g, outsider := newGridWithFewHolders(t)
	g.proposeLoad(outsider, 70_000, 8)
	g.writeConfirmed(0, 70_000)
	g.requireOutput(12, 70_000)
	for _, id := range g.groups[0] {
		clear(g.controllers[id].disk)
	}
	g.resumeAfterOutage()
	g.requireOutput(40, 70_000)
}
