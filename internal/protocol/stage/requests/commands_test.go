package requests_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func newOrder(kilowatts uint32, slotCount int64) model.Command {
	return model.Command{Kind: model.CommandOrder, Kilowatts: kilowatts, SlotCount: slotCount}
}

// requireResults requires the outcomes that a controller has reported since the last call.
func (g *grid) requireResults(id model.NodeID, expected ...error) {
	g.t.Helper()
	results := g.controllers[id].results
	g.controllers[id].results = nil
	if !slices.EqualFunc(results, expected, func(result shedding.CommandResult, err error) bool { return errors.Is(result.Error, err) }) {
		g.t.Fatalf("controller=%d: results=%v, expected %v", id, results, expected)
	}
}

func TestSiteThatMissesAReleaseNeitherShedsNorHidesOthers(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 60_000, 1000)
	g.requireOutput(2, 60_000)
	g.controllers[1].isDeaf = true
	g.submitCommand(2, releaseCommand)
	g.requireOutput(3, 0)
	g.proposeLoad(3, 500, 1000)
	g.requireOutput(3, 500)
	g.controllers[1].isDeaf = false
	g.requireOutput(10, 500)
}

func TestReleaseEndsARecordedRequestForGood(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.writeRegister(1, 60_000)
	g.requireOutput(6, 60_000)
	g.controllers[1].isDown = true
	g.submitCommand(2, releaseCommand)
	g.requireOutput(3, 0)
	g.slot += 100 * shedding.MaxStandingSlots
	g.runSlots(1)
	g.writeRegister(2, 500)
	g.requireOutput(3, 500)
	g.writeRegister(2, 0)
	g.requireFall(0)
}

func TestReleaseSparesALaterRewrite(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.writeRegister(1, 500)
	g.requireOutput(2, 500)
	g.proposeLoad(3, 700, 1)
	g.submitCommand(2, releaseCommand)
	g.controllers[1].isDeaf = true
	g.requireOutput(1, 0)
	g.controllers[1].isDeaf = false
	g.writeRegister(1, 500)
	g.runSlots(1)
	g.requireOutput(20, 500)
}

func TestRepeatedCommandIsAppliedOnce(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.controllers[2].isDeaf = true
	g.submitCommand(2, releaseCommand)
	g.runSlots(1)
	g.proposeLoad(1, 500, 100)
	g.requireOutput(8, 500)
	g.controllers[2].isDeaf = false
	g.requireOutput(30, 500)
	g.requireResults(2, nil)
}

func TestUndeliveredCommandExpiresOrIsSuperseded(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.controllers[1].losesOffers = true
	g.submitCommand(1, newOrder(500, 0))
	g.requireOutput(model.CommandLifetimeSlots, 0)
	g.requireResults(1, model.ErrCommandExpired)
	g.submitCommand(1, newOrder(500, 0))
	g.runSlots(1)
	g.submitCommand(2, releaseCommand)
	g.runSlots(1)
	g.controllers[1].losesOffers = false
	g.requireOutput(30, 0)
	g.requireResults(1, model.ErrCommandSuperseded)
}

func TestCommandThatAMissedSlotMayHaveAppliedGetsNoResult(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.controllers[1].isDeaf = true
	g.submitCommand(1, newOrder(500, 0))
	g.requireOutput(2, 500)
	g.submitCommand(2, newOrder(300, 0))
	g.requireOutput(1, 300)
	g.controllers[1].isDeaf = false
	g.requireOutput(30, 300)
	g.requireResults(1)
}

func TestCanceledCommandIsNotOffered(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	id, err := g.controllers[1].SubmitCommand(newOrder(500, 0), g.slot-1)
	g.requireNoError(err)
	g.controllers[1].CancelCommand(id)
	g.requireOutput(30, 0)
}

func TestCommandsApplyInTheOrderOfTheirSlotsAndAreBounded(t *testing.T) {
	g := newGrid(t, 3, model.Policy{})
	for age := range model.Slot(shedding.MaxPendingCommands) {
		g.submitCommand(1, model.Command{Kind: model.CommandOrder, Kilowatts: uint32(age), Slot: g.slot - 1 - age})
	}
	requireRefusal(t, g.tryCommand(1, model.Command{Kind: model.CommandRelease, Slot: g.slot}), "8 commands are pending")
	if err := g.tryCommand(1, releaseCommand); !errors.Is(err, model.ErrCommandSuperseded) {
		t.Errorf("error=%v for a second command of one slot, expected %v", err, model.ErrCommandSuperseded)
	}
	for age := shedding.MaxPendingCommands - 1; age >= 0; age-- {
		g.requireOutput(1, uint32(age))
		g.requireResults(1, nil)
	}
}

