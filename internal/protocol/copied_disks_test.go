package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// startFromCopies starts controllers whose data directories are recognized as copies.
func (c *cluster) startFromCopies(ids ...model.NodeID) {
	for _, id := range ids {
		c.members[id].isDiskCopied = true
		c.startMembers(id)
		c.members[id].isDiskCopied = false
	}
}

func TestCopiedDisksRevertNoEpochWhileTheOnlyOtherVoterIsAbsent(t *testing.T) {
	c := watchChanges(startZoneCluster(t, 5, 2))
	c.stopMembers(1, 4)
	c.runFor(4 * time.Second)
	backups := []*memfs.FS{c.members[2].files.Clone(), c.members[3].files.Clone()}
	c.applyChange(0, changeDepth)
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.waitForOutputs(shedKilowatts)
	c.onEvent = nil
	c.stopMembers(0, 2, 3)
	for index, id := range []model.NodeID{2, 3} {
		c.members[id].files, c.members[id].configurations = backups[index], c.members[id].configurations[:1]
	}
	c.startMembers(1, 4)
	c.startFromCopies(2, 3)
	c.checkWaitsForDisks()
	c.startMembers(0)
	c.waitForOutputs(shedKilowatts)
	for _, status := range c.listStatuses() {
		testutil.RequireEqual(t, "epoch", status.Epoch, 2)
	}
}

func TestClusterContinuesFromCopiedDisksOnceEveryAcceptorRuns(t *testing.T) {
	c, first := startZoneCluster(t, 9, 1), model.GetSlot(launchTime+4*time.Second)
	c.proposeOnce(shedKilowatts)
	c.runFor(2 * time.Second)
	c.stopMembers(listIDs(0, 9)...)
	stopSlot := model.GetSlot(launchTime + c.elapsed)
	c.startFromCopies(listIDs(1, 9)...)
	c.checkWaitsForDisks()
	last := model.GetSlot(launchTime + c.elapsed)
	c.startFromCopies(0)
	c.waitForOutputs(shedKilowatts)
	c.runFor(20 * time.Second)
	for slot := first; slot <= last; slot++ {
		// The originals can have voted up to the floor of the copies' start.
		testutil.RequireEqual(t, "slot is decided", c.hasDecision(0, slot), slot < stopSlot || slot > stopSlot+1)
	}
}

func TestCopiedDisksRefuseNoSlotThatTheirOriginalsHaveDecided(t *testing.T) {
	c := startZoneCluster(t, 3, 1)
	c.proposeOnce(shedKilowatts)
	c.runFor(2 * time.Second)
	var backups []*memfs.FS
	for index := range c.members {
		backups = append(backups, c.members[index].files.Clone())
	}
	c.runFor(3 * time.Second)
	slot := model.GetSlot(launchTime + c.elapsed)
	c.runFor(3 * time.Second)
	testutil.RequireEqual(t, "slot is decided before the restore", c.hasDecision(0, slot), true)
	c.stopMembers(listIDs(0, 3)...)
	for index := range c.members {
		c.members[index].files = backups[index]
	}
	c.startFromCopies(listIDs(0, 3)...)
	c.waitForOutputs(shedKilowatts)
	c.runFor(20 * time.Second)
	testutil.RequireEqual(t, "slot is decided after the restore", c.hasDecision(0, slot), false)
}
