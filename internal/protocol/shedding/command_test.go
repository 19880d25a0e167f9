package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var releaseCommand = model.Command{Kind: model.CommandRelease}

func TestProposerPausedThroughAReleaseDoesNotBringItsHoldBack(t *testing.T) {
	for _, pauseSlots := range []model.Slot{0, 100, MaxStandingSlots - 20} {
		g := newTestGrid(t, 5, model.Policy{})
		g.proposeLoad(1, 60_000, MaxStandingSlots)
		g.requireOutput(1, 60_000)
		g.setPaused(1, true)
		id := g.submitCommand(2, releaseCommand)
		g.requireOutput(1, 0)
		testutil.RequireEqual(t, "done commands", g.doneIDs[2], []uint64{id})
		g.slot += pauseSlots
		g.requireOutput(1, 0)
		g.setPaused(1, false)
		g.proposeLoad(3, 10, 5)
		g.requireOutput(1, 0) // The stale offer masks the new one for this slot only.
		g.requireOutput(4, 10)
		g.proposeLoad(1, 70_000, 5)
		g.requireOutput(1, 70_000)
	}
}

func TestRelayFilterKeepsAnUninformedProposerFromMaskingOthers(t *testing.T) {
	for _, command := range []model.Command{releaseCommand, {Kind: model.CommandBlock, Target: 1}} {
		g := newTestGrid(t, 5, model.Policy{})
		g.relay, g.dropsDecisions[1] = g.proposers[0], true
		g.proposeLoad(1, 60_000, 100)
		g.submitCommand(2, command)
		g.runSlot()
		g.proposeLoad(3, 10, 5)
		g.requireOutput(5, 10)
	}
}

func TestReleaseLeavesNoBytesAfter24Hours(t *testing.T) {
	g := newTestGrid(t, 3, model.Policy{})
	g.submitCommand(2, releaseCommand)
	testutil.RequireEqual(t, "length after the receipt", len(g.runSlots(receiptLifetimeSlots).Output.Encoded), 2)
	g.slot = firstTestSlot + MaxStandingSlots - 2
	testutil.RequireEqual(t, "length before 24 hours", len(g.runSlot().Output.Encoded), 4)
	testutil.RequireEqual(t, "length after 24 hours", len(g.runSlot().Output.Encoded), 0)
}

func TestReleaseSparesAOneSlotProposal(t *testing.T) {
	g := newTestGrid(t, 3, model.Policy{})
	g.proposeLoad(1, 500, 1)
	g.submitCommand(2, releaseCommand)
	g.requireOutput(1, 500)
}

func TestRepeatedCommandIsAppliedOnce(t *testing.T) {
	g := newTestGrid(t, 3, model.Policy{})
	g.dropsDecisions[2] = true
	g.submitCommand(2, releaseCommand)
	g.requireOutput(1, 0)
	g.proposeLoad(1, 500, 100)
	g.requireOutput(2*CommandTimeoutSlots, 500)
}

func TestUndeliveredCommandIsDropped(t *testing.T) {
	for lossSlots, expectedOutput := range map[int]uint32{CommandTimeoutSlots - 1: 0, CommandTimeoutSlots: 500} {
		g := newTestGrid(t, 3, model.Policy{})
		g.proposeLoad(1, 500, 1000)
		g.dropsOffers[2] = true
		g.submitCommand(2, releaseCommand)
		g.requireOutput(lossSlots, 500)
		g.dropsOffers[2] = false
		g.requireOutput(100, expectedOutput)
		testutil.RequireEqual(t, "is done", len(g.doneIDs[2]) == 1, expectedOutput == 0)
	}
}

func TestDroppedCommandIsNotReportedWithItsSuccessor(t *testing.T) {
	g := newTestGrid(t, 3, model.Policy{})
	g.dropsOffers[2] = true
	g.submitCommand(2, model.Command{Kind: model.CommandOrder, Kilowatts: 9})
	g.runSlots(CommandTimeoutSlots)
	g.dropsOffers[2] = false
	id := g.submitCommand(2, model.Command{Kind: model.CommandBlock, Target: 1})
	g.requireOutput(3, 0)
	testutil.RequireEqual(t, "done commands", g.doneIDs[2], []uint64{id})
}

func TestCommandsOfOneControllerKeepTheirOrder(t *testing.T) {
	g := newTestGrid(t, 3, model.Policy{})
	var ids []uint64
	for kilowatts := range uint32(MaxPendingCommands) {
		ids = append(ids, g.submitCommand(2, model.Command{Kind: model.CommandOrder, Kilowatts: 100 - kilowatts}))
	}
	_, err := g.proposers[2].Submit(releaseCommand, g.slot)
	requireRefusal(t, err, "8 commands are pending")
	g.dropsOffers[2] = true
	g.requireOutput(10, 0)
	g.dropsOffers[2] = false
	for kilowatts := range uint32(MaxPendingCommands) {
		g.requireOutput(1, 100-kilowatts)
	}
	testutil.RequireEqual(t, "done commands", g.doneIDs[2], ids)
}

