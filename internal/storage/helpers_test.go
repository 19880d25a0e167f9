package storage_test

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	dataDirectory = "/data"
	// baseSlot starts a segment of every size.
	baseSlot = model.Slot(440_000 * 16384)
	// shortRetention gives segments of shortSegmentSlots.
	shortRetention    = 1024
	shortSegmentSlots = 256
	cellSizeBytes     = 64
	entrySizeBytes    = 64
)

var testIdentity = storage.Identity{ClusterID: "north-grid", ControllerID: 7}

func openDirectory(t testing.TB, fs storage.FS, directory string, retentionSlots int64) (*storage.Store, storage.Recovered) {
	t.Helper()
	store, recovered, err := storage.Open(fs, directory, testIdentity, retentionSlots)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	return store, recovered
}

func openStore(t testing.TB, disk *memfs.FS) (*storage.Store, storage.Recovered) {
	t.Helper()
	return openDirectory(t, disk, dataDirectory, shortRetention)
}

func createStore(t testing.TB) (*memfs.FS, *storage.Store) {
	t.Helper()
	disk := memfs.New()
	store, _ := openStore(t, disk)
	return disk, store
}

func makeVotes(first model.Slot, count int) []model.Vote {
	votes := make([]model.Vote, count)
	for index := range votes {
		slot := first + model.Slot(index)
		votes[index] = model.Vote{Slot: slot, Promised: 1<<63 + 9, Accepted: 1<<40 + 8,
			Value: model.Value{Proposal: makeRecord(slot).Proposal, Roster: model.RosterID(slot) * 0x9e3779b97f4a7c15}}
	}
	return votes
}

// makeOutputVotes gives the votes output states of every length from 0 to the maximum.
func makeOutputVotes(first model.Slot, count int) []model.Vote {
	votes := makeVotes(first, count)
	for index := range votes {
		encoded := make([]byte, votes[index].Slot%(model.MaxOutputStateBytes+1))
		for offset := range encoded {
			encoded[offset] = byte(offset + index)
		}
		votes[index].Value.Output = model.OutputState{Present: true, Kilowatts: uint32(votes[index].Slot), Encoded: string(encoded)}
	}
	return votes
}

// makeRecord refuses every tenth slot, and changes the excluded list every 16 slots.
func makeRecord(slot model.Slot) model.SlotRecord {
	record := model.SlotRecord{Slot: slot, KnownDepth: 2, AppliedAt: slot.GetStart() + 170*time.Millisecond,
		Decision: model.Decision{Round: 3, HasOutput: slot%7 != 0}, DecidedAt: slot.GetStart() + 91*time.Millisecond + 1,
		Counts: model.Counts{Datagrams: 4700, Bytes: 320_000, Calls: 3300, Rounds: 4, Hops: 9, Complete: true}}
	if slot%10 != 0 {
		record.Proposal = model.Proposal{Kilowatts: uint32(slot), Proposer: model.NodeID(slot % 1000), Present: true}
	}
	if record.HasOutput {
		record.OutputKilowatts = uint32(slot) + 500
	}
	if slot%32 == 31 {
		record.Counts.Complete, record.Uncounted = false, []model.NodeID{2, 700}
	}
	for index := range slot / 16 % 61 {
		record.Excluded = append(record.Excluded, model.NodeID(index*16+slot/16%16))
	}
	return record
}

func makeRecords(first model.Slot, count int) []model.SlotRecord {
	records := make([]model.SlotRecord, count)
	for index := range records {
		records[index] = makeRecord(first + model.Slot(index))
	}
	return records
}

func writeAndSyncRecords(t testing.TB, store *storage.Store, records []model.SlotRecord) {
	t.Helper()
	testutil.RequireNoError(t, store.WriteRecords(records))
	testutil.RequireNoError(t, store.SyncHistory())
}

func requireRecords(t testing.TB, store *storage.Store, records []model.SlotRecord) {
	t.Helper()
	for _, expected := range records {
		actual, _ := store.GetRecord(expected.Slot)
		testutil.RequireEqual(t, "record", actual, expected)
	}
}

// editFile durably applies edit to the bytes at [offset, offset+size) of a data file.
func editFile(t testing.TB, disk *memfs.FS, name string, offset int64, size int, edit func([]byte)) {
	t.Helper()
	file, err := disk.OpenFile(filepath.Join(dataDirectory, name), false)
	testutil.RequireNoError(t, err)
	contents, err := io.ReadAll(io.NewSectionReader(file, offset, int64(size)))
	testutil.RequireNoError(t, err)
	edit(contents)
	_, err = file.WriteAt(contents, offset)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Sync())
}

func flipBit(t testing.TB, disk *memfs.FS, name string, offset int64) {
	t.Helper()
	editFile(t, disk, name, offset, 1, func(contents []byte) { contents[0] ^= 1 << (offset % 8) })
}

func countOperations(disk *memfs.FS, action func()) map[memfs.Operation]int {
	counts := map[memfs.Operation]int{}
	disk.SetHook(func(operation memfs.Operation, _ string) error {
		counts[operation]++
		return nil
	})
	defer disk.SetHook(nil)
	action()
	return counts
}

// failWritesFrom fails every modifying operation after the first crashIndex.
func failWritesFrom(disk *memfs.FS, crashIndex int) {
	operationCount := 0
	disk.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead || operation == memfs.OperationGetSize || operation == memfs.OperationOpen {
			return nil
		}
		if operationCount++; operationCount > crashIndex {
			return errCrash
		}
		return nil
	})
}
