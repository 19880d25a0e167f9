package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// A controller whose wall clock is behind follows the committee's time, but applies a slot only once it is due by both.
func TestLateWakeDatesNoSlotBeforeTheWallClockReachesItsDueTime(t *testing.T) {
	const wallClockLag, stallDuration = 120 * time.Millisecond, 200 * time.Millisecond
	c := startCluster(t)
	id := watchChanges(c).listPlainMembers()[0]
	c.members[id].clockStep = -wallClockLag
	c.runFor(10 * time.Second)
	appliedCount := 0
	c.onEvent = func(source model.NodeID, event *model.Event) {
		if source != id || event.Kind != model.EventApplied {
			return
		}
		appliedCount++
		now := c.getInstant(id)
		if appliedAt := now.Wall - (now.Monotonic - event.At); appliedAt < event.DueAt {
			t.Errorf("slot=%d is dated %v before its due time by the wall clock", event.Slot, event.DueAt-appliedAt)
		}
	}
	// The stall starts at each offset in the slot of a change.
	for offset := time.Duration(0); offset < model.SlotDuration; offset += 2 * stepDuration {
		request := model.ProposalRequest{Kilowatts: 1 + uint32(offset.Milliseconds()), SlotCount: 100}
		firstSlot, err := c.setProposal(0, request)
		testutil.RequireNoError(t, err)
		c.runFor(firstSlot.GetStart() + offset - c.getInstant(0).Wall)
		stalled := c.members[id].engine
		c.members[id].engine = nil
		c.runFor(stallDuration)
		c.members[id].engine = stalled
		c.runFor(2 * time.Second)
	}
	if appliedCount == 0 {
		t.Errorf("controller=%d has applied no slot, expected at least one", id)
	}
}
