package requests_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestBlockKeepsThePinOfAnUnappliedRise(t *testing.T) {
	for _, kind := range []model.CommandKind{model.CommandBlock, model.CommandUnblock} {
		g := newGrid(t, 5, model.Policy{MinHold: time.Second})
		g.runSlots(20)
		g.isDisarmed = true
		for _, kilowatts := range []uint32{800, 0} {
			g.proposeLoad(1, kilowatts, 1)
			g.runSlots(4)
		}
		g.changePolicy(model.Policy{MinHold: 2 * time.Second})
		g.submitCommand(2, model.Command{Kind: kind, Target: 1})
		g.runSlots(10)
		g.isDisarmed = false
		testutil.RequireEqual(t, "applied outputs", slices.Compact(g.listAppliedOutputs(0, 60)), []uint32{0})
	}
}

func TestOrderBelowARiseLiftsTheMinHoldOnlyIfThatRiseIsApplied(t *testing.T) {
	for _, appliedKilowatts := range []uint32{0, 50} {
		for isDisarmed, expected := range map[bool]uint32{false: 0, true: 100} {
			g := newGridWithZeroProposer(t, model.Policy{MinHold: time.Hour})
			g.actionDelay = 4
			g.runSlots(20)
			g.proposeLoad(1, appliedKilowatts, 1)
			g.runSlots(20)
			g.isDisarmed = isDisarmed
			g.proposeLoad(1, 800, 1)
			g.runSlots(1)
			g.submitCommand(2, newOrder(100, 60))
			g.runSlots(20)
			g.isDisarmed = false
			g.requireOutput(20, 100)
			g.runSlots(60)
			testutil.RequireEqual(t, fmt.Sprintf("appliedKilowatts=%d isDisarmed=%t: output", appliedKilowatts, isDisarmed), g.getOutput(), expected)
		}
	}
}

func TestEqualRequestInAnOutageKeepsTheWaitForARelease(t *testing.T) {
	g := newGridAwaitingRelease(t, model.Policy{}, 1)
	g.isDisarmed = true
	g.runSlots(12)
	for _, kilowatts := range []uint32{400, 0} {
		g.writeRegister(1, kilowatts)
		g.runSlots(8)
	}
	g.changePolicy(model.Policy{})
	g.isDisarmed = false
	testutil.RequireEqual(t, "output", g.runRoutineProposal(), 400)
}

func TestEqualRequestEndsAReleaseOnlyIfItOutlastsTheOutage(t *testing.T) {
	for kilowattsAfterOutage, expected := range map[uint32]uint32{0: 0, 200: 200} {
		g := newGridAwaitingRelease(t, model.Policy{RestoreStepKilowatts: 200, RestoreInterval: 12 * time.Second}, 1)
		g.submitCommand(2, releaseCommand)
		g.requireOutput(4, 200)
		g.isDisarmed = true
		g.runSlots(12)
		for _, kilowatts := range []uint32{200, kilowattsAfterOutage} {
			g.writeRegister(1, kilowatts)
			g.runSlots(8)
		}
		g.isDisarmed = false
		g.runSlots(20)
		g.writeRegister(1, 0)
		testutil.RequireEqual(t, fmt.Sprintf("kilowattsAfterOutage=%d: output", kilowattsAfterOutage), g.runRoutineProposal(), expected)
	}
}

func TestExpiredOrderDoesNotLiftALaterWaitForARelease(t *testing.T) {
	policy := model.Policy{MinHold: time.Hour, RestoreStepKilowatts: 100, RestoreInterval: 5 * time.Second}
	g := newGridWithZeroProposer(t, policy)
	g.proposeLoad(1, 400, 1)
	g.runSlots(20)
	g.submitCommand(2, newOrder(200, 4))
	g.requireOutput(10, 300)
	policy.RestoresOnlyOnRelease = true
	g.changePolicy(policy)
	testutil.RequireEqual(t, "output", g.runRoutineProposal(), 300)
}
