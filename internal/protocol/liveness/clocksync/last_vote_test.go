package clocksync_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestLastDecidableSlotNeedsAMajorityWithoutALaterVote(t *testing.T) {
	const floor = slot + 5
	majority := componenttest.NewTopology().Quorums.Majority
	// The first earlyCount acceptors state slot, and the others otherSlot.
	for _, test := range []struct {
		earlyCount          int
		otherSlot, expected model.Slot
	}{{majority, slot + 1, slot}, {majority - 1, slot + 1, slot + 1}, {majority - 1, 0, floor}, {0, floor + 1, floor}} {
		f := newFixture(true)
		f.getReply = func(from model.NodeID, now time.Duration) *wire.ProbeReply {
			reply := newReply(now)
			if reply.LastVoteSlot = test.otherSlot; slices.Contains(f.Topology.Committee[1:1+test.earlyCount], from) {
				reply.LastVoteSlot = slot
			}
			return reply
		}
		if f.runFor(5 * time.Second); f.GetLastDecidableSlot() != test.expected {
			t.Errorf("test=%+v: lastDecidableSlot=%d", test, f.GetLastDecidableSlot())
		}
	}
}
