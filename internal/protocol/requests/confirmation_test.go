package requests_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// runUntilConfirmed reports whether the newest write of source at controller id is confirmed within 3 s.
func (g *grid) runUntilConfirmed(id model.NodeID, source model.Source) bool {
	for slotCount := 0; slotCount < 12 && g.controllers[id].GetUnconfirmedWrite(source) != 0; slotCount++ {
		g.runSlots(1)
	}
	return g.controllers[id].GetUnconfirmedWrite(source) == 0
}

// writeConfirmed returns in the slot that confirms the write of controller id's Modbus master.
func (g *grid) writeConfirmed(id model.NodeID, kilowatts uint32) {
	g.t.Helper()
	if g.writeRegister(id, kilowatts); !g.runUntilConfirmed(id, relay) {
		g.t.Fatalf("controller=%d has not confirmed %d kW: %s", id, kilowatts, g.controllers[id].ExplainUnconfirmedWrite())
	}
}

// newGridInEmergency returns 12 controllers, and one outside the group of site 0 that proposes 90,000 kW. No decision names a lower request.
func newGridInEmergency(t *testing.T) (g *grid, outsider model.NodeID) {
	g, outsider = newGridWithOutsider(t)
	g.proposeLoad(outsider, 90_000, shedding.MaxStandingSlots)
	g.runSlots(12)
	return g, outsider
}

// requireOutputAfterEmergency ends the request of outsider, and requires that the output settles at expected, without falling below it.
func (g *grid) requireOutputAfterEmergency(outsider model.NodeID, expected uint32) {
	g.t.Helper()
	g.proposeLoad(outsider, 90_000, shedding.MaxStandingSlots)
	g.runSlots(4)
	g.proposeLoad(outsider, 0, shedding.MaxStandingSlots)
	g.runSlots(24)
	g.requireOutput(4, expected)
}

// replaceGroup passes the running controllers another group for site 0, in force or pending.
func (g *grid) replaceGroup(group []model.NodeID, isPending bool) {
	pending := append([][]model.NodeID{group}, g.groups[1:]...)
	if !isPending {
		g.groups, pending = pending, nil
	}
	for _, id := range g.listLearners() {
		g.controllers[id].AdoptConfiguration(g.cluster, g.groups, pending)
	}
}

func TestWriteIsConfirmedOnlyIfAtMostOneReplicaIsAbsent(t *testing.T) {
	for absentCount := range 4 {
		g, _ := newGridWithOutsider(t)
		absent := g.groups[0][1 : 1+absentCount]
		g.setCutOff(true, absent...)
		g.writeRegister(0, 60_000)
		g.requireOutput(1, 60_000)
		testutil.RequireEqual(t, fmt.Sprint("confirmed without ", absent), g.runUntilConfirmed(0, relay), absentCount <= 1)
		g.runSlots(40)
		g.setCutOff(false, absent...)
		g.writeConfirmed(0, 60_000)
	}
}

func TestConfirmedWriteOutlastsTheSiteAndAnyReplica(t *testing.T) {
	for rank := 1; rank < 4; rank++ {
		for _, expected := range []uint32{60_000, 0} {
			g, outsider := newGridInEmergency(t)
			g.writeConfirmed(0, 30_000)
			g.runSlots(8)
			g.brokenPath = [2]model.NodeID{0, g.groups[0][1]}
			g.writeConfirmed(0, expected)
			g.setCutOff(true, 0, g.groups[0][rank])
			g.requireOutputAfterEmergency(outsider, expected)
		}
	}
}

func TestOneReplicaThatMissedAWriteCannotStateItsSite(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	group := g.groups[0]
	g.brokenPath = [2]model.NodeID{0, group[3]}
	g.writeConfirmed(0, 60_000)
	g.setCutOff(true, group[:3]...)
	g.requireOutputAfterEmergency(outsider, 90_000)
	testutil.RequireEqual(t, "absent groups", g.getStatus().AbsentGroups, slices.Sorted(slices.Values(group[:3])))
	g.submitCommand(outsider, releaseCommand)
	g.requireOutput(2, 0)
	g.requireOutputAfterEmergency(outsider, 0)
}

