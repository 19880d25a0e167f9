package requests_test

import (
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// describeWrite returns the progress of the newest write of source at controller id.
func (g *grid) describeWrite(id model.NodeID, source model.Source) string {
	switch progress := g.controllers[id].GetWriteProgress(source); progress.NewestID {
	case progress.ConfirmedID:
		return "confirmed"
	case progress.ProtectedID:
		return "protected"
	case progress.DiscardedID:
		return "discarded"
	default:
		return "open"
	}
}

func (g *grid) getBoundKilowatts(id model.NodeID) uint32 {
	state := shedding.DecodeState(g.base.Slot, g.base.Value)
	return state.GetBound(id).Kilowatts
}

func TestRiseIsConfirmedByItsSlotAndALoweringByItsCensus(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.actionDelay = 3
	g.writeRegister(1, 900)
	testutil.RequireEqual(t, "rise", g.describeWrite(1, relay), "open")
	g.runSlots(1)
	testutil.RequireEqual(t, "rise", g.describeWrite(1, relay), "confirmed")
	g.runSlots(10)
	g.writeRegister(1, 900)
	testutil.RequireEqual(t, "unchanged rewrite", g.describeWrite(1, relay), "confirmed")
	g.runSlots(1)
	testutil.RequireEqual(t, "rewrite is offered as a write", g.offer.HasWrite(), false)
	g.writeRegister(1, 400)
	g.requireOutput(3, 900)
	testutil.RequireEqual(t, "lowering", g.describeWrite(1, relay), "protected")
	g.requireOutput(1, 400)
	testutil.RequireEqual(t, "lowering", g.describeWrite(1, relay), "confirmed")
}

func TestCensusInFlightDoesNotUndoARaise(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.actionDelay = 4
	g.writeRegister(1, 900)
	g.runSlots(20)
	g.writeRegister(1, 0)
	g.runSlots(1)
	g.writeRegister(1, 700)
	g.runSlots(1)
	testutil.RequireEqual(t, "write", g.describeWrite(1, relay), "protected")
	g.controllers[1].isDown = true
	g.requireOutput(2, 900)
	g.requireOutput(60, 700)
}

func TestRenewalsOfAnotherSiteDoNotKeepAWithdrawnBound(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.actionDelay = 3
	g.writeRegister(1, 500)
	for index := range 30 {
		if g.proposeLoad(2, 900, 8); index == 10 {
			g.writeRegister(1, 0)
		}
		g.controllers[1].isDown = index > 10 && g.describeWrite(1, relay) == "confirmed"
		g.runSlots(1)
	}
	g.runSlots(14)
	testutil.RequireEqual(t, "is down", g.controllers[1].isDown, true)
	g.requireOutput(4, 0)
}

func TestRestartedSiteInheritsItsBoundUntilEachUsedSourceWrites(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeRegister(1, 900)
	g.proposeLoad(1, 500, 1000)
	g.runSlots(10)
	g.restartCluster()
	g.requireNoError(g.controllers[1].WithdrawProposal(operator, g.slot))
	g.requireOutput(10, 900)
	testutil.RequireEqual(t, "bounds", g.getStatus().Bounds, []model.SiteBound{{Site: 1, Kilowatts: 900, IsInherited: true}})
	testutil.RequireEqual(t, "withdrawal", g.describeWrite(1, operator), "confirmed")
	testutil.RequireEqual(t, "sources", g.controllers[1].GetObserved().GetBound(1).GetSources(), g.cluster.FindSource("modbus"))
	testutil.RequireEqual(t, "names the source", strings.Contains(g.controllers[1].ExplainWrite(operator), "write: modbus."), true)

	stranger := model.Source{Interface: model.InterfaceModbus, IsAmbiguous: true}
	g.requireNoError(g.setRequest(1, model.ProposalRequest{Source: stranger, SlotCount: 8, HoldsUntilLowered: true}))
	g.requireOutput(10, 900)
	testutil.RequireEqual(t, "ambiguous write", g.describeWrite(1, stranger), "protected")
	g.writeRegister(1, 100)
	g.requireFall(100)
}

func TestTimedHoldOfADeadSiteFallsToItsLastingHold(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeRegister(1, 100)
	g.proposeLoad(1, 900, 10)
	g.requireOutput(2, 900)
	g.controllers[1].isDown = true
	g.requireOutput(8, 900)
	g.requireFall(100)
	g.requireOutput(60, 100)
}

func TestPartialReleaseEndsOnlyAbsentAndInheritedHolds(t *testing.T) {
	for _, missesCompletion := range []bool{false, true} {
		g := newGridWithZeroProposer(t, model.Policy{})
		for id, kilowatts := range []uint32{900, 700, 300} {
			g.writeRegister(model.NodeID(id+1), kilowatts)
		}
		g.runSlots(12)
		g.controllers[1].isCutOff = true
		g.restartController(2)
		g.runSlots(4)
		testutil.RequireEqual(t, "bounds", g.getStatus().Bounds,
			[]model.SiteBound{{Site: 1, Kilowatts: 900, IsAbsent: true}, {Site: 2, Kilowatts: 700, IsInherited: true}})
		g.submitCommand(0, releaseAbsentCommand)
		g.requireOutput(1, 900)
		g.requireResults(0)
		g.controllers[3].isDeaf = missesCompletion
		g.requireOutput(1, 300)
		g.requireResults(0, nil)
		g.controllers[1].isCutOff, g.controllers[3].isDeaf = false, false
		g.requireOutput(10, 300)
		g.submitCommand(0, releaseAbsentCommand)
		g.requireOutput(10, 300)
	}
}

func TestPartialReleaseWithoutACertificateFailsAndEndsNothing(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeRegister(1, 900)
	g.runSlots(12)
	g.restartController(1)
	g.isDisarmed = true
	g.submitCommand(0, releaseAbsentCommand)
	g.writeRegister(2, 100)
	g.runSlots(4)
	testutil.RequireEqual(t, "write", g.describeWrite(2, relay), "open")
	g.runSlots(10)
	g.requireResults(0, model.ErrCommandExpired)
	testutil.RequireEqual(t, "write", g.describeWrite(2, relay), "confirmed")
	g.isDisarmed = false
	g.requireOutput(20, 900)
}

func TestAbsentHoldTimeoutCountsFromTheLastStatement(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{AbsentHoldTimeout: 10 * time.Second})
	g.writeRegister(1, 900)
	g.requireOutput(200, 900)
	g.controllers[1].isDown = true
	g.requireOutput(40, 900)
	g.runSlots(10)
	g.requireOutput(100, 0)
}

