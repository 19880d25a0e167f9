package requests_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// listAppliedOutputs runs slotCount slots, and returns the output in each of a controller that starts with kilowatts and gets every certificate.
func (g *grid) listAppliedOutputs(kilowatts uint32, slotCount int) (outputs []uint32) {
	for range slotCount {
		g.runSlots(1)
		if marked := g.findMarked(); g.mayApplyOutput(marked, kilowatts) {
			kilowatts = marked.Value.Output.Kilowatts
		}
		outputs = append(outputs, kilowatts)
	}
	return outputs
}

// runWithEachPolicy runs test on a disarmed grid, with each kind of restoration policy and several action delays.
func runWithEachPolicy(t *testing.T, test func(*testing.T, *grid)) {
	for name, policy := range map[string]model.Policy{
		"no policy": {}, "only on release": {RestoresOnlyOnRelease: true}, "minimum hold": {MinHold: time.Hour}, "steps": {RestoreStepKilowatts: 10, RestoreInterval: time.Hour},
	} {
		for _, actionDelay := range []model.Slot{1, 4, 15} {
			t.Run(fmt.Sprintf("%s, actionDelay=%d", name, actionDelay), func(t *testing.T) {
				g := newGridWithZeroProposer(t, policy)
				g.actionDelay = actionDelay
				g.runSlots(40)
				g.suspendOutput()
				test(t, g)
			})
		}
	}
}

func TestRequestThatEndedWhileDisarmedShedsNothing(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, g *grid) {
		for _, kilowatts := range []uint32{800, 600, 0} {
			g.writeRegister(1, kilowatts)
			g.runSlots(20)
		}
		g.isDisarmed = false
		testutil.RequireEqual(t, "applied outputs", slices.Compact(g.listAppliedOutputs(0, 80)), []uint32{0})
		g.requireOutput(1, 0)
	})
}

func TestHoldFromADisarmedPeriodIsAppliedAfterOneCensus(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, g *grid) {
		g.writeRegister(1, 800)
		g.runSlots(60)
		g.isDisarmed = false
		testutil.RequireEqual(t, "slots until the rise", slices.Index(g.listAppliedOutputs(0, 80), 800)+1, 2*int(g.actionDelay))
	})
}

func TestCurrentProposalIsDecidedWithTheFirstCertificate(t *testing.T) {
	runWithEachPolicy(t, func(t *testing.T, g *grid) {
		g.proposeLoad(1, 800, 1000)
		g.runSlots(60)
		g.isDisarmed = false
		testutil.RequireEqual(t, "slots until the rise", slices.Index(g.listAppliedOutputs(0, 80), 800)+1, 2*int(g.actionDelay))
	})
}

func TestHoldOfAnAbsentSiteIsAppliedAfterAnOutage(t *testing.T) {
	g := newGrid(t, 9, model.Policy{})
	for id := range model.NodeID(9) {
		g.proposeLoad(id, 0, 1000)
	}
	g.isDisarmed = true
	g.writeRegister(1, 800)
	g.runSlots(20)
	g.controllers[1].isDown = true
	g.isDisarmed = false
	testutil.RequireEqual(t, "slots until the rise", slices.Index(g.listAppliedOutputs(0, 20), 800)+1, 1)
}

func TestStepsWaitWhileNothingIsApplied(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{RestoreStepKilowatts: 100, RestoreInterval: time.Second})
	g.proposeLoad(1, 400, 1)
	g.runSlots(3)
	g.isDisarmed = true
	g.runSlots(40)
	g.isDisarmed = false
	testutil.RequireEqual(t, "applied outputs", g.listAppliedOutputs(300, 10), []uint32{200, 200, 200, 200, 100, 100, 100, 100, 0, 0})
}

func TestMinHoldStartsWhenTheRiseIsApplied(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{MinHold: time.Second})
	g.isDisarmed = true
	g.proposeLoad(1, 400, 41)
	g.runSlots(40)
	g.isDisarmed = false
	testutil.RequireEqual(t, "applied outputs", g.listAppliedOutputs(0, 6), []uint32{400, 400, 400, 400, 0, 0})
}

// N146: one site has applied the rise, whose mark no coordinator has.
func TestRiseJustBeforeAStallKeepsItsSteps(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{RestoreStepKilowatts: 100, RestoreInterval: time.Second})
	g.proposeLoad(1, 400, 1)
	g.runSlots(1)
	g.controllers[2].output = model.Actuation{Slot: g.base.Slot, Kilowatts: 400, ChangedAt: g.slot.GetStart()}
	g.slot += 1000
	testutil.RequireEqual(t, "outputs", slices.Compact(g.listAppliedOutputs(400, 40)), []uint32{400, 300, 200, 100, 0})
}

