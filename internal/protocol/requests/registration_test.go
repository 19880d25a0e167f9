package requests_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newGridWithFewHolders is newGridWithOutsider for a state that lists each holder.
func newGridWithFewHolders(t *testing.T) (g *grid, outsider model.NodeID) {
	g, outsider = newGridWithOutsider(t)
	g.hasManyHolders = false
	return g, outsider
}

func (g *grid) getState() *shedding.State {
	state := shedding.DecodeState(g.base.Slot, g.base.Value)
	return &state
}

// proposeOnOutsiders makes a proposal for 24 hours on siteCount controllers outside the group of site 0.
func (g *grid) proposeOnOutsiders(siteCount int, kilowatts uint32) {
	for _, id := range slices.DeleteFunc(g.listLearners(), func(id model.NodeID) bool { return slices.Contains(g.groups[0], id) })[:siteCount] {
		g.proposeLoad(id, kilowatts, shedding.MaxStandingSlots)
	}
}

// The absent replicas return without a restart, once the members that have the write are down.
func TestUnconfirmedHoldOutlastsTheMembersThatHaveIt(t *testing.T) {
	for _, hasManyHolders := range []bool{false, true} {
		for currentCount := 1; currentCount <= 2; currentCount++ {
			g, outsider := newGridWithOutsider(t)
			current, stale := g.groups[0][:currentCount], g.groups[0][currentCount:]
			g.hasManyHolders, g.isDisarmed = hasManyHolders, true
			g.setCutOff(true, stale...)
			g.runSlots(4)
			g.proposeLoad(outsider, 90_000, shedding.MaxStandingSlots)
			g.writeRegister(0, 80_000)
			g.runSlots(1)
			g.setCutOff(true, current...)
			g.setCutOff(false, stale...)
			g.isDisarmed = false
			g.requireOutputAfterEmergency(outsider, 80_000)
			testutil.RequireEqual(t, "absent groups", g.getStatus().AbsentGroups, []model.NodeID{0})
			g.setCutOff(false, current[currentCount-1])
			g.requireOutputAfterEmergency(outsider, 80_000)
			testutil.RequireEqual(t, "the state has an unstored write", g.getState().GetHolders().HasUnstoredWrite(), false)
		}
	}
}

func TestHoldThatReachesNoListedReplicaOutlastsItsSite(t *testing.T) {
	for _, command := range []model.Command{releaseCommand, {Kind: model.CommandBlock, Target: 0}} {
		g, outsider := newGridInEmergency(t)
		g.isLost = func() bool { return g.slotOffset > 0 }
		g.writeRegister(0, 80_000)
		g.runSlots(12)
		g.setCutOff(true, 0)
		g.isLost = func() bool { return false }
		g.requireOutputAfterEmergency(outsider, 80_000)
		g.submitCommand(outsider, command)
		g.runSlots(2)
		g.requireOutputAfterEmergency(outsider, 0)
	}
}

// The site fails before a roster shows that its replicas are absent.
func TestRequestThatShedLoadOutlastsItsDisplacement(t *testing.T) {
	g, outsider := newGridWithFewHolders(t)
	g.setCutOff(true, g.groups[0][1:]...)
	g.writeRegister(0, 80_000)
	g.requireOutput(1, 80_000)
	g.setCutOff(true, 0)
	g.proposeLoad(outsider, 90_000, shedding.MaxStandingSlots)
	g.runSlots(4)
	g.setCutOff(false, g.groups[0][1:]...)
	g.requireOutputAfterEmergency(outsider, 80_000)
	g.setCutOff(false, 0)
	g.requireOutputAfterEmergency(outsider, 80_000)
}

func TestAdoptedWriteEndsTheWaitUnlessItsSiteHasAnotherHold(t *testing.T) {
	for otherKilowatts, expected := range map[uint32]uint32{0: 0, 30_000: 80_000} {
		g, _ := newGridWithFewHolders(t)
		g.setCutOff(true, g.groups[0][1:]...)
		g.runSlots(4)
		g.writeRegister(0, otherKilowatts)
		g.proposeLoad(0, 80_000, 20)
		g.runSlots(2)
		g.setCutOff(true, 0)
		g.setCutOff(false, g.groups[0][1:]...)
		g.proposeOnOutsiders(1, 0)
		g.requireOutput(18, 80_000)
		g.runSlots(4)
		g.requireOutput(20, expected)
	}
}

