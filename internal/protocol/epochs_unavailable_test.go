package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// stopOnlyHolder returns a cluster whose members, but for holder, are back in epoch 1, with copied disks or with empty acceptors.
// holder has named epoch 2, in which shedKilowatts were ordered, and has stopped before it served a chunk.
func stopOnlyHolder(t *testing.T, edit func(*model.Cluster), hasCopies bool) (c *changingCluster, holder model.NodeID) {
	c = watchChanges(startZoneCluster(t, 12, 1))
	holder = c.listPlainMembers()[len(c.listPlainMembers())-1]
	others := append(listIDs(0, int(holder)), listIDs(int(holder)+1, 12)...)
	restoreDisks := c.backUpDisks(others...)
	c.applyChange(holder, edit)
	c.requireConvergence(20 * time.Second)
	c.executeCommand(holder, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.waitForOutputs(shedKilowatts)
	c.onEvent = nil
	c.stopMembers(others...)
	restoreDisks()
	c.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
		_, isChunk := message.(*wire.Chunk)
		return isChunk
	})
	if hasCopies {
		c.startFromCopies(others...)
	} else {
		c.eraseDisks(model.DiskEmpty, c.committed[1].Cluster.Committee...)
		c.startMembers(others...)
	}
	c.runFor(8 * time.Second)
	testutil.RequireEqual(t, "IsFetching", c.getStatus(c.committed[1].Cluster.Committee[0]).Configuration.IsFetching, true)
	c.stopMembers(holder)
	c.isLost = nil
	return c, holder
}

func TestAcceptorsContinueAfterTheOnlyHolderOfAnEpochHasStopped(t *testing.T) {
	changeCommittee := func(cluster *model.Cluster) { cluster.MaxFaults, cluster.Committee = 2, nil }
	for name, test := range map[string]struct {
		edit                  func(*model.Cluster)
		hasCopies, isReturned bool
	}{
		"copies, resume": {changeDepth, true, false}, "copies, return": {changeDepth, true, true},
		"empty, resume": {changeDepth, false, false}, "empty, return": {changeDepth, false, true},
		"committee, resume": {changeCommittee, true, false}, "committee, return": {changeCommittee, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, holder := stopOnlyHolder(t, test.edit, test.hasCopies)
			acceptor, stopSlot := c.committed[1].Cluster.Committee[0], model.GetSlot(launchTime+c.elapsed)
			// This command precedes the timeout, so it must not take effect.
			_ = c.submitResume(acceptor)
			c.runFor(time.Minute)
			if status := c.getStatus(acceptor); status.NewestDecidedSlot > stopSlot || !strings.Contains(status.Reason, "no running one holds") {
				t.Fatalf("output=%+v reason=%q, expected a wait for a holder", status.Output, status.Reason)
			}
			if test.isReturned {
				c.startMembers(holder)
				c.runUntil("epoch 2", 20*time.Second, func() bool { return c.members[acceptor].engine.GetConfiguration().Epoch == 2 })
				if test.hasCopies {
					c.waitForOutputs(shedKilowatts)
				}
				return
			}
			testutil.RequireNoError(t, c.submitResume(acceptor))
			c.waitForOutputs(0)
		})
	}
}
