package storage_test

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func makeCheckpointRecords(slot model.Slot) []model.SlotRecord {
	return []model.SlotRecord{{Slot: slot, CheckpointValue: &makeOutputVotes(slot, 1)[0].Value}}
}

func requireCheckpoint(t *testing.T, store *storage.Store, slot model.Slot) {
	t.Helper()
	expected := model.Checkpoint{Slot: slot, Value: *makeCheckpointRecords(slot)[0].CheckpointValue}
	testutil.RequireEqual(t, "checkpoint", store.GetCheckpoint(), expected)
}

func TestFlushedCheckpointSurvivesAKill(t *testing.T) {
	disk, store := createStore(t)
	writeAndSyncRecords(t, store, makeCheckpointRecords(baseSlot))
	counts := countOperations(disk, func() { testutil.RequireNoError(t, store.WriteRecords(makeCheckpointRecords(baseSlot+1))) })
	testutil.RequireEqual(t, "syncs", counts[memfs.OperationSync]+counts[memfs.OperationSyncDirectory], 0)
	disk.KillProcess()
	store, _ = openStore(t, disk)
	requireCheckpoint(t, store, baseSlot+1)
}

func TestTornCheckpointIsAtLeastTheLastSyncedOne(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk, store := createStore(t)
		var syncedSlot model.Slot
		for slot := baseSlot; slot < baseSlot+6; slot++ {
			if testutil.RequireNoError(t, store.WriteRecords(makeCheckpointRecords(slot))); syncedSlot == 0 || random.IntN(2) == 0 {
				testutil.RequireNoError(t, store.SyncOutputs())
				syncedSlot = slot
			}
		}
		disk.TearWrites(random, 1)
		store, _ = openStore(t, disk)
		requireCheckpoint(t, store, max(syncedSlot, store.GetCheckpoint().Slot))
	}
}

func TestCheckpointSurvivesACorruptCopy(t *testing.T) {
	original, store := createStore(t)
	writeAndSyncRecords(t, store, makeCheckpointRecords(baseSlot))
	writeAndSyncRecords(t, store, makeCheckpointRecords(baseSlot+1))
	size := len(readAllFiles(t, original)["checkpoint"])
	for offset := 0; offset < size; offset += 499 {
		disk := original.Clone()
		flipBit(t, disk, "checkpoint", int64(offset))
		store, _ = openStore(t, disk)
		requireCheckpoint(t, store, baseSlot+1)
	}
	editFile(t, original, "checkpoint", 0, size, func(contents []byte) { clear(contents) })
	_, recovered := openStore(t, original.Clone())
	requireErrorText(t, recovered.Corruption, `"checkpoint" is unreadable`)
}
