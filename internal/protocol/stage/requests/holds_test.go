package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestDecidedRequestOutlastsItsController(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 60_000, 20)
	g.isLost = func() bool { return g.slot == firstTestSlot }
	g.requireOutput(1, 60_000)
	g.controllers[1].isDown = true
	g.requireOutput(5, 60_000)
	testutil.RequireEqual(t, "holds", g.getStatus().Holds, []model.Hold{{Kilowatts: 60_000, Owner: 1, Interface: model.InterfaceUnknown, HasOwner: true, IsOwnerAbsent: true, LastSlot: firstTestSlot + 19}})
	g.proposeLoad(2, 90_000, 1)
	g.requireOutput(1, 90_000)
	g.requireOutput(13, 60_000)
	g.requireFall(0)
}

func TestRefusedSlotKeepsTheSetpointUnlessASiteHasAHold(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.proposeLoad(1, 700, 1)
	g.requireOutput(30, 700)
	testutil.RequireEqual(t, "status", g.getStatus(), model.SheddingStatus{RetainedKilowatts: 700})
	g.writeRegister(2, 0)
	g.requireOutput(20, 0)
	g.proposeLoad(1, 700, 3)
	g.requireOutput(3, 700)
	g.requireFall(0)
}

func TestFloorFallsAlthoughEveryRoundLacksAnotherListedSite(t *testing.T) {
	g := newGrid(t, 12, model.Policy{})
	g.writeRegister(0, 500)
	g.isListed = func(id model.NodeID) bool { return id != model.NodeID(1+(g.slot-1)%11) }
	for index := range 20 {
		if index == 8 {
			g.writeRegister(0, 0)
		}
		absent := &g.controllers[1+g.slot%11]
		absent.isCutOff = true
		g.runSlots(1)
		absent.isCutOff = false
	}
	testutil.RequireEqual(t, "output", g.getOutput(), 0)
}

func TestStatusHasAHoldWithoutAnOwnerUntilACensusArrives(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.proposeLoad(1, 500, 100)
	g.runSlots(2)
	g.restartController(3)
	g.runSlots(1)
	status := g.getStatusOf(3)
	testutil.RequireEqual(t, "holds and AreOwnersUnknown", []any{status.Holds, status.AreOwnersUnknown}, []any{[]model.Hold{{Kilowatts: 500}}, true})
	g.runSlots(8)
	testutil.RequireEqual(t, "holds", g.getStatusOf(3).Holds, []model.Hold{{Kilowatts: 500, Owner: 1, HasOwner: true, LastSlot: firstTestSlot + 99}})
}

func TestUnchangedRequestsAreSuppressedAndSparesReplaceTheHighest(t *testing.T) {
	const size = 400
	for _, confirmationCount := range []int{1, 3, model.MaxConfirmationCount} {
		g := newGrid(t, size, model.Policy{ConfirmationCount: confirmationCount})
		for id := range model.NodeID(size) {
			g.proposeLoad(id, 300_000, shedding.MaxStandingSlots)
		}
		g.requireOutput(8, 300_000)
		if stateBytes := len(g.base.Value.Output.Encoded); g.offerCount > 50 || stateBytes > 16 {
			t.Errorf("k=%d: %d sites offer, and the state has %d bytes, expected at most 50 and 16", confirmationCount, g.offerCount, stateBytes)
		}
		for id := size * 4 / 5; id < size; id++ {
			g.controllers[id].isDown = true
		}
		for range 4 {
			g.runSlots(1)
			testutil.RequireEqual(t, "setpoint", g.base.Value.Kilowatts, 300_000)
		}
	}
}

func TestRecoveredOutputStaysUntilAPartialRelease(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.writeRegister(1, 500)
	g.runSlots(10)
	g.base.Value = model.Value{Output: shedding.RecoverState(shedding.Base{}, g.base.Slot, 500)}
	g.restartCluster()
	g.proposeLoad(2, 0, 100)
	g.requireOutput(20, 500)
	g.submitCommand(2, releaseAbsentCommand)
	g.requireFall(0)
}

func TestDeadSiteStillConfirmsAFloorBelowItsHold(t *testing.T) {
	g := newGrid(t, 5, model.Policy{ConfirmationCount: 2})
	g.writeRegister(1, 900)
	g.writeRegister(2, 300)
	g.requireOutput(12, 300)
	g.writeRegister(1, 900)
	g.writeRegister(3, 200)
	g.isLost = func() bool { return g.slot == firstTestSlot+12 }
	g.requireOutput(1, 300)
	g.controllers[1].isDown = true
	g.requireOutput(20, 300)
}

func TestRestartOfASiteWithoutAHoldDelaysNoFall(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeRegister(1, 900)
	g.requireOutput(10, 900)
	g.restartController(2)
	g.writeRegister(1, 0)
	g.requireFall(0)
}

func TestHoldThatHasEndedEndsNoLaterSetpoint(t *testing.T) {
	for name, endHold := range map[string]func(*grid){
		"release":    func(g *grid) { g.submitCommand(2, releaseCommand) },
		"block":      func(g *grid) { g.submitCommand(2, model.Command{Kind: model.CommandBlock, Target: 1}) },
		"withdrawal": func(g *grid) { g.requireNoError(g.controllers[1].WithdrawProposal(relay, g.slot)) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t, 5, model.Policy{})
			g.actionDelay = 6
			g.writeRegister(1, 0)
			g.runSlots(40)
			g.proposeLoad(3, 700, 1)
			g.requireOutput(2, 700)
			endHold(g)
			g.runSlots(1)
			g.proposeLoad(3, 700, 1)
			g.requireOutput(40, 700)
		})
	}
}
