package protocol_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The survivor is in neither committee. It holds the scheduled epoch, and no decision of the new term.
func TestResumeDuringAChangeOfTheCommitteeKeepsTheSurvivorsOrder(t *testing.T) {
	t.Parallel()
	// The read from the previous committee starts again about every 10 slots.
	for delaySlots := range 10 {
		t.Run(fmt.Sprintf("delay_slots=%d", delaySlots), func(t *testing.T) {
			resumeDuringChangeOfCommittee(t, 6*time.Second+time.Duration(delaySlots)*model.SlotDuration)
		})
	}
}

func resumeDuringChangeOfCommittee(t *testing.T, resumeDelay time.Duration) {
	const orderKilowatts = 50_000
	c := startTermCluster(t)
	testutil.RequireNoError(t, c.submitCommand(c.holder, model.Command{Kind: model.CommandOrder, Kilowatts: orderKilowatts, SlotCount: 1000, Slot: c.getStatus(c.holder).Slot}))
	c.runChecked(time.Second)
	c.waitForOutputs(orderKilowatts)
	_, err := c.submitChange(c.holder, c.replaceCommittee)
	testutil.RequireNoError(t, err)
	c.runUntilSent(matchProposal(model.StageScheduled, -4))
	acceptor := c.getNewest().Cluster.Committee[0]
	others := slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == c.holder })
	c.onEvent = nil
	c.stopMembers(others...)
	c.eraseDisks(model.DiskLost, others...)
	c.startMembers(others...)
	c.runFor(resumeDelay)
	testutil.RequireNoError(t, c.submitResume(acceptor))
	c.waitForOutputs(orderKilowatts)
}

// The new acceptors run throughout, so their disks are current. Of the controllers that remain, only the holder has the order.
func TestResumeAtRunningNewAcceptorsKeepsAnOrderThatTheyHaveMissed(t *testing.T) {
	t.Parallel()
	const orderKilowatts = 50_000
	c := startTermCluster(t)
	_, err := c.submitChange(c.holder, c.replaceCommittee)
	testutil.RequireNoError(t, err)
	c.runUntilSent(matchProposal(model.StageScheduled, -14))
	next := c.getNewest().Cluster.Committee
	c.isLost = func(from model.NodeID, datagram protocol.Datagram) bool {
		return slices.Contains(next, from) != slices.Contains(next, datagram.To)
	}
	runUntilSlotsBeforeStart := func(slotCount model.Slot) {
		c.runFor((c.getNewest().StartSlot - slotCount).GetStart() - launchTime - c.elapsed)
	}
	runUntilSlotsBeforeStart(8)
	testutil.RequireNoError(t, c.submitCommand(c.holder, model.Command{Kind: model.CommandOrder, Kilowatts: orderKilowatts, SlotCount: 1000, Slot: c.getStatus(c.holder).Slot}))
	runUntilSlotsBeforeStart(2)
	c.stopMembers(slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == c.holder || slices.Contains(next, id) })...)
	c.runFor(3 * time.Second)
	c.isLost = nil
	c.runFor(5 * time.Second)
	testutil.RequireNoError(t, c.submitResume(next[0]))
	c.runUntil("a decision of the new committee", 10*time.Second, func() bool { return c.getStatus(next[0]).NewestDecidedSlot > c.getNewest().StartSlot })
	c.minKilowatts = orderKilowatts
	c.startStopped()
	c.requireConvergence(20 * time.Second)
}

// The survivor supplies the state that names the change, and loses its disk before any peer has fetched the configuration.
func TestChangeOfTheCommitteeEndsOnceItsLastHolderIsLost(t *testing.T) {
	for _, stage := range []model.EpochStage{model.StageSealing, model.StageScheduled} {
		t.Run(stage.GetName(), func(t *testing.T) {
			t.Parallel()
			c := watchChanges(startZoneCluster(t, 9, 1))
			survivor, origin := c.listPlainMembers()[0], c.getNewest().Cluster.Committee[0]
			_, err := c.submitChange(origin, raiseMaxFaults)
			testutil.RequireNoError(t, err)
			c.runUntil("the configuration at the survivor", 20*time.Second, func() bool { return len(c.members[survivor].configurations) == 2 })
			// The record of the commit does not reach the survivor's disk.
			c.members[survivor].losesConfigurations = true
			c.runUntil(stage.GetName(), 20*time.Second, func() bool { return c.getStatus(survivor).Configuration.Stage == stage })
			c.stopMembers(c.listRunning()...)
			c.members[survivor].losesConfigurations = false
			c.eraseDisks(model.DiskEmpty, slices.DeleteFunc(listIDs(0, 9), func(id model.NodeID) bool { return id == survivor })...)
			c.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
				chunk, isChunk := message.(*wire.Chunk)
				return isChunk && chunk.Key.Epoch == 2
			})
			c.startMembers(listIDs(0, 9)...)
			c.runFor(7 * time.Second)
			testutil.RequireNoError(t, c.submitResume(origin))
			c.runUntil("a decision in the stage", 10*time.Second, func() bool { return c.getStatus(origin).Configuration.Stage == stage })
			c.stopMembers(survivor)
			c.eraseDisks(model.DiskEmpty, survivor)
			c.startMembers(survivor)
			c.isLost, c.committed = nil, map[uint32]*model.Configuration{1: c.committed[1]}
			c.requireConvergence(30 * time.Second)
			// The next change reuses the number of the lost epoch.
			author, err := c.submitChange(origin, raiseMaxFaults)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, c.awaitResult(author, 30*time.Second))
			c.requireConvergence(20 * time.Second)
		})
	}
}