func TestOnlyAWriteThatChangesAHoldWaits(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	requireWait := func(name string, source model.Source, expected bool) {
		t.Helper()
		testutil.RequireEqual(t, name+" waits", g.controllers[1].GetUnconfirmedWrite(source) != 0, expected)
		testutil.RequireEqual(t, name+" is confirmed", g.runUntilConfirmed(1, source), true)
	}
	g.writeRegister(1, 500)
	g.runSlot(false)
	g.writeRegister(1, 500)
	requireWait("the repetition of an unconfirmed write", relay, true)
	g.writeRegister(1, 500)
	requireWait("an unchanged rewrite", relay, false)
	g.proposeLoad(1, 700, 1)
	requireWait("a proposal of one slot", operator, false)
	g.proposeLoad(1, 700, 100)
	requireWait("a standing proposal", operator, true)
	g.proposeLoad(1, 700, 1)
	requireWait("a proposal of one slot that ends a hold", operator, true)
	g.controllers[1].WithdrawProposal(relay, g.slot)
	requireWait("a withdrawal", relay, true)
	g.controllers[1].WithdrawProposal(relay, g.slot)
	requireWait("a repeated withdrawal", relay, false)
}

func TestStoredWriteIsNotConfirmedBeforeItHasRaisedTheFloor(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.isDisarmed, g.controllers[1].losesOffers = true, true
	g.proposeLoad(1, 500, 100)
	testutil.RequireEqual(t, "confirmed without an offer", g.runUntilConfirmed(1, operator), false)
	g.controllers[1].losesOffers = false
	testutil.RequireEqual(t, "confirmed", g.runUntilConfirmed(1, operator), true)
	testutil.RequireEqual(t, "output", g.getOutput(), 500)
}

func TestLostDiskBesideAStaleReplicaChangesNoHold(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		for _, expected := range []uint32{60_000, 0} {
			g, outsider := newGridInEmergency(t)
			stale, others := g.groups[0][1], g.groups[0][2:]
			g.writeConfirmed(0, 30_000)
			g.runSlots(4)
			oldDisk := maps.Clone(g.controllers[0].disk)
			g.setCutOff(true, stale)
			g.writeConfirmed(0, expected)
			g.setCutOff(true, others...)
			if g.controllers[0].disk = oldDisk; !isOld {
				clear(oldDisk)
			}
			for range 2 {
				g.restartControllers(0, stale)
				g.runSlots(12)
			}
			g.requireOutputAfterEmergency(outsider, 90_000)
			g.restartControllers(others...)
			g.requireOutputAfterEmergency(outsider, expected)
		}
	}
}

func TestWithdrawalAtASiteWithAnEmptyDiskEndsAHoldThatItHasNotSeen(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	group := g.groups[0]
	g.setCutOff(true, group[3])
	g.writeConfirmed(0, 60_000)
	g.setCutOff(true, group[2])
	g.restartWithEmptyDisk(0)
	g.restartWithEmptyDisk(group[1])
	g.restartController(group[3])
	g.controllers[0].WithdrawProposal(relay, g.slot)
	testutil.RequireEqual(t, "confirmed", g.runUntilConfirmed(0, relay), true)
	g.restartControllers(0, group[2])
	g.requireOutputAfterEmergency(outsider, 0)
}

func TestAcknowledgementOfALostDiskConfirmsNoLaterQuorum(t *testing.T) {
	g, _ := newGridInEmergency(t)
	group := g.groups[0]
	g.isListed = func(model.NodeID) bool { return true }
	g.setCutOff(true, group[2:]...)
	g.writeRegister(0, 60_000)
	g.runSlots(2)
	g.brokenPath = [2]model.NodeID{0, group[1]}
	g.restartWithEmptyDisk(group[1])
	g.runSlots(4)
	g.setCutOff(false, group[2])
	testutil.RequireEqual(t, "confirmed", g.runUntilConfirmed(0, relay), false)
}

