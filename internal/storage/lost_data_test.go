package storage_test

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestEveryZeroedPageOfAVoteLogMakesItsDiskLost(t *testing.T) {
	const pageBytes, fileBytes = 4096, 128 << 10
	original, store := createStore(t)
	for index := range model.Slot(30) {
		testutil.RequireNoError(t, store.AppendVotes(baseSlot+index, makeVotes(baseSlot, 100)))
	}
	original.LosePower()
	requireLoss := func(offset int64, size int, names ...string) {
		disk := original.Clone()
		for _, name := range names {
			editFile(t, disk, name, offset, size, func(contents []byte) { clear(contents) })
		}
		if _, recovered := openStore(t, disk); recovered.Disk != model.DiskLost || recovered.Corruption == nil {
			t.Errorf("names=%v offset=%d size=%d: disk=%d corruption=%v, expected a reported loss", names, offset, size, recovered.Disk, recovered.Corruption)
		}
	}
	requireLoss(0, fileBytes, "votes-0", "votes-1")
	requireLoss(0, fileBytes, "votes-0")
	for offset := 0; offset < fileBytes; offset += pageBytes {
		requireLoss(int64(offset), pageBytes, "votes-0")
		requireLoss(int64(offset), fileBytes-offset, "votes-0")
	}
}

func TestRecoveryStateAndDecisionsSurviveCompactionAndPowerLoss(t *testing.T) {
	state := model.RecoveryState{Promise: model.RecoveryPromise{Ballot: 1 << 60, Through: baseSlot - 1}, LostThrough: baseSlot - 7}
	for _, appendCount := range []int{1, 50} {
		disk, store := createStore(t)
		testutil.RequireNoError(t, store.AppendVotes(baseSlot, makeVotes(baseSlot, 1)))
		testutil.RequireNoError(t, store.WriteRecords(makeRecords(baseSlot, 1)))
		store.BufferRecoveryState(state)
		for range appendCount {
			testutil.RequireNoError(t, store.AppendVotes(baseSlot, makeVotes(baseSlot+1, 100)))
		}
		for range 2 {
			disk.LosePower()
			store, recovered := openStore(t, disk)
			decision, _ := store.GetDecision(baseSlot)
			testutil.RequireEqual(t, "decision", decision, makeRecord(baseSlot).Decision)
			testutil.RequireEqual(t, "recovery state", recovered.RecoveryState, state)
		}
	}
}

func TestCreationSlotIsThatOfTheFirstRecordsArrival(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireEqual(t, "creation slot without records", store.GetCreationSlot(), model.UnknownSlot)
	writeAndSyncRecords(t, store, []model.SlotRecord{{Slot: baseSlot, DecidedAt: (baseSlot + 9).GetStart()}, {Slot: baseSlot + 20}})
	disk.LosePower()
	store, _ = openStore(t, disk)
	testutil.RequireEqual(t, "creation slot", store.GetCreationSlot(), baseSlot+9)
	store, _ = openReleasedStore(t, loadGoldenDisk(t, "v3"), testCommittee)
	testutil.RequireEqual(t, "creation slot after a migration", store.GetCreationSlot(), model.Slot(0))
}

func TestSearchesForStoredAndWrittenSlotsMatchALinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	_, store := createStore(t)
	for range 300 {
		testutil.RequireNoError(t, store.BufferRecords(makeRecords(baseSlot+model.Slot(random.IntN(3000)), random.IntN(5))))
		if random.IntN(3) == 0 {
			testutil.RequireNoError(t, store.FlushRecords())
		}
		low := baseSlot - 100 + model.Slot(random.IntN(3200))
		high, expected := low+model.Slot(random.IntN(1<<random.IntN(12))), model.Slot(0)
		for record := range store.ListRecords(low, high) {
			expected = record.Slot
		}
		stored, _ := store.FindNewestStored(low, high)
		testutil.RequireEqual(t, "newest stored and written slots", []model.Slot{stored, store.FindNewestWritten(low, high)}, []model.Slot{expected, expected})
	}
}