func TestReleaseEndsAOneSlotProposalForItsOwnSlot(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.proposeLoad(3, 700, 1)
	g.submitCommand(2, releaseCommand)
	g.requireOutput(1, 0)
	g.proposeLoad(3, 600, 1)
	g.requireOutput(4, 600)
}

func TestTestProposalForTheFirstSlotAfterShadowModeShedsNothing(t *testing.T) {
	for _, slotCount := range []int64{1, 1000} {
		g := newGrid(t, 5, model.Policy{IsShadow: true})
		g.proposeLoad(3, 700, slotCount)
		g.cluster.Policy.IsShadow = false
		g.requireOutput(10, 0)
	}
}

func TestRaisedMinHoldProtectsLoadThatIsAlreadyShed(t *testing.T) {
	// Without a policy, the time of the rise is unknown, and the minimum hold counts from the change.
	for minHold, expectedSlots := range map[time.Duration]int{time.Second: 20, 0: 40} {
		g := newGridWithZeroProposer(t, model.Policy{MinHold: minHold})
		g.proposeLoad(1, 400, 25)
		g.requireOutput(20, 400)
		g.base.HasOtherEpoch, g.cluster.Policy.MinHold = true, 10*time.Second
		g.requireOutput(expectedSlots, 400)
		g.requireOutput(1, 0)
	}
}

func TestChangedPolicyKeepsARelease(t *testing.T) {
	g := newGrid(t, 5, model.Policy{RestoresOnlyOnRelease: true, RestoreStepKilowatts: 100, RestoreInterval: time.Second})
	g.writeRegister(1, 400)
	g.requireOutput(4, 400)
	g.submitCommand(2, releaseCommand)
	g.requireOutput(1, 300)
	g.cluster.Policy.RestoreStepKilowatts, g.cluster.Policy.MinHold = 200, time.Hour
	g.requireOutput(3, 300)
	g.requireOutput(4, 100)
	g.requireOutput(1, 0)
}

func TestOldProposalRestoresNoLoadThatWasWaitingForARelease(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{RestoresOnlyOnRelease: true})
	g.proposeLoad(1, 400, 1)
	g.requireOutput(4, 400)
	g.cluster.Policy.RestoresOnlyOnRelease = false
	g.requireOutput(20, 400)
	g.submitCommand(2, releaseCommand)
	g.requireOutput(1, 0)
	for _, kilowatts := range []uint32{400, 0} {
		g.proposeLoad(1, kilowatts, 1)
		g.requireOutput(1, kilowatts)
	}
}

func TestLowerCapKeepsAStandingProposal(t *testing.T) {
	g := newGrid(t, 5, model.Policy{ConfirmationCount: 2})
	g.proposeLoad(1, 800, 1000)
	g.requireOutput(4, 0)
	g.cluster.MaxSetpointKilowatts = 700
	g.controllers[1].AdoptConfiguration(g.cluster)
	g.proposeLoad(2, 600, 1000)
	g.requireOutput(4, 600)
}

func TestHoldOutlastsRisesUnderHigherConfirmationCounts(t *testing.T) {
	g := newGrid(t, 7, model.Policy{})
	g.writeRegister(6, 500)
	g.requireOutput(10, 500)
	g.controllers[6].isDown = true
	writeRegisters := func(siteCount int, kilowatts uint32) {
		for id := range model.NodeID(siteCount) {
			g.writeRegister(id, kilowatts)
		}
	}
	for count := 2; count <= 3; count++ {
		g.cluster.Policy.ConfirmationCount = count
		writeRegisters(count, uint32(400*count))
		g.requireOutput(6, uint32(400*count))
	}
	writeRegisters(3, 0)
	g.requireFall(500)
	g.requireOutput(20, 500)
	g.submitCommand(2, model.Command{Kind: model.CommandBlock, Target: 6})
	g.requireOutput(4, 0)
}

// runDisarmedRequest runs 40 slots without certificates, in which the relay of controller 1 requests kilowatts and then 0 kW.
func (g *grid) runDisarmedRequest(kilowatts uint32) {
	end := g.slot + 40
	g.suspendOutput()
	g.writeRegister(1, kilowatts)
	g.runSlots(4)
	g.writeRegister(1, 0)
	g.runSlots(int(end - g.slot))
	g.isDisarmed = false
}

