package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// N818: site 1 lowers a hold from the outage in one of the slots between the first due mark and the end of the suspension.
func TestDecidedLoweringEndsADeferredRise(t *testing.T) {
	for _, actionDelay := range []model.Slot{1, 2, 4} {
		for slotCount := range 2 * int(actionDelay) {
			g := newGrid(t, 5, model.Policy{})
			g.actionDelay = actionDelay
			g.writeRegister(1, 100)
			g.runSlots(20)
			g.disarmCluster()
			g.writeRegister(1, 800)
			g.isDisarmed = false
			if g.runSlots(1 + slotCount); g.getOutput() == 800 {
				break
			}
			g.writeRegister(1, 100)
			for range 20 {
				if g.runSlots(1); g.getOutput() != 100 {
					t.Fatalf("actionDelay=%d slotCount=%d: output=%d kW, expected 100", actionDelay, slotCount, g.getOutput())
				}
			}
		}
	}
}

// OU1: site 0 asks for 900 kW during an outage, and sites 1 to 6 for 100 kW, which is rounded up. Site 6 is absent after the resume.
func TestResumeRaisesTheOutputOnlyToAnExactHold(t *testing.T) {
	for rewrittenKilowatts, expectedKilowatts := range map[uint32]uint32{0: 100, 900: 900} {
		g := newGrid(t, 14, model.Policy{})
		g.disarmCluster()
		for id := range model.NodeID(7) {
			g.writeRegister(id, 100)
		}
		g.writeRegister(0, 900)
		g.runSlots(2)
		g.base.Value = model.Value{Output: shedding.RecoverState(g.base, g.base.Slot, 0)}
		g.restartCluster()
		g.controllers[6].isDown = true
		for id := range model.NodeID(6) {
			g.writeRegister(id, 0)
		}
		g.writeRegister(0, rewrittenKilowatts)
		testutil.RequireEqual(t, "highest output kW", g.getHighestOutputAfterOutage(), expectedKilowatts)
	}
}

func TestResumeKeepsTheDeferredRiseOfAnAbsentSite(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.disarmCluster()
	g.writeRegister(1, 900)
	g.runSlots(2)
	// Both a stored checkpoint and a stored output are converted.
	for range 2 {
		g.base.Value = model.Value{Output: shedding.RecoverState(g.base, g.base.Slot, 0)}
	}
	g.restartCluster()
	g.controllers[1].isDown, g.isDisarmed = true, false
	testutil.RequireEqual(t, "highest output kW", slices.Max(g.listAppliedOutputs(0, 12)), 900)
}
