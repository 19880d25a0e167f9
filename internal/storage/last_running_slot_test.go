package storage_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestLastRunningSlotCoversOnlyTheProcessThatAppliedTheOutput(t *testing.T) {
	for name, test := range map[string]struct {
		endProcess      func(*storage.Store)
		expectedSeconds int64
	}{
		"stop":  {func(store *storage.Store) { store.BufferStop(getTime(20)) }, 20},
		"crash": {func(*storage.Store) {}, 10},
		"crash after a decision": {func(store *storage.Store) {
			testutil.RequireNoError(t, store.BufferRecords([]model.SlotRecord{{Slot: model.GetSlot(getTime(18)), DecidedAt: getTime(18) + model.SlotDuration}}))
		}, 18},
		"clock step": {func(store *storage.Store) {
			store.BufferClockStep(model.Instant{Wall: getTime(12)}, model.Instant{Wall: getTime(19)})
			store.BufferStop(getTime(20))
		}, 12},
	} {
		disk, store := createStore(t)
		testutil.RequireEqual(t, "slot of a new store", store.GetLastRunningSlot(), 0)
		store.BufferStart(getTime(0))
		bufferOutput(store, 2, 500, true)
		bufferOutput(store, 10, 500, false)
		test.endProcess(store)
		for _, startSeconds := range []int64{30, 40} {
			testutil.RequireNoError(t, store.SyncHistory())
			disk.KillProcess()
			store, _ = openStore(t, disk)
			testutil.RequireEqual(t, name, store.GetLastRunningSlot(), model.GetSlot(getTime(test.expectedSeconds)))
			store.BufferStart(getTime(startSeconds))
			store.BufferStop(getTime(startSeconds + 5))
		}
	}
}
