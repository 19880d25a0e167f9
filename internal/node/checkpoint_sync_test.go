package node

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOnlyACheckpointThatNeedsASyncRequestsOne(t *testing.T) {
	store, _, err := storage.Open(memfs.New(), "/data", storage.Identity{ClusterID: "test"}, model.MinRetentionSlots)
	testutil.RequireNoError(t, err)
	n := &Node{store: store, outputSyncRequested: make(chan struct{}, 1), marker: newDirectoryMarker("/data", nil)}
	for expectedCount, needsSync := range []bool{false, true} {
		record := model.SlotRecord{Slot: 1000, CheckpointValue: &model.Value{}, NeedsCheckpointSync: needsSync}
		testutil.RequireNoError(t, n.storeRecords(&protocol.Effects{Records: []model.SlotRecord{record}}, false))
		testutil.RequireEqual(t, "requested syncs", len(n.outputSyncRequested), expectedCount)
	}
}
