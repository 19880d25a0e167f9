package protocol_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (c *cluster) setClockStep(step time.Duration, ids ...model.NodeID) {
	for _, id := range ids {
		c.members[id].clockStep = step
	}
}

func TestClusterThatStartsBehindItsVotesResumesAfterTheCorrection(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-3 * time.Second, -8 * time.Second, -11 * time.Second} {
		c := startChangingCluster(t)
		c.runChecked(time.Second)
		ids := c.listRunning()
		c.stopMembers(ids...)
		c.setClockStep(offset, ids...)
		c.startMembers(ids...)
		c.runChecked(2 * time.Second)
		c.setClockStep(0, ids...)
		c.requireConvergence(3 * time.Second)
	}
}

func TestControllerWithAWrongClockFetchesAMissedCommittee(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Hour, -5 * time.Second, 5 * time.Second, time.Hour} {
		c := startTermCluster(t)
		site := c.listPlainMembers()[7]
		c.stopMembers(site)
		c.applyChange(c.holder, c.replaceCommittee)
		c.writeRegister(c.holder, 2*heldKilowatts, 10_000)
		c.setClockStep(offset, site)
		c.startMembers(site)
		c.runUntil(fmt.Sprint("the new output, and a reason that names the clock, at offset=", offset), 5*time.Second, func() bool {
			status := c.getStatus(site)
			return status.Output.Kilowatts == 2*heldKilowatts && strings.Contains(status.Reason, "the clock is not verified")
		})
		c.setClockStep(0, site)
		c.requireConvergence(5 * time.Second)
	}
}

func TestScheduledCommitteeStartsAfterRestartsWithWrongClocks(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Hour, -20 * time.Second, 20 * time.Second, time.Hour} {
		for _, stage := range []model.EpochStage{model.StageSealing, model.StageScheduled} {
			t.Log(offset, stage.GetName())
			c := startTermCluster(t)
			previous := c.getNewest().Cluster.Committee
			_, added := c.submitNewCommittee()
			c.runUntil(stage.GetName(), 10*time.Second, func() bool { return c.getStatus(c.holder).Configuration.Stage == stage })
			c.runChecked(model.SlotDuration)
			restarted := []model.NodeID{previous[0], previous[1], added[0]}
			c.stopMembers(restarted...)
			c.setClockStep(offset, restarted...)
			c.startMembers(restarted...)
			c.runChecked(2 * time.Second)
			c.setClockStep(0, restarted...)
			c.runUntil("epoch 2", 10*time.Second, func() bool { return c.getNewest().Epoch == 2 })
			c.requireConvergence(15 * time.Second)
		}
	}
}

func TestControllerFetchesEpochsFromPeersThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	site := c.listPlainMembers()[0]
	c.stopMembers(site)
	previous, first := c.listRunning(), model.NodeID(len(c.members))
	c.applyChange(previous[0], func(next *model.Cluster) { next.Zones = slices.Concat(next.Zones, next.Zones) })
	c.startJoiners()
	c.requireConvergence(10 * time.Second)
	c.applyChange(first, func(next *model.Cluster) {
		next.Committee = nil
		removeMembers(previous...)(next)
	})
	c.requireConvergence(10 * time.Second)
	c.stopMembers(previous...)
	c.startMembers(site)
	c.requireConvergence(10 * time.Second)
}

func TestChangeCompletesIfItsOnlyHolderIsWeak(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	origin, holder := c.listPlainMembers()[1], c.listPlainMembers()[2]
	c.setClockStep(100*time.Millisecond, holder)
	c.runChecked(5 * time.Second)
	c.isLost = func(_ model.NodeID, datagram protocol.Datagram) bool {
		messages, _ := wire.Decode(datagram.Payload, launchTime+c.elapsed)
		_, isChunk := messages[0].(*wire.Chunk)
		return isChunk && datagram.To != holder
	}
	_, err := c.submitChange(origin, changeDepth)
	testutil.RequireNoError(t, err)
	c.runUntil("a second holder", time.Minute, func() bool { return c.getStatus(holder).Configuration.Pending != nil })
	c.stopMembers(origin)
	c.isLost = nil
	c.runUntil("epoch 2", 40*time.Second, func() bool { return c.getNewest().Epoch == 2 })
}

func TestNewAcceptorsThatMissedTheChangeCountAsIntactDisks(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	absent := c.listPlainMembers()[:2]
	c.stopMembers(absent...)
	_, added := c.submitNewCommittee()
	c.runUntilSent(matchProposal(model.StageScheduled, -4))
	c.stopMembers(c.listRunning()...)
	c.eraseDisks(model.DiskEmpty, added[2:4]...)
	c.runFor(5 * time.Second)
	c.startStopped()
	c.runUntil("a decision", 15*time.Second, func() bool { return c.getStatus(c.holder).NewestDecidedSlot > c.getNewest().StartSlot })
}