// runAfterRelease runs test in the slot after a release of 400 kW, with each policy that a release lifts and several action delays.
func runAfterRelease(t *testing.T, stepKilowatts uint32, test func(*testing.T, *grid)) {
	for name, policy := range map[string]model.Policy{"only on release": {RestoresOnlyOnRelease: true}, "minimum hold": {MinHold: time.Hour}} {
		for _, actionDelay := range []model.Slot{1, 4, 15} {
			t.Run(fmt.Sprintf("%s, stepKilowatts=%d, actionDelay=%d", name, stepKilowatts, actionDelay), func(t *testing.T) {
				policy.RestoreStepKilowatts, policy.RestoreInterval = stepKilowatts, time.Second
				g := newGridWithZeroProposer(t, policy)
				g.actionDelay = actionDelay
				g.writeRegister(1, 400)
				g.runSlots(60)
				g.submitCommand(2, releaseCommand)
				g.runSlots(1)
				test(t, g)
			})
		}
	}
}

func TestReleaseResumesAfterADroppedRise(t *testing.T) {
	for stepKilowatts, expected := range map[uint32][]uint32{100: {300, 200, 100, 0}, 0: {0}} {
		for _, isReleaseMarked := range []bool{true, false} {
			runAfterRelease(t, stepKilowatts, func(t *testing.T, g *grid) {
				if !isReleaseMarked {
					g.marked = g.marked[:len(g.marked)-1]
				}
				g.runDisarmedRequest(800)
				// The first step of a marked release is applied during the outage.
				var outputs []uint32
				if isReleaseMarked {
					outputs = []uint32{g.controllers[0].output.Kilowatts}
				}
				outputs = append(outputs, g.listAppliedOutputs(expected[0], 200)...)
				testutil.RequireEqual(t, "applied outputs", slices.Compact(outputs), expected)
			})
		}
	}
}

func TestAppliedRiseEndsARelease(t *testing.T) {
	for _, isRiseMarked := range []bool{true, false} {
		runAfterRelease(t, 100, func(t *testing.T, g *grid) {
			g.isDisarmed = !isRiseMarked
			g.writeRegister(1, 600)
			g.requireOutput(1, 600)
			g.runDisarmedRequest(800)
			g.controllers[0].output.Kilowatts = 600
			testutil.RequireEqual(t, "applied outputs", slices.Compact(g.listAppliedOutputs(600, 200)), []uint32{600})
		})
	}
}

func TestUnappliedOrderAboveTheOutputRestoresNothing(t *testing.T) {
	for _, policy := range []model.Policy{{RestoresOnlyOnRelease: true}, {MinHold: time.Hour}} {
		g := newGridWithZeroProposer(t, policy)
		g.proposeLoad(1, 400, 1)
		g.requireOutput(4, 400)
		g.suspendOutput()
		g.submitCommand(2, model.Command{Kind: model.CommandOrder, Kilowatts: 600, SlotCount: 8})
		g.runSlots(24)
		g.isDisarmed = false
		testutil.RequireEqual(t, "applied outputs", slices.Compact(g.listAppliedOutputs(400, 40)), []uint32{400})
	}
}

// The request is no rise, but the step that is due while the cluster is disarmed would reach it.
func TestOnlyACurrentRequestWithinOneStepEndsARelease(t *testing.T) {
	for kilowatts, expected := range map[uint32][]uint32{0: {300, 200, 100, 0}, 250: {300, 250}} {
		for _, actionDelay := range []model.Slot{1, 4, 15} {
			g := newGridWithZeroProposer(t, model.Policy{RestoresOnlyOnRelease: true, RestoreStepKilowatts: 100, RestoreInterval: 3 * time.Second})
			g.actionDelay = actionDelay
			g.runSlots(20)
			g.writeRegister(1, 400)
			g.requireOutput(40, 400)
			g.submitCommand(2, releaseCommand)
			g.requireOutput(1, 300)
			g.suspendOutput()
			for _, written := range []uint32{250, 250, kilowatts} {
				g.writeRegister(1, written)
				g.runSlots(20)
			}
			g.isDisarmed = false
			testutil.RequireEqual(t, "applied outputs", slices.Compact(append([]uint32{300}, g.listAppliedOutputs(300, 200)...)), expected)
			g.writeRegister(1, 0)
			g.requireOutput(80, kilowatts)
		}
	}
}

func TestDroppedRiseKeepsTheEndOfTheMinHold(t *testing.T) {
	listOutputs := func(kilowatts uint32) []uint32 {
		g := newGridWithZeroProposer(t, model.Policy{MinHold: 25 * time.Second})
		g.proposeLoad(1, 400, 1)
		g.requireOutput(40, 400)
		g.runDisarmedRequest(kilowatts)
		return g.listAppliedOutputs(400, 40)
	}
	expected := listOutputs(0)
	testutil.RequireEqual(t, "slots until the fall without a rise", slices.Index(expected, 0), 20)
	testutil.RequireEqual(t, "applied outputs", listOutputs(800), expected)
}

