package clocksync_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// N1241: without the slot, the receiver cannot tell that the decisions have superseded the stated epoch.
func TestReplyStatesTheConfirmedSlotOfAnEpochThatNoDecisionNames(t *testing.T) {
	for hasLaterEpoch, expected := range map[bool]model.Slot{false: 0, true: 7} {
		f := newFixture(true)
		f.Stubs.ConfirmedSlot, f.Stubs.HasLaterEpoch = 7, hasLaterEpoch
		f.Decisions.NewestDecided = f.Slot
		f.HandleProbe(f.Topology.Committee[1], &wire.Probe{Token: 1})
		reply := componenttest.TakeSent[*wire.ProbeReply](f.Fixture).Messages[0]
		testutil.RequireEqual(t, "confirmed slot", reply.ConfirmedSlot, expected)
	}
}
