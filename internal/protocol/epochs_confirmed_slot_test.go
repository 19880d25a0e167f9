package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The controller loses the first decisions of an epoch, and fetches their records, which name no epoch, before its lease ends.
func TestConfirmedSlotPrecedesAnEpochThatALiveControllerHasMissed(t *testing.T) {
	t.Parallel()
	// Long links have a long action delay, and so long leases.
	parameters := model.NewCluster(12, 2, 4)
	parameters.Link.Delay = 100 * time.Millisecond
	running := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, 12), 1)
	running.runFor(15 * time.Second)
	c := watchChanges(running)
	id, hasStarted := c.listPlainMembers()[0], false
	c.loseMessages(func(_, to model.NodeID, message wire.Message) bool {
		hasStarted = hasStarted || matchProposal(model.StageStarting, 0)(message)
		_, isBatch := message.(*wire.Batch)
		return hasStarted && to == id && !isBatch
	})
	_, err := c.submitChange(c.getNewest().Cluster.Committee[0], changeDepth)
	testutil.RequireNoError(t, err)
	c.runUntil("epoch 2", 20*time.Second, func() bool { return c.getNewest().Epoch == 2 })
	startSlot := c.getNewest().StartSlot
	c.runUntil("the record of the start slot", 10*time.Second, func() bool {
		_, isHeld := c.members[id].engine.GetRecentRecord(startSlot)
		return isHeld
	})
	status := c.getStatus(id)
	testutil.RequireEqual(t, "Live, IsFetching, Epoch and ConfirmedSlot",
		[]any{status.Live, status.Configuration.IsFetching, status.Epoch, status.Configuration.ConfirmedSlot}, []any{true, false, uint32(1), startSlot - 1})
}

// N805. The API gives the current epoch to the slots up to the confirmed or the applied one.
// In these seeds, the first slots of an epoch are late, and a later decision skips them.
func TestNoControllerGivesASlotThePreviousEpochUnderLoss(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{37, 39, 65, 75, 85, 117} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			parameters, random := model.NewCluster(7, 1, 4), rand.New(rand.NewPCG(seed, 0))
			parameters.Link.Delay = 100 * time.Millisecond
			running := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, 7), seed)
			running.runFor(15 * time.Second)
			c, lastSlots := watchChanges(running), map[uint32]model.Slot{}
			lossyID := c.listPlainMembers()[0]
			c.isLost = func(_ model.NodeID, datagram protocol.Datagram) bool {
				return random.IntN(100) < 30 || datagram.To == lossyID && random.IntN(100) < 50
			}
			for step := range 1200 {
				if step%100 == 0 {
					_, _ = c.submitChange(c.getNewest().Cluster.Committee[0], changeDepth) // A refusal is as valid as a result.
				}
				if random.IntN(200) == 0 {
					c.stopMembers(lossyID)
					c.startMembers(lossyID)
				}
				c.runFor(50 * time.Millisecond)
				for _, id := range c.listRunning() {
					status := c.getStatus(id)
					epoch := status.Configuration.Current.Epoch
					lastSlots[epoch] = max(lastSlots[epoch], status.Configuration.ConfirmedSlot, status.Output.Slot)
				}
			}
			testutil.RequireEqual(t, "an epoch has begun", len(c.committed) > 1, true)
			for epoch, lastSlot := range lastSlots {
				if next := c.committed[epoch+1]; next != nil && lastSlot >= next.StartSlot {
					t.Errorf("a controller gives slot=%d epoch=%d, expected a slot before %d", lastSlot, epoch, next.StartSlot)
				}
			}
		})
	}
}