func TestCommandsBeyondTheReceiptLimitWait(t *testing.T) {
	g := newTestGrid(t, 20, model.Policy{})
	for id := range model.NodeID(maxReceipts) {
		g.submitCommand(id, model.Command{Kind: model.CommandBlock, Target: id})
	}
	g.runSlots(20)
	id := g.submitCommand(19, model.Command{Kind: model.CommandOrder, Kilowatts: 7})
	g.requireOutput(receiptLifetimeSlots-20, 0)
	g.requireOutput(1, 7)
	testutil.RequireEqual(t, "done commands", g.doneIDs[19], []uint64{id})
	testutil.RequireEqual(t, "blocked count", len(g.getStatus().Blocked), maxReceipts)
}

func TestBlockEndsHoldsAndProposals(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 99_999, 1000)
	g.requireOutput(1, 99_999)
	g.submitCommand(2, model.Command{Kind: model.CommandBlock, Target: 1})
	g.requireOutput(1, 99_999) // The blocked offer masks the proposal of 0 kW, so the slot is refused.
	g.requireOutput(60, 0)
	testutil.RequireEqual(t, "blocked", g.getStatus().Blocked, []model.NodeID{1})
	requireRefusal(t, g.setRequest(1, model.ProposalRequest{Kilowatts: 1, SlotCount: 1}), "blocked")
	g.submitCommand(3, model.Command{Kind: model.CommandUnblock, Target: 1})
	g.requireOutput(receiptLifetimeSlots, 0)
	testutil.RequireEqual(t, "state", g.base.Value.Output.Encoded, "")
	g.proposeLoad(1, 5, 1)
	g.requireOutput(1, 5)
}

func TestBlockListIsBounded(t *testing.T) {
	g := newTestGrid(t, 40, model.Policy{})
	for id := range model.NodeID(MaxBlockedControllers) {
		g.submitCommand(39, model.Command{Kind: model.CommandBlock, Target: id})
		g.runSlot()
	}
	_, err := g.proposers[39].Submit(model.Command{Kind: model.CommandBlock, Target: 35}, g.slot)
	requireRefusal(t, err, "32 controllers are blocked")
	g.restartController(38)
	g.submitCommand(38, model.Command{Kind: model.CommandBlock, Target: 35})
	g.runSlots(2)
	testutil.RequireEqual(t, "blocked count", len(g.getStatus().Blocked), MaxBlockedControllers)
	testutil.RequireEqual(t, "done commands", g.doneIDs[38], nil)
}

func TestOrderIsAFloorThatOutlastsItsController(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.submitCommand(2, model.Command{Kind: model.CommandOrder, Source: getRelaySource(2), Kilowatts: 300, SlotCount: 10})
	g.requireOutput(1, 300)
	testutil.RequireEqual(t, "order", g.getStatus().Order, model.Hold{Kilowatts: 300, Owner: 2, Interface: model.InterfaceModbus, HasOwner: true, LastSlot: firstTestSlot + 9})
	g.restartController(2)
	g.proposeLoad(1, 400, 2)
	g.requireOutput(2, 400)
	g.requireOutput(7, 300)
	g.requireOutput(1, 0)
	g.submitCommand(2, model.Command{Kind: model.CommandOrder, Kilowatts: 200})
	g.requireOutput(1, 200)
	g.slot += 2 * MaxStandingSlots
	g.proposeLoad(4, 0, 10)
	g.requireOutput(1, 200)
	g.submitCommand(0, releaseCommand)
	g.requireOutput(1, 0)
	testutil.RequireEqual(t, "HasOrder", g.getStatus().HasOrder, false)
}

func TestReceiptFromBeforeARestartDoesNotCoverANewCommand(t *testing.T) {
	g := newTestGrid(t, 3, model.Policy{})
	g.submitCommand(2, releaseCommand)
	value := g.runSlot()
	g.restartController(2)
	g.proposers[2].Observe(g.base.Slot, value)
	_, err := g.proposers[2].Submit(model.Command{Kind: model.CommandOrder, Kilowatts: 5}, g.base.Slot)
	g.requireNoError(err)
	g.requireOutput(1, 5)
}

func TestDecideIgnoresACommandPastItsTimeout(t *testing.T) {
	g := newTestGrid(t, 3, model.Policy{})
	g.submitCommand(2, model.Command{Kind: model.CommandOrder, Kilowatts: 5})
	offer := g.proposers[2].BuildOffer(g.slot)
	_, output := Decide(g.cluster, g.slot+CommandTimeoutSlots, Base{}, &offer)
	testutil.RequireEqual(t, "state", output, model.OutputState{Present: true})
}

func TestLoweredMaximumLimitsHoldsAndOrders(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeRegister(1, 500)
	g.requireOutput(10, 500)
	g.submitCommand(2, model.Command{Kind: model.CommandOrder, Kilowatts: 400})
	g.cluster.MaxSetpointKilowatts = 300
	g.requireOutput(2, 300)
	testutil.RequireEqual(t, "HasOrder", g.getStatus().HasOrder, false)
}
