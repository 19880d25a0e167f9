package requests_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const clockJumpSlots = 8 * 3600 * 4

// rewindCluster restarts all controllers from the newest state, clockJumpSlots earlier.
func (g *grid) rewindCluster() { g.rewindClusterBy(clockJumpSlots) }

func (g *grid) rewindClusterBy(distance model.Slot) {
	first := g.base.Slot - distance
	g.base = shedding.Base{Slot: first, Value: model.Value{Output: shedding.DetachState(g.base.Slot, g.base.Value, first)}}
	g.slot, g.marked = first+4, nil
	clear(g.anchors)
	g.restartCluster()
	g.runSlots(12)
}

func TestRewindKeepsEachHoldAsItWas(t *testing.T) {
	for name, test := range map[string]struct {
		changeHold func(*grid)
		expected   uint32
	}{
		"unchanged": {func(*grid) {}, 80_000},
		"replaced":  {func(g *grid) { g.proposeLoad(0, 30_000, 1000) }, 30_000},
		"withdrawn": {func(g *grid) { g.controllers[0].WithdrawProposal(operator, g.slot) }, 0},
		"expired":   {func(g *grid) { g.runSlots(200) }, 0},
		"released": {func(g *grid) {
			g.setCutOff(true, 0)
			g.submitCommand(g.listLearners()[0], releaseCommand)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			g, outsider := newGridInEmergency(t)
			g.slot += clockJumpSlots
			g.submitCommand(outsider, releaseCommand)
			g.runSlots(4)
			g.proposeLoad(0, 80_000, 200)
			g.runSlots(8)
			g.setCutOff(true, g.groups[0][1])
			test.changeHold(g)
			g.runSlots(8)
			for range 2 {
				g.rewindCluster()
				g.requireOutputAfterEmergency(outsider, test.expected)
			}
		})
	}
}

func TestRewindKeepsAReleaseFromBeforeTheClockJump(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.writeConfirmed(0, 80_000)
	g.setCutOff(true, 0)
	g.submitCommand(outsider, releaseCommand)
	g.runSlots(4)
	g.slot += clockJumpSlots
	g.runSlots(8)
	g.rewindCluster()
	g.requireOutputAfterEmergency(outsider, 0)
	g.writeConfirmed(0, 20_000)
	g.setCutOff(true, 0)
	g.requireOutputAfterEmergency(outsider, 20_000)
}

// requireHoldAfterReturn gives site 0 a hold, and lets one of its replicas return with stored.
func (g *grid) requireHoldAfterReturn(outsider model.NodeID, stored shedding.Record) {
	g.t.Helper()
	late := g.groups[0][1]
	g.setCutOff(true, late)
	g.proposeLoad(0, 70_000, 1000)
	g.runSlots(20)
	g.controllers[late].disk[0] = model.RequestRecord{Encoded: stored.Encode(), IsIntact: true}
	g.restartController(late)
	g.restartController(0)
	g.runSlots(24)
	g.requireOutputAfterEmergency(outsider, 70_000)
	g.submitCommand(outsider, releaseCommand)
	g.runSlots(4)
	g.requireOutputAfterEmergency(outsider, 0)
}

func TestRecordThatMissedARewindOfAnEarlierReleaseReplacesNoHold(t *testing.T) {
	// In the second case, the wrong time has been reached when the replica returns.
	for _, leadSlots := range []model.Slot{clockJumpSlots, 16} {
		g, outsider := newGridInEmergency(t)
		version := g.slot + leadSlots
		stored := shedding.NewRecord(version, []shedding.Request{
			{Source: shedding.ComputeSourceTag(relay), Kilowatts: 40_000, First: version + 1, Last: shedding.Forever},
			{Source: shedding.ComputeSourceTag(operator), Kilowatts: 30_000, First: version, Last: version + 100},
		})
		stored.RewindSlot = version - clockJumpSlots
		g.requireHoldAfterReturn(outsider, stored)
	}
}

func TestRecordWithARewindThatTheStateHasLostExpiresNoHold(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.requireHoldAfterReturn(outsider, shedding.Record{Version: g.slot - 100, RewoundSlots: clockJumpSlots})
}

func TestHoldThatIsAheadInEveryCopyLastsUntilARelease(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	for index, id := range g.groups[0] {
		hold := shedding.Request{Source: shedding.ComputeSourceTag(relay), Kilowatts: 40_000 + uint32(index), First: g.slot + clockJumpSlots - model.Slot(index), Last: shedding.Forever}
		g.controllers[id].disk[0] = model.RequestRecord{Encoded: shedding.Record{Version: hold.First, Requests: []shedding.Request{hold}, RewindSlot: g.slot}.Encode(), IsIntact: true}
		g.restartController(id)
	}
	g.runSlots(12)
	g.requireOutputAfterEmergency(outsider, 40_000)
	g.submitCommand(outsider, releaseCommand)
	g.runSlots(4)
	g.requireOutputAfterEmergency(outsider, 0)
}

