package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

const clockJumpSlots = 8 * 3600 * 4

// rewindCluster restarts all controllers from the newest state, clockJumpSlots earlier.
func (g *grid) rewindCluster() {
	first := g.base.Slot - clockJumpSlots
	g.base = shedding.Base{Slot: first, Value: model.Value{Output: shedding.DetachState(g.base.Slot, g.base.Value, first)}}
	g.slot, g.marked = first+4, nil
	clear(g.anchors)
	g.restartCluster()
	g.runSlots(12)
}

func TestRewindKeepsEachHoldAsItWas(t *testing.T) {
	for name, test := range map[string]struct {
		changeHold func(*grid)
		expected   uint32
	}{
		"unchanged": {func(*grid) {}, 80_000},
		"replaced":  {func(g *grid) { g.proposeLoad(0, 30_000, 1000) }, 30_000},
		"withdrawn": {func(g *grid) { g.controllers[0].WithdrawProposal(operator, g.slot) }, 0},
		"expired":   {func(g *grid) { g.runSlots(200) }, 0},
		"released": {func(g *grid) {
			g.setCutOff(true, 0)
			g.submitCommand(g.listLearners()[0], releaseCommand)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			g, outsider := newGridInEmergency(t)
			g.slot += clockJumpSlots
			g.submitCommand(outsider, releaseCommand)
			g.runSlots(4)
			g.proposeLoad(0, 80_000, 200)
			g.runSlots(8)
			g.setCutOff(true, g.groups[0][1])
			test.changeHold(g)
			g.runSlots(8)
			for range 2 {
				g.rewindCluster()
				g.requireOutputAfterEmergency(outsider, test.expected)
			}
		})
	}
}

func TestRewindKeepsAReleaseFromBeforeTheClockJump(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.writeConfirmed(0, 80_000)
	g.setCutOff(true, 0)
	g.submitCommand(outsider, releaseCommand)
	g.runSlots(4)
	g.slot += clockJumpSlots
	g.runSlots(8)
	g.rewindCluster()
	g.requireOutputAfterEmergency(outsider, 0)
	g.writeConfirmed(0, 20_000)
	g.setCutOff(true, 0)
	g.requireOutputAfterEmergency(outsider, 20_000)
}
