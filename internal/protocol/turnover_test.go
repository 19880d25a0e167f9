package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Of the first epoch's members, only the holder still runs when the absent one returns. It is no acceptor in that epoch.
func TestControllerReturnsAfterAllButOneOfItsPeersAreReplaced(t *testing.T) {
	t.Parallel()
	for _, hasEmptyDisk := range []bool{false, true} {
		c := startTermCluster(t)
		absent := c.listPlainMembers()[0]
		if c.stopMembers(absent); hasEmptyDisk {
			c.eraseDisks(model.DiskEmpty, absent)
		}
		replaced := slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == c.holder })
		for removed := range slices.Chunk(replaced, 7) {
			c.applyChange(c.holder, addMembers(len(removed)))
			c.requireConvergence(20 * time.Second)
			c.applyChange(c.holder, func(next *model.Cluster) {
				removeMembers(removed...)(next)
				next.Committee = nil
			})
			c.requireConvergence(20 * time.Second)
			c.stopMembers(removed...)
		}
		c.startMembers(absent)
		c.requireConvergence(10 * time.Second)
	}
}

func TestRemovedAcceptorsCloseTheirSlotsWithoutARestart(t *testing.T) {
	t.Parallel()
	// The longer delay outlasts the clock frame of a removed acceptor, and is within the retention.
	for _, recoveryDelay := range []time.Duration{0, 100 * time.Second} {
		c := startTermCluster(t)
		c.isLost = func(_ model.NodeID, datagram protocol.Datagram) bool {
			messages, _ := wire.Decode(datagram.Payload, launchTime+c.elapsed)
			return slices.ContainsFunc(messages, func(message wire.Message) bool { _, isRecover := message.(*wire.Recover); return isRecover })
		}
		c.stopMembers(c.listRunning()...)
		c.runFor(5 * time.Second)
		c.startStopped()
		c.requireConvergence(8 * time.Second)
		c.submitRemovalOfCommittee()
		c.runUntil("epoch 2", 15*time.Second, func() bool { return c.getNewest().Epoch == 2 })
		c.requireConvergence(15 * time.Second)
		c.runFor(recoveryDelay)
		c.isLost = nil
		c.requireAllSlotsClosed()
	}
}