func TestReleasedZeroOfADeafSiteIsNotDecided(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.runSlots(10)
	g.controllers[4].isDeaf = true
	g.submitCommand(0, releaseCommand)
	g.runSlots(1)
	g.proposeLoad(1, 700, 1)
	g.requireOutput(20, 700)
}

func TestHoldersAreExactAtOnceOrAfterAFewCensuses(t *testing.T) {
	const size = 2500
	for holderCount, slotCount := range map[int]int{40: 1, 100: 10} {
		g := newGrid(t, size, model.Policy{})
		for index := range holderCount {
			g.writeRegister(model.NodeID(index*25), uint32(50_000+index))
		}
		g.runSlots(slotCount)
		state := shedding.DecodeState(g.base.Slot, g.base.Value)
		for id := range model.NodeID(size) {
			testutil.RequireEqual(t, "has a bound", state.GetBound(id).Kilowatts > 0, id%25 == 0 && int(id) < 25*holderCount)
		}
	}
}

func TestCensusesCorrectRoundedValues(t *testing.T) {
	g := newGrid(t, 30, model.Policy{})
	for id := range model.NodeID(16) {
		g.writeRegister(id, 50_000+100*uint32(id))
	}
	g.runSlots(8)
	for id := range model.NodeID(16) {
		testutil.RequireEqual(t, "bound kW", g.getBoundKilowatts(id), 50_000+100*uint32(id))
	}
}