// storeUnrewoundHold stops ids with a hold of site 0 on their disks: 40,000 kW for slotCount slots, from before a rewind whose distance the state lacks.
func (g *grid) storeUnrewoundHold(slotCount model.Slot, ids ...model.NodeID) {
	first := g.slot + clockJumpSlots
	hold := shedding.Request{Source: shedding.ComputeSourceTag(operator), Kilowatts: 40_000, First: first, Last: first + slotCount - 1}
	for _, id := range ids {
		g.controllers[id].disk[0] = model.RequestRecord{Encoded: shedding.Record{Version: first, Requests: []shedding.Request{hold}, RewindSlot: g.slot}.Encode(), IsIntact: true}
		g.controllers[id].isDown = true
	}
	g.rewindSlots = []model.Slot{g.slot}
}

func TestUnrewoundHoldEndsOnlyByAReleaseAfterTheRewind(t *testing.T) {
	checkUnrewoundHoldAroundRelease(t, func(g *grid) {
		g.restartControllers(g.groups[0]...)
		g.runSlots(12)
	})
}

// checkUnrewoundHoldAroundRelease gives the members without the hold a copy from before the clocks ran ahead.
func checkUnrewoundHoldAroundRelease(t *testing.T, startMembers func(*grid)) {
	for _, ranks := range [][2]int{{0, 4}, {0, 3}, {1, 4}} {
		for hasLaterRelease, expected := range map[bool]uint32{false: 40_000, true: 0} {
			g, outsider := newGridInEmergency(t)
			g.writeConfirmed(0, 10_000)
			g.submitCommand(outsider, releaseCommand)
			g.runSlots(8)
			g.setCutOff(true, g.groups[0]...)
			if g.storeUnrewoundHold(1000, g.groups[0][ranks[0]:ranks[1]]...); hasLaterRelease {
				g.submitCommand(outsider, releaseCommand)
			}
			g.runSlots(4)
			startMembers(g)
			g.requireOutputAfterEmergency(outsider, expected)
		}
	}
}

func TestLifetimeOfAnUnrewoundHoldCountsFromTheRewind(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	endSlot := g.slot + 200
	g.storeUnrewoundHold(200, g.groups[0]...)
	g.restartControllers(g.groups[0]...)
	g.runSlots(12)
	g.requireOutputAfterEmergency(outsider, 40_000)
	g.requireOutput(int(endSlot-g.slot), 40_000)
	g.requireFall(0)
}

// The earlier release has lowered the version of a stale copy to the rewind's slot.
func TestUnrewoundHoldOutlastsAStaleCopyThatWasRewound(t *testing.T) {
	for staleRank := range 4 {
		g, outsider := newGridInEmergency(t)
		g.storeUnrewoundHold(1000, g.groups[0]...)
		stale := shedding.Request{Source: shedding.ComputeSourceTag(operator), First: g.slot, Last: shedding.Forever}
		g.controllers[g.groups[0][staleRank]].disk[0] = model.RequestRecord{Encoded: shedding.NewRecord(g.slot, []shedding.Request{stale}).Encode(), IsIntact: true}
		g.runSlots(4)
		g.restartControllers(g.groups[0]...)
		g.runSlots(12)
		g.requireOutputAfterEmergency(outsider, 40_000)
	}
}

// rewindAfterUnrewoundHold rewinds the cluster while the members of site 0 that have had storeUnrewoundHold are down, and starts them.
func (g *grid) rewindAfterUnrewoundHold() {
	first := g.base.Slot - clockJumpSlots
	for _, id := range g.groups[0] {
		if record, _ := shedding.ParseRecord(0, g.controllers[id].disk[0].Encoded); record.RewindSlot != 0 {
			record.RewindSlot = min(record.RewindSlot, first)
			stored := g.controllers[id].disk[0]
			stored.Encoded = record.Encode()
			g.controllers[id].disk[0] = stored
		}
	}
	g.rewindSlots = append(g.rewindSlots, first)
	g.rewindCluster()
}

func TestUnrewoundHoldKeepsItsOrderWithAReleaseThroughASecondRewind(t *testing.T) {
	checkUnrewoundHoldAroundRelease(t, (*grid).rewindAfterUnrewoundHold)
}