// newGridWithOmittedWrites returns a grid in which ten sites have written without a quorum. Site 0 holds 80,000 kW,
// and the currentCount members that have that write are cut off. The other sites have just lowered theirs from 90,000 kW.
func newGridWithOmittedWrites(t *testing.T, currentCount int) *grid {
	g := newGrid(t, 40, model.Policy{})
	var writers, stale []model.NodeID
	for _, group := range g.groups {
		if slices.Min(group) == group[0] {
			writers, stale = append(writers, group[0]), append(stale, group[currentCount:]...)
		}
	}
	writeRegisters := func(kilowatts uint32) {
		for _, id := range writers[1:] {
			g.writeRegister(id, kilowatts)
		}
	}
	g.setCutOff(true, stale...)
	g.runSlots(4)
	g.writeRegister(0, 80_000)
	writeRegisters(90_000)
	g.requireOutput(12, 90_000)
	testutil.RequireEqual(t, "the state omits writes", g.getState().GetHolders().OmitsUnstoredWrites(), true)
	g.setCutOff(true, g.groups[0][:currentCount]...)
	g.setCutOff(false, stale...)
	writeRegisters(0)
	return g
}

func TestUnconfirmedHoldOutlastsItsSiteBeyondTheListedWrites(t *testing.T) {
	g := newGridWithOmittedWrites(t, 2)
	g.requireOutput(40, 90_000)
	g.setCutOff(false, g.groups[0][1])
	g.runSlots(8)
	g.requireOutput(8, 80_000)
	testutil.RequireEqual(t, "the state has an unstored write", g.getState().GetHolders().HasUnstoredWrite(), false)
}

func TestWriteThatItsSiteNeverSyncedIsForgottenAfterItsRestart(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.setCutOff(true, g.groups[0][1:]...)
	g.runSlots(4)
	disk := g.controllers[0].disk
	g.controllers[0].disk = map[model.NodeID]model.RequestRecord{}
	g.writeRegister(0, 80_000)
	g.runSlots(1)
	g.controllers[0].disk = disk
	g.restartControllers(g.groups[0]...)
	g.runSlots(12)
	g.setCutOff(true, 0)
	g.requireOutputAfterEmergency(outsider, 0)
}

func TestGroupWithoutAHoldPreventsNoFallAfterARestartOfTheCluster(t *testing.T) {
	for confirmationCount := 1; confirmationCount <= 2; confirmationCount++ {
		for absentCount := 2; absentCount <= 4; absentCount++ {
			g := newGrid(t, 12, model.Policy{ConfirmationCount: confirmationCount})
			g.proposeOnOutsiders(confirmationCount, 90_000)
			g.runSlots(8)
			g.restartCluster()
			g.setCutOff(true, g.groups[0][:absentCount]...)
			g.requireOutput(12, 90_000)
			g.proposeOnOutsiders(confirmationCount, 0)
			g.requireFall(0)
		}
	}
}

// runFaultsAfterTheFirstStart returns the final output. The replicas of site 0 restart before they have verified their first copies, so their disks still count as empty.
func runFaultsAfterTheFirstStart(g *grid, outsider model.NodeID) (kilowatts uint32) {
	for id := range model.NodeID(len(g.controllers)) {
		g.restartWithEmptyDisk(id)
	}
	g.isLost = func() bool { return true }
	g.runSlots(4)
	g.writeRegister(outsider, 90_000)
	g.requireOutput(4, 90_000)
	g.setCutOff(true, 0)
	g.restartControllers(g.groups[0][1:]...)
	g.isLost = func() bool { return false }
	g.writeRegister(outsider, 0)
	g.runSlots(40)
	return g.getOutput()
}

func TestFaultsJustAfterTheFirstStartPreventNoFallWithFewHolders(t *testing.T) {
	testutil.RequireEqual(t, "output", runFaultsAfterTheFirstStart(newGridWithFewHolders(t)), 0)
}

// runEndedRequestWithAnAbsentGroup returns the highest applied output.
func runEndedRequestWithAnAbsentGroup(g *grid, _ model.NodeID) (kilowatts uint32) {
	g.runDisarmedRequest(800)
	g.setCutOff(true, g.groups[0]...)
	return slices.Max(g.listAppliedOutputs(0, 40))
}

