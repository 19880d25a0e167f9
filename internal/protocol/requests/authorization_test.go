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

// In the order's slot the floor is 350 kW, and the census lacks its holder. That hold ends either before the order, or after the census timeout.
func TestLastStepIsTimelyWhileACensusLacksTheHolder(t *testing.T) {
	for hasEnded, expected := range map[bool][]uint32{true: {350, 250, 150, 50, 0}, false: {350}} {
		for _, actionDelay := range []model.Slot{1, 4} {
			t.Run(fmt.Sprintf("hasEnded=%t, actionDelay=%d", hasEnded, actionDelay), func(t *testing.T) {
				g := newGridAwaitingRelease(t, model.Policy{RestoreStepKilowatts: 100, RestoreInterval: time.Second}, actionDelay)
				setGroupCutOff := func(isCutOff bool) {
					for _, id := range g.groups[1] {
						g.controllers[id].isCutOff = isCutOff
					}
				}
				g.writeRegister(1, 350)
				if g.runSlots(2); hasEnded {
					g.writeRegister(1, 0)
				}
				setGroupCutOff(true)
				g.requireOutput(int(actionDelay)+1, 400)
				g.submitCommand(g.listLearners()[0], newOrder(0, 0))
				if g.requireOutput(4, 350); !hasEnded {
					g.requireOutput(20, 350)
					g.writeRegister(1, 0)
				}
				setGroupCutOff(false)
				testutil.RequireEqual(t, "applied outputs", slices.Compact(g.listAppliedOutputs(350, 200)), expected)
			})
		}
	}
}

// runOrderAfterRise runs test in the slot of an order of 600 kW for 2 slots, which follows a rise from 400 kW to at least that.
func runOrderAfterRise(t *testing.T, isDisarmed bool, test func(*testing.T, *grid)) {
	for name, policy := range map[string]model.Policy{"only on release": {RestoresOnlyOnRelease: true}, "minimum hold": {MinHold: time.Hour}, "earlier policy": {}} {
		for _, actionDelay := range []model.Slot{1, 4, 15} {
			for _, riseKilowatts := range []uint32{600, 800} {
				t.Run(fmt.Sprintf("%s, actionDelay=%d, riseKilowatts=%d", name, actionDelay, riseKilowatts), func(t *testing.T) {
					g := newGridAwaitingRelease(t, policy, actionDelay)
					if policy.MinHold > 0 {
						g.submitCommand(2, releaseCommand)
						g.runSlots(40)
					}
					g.cluster.Policy = policy
					g.proposeLoad(1, 400, 1)
					g.requireOutput(40, 400)
					g.isDisarmed = isDisarmed
					g.proposeLoad(1, riseKilowatts, 1)
					g.requireOutput(1, riseKilowatts)
					g.submitCommand(2, newOrder(600, 2))
					g.requireOutput(1, 600)
					test(t, g)
				})
			}
		}
	}
}

func TestOrderWithinADroppedRiseRestoresNothing(t *testing.T) {
	runOrderAfterRise(t, true, func(t *testing.T, g *grid) {
		g.runSlots(60)
		g.isDisarmed = false
		testutil.RequireEqual(t, "applied outputs", slices.Compact(g.listAppliedOutputs(400, 120)), []uint32{400})
	})
}

func TestOrderWithinAnAppliedRiseAuthorizesAFall(t *testing.T) {
	runOrderAfterRise(t, false, func(_ *testing.T, g *grid) {
		g.runSlots(int(g.actionDelay))
		g.requireOutput(40, map[bool]uint32{true: 600, false: 0}[g.cluster.Policy.RestoresOnlyOnRelease])
	})
}

func TestReleaseAfterAnOrderWithinADroppedRiseRestoresTheLoad(t *testing.T) {
	runOrderAfterRise(t, true, func(t *testing.T, g *grid) {
		g.submitCommand(2, releaseCommand)
		g.runSlots(60)
		g.isDisarmed = false
		testutil.RequireEqual(t, "last applied output", g.listAppliedOutputs(400, 120)[119], 0)
	})
}

// runWithLapsedHold runs test with a hold of 800 kW that no setpoint shows, and an order of 100 kW that is yet to be submitted.
func runWithLapsedHold(t *testing.T, test func(*grid, model.Command)) {
	for stepKilowatts, orderSlotCount := range map[uint32]int64{0: 1, 200: 0} {
		for _, actionDelay := range []model.Slot{1, 4, 15} {
			t.Run(fmt.Sprintf("stepKilowatts=%d, actionDelay=%d", stepKilowatts, actionDelay), func(t *testing.T) {
				g := newGridAwaitingRelease(t, model.Policy{RestoreStepKilowatts: stepKilowatts, RestoreInterval: model.SlotDuration}, actionDelay)
				g.writeRegister(1, 800)
				g.runSlots(60)
				test(g, newOrder(100, orderSlotCount))
			})
		}
	}
}