func TestEarlierReleaseVerifiesNoIncomingCopy(t *testing.T) {
	g, outsider := newGridWithOutsider(t)
	g.submitCommand(outsider, releaseCommand)
	g.runSlots(8)
	g.writeConfirmed(0, 80_000)
	g.setCutOff(true, g.groups[0]...)
	incoming := g.listLearners()[:2]
	next := slices.Concat(g.groups[0][:2], incoming)
	g.replaceGroup(next, true)
	g.runSlots(20)
	testutil.RequireEqual(t, "handover is complete", g.controllers[incoming[0]].Replicas.IsHandoverComplete(), false)
	g.submitCommand(outsider, releaseCommand)
	g.runSlots(2)
	testutil.RequireEqual(t, "handover is complete after a release", g.controllers[incoming[0]].Replicas.IsHandoverComplete(), true)
}

func TestWriteNeedsAQuorumOfThePendingGroupToo(t *testing.T) {
	g, incoming := newGridWithOutsider(t)
	group := g.groups[0]
	g.replaceGroup([]model.NodeID{0, incoming, group[2], group[3]}, true)
	g.runSlots(4)
	g.setCutOff(true, incoming, group[3])
	g.writeRegister(0, 60_000)
	testutil.RequireEqual(t, "confirmed", g.runUntilConfirmed(0, relay), false)
	g.setCutOff(false, incoming)
	g.writeConfirmed(0, 60_000)
}

func TestFormerReplicaStatesNoEndedHold(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	former, next := g.groups[0][1], []model.NodeID{0, outsider, g.groups[0][2], g.groups[0][3]}
	g.writeConfirmed(0, 60_000)
	g.runSlots(4)
	g.setCutOff(true, former)
	for _, isPending := range []bool{true, false} {
		g.replaceGroup(next, isPending)
		g.runSlots(4)
	}
	g.writeConfirmed(0, 0)
	g.setCutOff(true, 0)
	g.restartController(former)
	g.requireOutputAfterEmergency(outsider, 0)
}

func TestBrokenPathInAGroupPreventsNoFall(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.brokenPath = [2]model.NodeID{0, g.groups[0][1]}
	g.restartController(0)
	g.requireOutputAfterEmergency(outsider, 0)
}

func TestRestartWithTwoMembersDownPreventsAFallOnlyIfLoadIsShed(t *testing.T) {
	for kilowatts, expected := range map[uint32]uint32{0: 0, 10_000: 90_000} {
		g, outsider := newGridWithOutsider(t)
		g.proposeLoad(outsider, kilowatts, shedding.MaxStandingSlots)
		g.runSlots(8)
		g.restartCluster()
		g.setCutOff(true, g.groups[0][2:]...)
		g.runSlots(12)
		if g.requireOutputAfterEmergency(outsider, expected); expected > 0 {
			testutil.RequireEqual(t, "absent groups", g.getStatus().AbsentGroups, slices.Sorted(slices.Values(g.groups[0])))
		}
		g.submitCommand(outsider, releaseCommand)
		g.runSlots(2)
		g.requireOutputAfterEmergency(outsider, 0)
	}
}

func TestBlockOfEachSiteInTheStatusEndsTheWait(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.setCutOff(true, g.groups[0][2:]...)
	g.restartController(0)
	g.requireOutputAfterEmergency(outsider, 90_000)
	for _, site := range g.getStatus().AbsentGroups {
		g.submitCommand(outsider, model.Command{Kind: model.CommandBlock, Target: site})
		g.runSlots(2)
	}
	g.requireOutput(4, 0)
}

