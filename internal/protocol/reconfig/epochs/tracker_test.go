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

func TestOfflineEpochIsCheckedAgainstItsPredecessor(t *testing.T) {
	topology := overlay.NewTopology(model.NewCluster(7, 1, 2))
	ctx := componenttest.New(topology, 0).Context
	buildItem := func(epoch uint32, author string, predecessor model.ConfigurationHash) *catalog.Item {
		configuration := *catalog.NewSharedFile(topology).Configuration
		configuration.Epoch, configuration.Author, configuration.Predecessor = epoch, author, predecessor
		return catalog.NewItem(configuration).BuildCommitted(ctx.Slot - 100 + 10*model.Slot(epoch))
	}
	kept, lost := buildItem(2, "kept", 0), buildItem(2, "lost", 0)
	offline := buildItem(3, "offline", kept.Hash)
	for name, test := range map[string]struct {
		held, fetched          *catalog.Item
		isStored               bool
		expectedContinuedEpoch uint32
	}{
		"after the kept epoch": {kept, offline, true, 0}, "after the lost epoch": {lost, offline, false, 3},
		"kept predecessor": {offline, kept, true, 0}, "lost predecessor": {offline, lost, false, 0},
	} {
		stored := []model.ConfigurationRecord{{Epoch: test.held.Epoch, Encoded: test.held.Record}}
		tracker := NewTracker(ctx, catalog.New(0, topology, nil, stored), model.ProtocolVersion)
		tracker.AddItem(test.fetched)
		testutil.RequireEqual(t, name+": is stored", tracker.Catalog.FindByHash(test.fetched.Hash) != nil, test.isStored)
		testutil.RequireEqual(t, name+": continued epoch", tracker.GetContinuedEpoch(), test.expectedContinuedEpoch)
	}
}

func TestJoiningControllerConfirmsNoSlotForItsClusterFile(t *testing.T) {
	const joiningID = 7
	topology := overlay.NewTopology(model.NewCluster(joiningID+1, 1, 2))
	ctx := componenttest.New(topology, joiningID).Context
	tracker := NewTracker(ctx, catalog.New(joiningID, topology, nil, nil), model.ProtocolVersion)
	for _, test := range []struct {
		epoch                   uint32
		size                    int
		startSlot, expectedSlot model.Slot
	}{{2, joiningID, ctx.Slot - 20, 0}, {3, joiningID + 1, ctx.Slot - 10, ctx.Slot - 10}} {
		configuration := *catalog.NewSharedFile(overlay.NewTopology(model.NewCluster(test.size, 1, 2))).Configuration
		configuration.Epoch = test.epoch
		tracker.AddItem(catalog.NewItem(configuration).BuildCommitted(test.startSlot))
		testutil.RequireEqual(t, "committed epoch", tracker.getCommittedEpoch(), test.epoch)
		testutil.RequireEqual(t, "ConfirmedSlot", tracker.GetStatus().ConfirmedSlot, test.expectedSlot)
	}
}
