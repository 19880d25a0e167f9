package requests_test

import (
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The encoded states of this file have data format 2. That release wrote those which are one literal.

// format3Marker is that of a disk of data format 3 that has recorded an output of 0 kW.
var format3Marker = model.RequestRecord{Site: model.MigrationMarkerSite, IsIntact: true, IsMigrated: true}

// migrateDisks replaces the flags of all stored records with marker, and the state with one that lists no holders.
func (g *grid) migrateDisks(marker model.RequestRecord) {
	g.base.Value = model.Value{Output: shedding.ProtectLaterHolds(g.base)}
	for _, c := range g.controllers {
		for site, record := range c.disk {
			c.disk[site] = model.RequestRecord{Site: site, Encoded: record.Encoded}
		}
		c.disk[marker.Site] = marker
	}
}

// newUpgradedGrid returns a grid that has just started without request records, from a vote for the given value.
func newUpgradedGrid(t *testing.T, policy model.Policy, setpoint model.Proposal, kilowatts uint32, encodedHex string) *grid {
	encoded, err := hex.DecodeString(encodedHex)
	testutil.RequireNoError(t, err)
	g := newGrid(t, 80, policy)
	g.migrateDisks(model.RequestRecord{Site: model.MigrationMarkerSite, IsIntact: true})
	g.restartCluster()
	g.base = shedding.Base{Slot: g.slot - 1, Value: model.Value{Proposal: setpoint, Output: model.OutputState{Present: true, Kilowatts: kilowatts, Encoded: string(encoded)}}}
	g.proposeLoad(79, 0, shedding.MaxStandingSlots)
	return g
}

// endLegacyHold writes 0 kW as the master that left the hold of a site.
func (g *grid) endLegacyHold(id model.NodeID) {
	master := model.Source{Interface: model.InterfaceModbus, Name: fmt.Sprintf("10.0.%d.7", id)}
	g.requireNoError(g.setRequest(id, model.ProposalRequest{Source: master, SlotCount: 8, HoldsUntilLowered: true}))
}

func TestUpgradeKeepsAHoldOfADeadSite(t *testing.T) {
	g := newUpgradedGrid(t, model.Policy{ConfirmationCount: 2}, model.Proposal{Kilowatts: 60_000, Proposer: 1, Present: true}, 60_000, "0151f300")
	g.controllers[1].isDown = true
	g.requireOutput(20, 60_000)
	g.restartController(1)
	g.requireOutput(10, 60_000)
	g.endLegacyHold(1)
	g.requireFall(0)
}

func TestUpgradeKeepsEachHoldWithItsSource(t *testing.T) {
	g := newUpgradedGrid(t, model.Policy{}, model.Proposal{}, 80_000, twoLegacyHolds)
	g.requireOutput(20, 80_000)
	testutil.RequireEqual(t, "holds", g.getStatus().Holds, []model.Hold{{Kilowatts: 80_000, Owner: 2, HasOwner: true, LastSlot: firstTestSlot + 987}})
	g.controllers[2].WithdrawProposal(operator, g.slot)
	g.requireFall(60_000)
	g.endLegacyHold(1)
	g.requireFall(0)
}

func TestUpgradeKeepsOrdersBlocksAndTheMinimumHold(t *testing.T) {
	g := newUpgradedGrid(t, model.Policy{MinHold: time.Minute}, model.Proposal{Proposer: 2, Present: true}, 900, "dc0307ac02ef0101050100ac02610200050103")
	g.requireOutput(20, 900)
	testutil.RequireEqual(t, "status", g.getStatus(), model.SheddingStatus{
		Setpoint: model.Proposal{Proposer: 79, Present: true}, Blocked: []model.NodeID{5}, IsRestoring: true,
		HasOrder: true, Order: model.Hold{Kilowatts: 300, Owner: 1, HasOwner: true, LastSlot: firstTestSlot + 95},
	})
	g.requireOutput(218, 900)
	g.requireOutput(1, 0)
}

func TestUpgradeKeepsMoreThanEightHoldsWithTheirSources(t *testing.T) {
	g := newUpgradedGrid(t, model.Policy{}, model.Proposal{Kilowatts: 10_000, Proposer: 9, Present: true}, 10_000,
		"0206d00f00d00f00d00f00d00f00e80700e807000f000a00664a0651f307485e077f16087aaa084d1d0954d00963410a5e170b69b2")
	g.requireOutput(20, 10_000)
	for id := range model.NodeID(9) {
		g.endLegacyHold(id + 1)
	}
	g.requireFall(2000)
	testutil.RequireEqual(t, "has an order", g.getStatus().HasOrder, false)
	g.endLegacyHold(0)
	g.requireFall(0)
}

// In this state, site 1 holds 60,000 kW over Modbus, and site 2 holds 80,000 kW over HTTP.
const twoLegacyHolds = "0202e0d40300a09c01dd070000020251f303019b"

func TestUpgradeKeepsAHoldWhoseGroupStartsAfterOtherSitesHaveWritten(t *testing.T) {
	g := newUpgradedGrid(t, model.Policy{}, model.Proposal{}, 80_000, twoLegacyHolds)
	for _, id := range g.groups[1] {
		g.controllers[id].isDown = true
	}
	for index := range model.NodeID(4) {
		g.proposeLoad(70+index, 90_000+uint32(index), 8)
		g.requireOutput(2, 90_000+uint32(index))
	}
	for _, id := range g.groups[1] {
		g.restartController(id)
	}
	g.proposeLoad(1, 0, 8)
	g.controllers[2].WithdrawProposal(operator, g.slot)
	g.runSlots(30)
	g.requireOutput(10, 60_000)
	g.endLegacyHold(1)
	g.requireFall(0)
}

func TestUpgradeTakesNoUnconfirmedHoldForAFloor(t *testing.T) {
	// Site 1 alone holds 80,000 kW, beside an order of 30,000 kW with 10 slots left.
	g := newUpgradedGrid(t, model.Policy{ConfirmationCount: 2}, model.Proposal{}, 30_000, "8201"+"0180f104000000010151f3"+"0000b0ea010b")
	g.requireOutput(10, 30_000)
	g.requireOutput(10, 0)
}

func TestUpgradeKeepsAnOrderApartFromAHoldWithoutAnOwner(t *testing.T) {
	// A permanent hold of 1,000 kW without an owner, beside an order of 30,000 kW with 10 slots left.
	g := newUpgradedGrid(t, model.Policy{}, model.Proposal{}, 30_000, "8201"+"01e80700000100"+"0000b0ea010b")
	g.requireOutput(10, 30_000)
	g.requireOutput(30, 1000)
	testutil.RequireEqual(t, "is a fall pending", g.getStatus().IsFallPending, false)
	g.submitCommand(0, releaseCommand)
	g.requireOutput(2, 0)
}

func TestStateWithoutKnownSourcesBecomesAnOrder(t *testing.T) {
	for name, encodedHex := range map[string]string{
		"unreadable": "ffffffff7f",
		"80 holds with short tags": "820806c03e00c03e00807d00807d0098f20100e807001f0050006606510648067f067a064d06540663075e0769077c074b0752076507600757084e0879084408" +
			"7308520865087c084b084e087908600857086a085d087708400959096e096b095c09450972094f0978094e09790960095709520965097c094b0a760a410a6b0a5c0a450a720a770a40" +
			"0a590a6e0a530a640a450a720a6b0a5c0a590a6e0a770a400a7d0a4a0a600a570a4e0a790a7c0a4b0a520a650a580b6f",
	} {
		t.Run(name, func(t *testing.T) {
			g := newUpgradedGrid(t, model.Policy{}, model.Proposal{Kilowatts: 80_000, Proposer: 79, Present: true}, 80_000, encodedHex)
			g.requireOutput(20, 80_000)
			g.submitCommand(0, releaseCommand)
			g.requireOutput(2, 0)
		})
	}
}

func TestUpgradeKeepsAHoldWhoseSiteTakesAWriteBeforeTheFirstState(t *testing.T) {
	g := newUpgradedGrid(t, model.Policy{}, model.Proposal{}, 80_000, twoLegacyHolds)
	g.proposeLoad(1, 0, 100)
	for range 12 {
		// A decision without an output state names a roster too.
		for id := range g.controllers {
			g.controllers[id].Replicas.ObserveRoster(&roster.Roster{}, g.slot)
		}
		g.runSlot(false)
	}
	g.controllers[2].WithdrawProposal(operator, g.slot)
	g.runSlots(10)
	g.requireOutput(10, 60_000)
}

func TestUpgradeKeepsAHoldUntilItsGroupHasSyncedIt(t *testing.T) {
	g := newUpgradedGrid(t, model.Policy{}, model.Proposal{}, 80_000, twoLegacyHolds)
	// No request table is synced in these slots.
	for range 8 {
		g.collectOffers()
		g.certifyAnchor(g.decideValue(0), g.listLearners())
		g.slot++
	}
	g.restartCluster()
	g.proposeLoad(79, 0, 100)
	g.requireOutput(30, 80_000)
	testutil.RequireEqual(t, "requests in the state", len(g.controllers[0].GetObserved().ListUnreplicated()), 0)
}

func TestUpgradeKeepsAHoldWhoseSiteMissesTheFirstDecisions(t *testing.T) {
	g := newUpgradedGrid(t, model.Policy{}, model.Proposal{}, 80_000, twoLegacyHolds)
	for range 12 {
		for id := range g.controllers {
			g.controllers[id].Replicas.ObserveRoster(&roster.Roster{}, g.slot)
		}
		g.runSlot(false)
	}
	// Site 2 has verified its empty record.
	g.controllers[2].isCutOff = true
	g.requireOutput(10, 80_000)
	g.controllers[2].isCutOff = false
	g.requireOutput(20, 80_000)
	g.controllers[2].WithdrawProposal(operator, g.slot)
	g.requireFall(60_000)
}

// storeHold puts a hold of 60,000 kW of site 0 on the disk of one controller.
func (g *grid) storeHold(id model.NodeID) {
	hold := shedding.Request{Source: shedding.ComputeSourceTag(relay).OmitExtension(), Kilowatts: 60_000, First: g.slot - 4, Last: shedding.Forever}
	g.controllers[id].disk[0] = model.RequestRecord{Encoded: shedding.NewRecord(g.slot-4, []shedding.Request{hold}).Encode()}
}

func (g *grid) restartClusterWithout(id model.NodeID) {
	g.restartCluster()
	g.controllers[id].isDown = true
}

func TestUpgradeWaitsForAHoldThatOnlyItsDeadSiteHasStored(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.migrateDisks(format3Marker)
	g.storeHold(0)
	for range 2 {
		g.restartClusterWithout(0)
		g.requireOutputAfterEmergency(outsider, 90_000)
		testutil.RequireEqual(t, "absent groups", g.getStatus().AbsentGroups, []model.NodeID{0})
	}
	g.restartController(0)
	g.requireOutputAfterEmergency(outsider, 60_000)
}

func TestUpgradeWaitsForTheLastReplicaOfASiteWithAReplacedDisk(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	replica := g.groups[0][1]
	g.migrateDisks(format3Marker)
	g.controllers[0].disk[model.MigrationMarkerSite] = model.RequestRecord{Site: model.MigrationMarkerSite, IsMigrated: true}
	g.storeHold(replica)
	g.restartClusterWithout(replica)
	g.requireOutput(4, 90_000)
	g.submitCommand(outsider, model.Command{Kind: model.CommandBlock, Target: replica})
	g.requireOutputAfterEmergency(outsider, 90_000)
	g.restartController(replica)
	g.requireOutputAfterEmergency(outsider, 60_000)
}

func TestBlockOfTheOneDeadSiteEndsTheWaitAfterAnUpgrade(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.migrateDisks(format3Marker)
	for range 2 {
		g.restartClusterWithout(0)
		g.requireOutput(1, 90_000)
	}
	g.submitCommand(outsider, model.Command{Kind: model.CommandBlock, Target: 0})
	g.requireOutputAfterEmergency(outsider, 0)
}

func TestDeadSitePreventsNoFallAfterAnUpgradeWithoutAFloor(t *testing.T) {
	g, outsider := newGridWithOutsider(t)
	g.migrateDisks(format3Marker)
	g.restartClusterWithout(0)
	g.requireOutput(2, 0)
	g.proposeLoad(outsider, 90_000, shedding.MaxStandingSlots)
	g.runSlots(4)
	g.restartClusterWithout(0)
	g.requireOutputAfterEmergency(outsider, 0)
}

func TestDeadSitePreventsNoFallAfterAnUpgradeFromFormat2(t *testing.T) {
	g := newUpgradedGrid(t, model.Policy{}, model.Proposal{}, 80_000, twoLegacyHolds)
	g.controllers[1].isDown = true
	g.requireOutput(20, 80_000)
	g.controllers[2].WithdrawProposal(operator, g.slot)
	g.requireFall(60_000)
}

// Site 0 alone holds 60,000 kW at the upgrade, and never starts again. Later two other sites request 90,000 kW, and one lowers its request.
func TestUpgradeKeepsAHoldThatShedNothing(t *testing.T) {
	for _, copyCount := range []int{1, 4} {
		g := newGrid(t, 12, model.Policy{ConfirmationCount: 2})
		g.migrateDisks(format3Marker)
		for _, id := range g.groups[0][:copyCount] {
			g.storeHold(id)
		}
		g.restartClusterWithout(0)
		g.requireOutput(12, 0)
		g.proposeLoad(1, 90_000, shedding.MaxStandingSlots)
		g.proposeLoad(2, 90_000, shedding.MaxStandingSlots)
		g.runSlots(12)
		g.requireOutput(1, 90_000)
		g.proposeLoad(2, 0, shedding.MaxStandingSlots)
		g.requireOutput(40, 90_000)
		g.restartController(0)
		g.runSlots(8)
		g.requireOutput(8, 60_000)
	}
}

func TestReplicaThatMissedTheUpgradeCountsBesideTwoIntactCopies(t *testing.T) {
	for _, kilowatts := range []uint32{0, 30_000} {
		g, outsider := newGridInEmergency(t)
		late := g.groups[0][1]
		g.controllers[late].isDown = true
		g.storeHold(late)
		g.controllers[late].disk[format3Marker.Site] = format3Marker
		g.writeConfirmed(0, 10_000)
		g.writeConfirmed(0, kilowatts)
		g.restartClusterWithout(0)
		g.runSlots(12)
		g.requireOutputAfterEmergency(outsider, kilowatts)
	}
}

// A directory of data format 2 counts as intact, although it lacks the holds of format 3.
func TestOneIntactReplicaVerifiesNoMigratedCopy(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.migrateDisks(format3Marker)
	g.controllers[g.groups[0][1]].disk[model.MigrationMarkerSite] = model.RequestRecord{Site: model.MigrationMarkerSite, IsIntact: true}
	g.storeHold(0)
	g.restartClusterWithout(0)
	g.runSlots(40)
	g.requireOutputAfterEmergency(outsider, 90_000)
	g.restartController(0)
	g.requireOutputAfterEmergency(outsider, 60_000)
}

func TestUpgradeWithConfirmationTrustsNoSiteDisk(t *testing.T) {
	g := newGrid(t, 12, model.Policy{ConfirmationCount: 2})
	replica, first, second := g.groups[0][1], g.groups[0][2], g.groups[0][3]
	g.migrateDisks(format3Marker)
	g.storeHold(replica)
	g.restartClusterWithout(replica)
	g.runSlots(12)
	g.submitCommand(first, model.Command{Kind: model.CommandBlock, Target: replica})
	g.proposeLoad(first, 90_000, shedding.MaxStandingSlots)
	g.proposeLoad(second, 90_000, shedding.MaxStandingSlots)
	g.runSlots(12)
	g.proposeLoad(second, 0, shedding.MaxStandingSlots)
	g.requireOutput(40, 90_000)
	g.restartController(replica)
	g.runSlots(24)
	g.requireOutput(8, 60_000)
}