func TestFirstStartWithoutOneOrTwoMembersPreventsNoFall(t *testing.T) {
	for absentCount := 1; absentCount <= 2; absentCount++ {
		g, outsider := newGridWithFewHolders(t)
		for id := range model.NodeID(len(g.controllers)) {
			g.restartWithEmptyDisk(id)
		}
		g.setCutOff(true, g.groups[0][:absentCount]...)
		g.runSlots(1)
		g.proposeLoad(outsider, 90_000, shedding.MaxStandingSlots)
		if g.runSlots(12); absentCount == 1 {
			g.restartController(g.groups[0][1])
		}
		g.requireOutputAfterEmergency(outsider, 0)
	}
}

func TestHandoverDoesNotWaitForTheCopyOfABlockedOrWaivedSite(t *testing.T) {
	for _, command := range []model.Command{releaseCommand, {Kind: model.CommandBlock, Target: 0}} {
		g, outsider := newGridInEmergency(t)
		g.setCutOff(true, g.groups[0]...)
		g.runSlots(4)
		g.submitCommand(outsider, command)
		g.runSlots(2)
		g.proposeLoad(outsider, 90_000, shedding.MaxStandingSlots)
		g.replaceGroup(append(slices.Clone(g.groups[0][:3]), outsider), true)
		g.runSlots(2)
		testutil.RequireEqual(t, "handover is complete", g.controllers[outsider].Replicas.IsHandoverComplete(), true)
	}
}

func TestBlockedSiteConfirmsAWithdrawalAndStopsPublishing(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeRegister(1, 500)
	g.submitCommand(0, model.Command{Kind: model.CommandBlock, Target: 1})
	g.runSlots(40)
	stored := g.controllers[1].disk[1]
	g.controllers[1].WithdrawProposal(relay, g.slot)
	testutil.RequireEqual(t, "unconfirmed write", g.controllers[1].GetUnconfirmedWrite(relay), 0)
	g.runSlots(4)
	testutil.RequireEqual(t, "record", g.controllers[1].disk[1], stored)
}

func TestReplicaIsNotVerifiedWhileAnAcknowledgementOfItsLostDiskCounts(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	group := g.groups[0]
	g.setCutOff(true, 0)
	g.runSlots(4)
	g.restartWithEmptyDisk(group[1])
	for range 4 {
		g.runSlots(1)
		testutil.RequireEqual(t, "the copy is intact", g.controllers[group[1]].disk[0].IsIntact, false)
	}
	g.requireOutputAfterEmergency(outsider, 0)
	testutil.RequireEqual(t, "the copy is intact", g.controllers[group[1]].disk[0].IsIntact, true)
}

func TestReleaseWithoutCertificatesWaivesAnAbsentGroup(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.setCutOff(true, g.groups[0]...)
	g.isDisarmed = true
	g.runSlots(44)
	g.submitCommand(outsider, releaseCommand)
	g.runSlots(2)
	state := shedding.DecodeState(g.base.Slot, g.base.Value)
	testutil.RequireEqual(t, "site 0 is waived", state.IsWaived(0), true)
	g.isDisarmed = false
	g.requireOutputAfterEmergency(outsider, 0)
}

func TestWaivedSiteConfirmsNoHold(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.setCutOff(true, g.groups[0]...)
	g.runSlots(4)
	g.submitCommand(outsider, releaseCommand)
	g.runSlots(4)
	g.isDisarmed = true
	g.proposeLoad(outsider, 90_000, shedding.MaxStandingSlots)
	g.setCutOff(false, g.groups[0]...)
	g.proposeLoad(0, 60_000, shedding.MaxStandingSlots)
	testutil.RequireEqual(t, "confirmed", g.runUntilConfirmed(0, operator), false)
	g.isDisarmed = false
	g.writeConfirmed(0, 60_000)
}

func TestStatusNamesNoSiteThatIsOnlyTimingOutOrVerifying(t *testing.T) {
	g, outsider := newGridWithOutsider(t)
	g.writeRegister(outsider, 500)
	g.runSlots(40)
	g.isListed = func(model.NodeID) bool { return true }
	g.setCutOff(true, 0)
	for range 4 {
		g.runSlots(1)
		testutil.RequireEqual(t, "absent groups", g.getStatus().AbsentGroups, nil)
	}
	g.runSlots(20)
	testutil.RequireEqual(t, "absent groups", g.getStatus().AbsentGroups, []model.NodeID{0})
}

