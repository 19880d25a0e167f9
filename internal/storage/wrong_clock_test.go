package storage_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const thirtyYearsSlots = 30 * 365 * 24 * 3600 * 4

func TestSlotsThatRecoveryClosesAfterAJumpPruneNoEarlierHistory(t *testing.T) {
	for _, jump := range []model.Slot{3 * shortSegmentSlots, thirtyYearsSlots} {
		disk, store := createStore(t)
		const trueEnd = baseSlot + 3*shortRetention
		writeAndSyncRecords(t, store, makeRecords(baseSlot, 3*shortRetention))
		writeAndSyncRecords(t, store, makeRecords(trueEnd+jump, 10))
		for slot := trueEnd + jump - 1; slot >= max(trueEnd, trueEnd+jump-shortRetention); slot-- {
			writeAndSyncRecords(t, store, []model.SlotRecord{{Slot: slot}})
		}
		disk.LosePower()
		store, _ = openStore(t, disk)
		writeAndSyncRecords(t, store, makeRecords(trueEnd+jump+10, 10))
		requireRecords(t, store, makeRecords(trueEnd-shortRetention, shortRetention))

		// Time in which the cluster runs counts, whatever its clocks read.
		for offset := model.Slot(20); offset < 3*shortRetention; offset += 100 {
			writeAndSyncRecords(t, store, makeRecords(trueEnd+jump+offset, 100))
		}
		if oldest, _ := store.GetOldestSlot(); oldest < trueEnd+jump+shortRetention {
			t.Errorf("jump=%d: oldest=%d, expected at least %d", jump, oldest, trueEnd+jump+shortRetention)
		}
	}
}

// A loop over the whole range would not end.
func TestListRecordsSkipsTheSlotsBetweenSegments(t *testing.T) {
	_, store := createStore(t)
	written, buffered := append(makeRecords(5, 3), makeRecords(baseSlot, 3)...), makeRecords(baseSlot+thirtyYearsSlots, 3)
	writeAndSyncRecords(t, store, written)
	testutil.RequireNoError(t, store.BufferRecords(buffered))
	testutil.RequireEqual(t, "records", slices.Collect(store.ListRecords(0, 1<<62)), append(written, buffered...))
}

func TestRewindNeedsAClockJumpInTheHistoryOrAConfirmation(t *testing.T) {
	for first, isProven := range map[model.Slot]bool{40: false, baseSlot - 1000: false, baseSlot + 50: false, baseSlot + 100: true, futureSlot - 1000: true} {
		disk := memfs.New()
		store, _ := openBoundStore(t, disk, testCommittee)
		records := append(makeRecords(baseSlot, 100), makeRecords(futureSlot, 10)...)
		// Recovery closes the slots that the clocks jumped over.
		writeAndSyncRecords(t, store, append(slices.Clone(records), model.SlotRecord{Slot: futureSlot - 1000}))
		disk = disk.Clone()
		_, err := storage.Rewind(disk, dataDirectory, getRewoundIdentity(first), []model.Slot{first}, first, false)
		if isProven {
			testutil.RequireNoError(t, err)
			continue
		}
		if !errors.Is(err, storage.ErrUnprovenRewind) {
			t.Fatalf("first=%d: err=%v, expected ErrUnprovenRewind", first, err)
		}
		store, _ = openBoundStore(t, disk.Clone(), testCommittee)
		requireRecords(t, store, records)
		_, err = storage.Rewind(disk, dataDirectory, getRewoundIdentity(first), []model.Slot{first}, first, true)
		testutil.RequireNoError(t, err)
	}
}
