package storage_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// createOverflowingStore returns a store that has voted for and synced slotCount different decisions on a full disk.
func createOverflowingStore(t *testing.T, slotCount model.Slot) (*memfs.FS, *storage.Store) {
	t.Helper()
	const syncPeriodSlots = 120
	disk, store := createStore(t)
	testutil.RequireNoError(t, errors.Join(store.AppendVotes(baseSlot, makeOutputVotes(baseSlot, 1)), store.AllocateOverflow()))
	disk.SetFull(true)
	for slot := baseSlot; slot < baseSlot+slotCount; slot++ {
		testutil.RequireNoError(t, errors.Join(store.AppendVotes(slot, makeOutputVotes(slot, 1)), store.BufferRecords(makeRecords(slot, 1))))
		if slot%syncPeriodSlots == 0 || slot == baseSlot+slotCount-1 {
			testutil.RequireEqual(t, "is out of space", storage.IsOutOfSpace(store.SyncHistory()), true)
		}
	}
	return disk, store
}

func requireDecisions(t *testing.T, store *storage.Store, slotCount model.Slot) {
	t.Helper()
	for slot := baseSlot; slot < baseSlot+slotCount; slot++ {
		if decision, found := store.GetDecision(slot); !found || decision != makeRecord(slot).Decision {
			t.Fatalf("slot=%d: found=%t decision=%+v, expected %+v", slot, found, decision, makeRecord(slot).Decision)
		}
	}
}

func TestFullDiskVotesAfterManyDifferentDecisions(t *testing.T) {
	const slotCount = 5000
	disk, store := createOverflowingStore(t, slotCount)
	testutil.RequireEqual(t, "has an unsynced decision", store.HasUnsyncedDecision(baseSlot+slotCount-1), false)
	disk.LosePower()
	store, recovered := openStore(t, disk)
	testutil.RequireNoError(t, errors.Join(recovered.WriteFailure, recovered.Corruption))
	requireDecisions(t, store, slotCount)
}

func TestOverflowMovesToTheHistoryDespiteACrashAtAnyOperation(t *testing.T) {
	const slotCount = 1000
	full, _ := createOverflowingStore(t, slotCount)
	full.LosePower()
	for crashIndex, isComplete := 0, false; !isComplete; crashIndex++ {
		disk := full.Clone()
		disk.SetFull(false)
		store, _ := openStore(t, disk)
		failWritesFrom(disk, crashIndex)
		isComplete = store.SyncHistory() == nil
		disk.SetHook(nil)
		disk.KillProcess()
		store, _ = openStore(t, disk)
		testutil.RequireNoError(t, store.SyncHistory())
		testutil.RequireEqual(t, "used bytes", len(strings.Trim(readAllFiles(t, disk)["overflow"], "\x00")), 0)
		disk.LosePower()
		store, _ = openStore(t, disk)
		requireDecisions(t, store, slotCount)
	}
}

func TestRewindDropsTheLaterDecisionsOfTheOverflow(t *testing.T) {
	const keptCount = 10
	disk, _ := createOverflowingStore(t, 2*keptCount)
	disk.LosePower()
	disk.SetFull(false)
	identity := testIdentity
	identity.RewindSlot = baseSlot + keptCount
	_, err := storage.Rewind(disk, dataDirectory, identity, []model.Slot{identity.RewindSlot}, identity.RewindSlot, true)
	testutil.RequireNoError(t, err)
	store, _, err := storage.Open(disk, dataDirectory, identity, shortRetention)
	testutil.RequireNoError(t, err)
	requireDecisions(t, store, keptCount)
	_, found := store.GetDecision(identity.RewindSlot + 1)
	testutil.RequireEqual(t, "has a rewound slot", found, false)
}

func TestReaderHasTheDecisionsOfTheOverflowAndTheVoteLog(t *testing.T) {
	const overflowCount, rewoundCount = 20, 5
	const last = baseSlot + overflowCount
	disk, store := createOverflowingStore(t, overflowCount)
	testutil.RequireNoError(t, errors.Join(store.AppendVotes(last, makeOutputVotes(last, 1)), store.BufferRecords(makeRecords(last, 1)), store.AppendVotes(last+1, makeOutputVotes(last+1, 1))))
	disk.LosePower()
	requireRecordCount := func(path string, first model.Slot) {
		reader, err := storage.OpenReader(disk, path)
		testutil.RequireNoError(t, err)
		_, newest, _ := reader.GetSlotRange()
		testutil.RequireEqual(t, "newest slot", newest, last)
		records := slices.Collect(reader.ListRecords(first, last))
		testutil.RequireEqual(t, "record count", len(records), int(last-first+1))
		for _, record := range records {
			testutil.RequireEqual(t, "decision", record.Decision, makeRecord(record.Slot).Decision)
		}
		testutil.RequireNoError(t, reader.Close())
	}
	requireRecordCount(dataDirectory, baseSlot)

	disk.SetFull(false)
	identity := testIdentity
	identity.RewindSlot = last - rewoundCount
	report, err := storage.Rewind(disk, dataDirectory, identity, []model.Slot{identity.RewindSlot}, identity.RewindSlot, true)
	testutil.RequireNoError(t, err)
	requireRecordCount(report.ArchivePath, identity.RewindSlot)
}

func TestDamagedOverflowEntryCountsAsLost(t *testing.T) {
	const slotCount, entryIndex, entrySizeBytes = 5000, 7, 32
	const lostSlot = baseSlot + entryIndex
	full, _ := createOverflowingStore(t, slotCount)
	full.LosePower()
	for _, isZeroed := range []bool{false, true} {
		disk := full.Clone()
		if flipBit(t, disk, "overflow", entryIndex*entrySizeBytes); isZeroed {
			editFile(t, disk, "overflow", entryIndex*entrySizeBytes, entrySizeBytes, func(entry []byte) { clear(entry) })
		}
		reader, err := storage.OpenReader(disk, dataDirectory)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "reader: was synced, reports corruption", []bool{reader.WasSynced(lostSlot), reader.RestoreFailure != nil}, []bool{true, !isZeroed})
		testutil.RequireNoError(t, reader.Close())

		store, recovered := openStore(t, disk)
		testutil.RequireNoError(t, recovered.WriteFailure)
		testutil.RequireEqual(t, "store reports corruption", recovered.Corruption != nil, !isZeroed)
		testutil.RequireEqual(t, "newest written slot", store.FindNewestWritten(lostSlot, lostSlot), lostSlot)
		_, found := store.GetDecision(lostSlot)
		testutil.RequireEqual(t, "read: found, reports a loss", []bool{found, store.HasCorruption()}, []bool{false, true})
	}
}

func TestCorruptLastOverflowEntryIsReportedUntilTheNextSync(t *testing.T) {
	const slotCount, entrySizeBytes = 20, 32
	disk, _ := createOverflowingStore(t, slotCount)
	disk.LosePower()
	disk.SetFull(false)
	flipBit(t, disk, "overflow", (slotCount-1)*entrySizeBytes)
	for _, expected := range []bool{true, false} {
		store, recovered := openStore(t, disk)
		testutil.RequireEqual(t, "reports corruption", recovered.Corruption != nil, expected)
		testutil.RequireNoError(t, store.SyncHistory())
		requireDecisions(t, store, slotCount-1)
		disk.LosePower()
	}
}