func TestEndedRequestShedsNothingWhileAGroupWithoutAHoldIsAbsent(t *testing.T) {
	testutil.RequireEqual(t, "highest output kW", runEndedRequestWithAnAbsentGroup(newGridWithFewHolders(t)), 0)
}

func TestUnregisteredSiteConfirmsNoHold(t *testing.T) {
	for _, losesOffers := range []bool{false, true} {
		g, outsider := newGridWithFewHolders(t)
		g.proposeLoad(outsider, 90_000, shedding.MaxStandingSlots)
		g.isDisarmed, g.controllers[0].losesOffers = true, true
		g.proposeLoad(0, 60_000, shedding.MaxStandingSlots)
		testutil.RequireEqual(t, "confirmed without an offer or a census", g.runUntilConfirmed(0, operator), false)
		g.isDisarmed, g.controllers[0].losesOffers = !losesOffers, losesOffers
		testutil.RequireEqual(t, "confirmed", g.runUntilConfirmed(0, operator), true)
		g.isDisarmed = false
		g.setCutOff(true, g.groups[0]...)
		g.requireOutputAfterEmergency(outsider, 90_000)
	}
}

func TestOnlyASiteWithoutAHoldExpires(t *testing.T) {
	for _, test := range []struct {
		kilowatts, expected uint32
		absentCount         int
	}{{60_000, 90_000, 0}, {60_000, 90_000, 1}, {60_000, 90_000, 4}, {0, 0, 0}, {0, 0, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			for phase := range 40 {
				g := newGrid(t, 8, model.Policy{ConfirmationCount: 2})
				g.actionDelay = 6
				g.runSlots(phase)
				for _, kilowatts := range []uint32{10_000, 0, test.kilowatts} {
					g.writeConfirmed(0, kilowatts)
				}
				g.setCutOff(true, g.groups[0][:test.absentCount]...)
				g.requireOutput(50, 0)
				g.setCutOff(true, g.groups[0]...)
				g.proposeOnOutsiders(2, 90_000)
				g.runSlots(2)
				g.proposeOnOutsiders(1, 0)
				g.runSlots(16)
				g.requireOutput(1, test.expected)
			}
		})
	}
}

func TestAbsentGroupIsWaivedAmongManyHoldersUnlessItHasAHold(t *testing.T) {
	for kilowatts, expected := range map[uint32]uint32{0: 0, 60_000: 90_000} {
		for confirmationCount := 1; confirmationCount <= 2; confirmationCount++ {
			g := newGrid(t, 24, model.Policy{ConfirmationCount: 2})
			g.writeConfirmed(0, kilowatts)
			g.setCutOff(true, g.groups[0]...)
			g.runSlots(4)
			g.cluster.Policy.ConfirmationCount = confirmationCount
			g.requireOutput(4, 0)
			for _, proposed := range []uint32{90_000, 0} {
				g.proposeOnOutsiders(20, proposed)
				g.runSlots(8)
			}
			g.requireOutput(8, expected)
		}
	}
}

func TestSiteThatWasUnlistedBeforeWritesWereOmittedNeedsOnlyTwoReplicas(t *testing.T) {
	for _, absentCount := range []int{2, 3} {
		g := newGrid(t, 48, model.Policy{})
		g.hasManyHolders = true
		var writers, replicas []model.NodeID
		for _, group := range g.groups[1:] {
			if slices.Min(group) == group[0] {
				writers, replicas = append(writers, group[0]), append(replicas, group[2:]...)
			}
		}
		writeRegisters := func(kilowatts uint32) {
			for _, id := range writers {
				g.writeRegister(id, kilowatts)
			}
		}
		writeRegisters(50_000)
		g.runSlots(12)
		g.setCutOff(true, g.groups[0][:2]...)
		replicas = append(replicas, g.groups[0][2:absentCount]...)
		g.setCutOff(true, replicas...)
		g.runSlots(4)
		writeRegisters(90_000)
		g.requireOutput(12, 90_000)
		testutil.RequireEqual(t, "the state omits writes", g.getState().GetHolders().OmitsUnstoredWrites(), true)
		g.setCutOff(false, replicas...)
		writeRegisters(0)
		g.runSlots(20)
		g.requireOutput(1, 0)
	}
}