func TestAppliedPartOfADroppedRiseRestartsTheMinHold(t *testing.T) {
	for _, isRiseMarked := range []bool{true, false} {
		g := newGridWithZeroProposer(t, model.Policy{MinHold: 25 * time.Second})
		g.actionDelay = 4
		g.proposeLoad(1, 400, 1)
		g.requireOutput(90, 400)
		g.isDisarmed = !isRiseMarked
		g.writeRegister(1, 600)
		g.requireOutput(1, 600)
		g.runDisarmedRequest(800)
		g.controllers[0].output.Kilowatts = 600
		testutil.RequireEqual(t, "applied outputs", slices.Compact(g.listAppliedOutputs(600, 60)), []uint32{600})
	}
}

func TestLoadKeepsWaitingForAReleaseIfThePolicyChangesInARefusedSlot(t *testing.T) {
	g := newGrid(t, 5, model.Policy{RestoresOnlyOnRelease: true})
	for _, kilowatts := range []uint32{400, 0} {
		g.writeRegister(1, kilowatts)
		g.requireOutput(12, 400)
	}
	g.cluster.Policy.RestoresOnlyOnRelease = false
	g.writeRegister(1, 0)
	g.requireOutput(20, 400)
	g.submitCommand(2, releaseCommand)
	g.requireOutput(1, 0)
}

func TestOrderEndsTheSetpointOfItsOwnSlotAfterThatSlot(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.proposeLoad(3, 700, 1)
	g.submitCommand(2, newOrder(100, 0))
	g.requireOutput(1, 700)
	g.requireOutput(4, 100)
	g.proposeLoad(3, 600, 1)
	g.requireOutput(4, 600)
}

func TestUnappliedRiseKeepsTheWaitForAReleaseOfAnEarlierPolicy(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{RestoresOnlyOnRelease: true})
	g.proposeLoad(1, 400, 1)
	g.requireOutput(12, 400)
	g.cluster.Policy.RestoresOnlyOnRelease = false
	g.requireOutput(12, 400)
	g.suspendOutput()
	g.proposeLoad(1, 600, 8)
	g.runSlots(24)
	g.isDisarmed = false
	testutil.RequireEqual(t, "applied outputs", slices.Compact(g.listAppliedOutputs(400, 40)), []uint32{400})
	g.submitCommand(2, releaseCommand)
	g.requireOutput(4, 0)
	g.writeRegister(1, 300)
	g.requireOutput(12, 300)
	g.writeRegister(1, 0)
	g.requireFall(0)
}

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

// suspendOutput ends the certificates, and runs until the last one is too old to keep the cluster armed.
func (g *grid) suspendOutput() {
	g.isDisarmed = true
	g.runSlots(int(g.actionDelay) + shedding.ArmedSlots)
}

// N150: every site has applied the rise before the slots stop.
func TestOutageDoesNotRestartTheMinHoldOfAnAppliedRise(t *testing.T) {
	for areSitesDown, expectedSlots := range map[bool]int{false: 20, true: 80} {
		g := newGridWithZeroProposer(t, model.Policy{MinHold: 20 * time.Second})
		g.proposeLoad(1, 400, 1)
		g.requireOutput(1, 400)
		g.controllers[3].isDown = areSitesDown
		for range 59 {
			g.runSlot(false)
		}
		g.controllers[3].isDown = false
		g.requireOutput(expectedSlots, 400)
		g.requireOutput(1, 0)
	}
}

func TestOneSlotProposalOfAnOutageIsNotShedAfterwards(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.suspendOutput()
	g.proposeLoad(1, 800, 1)
	g.runSlots(400)
	g.isDisarmed = false
	testutil.RequireEqual(t, "highest output kW", slices.Max(g.listAppliedOutputs(0, 40)), 0)
}

func TestOrderActsOnTheDecidedDemandWhetherOrNotThatIsMarked(t *testing.T) {
	for _, riseAgeSlots := range []int{1, 10} {
		g := newGridWithZeroProposer(t, model.Policy{MinHold: 10 * time.Second})
		g.actionDelay = 4
		g.runSlots(20)
		g.proposeLoad(1, 800, 1)
		g.requireOutput(riseAgeSlots, 800)
		g.submitCommand(2, newOrder(600, 1))
		g.requireOutput(2, 600)
		testutil.RequireEqual(t, "has an order", g.getStatus().HasOrder, false)
		g.requireOutput(41-riseAgeSlots, 600)
		g.requireOutput(1, 0)
	}
}
