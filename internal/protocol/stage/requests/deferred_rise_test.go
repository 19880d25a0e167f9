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

// N900: one site too few asks for 800 kW or more, and rounding extends the expiry of site 0. The last site confirms that value in the
// first suspended slot. Site 0 then fails, and its hold expires during the outage.
func TestRoundedExpiryConfirmsNoDeferredRise(t *testing.T) {
	const siteCount, holdSlotCount = 14, 40
	for count := 2; count <= model.MaxConfirmationCount; count++ {
		for delay := range 5 {
			g := newGrid(t, siteCount, model.Policy{ConfirmationCount: count})
			g.isDisarmed = true
			g.runSlots(delay)
			g.proposeSpreadLoads(holdSlotCount)
			g.runSlots(5 - delay)
			g.proposeLoad(siteCount-1, 800, 1000)
			g.runSlots(1)
			g.controllers[0].isDown = true
			g.runSlots(2 * holdSlotCount)
			if kilowatts := g.getHighestOutputAfterOutage(); kilowatts != 100 {
				t.Errorf("count=%d delay=%d: highest output=%d kW, expected 100", count, delay, kilowatts)
			}
		}
	}
}

// proposeSpreadLoads lets one site too few for a confirmation ask for distinct values from 800 kW on, and the others for 100 kW.
// The hold of site 0 has slotCount slots, and each other one a later expiry of its own.
func (g *grid) proposeSpreadLoads(slotCount int64) {
	g.proposeLoad(0, 800, slotCount)
	for id := 1; id < len(g.controllers); id++ {
		kilowatts := uint32(100)
		if id < g.cluster.GetConfirmationCount()-1 {
			kilowatts = uint32(800 + id)
		}
		g.proposeLoad(model.NodeID(id), kilowatts, int64(1000+id))
	}
}

func TestRoundedExpiryNeedsNoRaiseWhileTheClusterIsArmed(t *testing.T) {
	for count := 2; count <= model.MaxConfirmationCount; count++ {
		for _, siteCount := range []int{14, 130} {
			g := newGrid(t, siteCount, model.Policy{ConfirmationCount: count})
			g.proposeSpreadLoads(500)
			if g.runSlots(40); g.offer.HasWrite() {
				t.Errorf("count=%d siteCount=%d: offer=%+v, expected no raise after 40 slots", count, siteCount, g.offer)
			}
		}
	}
}