func TestLoweredUnstoredWriteOfAnUnverifiedSitePreventsNoFall(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.setCutOff(true, g.groups[0][2:]...)
	g.runSlots(4)
	g.restartController(0)
	g.runSlots(12)
	for _, kilowatts := range []uint32{80_000, 0} {
		g.writeRegister(0, kilowatts)
		g.runSlots(8)
	}
	g.setCutOff(true, 0)
	g.setCutOff(false, g.groups[0][2:]...)
	g.runSlots(12)
	g.requireOutputAfterEmergency(outsider, 0)
}

func TestOfflineRiseOfTheConfirmationCountAddsNoHolder(t *testing.T) {
	cluster := model.NewCluster(8, 1, 1)
	var idle model.Value
	idle.Proposal, idle.Output = shedding.Decide(&cluster, 1001, shedding.Base{}, shedding.Offer{}, &shedding.Evidence{})
	cluster.Policy.ConfirmationCount = 2
	idle.Proposal, idle.Output = shedding.Decide(&cluster, 1002, shedding.Base{Slot: 1001, Value: idle, ConfirmationCount: 1, OwnConfirmationCount: 1}, shedding.Offer{}, &shedding.Evidence{})
	state := shedding.DecodeState(1002, idle)
	testutil.RequireEqual(t, "site 0 may have a hold", state.MayHaveHold(&cluster, 0), false)
}

// An epoch without a slot lies between that of the base and that of the cluster.
func TestLowerConfirmationCountKeepsOmittedHolders(t *testing.T) {
	cluster := model.NewCluster(8, 1, 1)
	base := shedding.Base{Slot: 1001, Value: model.Value{Output: model.OutputState{Present: true}}, MayHaveOtherPolicy: true, ConfirmationCount: 1, OwnConfirmationCount: 2}
	for slot := model.Slot(1002); slot < 1006; slot++ {
		var value model.Value
		value.Proposal, value.Output = shedding.Decide(&cluster, slot, base, shedding.Offer{}, &shedding.Evidence{})
		state := shedding.DecodeState(slot, value)
		testutil.RequireEqual(t, "site 0 may have a hold", state.MayHaveHold(&cluster, 0), true)
		base = shedding.Base{Slot: slot, Value: value, ConfirmationCount: 1}
	}
}

// Site 0 and one replica are unlisted since before writes were omitted. They run again, store a write, and fail before a roster lists them.
func TestOmittedWriteEndsTheExemptionOfAnUnlistedSite(t *testing.T) {
	g := newGrid(t, 48, model.Policy{})
	var writers, replicas []model.NodeID
	for _, group := range g.groups[1:] {
		if slices.Min(group) == group[0] {
			writers, replicas = append(writers, group[0]), append(replicas, group[2:]...)
		}
	}
	unlisted, isListed := g.groups[0][:2], g.isListed
	g.isListed = func(id model.NodeID) bool { return isListed(id) && !slices.Contains(unlisted, id) }
	g.setCutOff(true, slices.Concat(unlisted, replicas)...)
	g.runSlots(4)
	for _, id := range writers {
		g.proposeLoad(id, 90_000, 40)
	}
	g.requireOutput(12, 90_000)
	testutil.RequireEqual(t, "the state omits writes", g.getState().GetHolders().OmitsUnstoredWrites(), true)
	g.setCutOff(true, g.groups[0]...)
	g.setCutOff(false, unlisted...)
	g.writeRegister(0, 80_000)
	g.runSlots(12)
	g.setCutOff(false, slices.Concat(g.groups[0], replicas)...)
	g.setCutOff(true, unlisted...)
	g.proposeOnOutsiders(1, 0)
	g.runSlots(60)
	testutil.RequireEqual(t, "output is below the hold", g.getOutput() < 80_000, false)
}

// The hold of site 0 has lapsed before the count falls, so it raises no floor. A resume then omits the holders.
func TestLoneHolderOutlastsTheOmissionOfTheHolders(t *testing.T) {
	g := newGrid(t, 12, model.Policy{ConfirmationCount: 2})
	g.writeConfirmed(0, 80_000)
	g.runSlots(12)
	g.setCutOff(true, g.groups[0]...)
	g.cluster.Policy.ConfirmationCount = 1
	g.requireOutput(8, 0)
	g.base.Value = model.Value{Output: shedding.RecoverState(g.base, g.base.Slot, 0)}
	g.runEmergency(1)
	g.requireOutput(4, 90_000)
}