func TestOrderLowersTheOutputBelowAHoldThatHasJustEnded(t *testing.T) {
	for _, values := range [][]uint32{{0}, {500, 0}, {700, 600, 500, 0}} {
		for distance := range 4 {
			runWithLapsedHold(t, func(g *grid, order model.Command) {
				for _, kilowatts := range values {
					g.writeRegister(1, kilowatts)
					g.runSlots(distance)
				}
				g.submitCommand(2, order)
				g.runSlots(100)
				g.requireOutput(4, 100)
			})
		}
	}
}

func TestOrderAuthorizesNoFallBelowAHoldThatEndsAfterIt(t *testing.T) {
	for _, outageSlotCount := range []int{0, 60} {
		runWithLapsedHold(t, func(g *grid, order model.Command) {
			g.isDisarmed = outageSlotCount > 0
			g.submitCommand(2, order)
			g.runSlots(1)
			g.writeRegister(1, 0)
			g.runSlots(outageSlotCount)
			g.isDisarmed = false
			g.requireOutput(100, 800)
		})
	}
}

// The step that reaches a request of 250 kW is decided in the first slots of an outage, in which the cluster still counts as armed.
func TestOnlyAnAppliedStepEndsARelease(t *testing.T) {
	for name, test := range map[string]struct {
		laterKilowatts     uint32
		isApplied, areLost bool
		expected           []uint32
	}{
		"unapplied":              {250, false, false, []uint32{300, 250, 150, 50, 0}},
		"unapplied, then a rise": {800, false, false, []uint32{300, 250, 150, 50, 0}},
		"applied":                {250, true, false, []uint32{300, 250}},
		"applied, then a rise":   {800, true, false, []uint32{300, 250}},
		"all outputs are lost":   {250, false, true, []uint32{300, 250}},
	} {
		for _, actionDelay := range []model.Slot{1, 4} {
			g := newGridAwaitingRelease(t, model.Policy{RestoreStepKilowatts: 100, RestoreInterval: 3 * time.Second}, actionDelay)
			g.submitCommand(2, releaseCommand)
			g.requireOutput(9+int(actionDelay), 300)
			g.isDisarmed = true
			g.writeRegister(1, 250)
			g.runSlots(3)
			if g.requireOutput(1, 250); test.isApplied {
				g.statedOutput = model.Actuation{Slot: g.base.Slot, Kilowatts: 250}
			}
			g.runDisarmedRequest(test.laterKilowatts)
			for index := range g.controllers {
				g.controllers[index].hasLostOutput = test.areLost
			}
			testutil.RequireEqual(t, fmt.Sprintf("%s, actionDelay=%d: applied outputs", name, actionDelay), slices.Compact(append([]uint32{300}, g.listAppliedOutputs(300, 200)...)), test.expected)
		}
	}
}

func TestOrderLowersTheOutputWhileAnotherSiteTimesOut(t *testing.T) {
	runWithLapsedHold(t, func(g *grid, order model.Command) {
		unlistedSlot := g.slot + g.actionDelay + 2
		g.isListed = func(id model.NodeID) bool { return id != 3 || g.slot < unlistedSlot }
		g.setCutOff(true, 3)
		g.writeRegister(1, 0)
		g.submitCommand(2, order)
		g.runSlots(100)
		g.requireOutput(4, 100)
	})
}

func TestOrderBoundsItsFallAfterUndecidedSlots(t *testing.T) {
	g := newGridAwaitingRelease(t, model.Policy{}, 1)
	g.proposeLoad(3, 400, 1)
	g.submitCommand(2, newOrder(100, 1))
	g.requireOutput(1, 400)
	g.runSlot(false)
	g.requireOutput(10, 100)
}

func TestOrderDuringADroppedRiseLowersTheOutput(t *testing.T) {
	for _, test := range []struct {
		stepKilowatts  uint32
		orderSlotCount int64
	}{{0, 0}, {100, 0}, {0, 1}} {
		g := newGridAwaitingRelease(t, model.Policy{RestoreStepKilowatts: test.stepKilowatts, RestoreInterval: time.Second}, 1)
		g.isDisarmed = true
		g.writeRegister(1, 800)
		g.runSlots(1)
		g.submitCommand(2, newOrder(100, test.orderSlotCount))
		g.runDisarmedRequest(800)
		g.runSlots(60)
		g.requireOutput(4, 100)
	}
}

func TestShortOrderWithinAnUnappliedRiseBoundsItsFall(t *testing.T) {
	for _, isHold := range []bool{false, true} {
		g := newGridWithZeroProposer(t, model.Policy{RestoresOnlyOnRelease: true})
		g.actionDelay = 4
		g.runSlots(40)
		g.proposeLoad(1, 800, 2)
		if !isHold {
			g.proposeLoad(1, 800, 1)
		}
		if g.runSlots(2); !isHold {
			g.proposeLoad(1, 800, 1)
		}
		g.submitCommand(2, newOrder(100, 1))
		g.runSlots(20)
		g.requireOutput(10, 100)
	}
}

