package protocol_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func startClusterWithDefaultRetention(t *testing.T, size, maxFaults int) *cluster {
	c := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(model.NewCluster(size, maxFaults, 1))}, size), 1)
	c.runFor(4 * time.Second)
	return c
}

// decideSlots decides shedKilowatts in 8 slots, and returns the last of them.
func (c *cluster) decideSlots() model.Slot {
	first, err := c.setProposal(0, model.ProposalRequest{Kilowatts: shedKilowatts, SlotCount: 8})
	testutil.RequireNoError(c.t, err)
	c.runFor(3 * time.Second)
	c.requireDecision(first+7, 0)
	return first + 7
}

func (c *cluster) requireDecision(slot model.Slot, ids ...model.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		if decision, found := c.members[id].store.GetDecision(slot); decision.Kilowatts != shedKilowatts {
			c.t.Fatalf("controller=%d slot=%d: decision=%+v found=%t, expected %d kW", id, slot, decision, found, shedKilowatts)
		}
	}
}

// overwriteFiles fills a controller's files whose names begin with prefix.
func (c *cluster) overwriteFiles(id model.NodeID, prefix string, fill byte) {
	files := c.members[id].files
	names, err := files.ListDirectory("data")
	testutil.RequireNoError(c.t, err)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			file, err := files.OpenFile("data/"+name, false)
			testutil.RequireNoError(c.t, err)
			contents, readErr := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
			_, err = file.WriteAt(bytes.Repeat([]byte{fill}, len(contents)), 0)
			testutil.RequireNoError(c.t, errors.Join(readErr, err, file.Sync(), file.Close()))
		}
	}
}

func TestDisksThatAreReplacedInTurnRefuseNoDecidedSlot(t *testing.T) {
	c := startZoneCluster(t, 5, 1)
	slot := c.decideSlots()
	c.loseMessages(func(from, _ model.NodeID, message wire.Message) bool {
		_, isBatch := message.(*wire.Batch)
		return isBatch && (from == 4 || c.members[from].emptyDisk != model.DiskEmpty)
	})
	for _, id := range listIDs(0, 4) {
		c.stopMembers(id)
		c.eraseDisks(model.DiskEmpty, id)
		c.startMembers(id)
		c.runFor(3 * time.Second)
		// The loss must outlast the process that has seen it.
		c.stopMembers(id)
		c.startMembers(id)
		c.runFor(3 * time.Second)
	}
	c.runFor(20 * time.Second)
	c.isLost = nil
	c.runFor(30 * time.Second)
	c.requireDecision(slot, listIDs(0, 5)...)
}

func TestAcceptorThatHasLostADecisionDoesNotCompleteARecoveryQuorum(t *testing.T) {
	for _, fill := range []byte{0, 0xff} {
		t.Run(fmt.Sprint("fill=", fill), func(t *testing.T) {
			c := startZoneCluster(t, 3, 1)
			c.loseMessages(func(from, to model.NodeID, _ wire.Message) bool { return from == 2 || to == 2 })
			c.runFor(2 * time.Second)
			slot := c.decideSlots()
			c.runFor(40 * time.Second)
			c.overwriteFiles(1, "history-", fill)
			c.stopMembers(0)
			c.isLost = nil
			c.runFor(20 * time.Second)
			c.startMembers(0)
			if count, _ := c.members[1].store.TakeCorruption(); count > 0 {
				c.members[1].engine.HandleCorruption()
			}
			c.runFor(20 * time.Second)
			c.requireDecision(slot, 2, 1)
		})
	}
}

func TestHistoriesThatAreZeroedBetweenTwoStartsRefuseNoDecidedSlot(t *testing.T) {
	c := startClusterWithDefaultRetention(t, 5, 1)
	slot := c.decideSlots()
	// The vote logs keep the released votes until their next compaction.
	for range 150 {
		c.runFor(2 * time.Second)
		for _, member := range c.members {
			testutil.RequireNoError(t, member.store.SyncHistory())
		}
	}
	c.stopMembers(listIDs(0, 5)...)
	for _, id := range listIDs(0, 4) {
		c.overwriteFiles(id, "history-", 0)
	}
	c.startMembers(listIDs(0, 4)...)
	c.runFor(20 * time.Second)
	c.startMembers(4)
	c.runFor(30 * time.Second)
	c.requireDecision(slot, listIDs(0, 5)...)
}

func TestAcceptorsWithEmptyDisksFetchTheHistoryOfTheOtherControllers(t *testing.T) {
	c := startZoneCluster(t, 9, 1)
	slot := c.decideSlots()
	c.stopMembers(listIDs(0, 5)...)
	c.eraseDisks(model.DiskEmpty, listIDs(0, 5)...)
	c.startMembers(listIDs(0, 5)...)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(t, c.submitResume(1))
	c.runFor(30 * time.Second)
	c.requireDecision(slot, listIDs(0, 9)...)
}

func TestDecisionsSurviveAPowerCutAfterWhichMaxFaultsStayDown(t *testing.T) {
	c := startZoneCluster(t, 7, 3)
	c.stopMembers(4, 5)
	c.runFor(3 * time.Second)
	slot := c.decideSlots()
	expected, _ := c.members[0].store.GetDecision(slot)
	for id := range c.members {
		c.members[id].files.LosePower()
		c.members[id].engine = nil
	}
	c.startMembers(listIDs(2, 7)...)
	c.runFor(10 * time.Second)
	for _, id := range listIDs(2, 7) {
		actual, _ := c.members[id].store.GetDecision(slot)
		actual.Round = expected.Round
		testutil.RequireEqual(t, "decision", actual, expected)
	}
}

func TestOldDisksRevertNoOutputThatARunningControllerHolds(t *testing.T) {
	for delay := range 6 {
		c := startZoneCluster(t, 6, 1)
		c.stopMembers(4, 1)
		c.runFor(2 * time.Second)
		oldFiles := []*memfs.FS{c.members[2].files.Clone(), c.members[3].files.Clone()}
		c.proposeOnce(shedKilowatts)
		c.runFor(2 * time.Second)
		c.waitForOutputs(shedKilowatts)
		c.stopMembers(0, 2, 3)
		c.members[2].files, c.members[3].files = oldFiles[0], oldFiles[1]
		c.runFor(2*time.Second + time.Duration(delay)*model.SlotDuration)
		c.startMembers(listIDs(1, 5)...)
		c.waitForOutputs(shedKilowatts)
	}
}

func TestRemovedAcceptorsWithEmptyDisksLetRecoveryCloseTheirSlots(t *testing.T) {
	c := startTermCluster(t)
	c.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
		_, isRecover := message.(*wire.Recover)
		return isRecover
	})
	c.stopMembers(c.listRunning()...)
	c.runFor(5 * time.Second)
	c.startStopped()
	c.requireConvergence(8 * time.Second)
	first := c.getNewest().Cluster
	c.submitRemovalOfCommittee()
	c.runUntil("epoch 2", 15*time.Second, func() bool { return c.getNewest().Epoch == 2 })
	c.requireConvergence(15 * time.Second)
	erased := first.Committee[:first.MaxFaults]
	c.stopMembers(erased...)
	c.eraseDisks(model.DiskEmpty, erased...)
	c.startMembers(erased...)
	c.isLost = nil
	c.requireAllSlotsClosed()
}
