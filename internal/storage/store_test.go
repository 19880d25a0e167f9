package storage_test

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func requireOpenError(t *testing.T, fs storage.FS, directory string, identity storage.Identity, expected error) {
	t.Helper()
	_, _, err := storage.Open(fs, directory, identity, shortRetention)
	if !errors.Is(err, expected) || !strings.Contains(err.Error(), directory) {
		t.Fatalf("err=%v, expected %q with the path %s", err, expected, directory)
	}
}

func TestOpenRefusesLockedOrForeignDirectory(t *testing.T) {
	for _, fs := range []storage.FS{storage.OSFS{}, memfs.New()} {
		directory := filepath.Join(t.TempDir(), "parent", "data")
		store, _ := openDirectory(t, fs, directory, shortRetention)
		writeAndSyncRecords(t, store, makeRecords(baseSlot, 40))
		requireOpenError(t, fs, directory, testIdentity, storage.ErrLocked)
		testutil.RequireNoError(t, store.Close())
		requireOpenError(t, fs, directory, storage.Identity{ClusterID: testIdentity.ClusterID, ControllerID: 8}, storage.ErrWrongOwner)
		requireOpenError(t, fs, directory, storage.Identity{ClusterID: "south-grid", ControllerID: 7}, storage.ErrWrongOwner)
		store, _ = openDirectory(t, fs, directory, model.DefaultRetentionSlots)
		requireRecords(t, store, makeRecords(baseSlot, 40))
	}
}

func TestOpenRefusesRegularFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	requireOpenError(t, storage.OSFS{}, path, testIdentity, syscall.ENOTDIR)
}

func TestOpenRefusesNewerFormat(t *testing.T) {
	disk, _ := createStore(t)
	disk.LosePower()
	editFile(t, disk, "identity", 0, 512, func(block []byte) {
		block[8] = storage.FormatVersion + 1
		binary.LittleEndian.PutUint32(block[508:], crc32.Checksum(block[:508], crc32.MakeTable(crc32.Castagnoli)))
	})
	requireOpenError(t, disk, dataDirectory, testIdentity, storage.ErrUnsupportedFormat)
}

func TestOpenRepairsIdentityFromEitherCopy(t *testing.T) {
	disk, store := createStore(t)
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 1))
	for _, offset := range []int64{8, 512 + 20} {
		disk.LosePower()
		flipBit(t, disk, "identity", offset)
		if _, recovered := openStore(t, disk); recovered.Corruption == nil {
			t.Fatalf("offset=%d: no corruption reported", offset)
		}
	}
	disk.LosePower()
	flipBit(t, disk, "identity", 20)
	flipBit(t, disk, "identity", 512+20)
	requireOpenError(t, disk, dataDirectory, testIdentity, storage.ErrUnknownOwner)
	testutil.RequireNoError(t, disk.RemoveFile(filepath.Join(dataDirectory, "identity")))
	requireOpenError(t, disk, dataDirectory, testIdentity, storage.ErrUnknownOwner)
}

func TestOpenSucceedsReadOnlyOnFailingDisk(t *testing.T) {
	setCopyOnWriteFull := func(disk *memfs.FS, isFull bool) {
		disk.SetHook(func(operation memfs.Operation, _ string) error {
			if isFull && operation == memfs.OperationWrite {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	for expected, setFault := range map[error]func(*memfs.FS, bool){syscall.ENOSPC: setCopyOnWriteFull, syscall.EIO: (*memfs.FS).SetSyncFailure} {
		disk, store := createStore(t)
		votes := makeVotes(baseSlot, 3)
		testutil.RequireNoError(t, store.AppendVotes(baseSlot, votes))
		disk.LosePower()
		setFault(disk, true)
		store, recovered := openStore(t, disk)
		testutil.RequireEqual(t, "votes", recovered.Votes, votes)
		if err := store.AppendVotes(baseSlot, nil); !errors.Is(err, expected) || !errors.Is(recovered.WriteFailure, expected) {
			t.Fatalf("err=%v WriteFailure=%v, expected %v", err, recovered.WriteFailure, expected)
		}
		disk.LosePower()
		setFault(disk, false)
		_, recovered = openStore(t, disk)
		testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{Horizon: baseSlot, Votes: votes})
	}
}

func TestStalledSyncsDoNotBlockHistory(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, nil))
	testutil.RequireNoError(t, store.WriteRecords(makeRecords(baseSlot, 1)))
	stalled, resume := make(chan struct{}), make(chan struct{})
	disk.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			stalled <- struct{}{}
			<-resume
		}
		return nil
	})
	results := make(chan error)
	go func() { results <- store.AppendVotes(baseSlot, makeVotes(baseSlot, 1)) }()
	<-stalled
	go func() { results <- store.SyncHistory() }()
	<-stalled
	disk.SetHook(nil)

	// A lock held by either sync would deadlock here.
	records := makeRecords(baseSlot, 8*shortSegmentSlots)
	testutil.RequireNoError(t, store.WriteRecords(records))
	requireRecords(t, store, records)
	close(resume)
	testutil.RequireNoError(t, errors.Join(<-results, <-results))
}

func TestConcurrentUseLosesNoSlot(t *testing.T) {
	const slotCount = 5000
	disk, store := createStore(t)
	var group sync.WaitGroup
	for _, step := range []func(model.Slot) error{
		func(slot model.Slot) error { return store.AppendVotes(slot, makeVotes(slot, 1)) },
		func(slot model.Slot) error { return store.WriteRecords(makeRecords(slot, 1)) },
		func(model.Slot) error { return store.SyncHistory() },
	} {
		group.Go(func() {
			for slot := baseSlot; slot < baseSlot+slotCount; slot++ {
				if err := step(slot); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
	disk.LosePower()
	store, recovered := openStore(t, disk)
	voted := indexVotes(recovered.Votes)
	for slot := baseSlot + slotCount - shortRetention; slot < baseSlot+slotCount; slot++ {
		if _, decided := store.GetDecision(slot); !decided && voted[slot].Slot != slot {
			t.Fatalf("slot=%d has neither a decision nor a vote", slot)
		}
	}
}