func TestSitesThatWereDownBeforeAMassEventPreventNoFall(t *testing.T) {
	const size = 400
	g := newGrid(t, size, model.Policy{ConfirmationCount: 3})
	for id := 0; id < size; id += 5 {
		g.controllers[id].isDown = true
	}
	g.runSlots(2)
	for _, kilowatts := range []uint32{900, 400, 0} {
		for _, id := range g.listLearners() {
			g.writeRegister(id, kilowatts)
		}
		g.runSlots(1)
		g.requireOutput(4, kilowatts)
	}
}

func TestChangeOfTheSourcesKeepsOnlyTheDeclaredHolds(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeRegister(1, 900)
	g.runSlots(12)
	g.changeCluster(func(next *model.Cluster) { next.Policy.SourceNames = []string{"modbus", "iec104", "http"} })
	g.runSlots(1)
	g.restartController(1)
	g.requireOutput(10, 900)
	g.changeCluster(func(next *model.Cluster) {
		next.Policy.SiteSources = []model.SourceSet{0, 0, 0, 0, next.FindSource("http")}
	})
	g.requireOutput(10, 0)
	requireRefusal(t, g.setRequest(1, model.ProposalRequest{Source: relay, SlotCount: 1}), `source="modbus"`)
}

func TestAdditiveOrderHidesNoAutomaticRequest(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{IsOrderAdditive: true})
	g.submitCommand(0, newOrder(300, 0))
	g.requireOutput(4, 300)
	g.writeRegister(1, 245)
	g.requireOutput(12, 545)
	g.submitCommand(0, newOrder(100, 4))
	g.requireOutput(4, 345)
	g.requireOutput(4, 245)
}

func TestChangeOfTheOrderModeNeitherAddsNorRestoresLoad(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{RestoresOnlyOnRelease: true})
	g.submitCommand(0, newOrder(300, 0))
	g.requireOutput(4, 300)
	g.changePolicy(model.Policy{RestoresOnlyOnRelease: true, IsOrderAdditive: true})
	g.requireOutput(4, 300)
	g.proposeLoad(1, 245, 1)
	g.requireOutput(4, 545)
	g.changePolicy(model.Policy{RestoresOnlyOnRelease: true})
	g.requireOutput(4, 545)
}

func TestRewindKeepsALastingHoldBelowATimedOne(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.writeRegister(1, 500)
	g.proposeLoad(1, 600, 20)
	g.runSlots(4)
	g.base.Value.Output = shedding.DetachState(g.base.Slot, g.base.Value, g.base.Slot)
	g.restartCluster()
	g.runSlots(20)
	g.requireOutput(60, 500)
}

func TestWritesAfterARestartDoNotExtendTheInheritedBound(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 300, 40)
	g.runSlots(4)
	g.restartController(1)
	g.runSlots(4)
	g.writeRegister(1, 900)
	g.runSlots(4)
	g.writeRegister(1, 100)
	g.requireFall(300)
	g.requireOutput(23, 300)
	g.requireFall(100)
}

func TestRestartedSiteWaitsForNoSourceThatCannotHaveAHold(t *testing.T) {
	for name, convert := range map[string]func(*grid){
		"new name": func(g *grid) {
			g.changeCluster(func(next *model.Cluster) { next.Policy.SourceNames = []string{"feeder", "modbus"} })
		},
		"resume": func(g *grid) { g.base.Value.Output = shedding.RecoverState(g.base, g.base.Slot, 900) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t, 1, model.Policy{SourceNames: []string{"modbus"}})
			g.writeRegister(0, 900)
			g.runSlots(12)
			convert(g)
			g.restartCluster()
			g.requireOutput(10, 900)
			g.writeRegister(0, 0)
			g.requireFall(0)
		})
	}
}

