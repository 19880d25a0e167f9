package storage_test

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestNoSlotIsDeletedBeforeThePrunedEndIsDurable(t *testing.T) {
	records := makeRecords(baseSlot, 3*shortRetention)
	for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex++ {
		disk, store := createStore(t)
		writeAndSyncRecords(t, store, records[:shortRetention])
		testutil.RequireNoError(t, store.WriteRecords(records[shortRetention:]))
		failWritesFrom(disk, crashIndex)
		hasCrashed = store.SyncHistory() != nil
		disk.SetHook(nil)
		disk.TearWrites(rand.New(rand.NewPCG(1, uint64(crashIndex))), memfs.SectorSizeBytes)
		store, _ = openStore(t, disk)
		if oldest, _ := store.GetOldestSlot(); oldest > max(store.GetPrunedEnd(), baseSlot) || !hasCrashed && store.GetPrunedEnd() != baseSlot+2*shortRetention-2*shortSegmentSlots {
			t.Fatalf("crashIndex=%d: pruned end=%d, expected the end of the expired segments, and at least the oldest stored slot %d", crashIndex, store.GetPrunedEnd(), oldest)
		}
	}
}

func TestHigherRetentionDoesNotExtendTheHistoryOfAReplacedDisk(t *testing.T) {
	disk, store := createStore(t)
	writeAndSyncRecords(t, store, makeRecords(baseSlot, shortRetention+10))
	testutil.RequireEqual(t, "pruned end", store.GetPrunedEnd(), model.Slot(0))
	disk.LosePower()
	store, _ = openDirectory(t, disk, dataDirectory, 100*shortRetention)
	store.MarkExpired(baseSlot + 10)
	testutil.RequireEqual(t, "pruned end after the change", store.GetPrunedEnd(), baseSlot)

	store.RaisePrunedEnd(baseSlot + 5)
	store.RaisePrunedEnd(baseSlot + 1)
	testutil.RequireNoError(t, store.SyncHistory())
	disk.LosePower()
	store, _ = openDirectory(t, disk, dataDirectory, 100*shortRetention)
	testutil.RequireEqual(t, "pruned end of a peer", store.GetPrunedEnd(), baseSlot+5)
	testutil.RequireEqual(t, "deleted end", store.GetDeletedEnd(), model.Slot(0))
}

func TestRetentionOfAnOutdatedClusterFilePrunesNothing(t *testing.T) {
	disk, store := createStore(t)
	records := makeRecords(baseSlot, 4*shortRetention)
	writeAndSyncRecords(t, store, records[:1])
	store.SetRetention(100 * shortRetention)
	writeAndSyncRecords(t, store, records[:len(records)-1])
	disk.LosePower()
	store, _ = openStore(t, disk)
	writeAndSyncRecords(t, store, records[len(records)-1:])
	testutil.RequireEqual(t, "pruned end", store.GetPrunedEnd(), model.Slot(0))
	requireRecords(t, store, records)
}

func TestStartWithAnotherRetentionVotesOnAFullDisk(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot+8, makeVotes(baseSlot, 1)))
	disk.LosePower()
	disk.SetFull(true)
	store, recovered := openDirectory(t, disk, dataDirectory, 2*shortRetention)
	testutil.RequireNoError(t, recovered.WriteFailure)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot+9, makeVotes(baseSlot+1, 1)))
}