func TestUnblockIsForgottenOnlyOnceTheEndedHoldIsDeleted(t *testing.T) {
	g, outsider := newGridWithOutsider(t)
	g.writeConfirmed(0, 60_000)
	g.controllers[0].isDown = true
	for _, kind := range []model.CommandKind{model.CommandBlock, model.CommandUnblock} {
		g.submitCommand(outsider, model.Command{Kind: kind, Target: 0})
		g.runSlots(4)
	}
	g.slot += 2 * 3600 * 4
	g.runSlots(4)
	g.isLost = func() bool { return g.slotOffset > 0 }
	g.restartController(0)
	g.runSlots(8)
	g.isLost = func() bool { return false }
	g.requireOutputAfterEmergency(outsider, 0)
	state := shedding.DecodeState(g.base.Slot, g.base.Value)
	testutil.RequireEqual(t, "the state has the unblock", state.IsUnblocked(0), false)
}

func TestCutOffUnderAClockThatIsAheadEndsNoHold(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.proposeLoad(0, 60_000, 1000)
	g.runSlots(8)
	g.restartController(0)
	g.runSlots(8)
	g.writeRegister(0, 0)
	g.controllers[0].lacksFrame = true
	g.controllers[0].PassCutOff(g.slot+2000, model.Proposal{}, 1)
	g.controllers[0].lacksFrame = false
	g.requireOutputAfterEmergency(outsider, 60_000)
}

func TestTombstoneFromAClockThatWasAheadEndsNoLaterHold(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	tombstone := shedding.Request{Source: shedding.ComputeSourceTag(relay), First: g.slot + 10_000, Last: g.slot + 10_000}
	for _, id := range g.groups[0] {
		g.controllers[id].disk[0] = model.RequestRecord{Encoded: shedding.NewRecord(0, []shedding.Request{tombstone}).Encode(), IsIntact: true}
		g.restartController(id)
	}
	g.runSlots(8)
	g.writeConfirmed(0, 60_000)
	g.setCutOff(true, 0)
	g.requireOutputAfterEmergency(outsider, 60_000)
}

func TestMigratedDisksAreIntactAndTheirHoldsKeepTheirSources(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	hold := shedding.Request{Source: shedding.ComputeSourceTag(relay).OmitExtension(), Kilowatts: 60_000, First: g.slot - 4, Last: shedding.Forever}
	for id := range model.NodeID(len(g.controllers)) {
		g.controllers[id].disk = map[model.NodeID]model.RequestRecord{model.MigrationMarkerSite: format3Marker}
		if slices.Contains(g.groups[0], id) {
			g.controllers[id].disk[0] = model.RequestRecord{Encoded: shedding.NewRecord(g.slot-4, []shedding.Request{hold}).Encode()}
		}
	}
	g.restartCluster()
	g.runSlots(12)
	g.setCutOff(true, 0)
	g.requireOutputAfterEmergency(outsider, 60_000)
	testutil.RequireEqual(t, "the marker is still stored", g.controllers[outsider].disk[model.MigrationMarkerSite].IsIntact, false)
	g.setCutOff(false, 0)
	g.writeConfirmed(0, 0)
	g.setCutOff(true, 0)
	g.requireOutputAfterEmergency(outsider, 0)
}

func TestGroupThatWasAbsentBeforeLoadWasShedPreventsNoFall(t *testing.T) {
	g, outsider := newGridWithOutsider(t)
	g.setCutOff(true, g.groups[0]...)
	g.runSlots(4)
	g.requireOutputAfterEmergency(outsider, 0)
}

