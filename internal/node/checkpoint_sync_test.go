package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestCheckpointIsSyncedAndMarkedByItsChangeAndTheRole(t *testing.T) {
	for _, test := range []struct {
		change                               model.CheckpointChange
		isIsolated, expectsSync              bool
		expectedAtLeaf, expectedAtAnAcceptor markingUrgency
	}{
		{model.ChangeNone, true, false, markNever, markNever},
		{model.ChangeTransient, true, true, markSoon, markAtOnce},
		{model.ChangeTransient, false, false, markPeriodically, markPeriodically},
		{model.ChangeHold, true, true, markSoon, markAtOnce},
		{model.ChangeHold, false, true, markPeriodically, markAtOnce},
		{model.ChangeCommand, false, true, markAtOnce, markAtOnce},
	} {
		for horizon, expectedUrgency := range []markingUrgency{test.expectedAtLeaf, test.expectedAtAnAcceptor} {
			disk := memfs.New()
			store, _, err := storage.Open(disk, "/data", storage.Identity{ClusterID: "test"}, model.MinRetentionSlots)
			testutil.RequireNoError(t, err)
			n := &Node{store: store, checkpointSyncRequested: make(chan struct{}, 1), marker: newDirectoryMarker(disk, "/data", 0, nil)}
			n.marker.syncedHorizon.Store(int64(horizon))
			if !test.isIsolated {
				n.checkpointBurst.usedCount = burstChangeCount
			}
			records := []model.SlotRecord{{Slot: 1000, CheckpointChange: test.change}}
			testutil.RequireNoError(t, n.storeRecords(model.Instant{}, &protocol.Effects{Records: records}, false))
			name := fmt.Sprintf("%+v, horizon=%d", test, horizon)
			testutil.RequireEqual(t, name+": is synced", len(n.checkpointSyncRequested) == 1, test.expectsSync)
			testutil.RequireEqual(t, name+": urgency", n.marker.recorded, expectedUrgency)
		}
	}
}

func TestBurstRefillsOnlyWithoutChanges(t *testing.T) {
	var burst changeBurst
	now := time.Hour
	countIsolated := func() (isolatedCount int) {
		for range 100 {
			if now += time.Second; burst.addChange(now) {
				isolatedCount++
			}
		}
		return isolatedCount
	}
	testutil.RequireEqual(t, "isolated changes after the start", countIsolated(), burstChangeCount)
	now += historySyncInterval
	testutil.RequireEqual(t, "isolated changes after one interval", countIsolated(), 1)
	now += time.Hour
	testutil.RequireEqual(t, "isolated changes after an hour", countIsolated(), burstChangeCount)
}
