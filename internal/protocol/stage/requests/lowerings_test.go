package requests_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestOnlyStandingProposalEndsWithItsHold(t *testing.T) {
	for name, endProposal := range map[string]func(*grid){
		"expiry":     func(g *grid) { g.requireOutput(9, 700) },
		"withdrawal": func(g *grid) { g.requireNoError(g.controllers[1].WithdrawProposal(operator, g.slot)) },
		"removal of its sources": func(g *grid) {
			g.changeCluster(func(next *model.Cluster) { next.Policy.SourceNames = []string{"modbus"} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t, 5, model.Policy{})
			g.proposeLoad(1, 700, 12)
			g.requireOutput(3, 700)
			endProposal(g)
			g.runSlots(2)
			g.requireOutput(50, 0)
		})
	}
}

func TestTimedRewriteAfterAMissedReleaseExpires(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 700, 1000)
	g.requireOutput(8, 700)
	g.controllers[1].isDeaf = true
	g.submitCommand(0, releaseCommand)
	g.requireOutput(1, 0)
	g.proposeLoad(1, 700, 12)
	g.requireOutput(1, 700)
	g.controllers[1].isDown = true
	g.requireOutput(11, 700)
	g.requireFall(0)
}

func TestDecidedLoweringOutlastsItsController(t *testing.T) {
	for _, actionDelay := range []model.Slot{1, 4} {
		for _, kilowatts := range []uint32{0, 300} {
			g := newGridWithZeroProposer(t, model.Policy{})
			g.actionDelay = actionDelay
			g.writeRegister(1, 800)
			g.requireOutput(20, 800)
			g.writeRegister(1, kilowatts)
			g.controllers[1].isDeaf = true
			g.requireOutput(1, 800)
			g.controllers[1].isDown = true
			g.requireOutput(int(actionDelay)-1, 800)
			g.requireOutput(50, kilowatts)
		}
	}
}

func TestLoweringRestoresNoLoadOfAHoldWhoseOffersAreLost(t *testing.T) {
	for _, actionDelay := range []model.Slot{1, 4} {
		g := newGridWithZeroProposer(t, model.Policy{})
		g.actionDelay = actionDelay
		g.writeRegister(1, 800)
		g.requireOutput(20, 800)
		g.controllers[2].losesOffers = true
		g.writeRegister(1, 0)
		g.writeRegister(2, 800)
		g.requireOutput(20, 800)
	}
}

// runWithLapsedHold passes test a cluster under RestoresOnlyOnRelease in which site 1 holds 800 kW, and an order of 100 kW.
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

func TestOrderLowersTheOutputWhileAnotherSiteTimesOut(t *testing.T) {
	runWithLapsedHold(t, func(g *grid, order model.Command) {
		unlistedSlot := g.slot + g.actionDelay + 2
		g.isListed = func(id model.NodeID) bool { return id != 3 || g.slot < unlistedSlot }
		g.controllers[3].isCutOff = true
		g.writeRegister(1, 0)
		g.submitCommand(2, order)
		g.runSlots(100)
		g.requireOutput(4, 100)
	})
}

func TestRequestDirectlyAfterAnOrderNeedsAnotherCommand(t *testing.T) {
	runWithLapsedHold(t, func(g *grid, order model.Command) {
		g.writeRegister(1, 0)
		g.submitCommand(2, order)
		g.runSlots(1)
		g.proposeLoad(3, 500, 1)
		g.runSlots(100)
		g.requireOutput(4, 500)
	})
}

// runLoweringAmongHolders returns the final output after site 0 has written 0 kW instead of 800 kW, and failed after that slot's decision.
// The other holders ask for 100 kW, and write otherKilowatts in consecutive slots, the last one together with site 0.
func runLoweringAmongHolders(t *testing.T, holderCount model.NodeID, otherKilowatts ...uint32) uint32 {
	g := newGrid(t, 130, model.Policy{})
	writeOthers := func(kilowatts uint32) {
		for id := model.NodeID(1); id < holderCount; id++ {
			g.writeRegister(id, kilowatts)
		}
	}
	writeOthers(100)
	g.runSlots(20)
	g.writeRegister(0, 800)
	g.requireOutput(20, 800)
	for _, kilowatts := range otherKilowatts {
		g.runSlots(1)
		writeOthers(kilowatts)
	}
	g.writeRegister(0, 0)
	g.controllers[0].isDeaf = true
	g.runSlots(1)
	g.controllers[0].isDown = true
	g.runSlots(30)
	return g.getOutput()
}

func TestDecidedLoweringAmongManyHoldersOutlastsItsController(t *testing.T) {
	if kilowatts := runLoweringAmongHolders(t, 120); kilowatts != 100 {
		t.Errorf("output=%d kW, expected 100", kilowatts)
	}
}

// N1082: site 1 raises and lowers its hold while it receives nothing, and then states it for anchors whose certificates exclude the site.
func TestExcludedSiteConfirmsALoweringOnlyAfterTheFloorFalls(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.actionDelay = 4
	g.runSlots(20)
	site := &g.controllers[1]
	site.isDeaf = true
	g.writeRegister(1, 800)
	g.requireOutput(8, 800)
	g.writeRegister(1, 300)
	g.requireOutput(8, 800)
	site.isDeaf = false
	for slot := g.slot - g.actionDelay; slot < g.slot; slot++ {
		site.ObserveValue(g.anchors[slot])
		site.GetCensus(g.anchors[slot], site.output)
		g.deliverCertificate(slot, []model.NodeID{1}, 1)
	}
	for range g.actionDelay {
		g.requireOutput(1, 800)
		if progress, kilowatts := g.describeWrite(1, relay), g.getBoundKilowatts(1); progress == "confirmed" || kilowatts != 300 {
			t.Fatalf("slot=%d: progress=%s and bound=%d kW at an output of 800 kW, expected no confirmation and 300 kW", g.slot-1, progress, kilowatts)
		}
	}
	g.requireOutput(1, 300)
	if progress := g.describeWrite(1, relay); progress != "confirmed" {
		t.Errorf("progress=%s at an output of 300 kW, expected confirmed", progress)
	}
}

// Site 0 lowers its hold just before a new epoch, which discards the censuses that would lower the other sites' rounded bounds.
func TestLoweringBeforeANewEpochIsConfirmedOnlyAfterTheFloorFalls(t *testing.T) {
	const siteCount, actionDelay = 48, 5
	for epochDelay := range 2 * actionDelay {
		g := newGrid(t, siteCount, model.Policy{})
		g.actionDelay = actionDelay
		for id := range model.NodeID(siteCount) {
			g.writeRegister(id, 800-10*uint32(id))
		}
		g.requireOutput(actionDelay+2, 800)
		g.writeRegister(0, 0)
		for slotIndex := 0; g.getOutput() == 800; slotIndex++ {
			if g.describeWrite(0, relay) == "confirmed" || slotIndex > 6*actionDelay {
				t.Fatalf("epochDelay=%d slotIndex=%d: progress=%s at an output of 800 kW", epochDelay, slotIndex, g.describeWrite(0, relay))
			}
			if slotIndex == epochDelay {
				g.changeCluster(func(*model.Cluster) {})
			}
			g.runSlots(1)
		}
		if g.runSlots(3 * actionDelay); g.describeWrite(0, relay) != "confirmed" {
			t.Errorf("epochDelay=%d: progress=%s after the fall, expected confirmed", epochDelay, g.describeWrite(0, relay))
		}
	}
}
