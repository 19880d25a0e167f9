package epochs

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestWaitForASyncEndsAfterTheClockHasGoneBack(t *testing.T) {
	topology := overlay.NewTopology(model.NewCluster(7, 1, 2))
	ctx := componenttest.New(topology, 0).Context
	tracker := NewTracker(ctx, catalog.New(0, topology, nil, nil), model.ProtocolVersion)
	next := *tracker.Catalog.GetCurrent().Configuration
	next.Epoch = 2
	item := catalog.NewItem(next).BuildCommitted(ctx.Slot)
	ctx.Slot += model.GetSlot(time.Hour)
	tracker.AddItem(item)
	testutil.RequireEqual(t, "HasUnready after the write", tracker.GetReadiness(getStartingState(item)).HasUnready, true)
	ctx.Slot, ctx.Instant.Monotonic = item.StartSlot+model.GetSlot(2*time.Second), ctx.Instant.Monotonic+2*time.Second
	testutil.RequireEqual(t, "HasUnready after 2 s", tracker.GetReadiness(getStartingState(item)).HasUnready, false)
}
