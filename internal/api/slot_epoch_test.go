package api

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestControllerThatLacksTheEpochInForceOmitsThatOfUnappliedSlots(t *testing.T) {
	// A live controller can fetch a slot from the history of a peer before any decision has told it of the change.
	for _, test := range []struct{ isLive, isFetching bool }{{true, true}, {true, false}, {false, false}} {
		f := startFixture(t, newOptions())
		f.backend.UpdateState(func(state *backendtest.State) {
			state.Status.Live, state.Status.Configuration.IsFetching, state.Status.Output.Slot = test.isLive, test.isFetching, currentSlot-2
			state.Status.Configuration.ConfirmedSlot = currentSlot - 2
		})
		for slot, expected := range map[model.Slot]int64{currentSlot - 2: 1, currentSlot - 1: 0} {
			f.backend.AddRecord(model.SlotRecord{Slot: slot})
			reply, err := f.client.GetSlot(t.Context(), int64(slot))
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "epoch", reply.Epoch, expected)
		}
	}
}
