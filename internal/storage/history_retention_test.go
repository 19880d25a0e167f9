package storage_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// fixedSpaceFS reports freeBytes, whatever is written.
type fixedSpaceFS struct {
	*memfs.FS
	freeBytes uint64
}

func (f fixedSpaceFS) GetFreeBytes(string) (uint64, error) { return f.freeBytes, nil }

func TestRecoveredSlotsOfRepeatedJumpsPruneHistoryOnlyWithoutSpace(t *testing.T) {
	for freeBytes, isKept := range map[uint64]bool{1 << 30: true, 4096: false} {
		store, _, err := storage.Open(fixedSpaceFS{memfs.New(), freeBytes}, dataDirectory, testIdentity, shortRetention)
		testutil.RequireNoError(t, err)
		writeAndSyncRecords(t, store, makeRecords(baseSlot, 100))
		for jump := range model.Slot(8) {
			first := baseSlot + (jump+1)*10*shortRetention + 100
			var refused []model.SlotRecord
			for slot := first - shortRetention; slot < first; slot++ {
				refused = append(refused, model.SlotRecord{Slot: slot})
			}
			writeAndSyncRecords(t, store, append(refused, makeRecords(first, 10)...))
		}
		_, isFound := store.GetRecord(baseSlot)
		testutil.RequireEqual(t, "the first slot is readable", isFound, isKept)
	}
}
