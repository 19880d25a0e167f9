package requests_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRestartedSiteEndsAHoldThatACensusHasDeliveredBeforeItsOffer(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.proposeLoad(2, 100, shedding.MaxStandingSlots)
	g.controllers[1].losesOffers = true
	g.writeRegister(1, 800)
	g.runSlots(4)
	g.controllers[1].losesOffers = false
	g.requireOutput(2, 800)
	g.controllers[1].losesOffers = true
	g.restartController(1)
	g.requireOutput(10, 800)
	g.writeRegister(1, 0)
	g.requireFall(100)
	testutil.RequireEqual(t, "lowering", g.describeWrite(1, relay), "confirmed")
}

func TestWriteBeforeTheFirstDecisionAfterARestartIsNotInherited(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 200, shedding.MaxStandingSlots)
	g.runSlots(10)
	g.restartController(1)
	g.writeRegister(1, 900)
	g.requireOutput(1, 900)
	testutil.RequireEqual(t, "write", g.describeWrite(1, relay), "protected")
	g.requireOutput(10, 900)
	g.writeRegister(1, 0)
	g.requireFall(200)
	g.requireOutput(60, 200)
}

func TestInheritedHoldsFollowTheirSourcesWhenNamesAreReordered(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 200, shedding.MaxStandingSlots)
	g.writeRegister(1, 900)
	g.runSlots(10)
	g.restartController(1)
	g.requireOutput(4, 900)
	g.changeCluster(func(next *model.Cluster) { next.Policy.SourceNames = []string{"modbus", "http"} })
	g.requireOutput(10, 900)
	g.writeRegister(1, 0)
	g.requireFall(200)
}

func TestRaiseWithAnEarlierNumberingIsNotAttributedToAnotherSource(t *testing.T) {
	for missedSlotCount := range 2 {
		g := newGridWithZeroProposer(t, model.Policy{})
		g.changeCluster(func(next *model.Cluster) { next.Policy.SourceNames = []string{"modbus", "http"} })
		g.controllers[1].isDeaf = true
		g.runSlots(missedSlotCount)
		g.writeRegister(1, 900)
		g.requireOutput(1, 900)
		g.restartController(1)
		g.writeRegister(1, 0)
		g.runSlots(4)
		g.requireOutput(4, 0)
	}
}

func TestEachHoldOfADeadSiteEndsAtItsOwnExpiry(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeRegister(1, 100)
	g.proposeLoad(1, 900, 10)
	second := model.Source{Interface: model.InterfaceHTTP, DeclaredName: "iec104"}
	g.requireNoError(g.setRequest(1, model.ProposalRequest{Source: second, Kilowatts: 400, SlotCount: 50}))
	g.requireOutput(2, 900)
	g.controllers[1].isDown = true
	g.requireOutput(8, 900)
	g.requireFall(400)
	g.requireOutput(35, 400)
	g.requireFall(100)
}

func TestSiteWithMoreHoldsThanStepsLosesNoneAfterARestart(t *testing.T) {
	names := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	g := newGrid(t, 3, model.Policy{SourceNames: names})
	getKilowatts := func(index int) uint32 { return 100 * uint32(len(names)-index) }
	for index, name := range names {
		request := model.ProposalRequest{Source: model.Source{DeclaredName: name}, Kilowatts: getKilowatts(index), SlotCount: 1000}
		g.requireNoError(g.setRequest(1, request))
	}
	g.requireNoError(g.setRequest(0, model.ProposalRequest{Source: model.Source{DeclaredName: "a"}, SlotCount: 1000}))
	g.requireOutput(10, 800)
	g.restartController(1)
	for index, name := range names {
		if g.runSlots(6); g.getOutput() < getKilowatts(index) {
			t.Fatalf("output=%d, expected at least the %d kW of source=%s", g.getOutput(), getKilowatts(index), name)
		}
		g.requireNoError(g.controllers[1].WithdrawProposal(model.Source{DeclaredName: name}, g.slot))
	}
	g.requireFall(0)
}

func TestRequestThatEndedWhileDisarmedShedsNothingAfterItsSiteFails(t *testing.T) {
	for _, staysDown := range []bool{false, true} {
		runWithEachPolicy(t, func(t *testing.T, g *grid) {
			g.runSlots(5)
			g.writeRegister(1, 800)
			g.runSlots(5)
			g.writeRegister(1, 0)
			g.runSlots(3)
			g.restartController(1)
			g.controllers[1].isDown = staysDown
			g.runSlots(5)
			g.isDisarmed = false
			testutil.RequireEqual(t, "highest output kW", slices.Max(g.listAppliedOutputs(0, 60)), 0)
		})
	}
}

// The restart guard covers some slots after the start. The corrections of the lower sites fill the completing census.
func TestPartialReleaseDirectlyAfterARestartEndsTheInheritedHolds(t *testing.T) {
	const siteCount = 12
	for guardSlots := range model.Slot(8) {
		g := newGrid(t, siteCount, model.Policy{})
		for id := range model.NodeID(siteCount) {
			g.writeRegister(id, 900)
		}
		g.runSlots(10)
		firstNewSlot := g.slot + guardSlots
		g.controllers[siteCount-1].Registry = requests.NewRegistry(requests.Config{
			Cluster: g.cluster, ID: siteCount - 1,
			FindAnchor:   func(slot model.Slot) requests.Anchor { return g.anchors[slot] },
			IsAfterStart: func(slot model.Slot) bool { return slot >= firstNewSlot },
		})
		g.submitCommand(0, releaseAbsentCommand)
		for factor := 14; factor >= 0; factor-- {
			for id := range model.NodeID(siteCount - 1) {
				g.writeRegister(id, uint32(factor)*(20-uint32(id)))
			}
			g.runSlots(1)
		}
		g.requireResults(0, nil)
		g.runSlots(4)
		g.requireOutput(4, 0)
	}
}

func TestCensusesCorrectTheBoundsOfFewSitesWithSeveralHolds(t *testing.T) {
	const siteCount = 7
	for seed := range uint64(20) {
		g, random := newGrid(t, siteCount, model.Policy{}), rand.New(rand.NewPCG(seed, 0))
		var expected [siteCount]bounds.Bound
		for id := range model.NodeID(siteCount) {
			for index, name := range g.cluster.GetSourceNames() {
				step := bounds.Step{Kilowatts: 1 + random.Uint32N(900_000), Sources: g.cluster.FindSource(name), Last: bounds.Forever}
				request := model.ProposalRequest{Source: model.Source{DeclaredName: name}, Kilowatts: step.Kilowatts, SlotCount: 9000 * int64(id+1)}
				if request.HoldsUntilLowered = index > 0; index == 0 {
					step.Last = g.slot + model.Slot(request.SlotCount) - 1
				}
				g.requireNoError(g.setRequest(id, request))
				expected[id] = expected[id].Join(bounds.NewBound(step))
			}
		}
		g.runSlots(20)
		for id := range model.NodeID(siteCount) {
			if actual := g.controllers[0].GetObserved().GetBound(id); actual != expected[id] {
				t.Fatalf("seed=%d site=%d: bound=%v, expected %v", seed, id, actual, expected[id])
			}
		}
	}
}