func TestShortOrderWithinADroppedRiseIsNotShedAfterTheOutage(t *testing.T) {
	for _, stepKilowatts := range []uint32{0, 100} {
		g := newGridWithZeroProposer(t, model.Policy{RestoresOnlyOnRelease: true, RestoreStepKilowatts: stepKilowatts, RestoreInterval: time.Second})
		g.isDisarmed = true
		g.writeRegister(1, 800)
		g.runSlots(1)
		g.submitCommand(2, newOrder(100, 1))
		g.runDisarmedRequest(800)
		g.runSlots(60)
		g.requireOutput(4, 0)
	}
}

func TestOrderBoundsItsFallAfterTheMinHoldOfARiseInItsSlot(t *testing.T) {
	g := newGridAwaitingRelease(t, model.Policy{MinHold: 5 * time.Second}, 1)
	g.proposeLoad(3, 700, 1)
	g.submitCommand(2, newOrder(100, 2))
	g.requireOutput(20, 700)
	g.runSlots(10)
	g.requireOutput(10, 100)
	testutil.RequireEqual(t, "has an order", g.getStatus().HasOrder, false)
}

func TestLoadKeepsWaitingIfThePolicyChangesWhileAShortOrderIsSuspended(t *testing.T) {
	for slotsBeforeOrder := range 2 {
		g := newGridAwaitingRelease(t, model.Policy{}, 1)
		g.isDisarmed = true
		g.writeRegister(1, 800)
		g.runSlots(slotsBeforeOrder)
		g.submitCommand(2, newOrder(100, 2))
		g.runSlots(8)
		g.cluster.Policy.RestoresOnlyOnRelease = false
		g.runDisarmedRequest(800)
		g.runSlots(60)
		g.requireOutput(4, 400)
	}
}

func TestSuspendedOrderStartsNoWait(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{RestoresOnlyOnRelease: true})
	g.proposeLoad(3, 400, 1000)
	g.runSlots(12)
	g.isDisarmed = true
	g.writeRegister(1, 800)
	g.runSlots(1)
	g.submitCommand(2, newOrder(100, 2))
	g.runSlots(8)
	g.cluster.Policy.RestoresOnlyOnRelease = false
	g.runDisarmedRequest(800)
	g.runSlots(30)
	g.proposeLoad(3, 0, 1000)
	g.runSlots(30)
	g.requireOutput(4, 0)
}

func TestOrderWithinARiseBoundsItsFallAfterAMinHold(t *testing.T) {
	for hasOutage, expected := range map[bool]uint32{false: 100, true: 0} {
		g := newGridWithZeroProposer(t, model.Policy{RestoresOnlyOnRelease: true, MinHold: 5 * time.Second})
		g.actionDelay = 4
		g.runSlots(40)
		g.isDisarmed = hasOutage
		g.proposeLoad(1, 400, 1)
		g.runSlots(1)
		g.proposeLoad(3, 700, 1)
		g.submitCommand(2, newOrder(100, 1))
		g.runSlots(30)
		g.isDisarmed = false
		g.runSlots(40)
		g.requireOutput(10, expected)
	}
}

func TestOrderThatExpiresWithinAWithheldRiseBoundsItsFallOnceThatIsApplied(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{RestoresOnlyOnRelease: true, MinHold: 5 * time.Second})
	g.actionDelay = 4
	g.runSlots(40)
	g.isDisarmed = true
	g.proposeLoad(1, 400, 1)
	g.runSlots(1)
	g.statedOutput = model.Actuation{Slot: g.slot, Kilowatts: 700}
	g.proposeLoad(3, 700, 1)
	g.submitCommand(2, newOrder(100, 1))
	g.requireOutput(30, 700)
	g.isDisarmed = false
	g.runSlots(60)
	g.requireOutput(10, 100)
}

// Equipment has applied the first rise, but neither the second one nor the order.
func TestOrderWithinTheSecondOfTwoUnmarkedRisesLiftsNoMinHold(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{MinHold: time.Hour})
	g.actionDelay = 4
	g.runSlots(40)
	g.isDisarmed, g.statedOutput = true, model.Actuation{Slot: g.slot, Kilowatts: 300}
	for _, kilowatts := range []uint32{300, 800} {
		g.proposeLoad(1, kilowatts, 1)
		g.runSlots(1)
	}
	g.submitCommand(2, newOrder(600, 1))
	g.runSlots(30)
	g.isDisarmed = false
	testutil.RequireEqual(t, "applied outputs", slices.Compact(g.listAppliedOutputs(300, 60)), []uint32{300})
}