func TestLateDecisionOfABlockEndsNoWriteFromAfterTheUnblock(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	site, blockSlot := &g.controllers[1], g.slot
	site.isDeaf = true
	for _, kind := range []model.CommandKind{model.CommandBlock, model.CommandUnblock} {
		g.submitCommand(0, model.Command{Kind: kind, Target: 1})
		g.runSlots(1)
	}
	g.proposeLoad(1, 700, 100)
	site.isDeaf = false
	site.ObserveValue(blockSlot, g.anchors[blockSlot].Value, true)
	g.runSlots(1)
	g.requireOutput(8, 700)
}

// The site gets each decision one or two slots late, and so repeats its write before it has seen the release.
func TestRepetitionOfAnUnconfirmedWriteOutlastsAMissedRelease(t *testing.T) {
	for lateSlotCount := model.Slot(1); lateSlotCount <= 2; lateSlotCount++ {
		g, outsider := newGridWithOutsider(t)
		site := &g.controllers[0]
		site.isDeaf, g.isListed = true, func(model.NodeID) bool { return true }
		g.writeRegister(0, 80_000)
		g.runSlots(3)
		g.submitCommand(outsider, releaseCommand)
		g.runSlots(1)
		g.writeRegister(0, 80_000)
		for slot := g.slot - lateSlotCount; site.GetUnconfirmedWrite(relay) != 0 && slot < g.slot; slot++ {
			site.ObserveValue(slot, g.anchors[slot].Value, true)
			site.ConfirmWrites(g.slot - 1)
		}
		site.isDeaf = false
		testutil.RequireEqual(t, "confirmed", g.runUntilConfirmed(0, relay), true)
		site.isDown, g.isListed = true, func(id model.NodeID) bool { return id != 0 }
		g.requireOutput(20, 80_000)
	}
}

func TestOneSlotProposalAtAnUnverifiedSiteWaitsOnlyIfThatIsAHolder(t *testing.T) {
	for _, kilowatts := range []uint32{80_000, 0} {
		g, outsider := newGridWithFewHolders(t)
		g.writeConfirmed(0, kilowatts)
		g.runSlots(12)
		g.restartWithEmptyDisk(0)
		g.controllers[0].ObserveValue(g.base.Slot, g.base.Value, true)
		g.requireNoError(g.setRequest(0, model.ProposalRequest{Source: relay, SlotCount: 1}))
		testutil.RequireEqual(t, "the proposal waits", g.controllers[0].GetUnconfirmedWrite(relay) != 0, kilowatts > 0)
		testutil.RequireEqual(t, "confirmed", g.runUntilConfirmed(0, relay), true)
		g.controllers[0].isDown = true
		g.requireOutputAfterEmergency(outsider, 0)
	}
}

// One census lacks another site, and the next lacks site 0, whose offers are lost. Together they state every site, but not the write between them.
func TestCensusFromBeforeAConfirmedWriteDoesNotStateItsSite(t *testing.T) {
	for _, isDisarmed := range []bool{false, true} {
		g, outsider := newGridInEmergency(t)
		g.isListed, g.controllers[0].losesOffers = func(model.NodeID) bool { return true }, true
		g.setCutOff(true, g.groups[outsider][1])
		g.proposeLoad(outsider, 0, shedding.MaxStandingSlots)
		g.requireOutput(2, 90_000)
		// Only site 0, the first learner, gets the certificates.
		verdictSlot := model.Slot(0)
		g.isDisarmed, g.isLost = isDisarmed, func() (isLost bool) {
			isLost, verdictSlot = g.slotOffset == 0 && verdictSlot == g.slot, g.slot
			return isLost
		}
		g.writeRegister(0, 60_000)
		isConfirmed := g.runUntilConfirmed(0, relay)
		g.isDisarmed, g.controllers[0].isDown, g.isLost = false, true, func() bool { return false }
		g.setCutOff(false, g.groups[outsider][1])
		if g.runSlots(4); isConfirmed && g.getOutput() < 60_000 || !isConfirmed && !isDisarmed {
			t.Errorf("isDisarmed=%t: isConfirmed=%t output=%d, expected a confirmation if armed, and then at least 60000 kW", isDisarmed, isConfirmed, g.getOutput())
		}
	}
}