func TestBlockEndsRequestsAndRefusesProposalsAndOrders(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 60_000, 1000)
	g.requireOutput(2, 60_000)
	g.submitCommand(2, model.Command{Kind: model.CommandBlock, Target: 1, Slot: g.slot - 2})
	g.submitCommand(1, newOrder(900_000, 0))
	g.requireOutput(5, 0)
	g.requireResults(1, model.ErrRefused)
	requireRefusal(t, g.setRequest(1, model.ProposalRequest{SlotCount: 1}), "blocked")
	requireRefusal(t, g.tryCommand(1, newOrder(900_000, 0)), "blocked")
	g.submitCommand(1, model.Command{Kind: model.CommandUnblock, Target: 1})
	g.requireOutput(5, 0)
	g.proposeLoad(1, 500, 1)
	g.requireOutput(1, 500)
	g.slot += shedding.MaxStandingSlots / 12
	g.runSlots(1)
	g.requireOutput(shedding.MaxCensusAge, 0)
	testutil.RequireEqual(t, "state two hours after the unblock", g.base.Value.Output.Encoded, standingZeroState)
}

func TestBlockListIsBounded(t *testing.T) {
	g := newGrid(t, 80, model.Policy{})
	for _, kind := range []model.CommandKind{model.CommandBlock, model.CommandUnblock} {
		for target := range model.NodeID(shedding.MaxBlockedControllers) {
			g.submitCommand(0, model.Command{Kind: kind, Target: target})
			g.runSlots(1)
		}
	}
	requireRefusal(t, g.tryCommand(0, model.Command{Kind: model.CommandBlock, Target: 40}), "32 are unblocked")
	g.slot += 60 * 4
	g.runSlots(2)
	for target := range model.NodeID(shedding.MaxBlockedControllers) {
		g.submitCommand(0, model.Command{Kind: model.CommandBlock, Target: 40 + target})
		g.runSlots(1)
		testutil.RequireEqual(t, "blocked sites", len(g.getStatus().Blocked), int(target)+1)
	}
	requireRefusal(t, g.tryCommand(0, model.Command{Kind: model.CommandBlock, Target: 1}), "32 controllers are blocked")
}

func TestOrderIsAFloorThatOutlastsItsController(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{ConfirmationCount: 2})
	g.submitCommand(1, newOrder(500, 10))
	g.requireOutput(1, 500)
	g.controllers[1].isDown = true
	g.proposeLoad(2, 700, 1)
	g.proposeLoad(3, 700, 1)
	g.requireOutput(1, 700)
	g.proposeLoad(3, 0, 100)
	g.requireOutput(8, 500)
	testutil.RequireEqual(t, "order", g.getStatus().Order, model.Hold{Kilowatts: 500, Owner: 1, HasOwner: true, IsOwnerAbsent: true, LastSlot: firstTestSlot + 9})
	g.requireOutput(2, 0)
}

// runDeferredRelease returns the output after a release that follows a proposal of 400 kW, from a site whose clock is leadSlots ahead.
func runDeferredRelease(t *testing.T, leadSlots model.Slot) (kilowatts uint32) {
	g := newGridWithZeroProposer(t, model.Policy{})
	id, err := g.controllers[2].SubmitCommand(releaseCommand, g.slot-1)
	g.requireNoError(err)
	g.controllers[2].DeferCommand(id, g.slot-1, g.slot-1+leadSlots)
	g.runSlots(int(leadSlots))
	g.writeRegister(1, 400)
	g.runSlots(12)
	return g.getOutput()
}

func TestReleaseWaitsForAClockThatIsThreeSecondsAhead(t *testing.T) {
	testutil.RequireEqual(t, "output", runDeferredRelease(t, 12), 0)
}

func TestReleaseWaitsForTheLargestDifferenceOfUsableClocks(t *testing.T) {
	leadSlots := model.GetSlot(2*timeconst.MaxClockBound + timeconst.MaxCutOffLead + model.SlotDuration - 1)
	testutil.RequireEqual(t, "output", runDeferredRelease(t, leadSlots), 0)
}
