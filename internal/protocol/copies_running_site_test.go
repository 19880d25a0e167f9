package protocol_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The last acceptors' start gives the others a floor, and so a new read. The only holder of the order answers that late, or only the earlier one.
func TestStaggeredCopiesKeepTheOrderOfAControllerOutsideTheCommittee(t *testing.T) {
	for name, test := range map[string]struct {
		answersEarlierRead bool
		replyDelay         time.Duration
	}{"earlier read": {true, 10 * time.Second}, "late reply": {false, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := watchChanges(startZoneCluster(t, 7, 1))
			acceptors, holder := c.getNewest().Cluster.Committee, c.listPlainMembers()[0]
			restored := slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == holder })
			restoreDisks := c.backUpDisks(restored...)
			c.executeCommand(acceptors[0], model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
			c.waitForOutputs(shedKilowatts)
			c.onEvent, c.minKilowatts = nil, shedKilowatts
			c.stopMembers(restored...)
			restoreDisks()
			// An exchange of outputs reaches an acceptor in time only by chance.
			c.loseMessages(func(from, _ model.NodeID, message wire.Message) bool {
				_, isStateReply := message.(*wire.StateReply)
				return from == holder && (!isStateReply || !test.answersEarlierRead)
			})
			c.startFromCopies(slices.DeleteFunc(restored, func(id model.NodeID) bool { return slices.Contains(acceptors[:2], id) })...)
			c.runFor(5 * time.Second)
			c.isolateMember(holder)
			c.startFromCopies(acceptors[:2]...)
			c.runChecked(test.replyDelay)
			c.isLost = nil
			c.waitForOutputs(shedKilowatts)
		})
	}
}

// The added site is the only one that runs with the new epoch, and none of the restored acceptors is in its committee.
func TestCopiesOfAnEarlierCommitteeHearAnAddedSite(t *testing.T) {
	for delay := range 4 {
		t.Run(fmt.Sprintf("delay_s=%d", 3*delay), func(t *testing.T) {
			t.Parallel()
			const size = 24
			c := watchChanges(startZoneCluster(t, size, 1))
			previous, next := c.getNewest().Cluster.Committee, c.listPlainMembers()[:5]
			restoreDisks := c.backUpDisks(listIDs(0, size)...)
			c.applyChange(0, addMembers(1))
			c.requireConvergence(20 * time.Second)
			author, err := c.submitChange(0, func(cluster *model.Cluster) { cluster.Committee = next })
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, c.awaitResult(author, 30*time.Second))
			c.requireConvergence(20 * time.Second)
			c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
			c.waitForOutputs(shedKilowatts)
			c.onEvent = nil
			c.stopMembers(listIDs(0, size)...)
			restoreDisks()
			c.runFor(time.Duration(3*delay) * time.Second)
			c.startFromCopies(previous...)
			c.runFor(8 * time.Second)
			c.startFromCopies(slices.DeleteFunc(listIDs(0, size), func(id model.NodeID) bool { return slices.Contains(previous, id) })...)
			c.minKilowatts = shedKilowatts
			c.runChecked(15 * time.Second)
			// The copies have no vote log of the new term.
			testutil.RequireNoError(t, c.submitResume(next[0]))
			c.waitForOutputs(shedKilowatts)
		})
	}
}