func TestExplanationOfAnUnconfirmedWriteNamesNoHealthyReplica(t *testing.T) {
	g, _ := newGridInEmergency(t)
	g.writeConfirmed(0, 1000)
	absent := g.groups[0][1:3]
	g.setCutOff(true, absent...)
	for kilowatts := range uint32(12) {
		g.writeRegister(0, 2000+kilowatts)
		g.runSlots(1)
	}
	// The newest record has not left the site yet.
	g.writeRegister(0, 3000)
	g.collectOffers()
	if actual, expected := g.controllers[0].ExplainUnconfirmedWrite(), fmt.Sprint(absent); !strings.Contains(actual, expected) {
		t.Errorf("explanation=%q, expected the controllers %s", actual, expected)
	}
}

func TestLoadedRecordIsWrittenAgainUnlessItIsIntact(t *testing.T) {
	for _, isIntact := range []bool{true, false} {
		g, _ := newGridWithOutsider(t)
		g.writeConfirmed(0, 60_000)
		g.runSlots(8)
		replica := g.groups[0][1]
		stored := g.controllers[replica].disk[0]
		stored.IsIntact = isIntact
		g.controllers[replica].disk[0] = stored
		g.restartController(replica)
		writes, _ := g.controllers[replica].Replicas.TakeWrites()
		testutil.RequireEqual(t, fmt.Sprint("is written with isIntact=", isIntact), slices.Contains(writes, stored), !isIntact)
	}
}

func TestAnotherSourcesWriteDoesNotConfirmAnUnservedHold(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	hold := model.ProposalRequest{Source: relay, Kilowatts: 500, SlotCount: shedding.MaxStandingSlots, HoldsUntilLowered: true}
	g.isDisarmed, g.controllers[1].losesOffers = true, true
	g.requireNoError(g.setRequest(1, hold))
	g.runSlots(20)
	g.proposeLoad(1, 0, 100)
	testutil.RequireEqual(t, "the other write is confirmed", g.runUntilConfirmed(1, operator), true)
	g.requireNoError(g.setRequest(1, hold))
	testutil.RequireEqual(t, "confirmed without an offer", g.runUntilConfirmed(1, relay), false)
	g.controllers[1].losesOffers = false
	g.requireNoError(g.setRequest(1, hold))
	testutil.RequireEqual(t, "confirmed", g.runUntilConfirmed(1, relay), true)
	testutil.RequireEqual(t, "output", g.getOutput(), 500)
}

func TestLateRepetitionOfAnUnservedHoldIsNotConfirmed(t *testing.T) {
	hold := model.ProposalRequest{Source: relay, Kilowatts: 500, SlotCount: shedding.MaxStandingSlots, HoldsUntilLowered: true}
	for delaySlots := 12; delaySlots <= 24; delaySlots++ {
		for _, leadSlots := range []model.Slot{1, 2, 3} {
			g := newGridWithZeroProposer(t, model.Policy{})
			g.isDisarmed, g.controllers[1].losesOffers = true, true
			g.requireNoError(g.setRequest(1, hold))
			g.runSlots(delaySlots)
			// The decisions that precede the repetition's first slot arrive while its client waits.
			g.requireNoError(g.controllers[1].SetProposal(hold, g.slot+leadSlots))
			writeID := g.controllers[1].GetUnconfirmedWrite(relay)
			if g.runSlots(12); g.controllers[1].confirmedWriteID >= writeID {
				t.Errorf("delaySlots=%d leadSlots=%d: confirmed at output=%d kW, expected no confirmation", delaySlots, leadSlots, g.getOutput())
			}
			g.controllers[1].losesOffers = false
			g.requireNoError(g.setRequest(1, hold))
			testutil.RequireEqual(t, "confirmed with an offer", g.runUntilConfirmed(1, relay), true)
		}
	}
}
