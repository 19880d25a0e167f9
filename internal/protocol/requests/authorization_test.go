package requests_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newGridAwaitingRelease returns a grid whose output is 400 kW, and whose demand is 0 kW.
func newGridAwaitingRelease(t *testing.T, policy model.Policy, actionDelay model.Slot) *grid {
	policy.RestoresOnlyOnRelease = true
	g := newGridWithZeroProposer(t, policy)
	g.actionDelay = actionDelay
	g.runSlots(40)
	g.proposeLoad(1, 400, 1)
	g.requireOutput(40, 400)
	return g
}

func TestOneSlotProposalDoesNotEndTheAuthorizationOfAnOrder(t *testing.T) {
	for _, kilowatts := range []uint32{250, 400, 700} {
		for _, slotCount := range []int64{0, 1, 2} {
			t.Run(fmt.Sprintf("kilowatts=%d, slotCount=%d", kilowatts, slotCount), func(t *testing.T) {
				g := newGridAwaitingRelease(t, model.Policy{}, 1)
				g.proposeLoad(3, kilowatts, 1)
				g.submitCommand(2, model.Command{Kind: model.CommandOrder, Kilowatts: 100, SlotCount: slotCount})
				g.requireOutput(1, kilowatts)
				g.requireOutput(10, 100)
				g.proposeLoad(3, 300, 1)
				g.requireOutput(10, 300)
			})
		}
	}
}

func TestRiseInTheSlotOfAnOrderKeepsItsMinHold(t *testing.T) {
	g := newGridAwaitingRelease(t, model.Policy{MinHold: 2 * time.Second}, 1)
	g.proposeLoad(3, 700, 1)
	g.submitCommand(2, newOrder(100, 0))
	g.requireOutput(8, 700)
	g.requireOutput(4, 100)
}

func TestOrderAuthorizesNoLaterFallAboveTheOutputOrBelowAStandingProposal(t *testing.T) {
	for orderKilowatts, proposalSlotCount := range map[uint32]int64{500: 1, 100: 2} {
		g := newGridAwaitingRelease(t, model.Policy{}, 1)
		g.proposeLoad(3, 700, proposalSlotCount)
		g.submitCommand(2, newOrder(orderKilowatts, 0))
		g.requireOutput(20, 700)
	}
}

// In the order's slot the floor is 350 kW, and neither the setpoint nor a census shows whether its hold stands.
func TestLastStepIsTimelyAndEndsTheAuthorizationOnlyAtACurrentDemand(t *testing.T) {
	for hasEnded, expected := range map[bool][]uint32{true: {350, 250, 150, 50, 0}, false: {350}} {
		for _, actionDelay := range []model.Slot{4, 15} {
			t.Run(fmt.Sprintf("hasEnded=%t, actionDelay=%d", hasEnded, actionDelay), func(t *testing.T) {
				g := newGridAwaitingRelease(t, model.Policy{RestoreStepKilowatts: 100, RestoreInterval: time.Second}, actionDelay)
				g.requireNoError(g.setRequest(1, model.ProposalRequest{Source: relay, Kilowatts: 350, SlotCount: 1, HoldsUntilLowered: true}))
				lostSlot := g.slot
				g.isLost = func() bool { return g.slot == lostSlot }
				if g.runSlots(1); hasEnded {
					g.writeRegister(1, 0)
				}
				g.submitCommand(2, newOrder(0, 0))
				g.requireOutput(1, 350)
				g.writeRegister(1, 0)
				g.runSlots(int(actionDelay) - 2)
				testutil.RequireEqual(t, "applied outputs", slices.Compact(g.listAppliedOutputs(400, 200)), expected)
			})
		}
	}
}
