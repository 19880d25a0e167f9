package protocol_test

import (
	"slices"
	"testing"
	"time"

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