func TestRedeclaredSourceDoesNotReviveTheHoldOfAnAbsentSite(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 900, 1000)
	g.runSlots(4)
	absent := g.controllers[1]
	g.restartController(1)
	g.controllers[1].isDown = true
	g.changeCluster(func(next *model.Cluster) {
		next.Policy.SiteSources = []model.SourceSet{0, 0, 0, 0, next.FindSource("http")}
	})
	g.requireOutput(4, 0)
	g.changeCluster(func(next *model.Cluster) { next.Policy.SiteSources = nil })
	g.requireOutput(40, 0)
	g.controllers[1] = absent
	g.requireOutput(40, 0)
	g.proposeLoad(1, 700, 1000)
	g.requireOutput(4, 700)
}

func TestRetriedPartialReleaseEndsAHoldFromAfterTheFailedOne(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.isDisarmed = true
	g.submitCommand(0, releaseAbsentCommand)
	g.runSlots(14)
	g.requireResults(0, model.ErrCommandExpired)
	g.isDisarmed = false
	g.proposeLoad(1, 900, 1000)
	g.runSlots(4)
	g.controllers[1].isCutOff = true
	g.submitCommand(0, releaseAbsentCommand)
	g.requireFall(0)
	g.controllers[1].isCutOff = false
	g.requireOutput(10, 0)
}

func TestLargeLoweringIsCorrectedInAFullTable(t *testing.T) {
	g := newGrid(t, 60, model.Policy{})
	g.cluster.Link.RateKbitPerSecond = 512
	for id := range model.NodeID(30) {
		g.writeRegister(id, 50_000+1000*uint32(id))
	}
	g.runSlots(20)
	g.writeRegister(25, 10)
	g.runSlots(2)
	testutil.RequireEqual(t, "lowering", g.describeWrite(25, relay), "confirmed")
	testutil.RequireEqual(t, "bound kW", g.getBoundKilowatts(25), 10)
}

func TestNewRestorationRuleStopsAFallInSteps(t *testing.T) {
	stepped := model.Policy{RestoreStepKilowatts: 100, RestoreInterval: time.Second}
	manual, delayed := stepped, stepped
	manual.RestoresOnlyOnRelease, delayed.MinHold = true, time.Minute
	for _, policy := range []model.Policy{manual, delayed} {
		g := newGridWithZeroProposer(t, stepped)
		g.proposeLoad(1, 900, 1)
		g.runSlots(3)
		g.changeCluster(func(next *model.Cluster) { next.Policy = policy })
		g.requireOutput(40, 800)
	}
}

func TestRenewalsKeepExactBounds(t *testing.T) {
	for _, intervalSlots := range []int{1, 4} {
		g := newGrid(t, 20, model.Policy{})
		for range 12 {
			g.runSlots(intervalSlots - 1)
			for id := range model.NodeID(8) {
				g.proposeLoad(id, 1000+1000*uint32(id), 14_400)
			}
			g.runSlots(1)
		}
		for id := range model.NodeID(8) {
			testutil.RequireEqual(t, "bound kW", g.getBoundKilowatts(id), 1000+1000*uint32(id))
		}
	}
}

func TestRemovedSourceOfAnAbsentSiteConfirmsNoRise(t *testing.T) {
	g := newGrid(t, 5, model.Policy{ConfirmationCount: 2, RestoresOnlyOnRelease: true})
	g.proposeLoad(1, 900, 1000)
	g.writeRegister(1, 300)
	g.runSlots(12)
	absent := g.controllers[1]
	g.restartController(1)
	g.controllers[1].isDown = true
	g.runSlots(2)
	g.changeCluster(func(next *model.Cluster) {
		all := next.GetSiteSources(0) & model.DeclarableSources
		next.Policy.SiteSources = []model.SourceSet{all, next.FindSource("modbus"), all, all, all}
	})
	g.proposeLoad(2, 900, 1000)
	g.requireOutput(40, 0)
	g.controllers[1] = absent
	g.controllers[1].isDeaf = true
	g.requireOutput(4, 0)
	g.controllers[1].AdoptConfiguration(g.cluster)
	g.controllers[1].isDeaf = false
	g.requireOutput(4, 0)
	testutil.RequireEqual(t, "bound kW", g.getBoundKilowatts(1), 300)
}