// runStaleCopyThroughSecondRewind returns the output for a hold of 70,000 kW from between two rewinds, both of which a replica has missed.
func runStaleCopyThroughSecondRewind(t *testing.T, secondJumpSlots model.Slot) uint32 {
	g, outsider := newGridInEmergency(t)
	g.storeUnrewoundHold(1000, g.groups[0][1])
	g.markCopiesMigrated(g.groups[0][1])
	g.runSlots(4)
	g.proposeLoad(0, 70_000, shedding.MaxStandingSlots)
	g.runSlots(20)
	g.slot += secondJumpSlots
	g.runSlots(8)
	g.rewindAfterUnrewoundHold()
	g.proposeLoad(outsider, 0, 100)
	g.runSlots(40)
	return g.getOutput()
}

func TestStaleCopyThatMissedTwoRewindsReplacesNoHold(t *testing.T) {
	for _, secondJumpSlots := range []model.Slot{0, clockJumpSlots, 2 * clockJumpSlots} {
		testutil.RequireEqual(t, fmt.Sprint("output with secondJumpSlots=", secondJumpSlots), runStaleCopyThroughSecondRewind(t, secondJumpSlots), 70_000)
	}
}

// markCopiesMigrated gives the stored copies of the record of site 0 the flags of data format 3.
func (g *grid) markCopiesMigrated(ids ...model.NodeID) {
	for _, id := range ids {
		g.controllers[id].disk[0] = model.RequestRecord{Encoded: g.controllers[id].disk[0].Encoded, IsMigrated: true}
	}
}

// runGroupThroughTwoRewinds returns the output for a hold whose copies are correct, because the state has both distances. A release precedes the hold.
func runGroupThroughTwoRewinds(t *testing.T, isMigrated, isSiteDiskLost bool) uint32 {
	g, outsider := newGridInEmergency(t)
	g.slot += clockJumpSlots
	g.submitCommand(outsider, releaseCommand)
	g.runSlots(4)
	g.writeConfirmed(0, 80_000)
	g.setCutOff(true, g.groups[0]...)
	g.runSlots(8)
	disks := map[model.NodeID]model.RequestRecord{}
	for _, id := range g.groups[0] {
		record, _ := shedding.ParseRecord(0, g.controllers[id].disk[0].Encoded)
		record.RewindSlot = g.base.Slot - clockJumpSlots
		disks[id] = model.RequestRecord{Encoded: record.Encode(), IsIntact: !isMigrated, IsMigrated: isMigrated}
	}
	g.rewindSlots = []model.Slot{g.base.Slot - clockJumpSlots}
	g.rewindCluster()
	g.slot += clockJumpSlots
	g.runSlots(8)
	for _, id := range g.groups[0] {
		g.controllers[id].disk[0] = disks[id]
	}
	if isSiteDiskLost {
		clear(g.controllers[0].disk)
	}
	g.rewindAfterUnrewoundHold()
	g.proposeLoad(outsider, 0, 100)
	g.runSlots(40)
	return g.getOutput()
}

func TestGroupThatMissedTwoMeasuredRewindsKeepsItsHold(t *testing.T) {
	testutil.RequireEqual(t, "output for migrated copies", runGroupThroughTwoRewinds(t, true, false), 80_000)
	testutil.RequireEqual(t, "output without the disk of the site", runGroupThroughTwoRewinds(t, false, true), 80_000)
}

// runRewindBeyondSlotOne returns the output for a hold of 80,000 kW whose site is down, and a later one of 30,000 kW.
// The distance exceeds every slot from before the jump, so the holds move to slot 1 and the state loses the release between them.
func runRewindBeyondSlotOne(t *testing.T, isReleased, hasManyHolders bool) uint32 {
	const distance = firstTestSlot + clockJumpSlots
	g, outsider := newGridInEmergency(t)
	g.writeConfirmed(0, 80_000)
	if g.setCutOff(true, 0); isReleased {
		g.submitCommand(outsider, releaseCommand)
	}
	g.runSlots(4)
	g.hasManyHolders = hasManyHolders
	g.writeConfirmed(outsider, 30_000)
	g.slot += distance
	g.runSlots(8)
	g.rewindClusterBy(distance)
	g.proposeLoad(outsider, 90_000, 100)
	g.runSlots(4)
	g.proposeLoad(outsider, 0, 100)
	g.runSlots(40)
	return g.getOutput()
}

func TestRewindBeyondSlotOneKeepsTheOrderOfAHoldAndARelease(t *testing.T) {
	testutil.RequireEqual(t, "output after a release", runRewindBeyondSlotOne(t, true, false), 30_000)
	for _, hasManyHolders := range []bool{false, true} {
		testutil.RequireEqual(t, "output without a release", runRewindBeyondSlotOne(t, false, hasManyHolders), 80_000)
	}
}
