package storage_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRecoverResumesAfterEachKindOfFailure(t *testing.T) {
	faults := map[string]func(*memfs.FS, bool){"full": (*memfs.FS).SetFull, "failed sync": (*memfs.FS).SetSyncFailure}
	for crashIndex := range 24 {
		faults[fmt.Sprintf("errors from operation %d", crashIndex)] = func(disk *memfs.FS, isFailing bool) {
			if disk.SetHook(nil); isFailing {
				failWritesFrom(disk, crashIndex)
			}
		}
	}
	for name, setFault := range faults {
		t.Run(name, func(t *testing.T) {
			disk, store := createStore(t)
			votes, records := makeOutputVotes(baseSlot+100, 4), makeRecords(baseSlot, 60)
			setFault(disk, true)
			var err error
			for index := range 3 {
				bufferOutput(store, int64(index), uint32(index), false)
				err = errors.Join(err, store.AppendVotes(baseSlot+model.Slot(index), votes[index:index+1]), store.BufferRecords(records[20*index:][:20]), store.SyncHistory())
			}
			if err == nil || store.Recover() == nil {
				t.Fatalf("err=%v, expected a failure that Recover cannot end", err)
			}
			setFault(disk, false)
			testutil.RequireNoError(t, store.Recover())
			// A failed sync can lose records. The engine fetches them again, and their votes were not released.
			missing := slices.DeleteFunc(slices.Clone(records), func(record model.SlotRecord) bool {
				_, found := store.GetDecision(record.Slot)
				return found
			})
			if name != "failed sync" {
				testutil.RequireEqual(t, "missing records", len(missing), 0)
			}
			testutil.RequireNoError(t, store.AppendVotes(baseSlot, votes[3:]))
			writeAndSyncRecords(t, store, missing)

			disk.LosePower()
			store, recovered := openStore(t, disk)
			testutil.RequireNoError(t, recovered.Corruption)
			testutil.RequireEqual(t, "votes", recovered.Votes, votes)
			testutil.RequireEqual(t, "horizon", recovered.Horizon, baseSlot+2)
			requireRecords(t, store, records)
			requireSpans(t, store, 0, 2, "0..1 running 0 kW", "1..2 running 1 kW")
		})
	}
}

// cleanPageFS models Linux after a failed writeback: the data stays readable, but no later sync writes it.
type cleanPageFS struct {
	*memfs.FS
	isFailing, hasLostWrites bool
}

type cleanPageFile struct {
	storage.File
	fs *cleanPageFS
}

func (fs *cleanPageFS) OpenFile(path string, create bool) (storage.File, error) {
	file, err := fs.FS.OpenFile(path, create)
	return cleanPageFile{file, fs}, err
}

func (f cleanPageFile) WriteAt(contents []byte, offset int64) (int, error) {
	f.fs.hasLostWrites = false
	return f.File.WriteAt(contents, offset)
}

func (f cleanPageFile) Sync() error {
	if f.fs.isFailing {
		f.fs.hasLostWrites = true
		return syscall.EIO
	}
	if f.fs.hasLostWrites {
		return nil
	}
	return f.File.Sync()
}

func TestRecoverDoesNotTrustASecondSync(t *testing.T) {
	fs := &cleanPageFS{FS: memfs.New()}
	store, _ := openDirectory(t, fs, dataDirectory, shortRetention)
	fs.isFailing = true
	testutil.RequireEqual(t, "sync failed", errors.Is(errors.Join(store.WriteRecords(makeRecords(baseSlot, 3)), store.SyncHistory()), syscall.EIO), true)
	fs.isFailing = false
	testutil.RequireNoError(t, store.Recover())
	fs.LosePower()
	store, _ = openStore(t, fs.FS)
	requireRecords(t, store, makeRecords(baseSlot, 3))
}

func TestClosedStoreDoesNotRecover(t *testing.T) {
	_, store := createStore(t)
	testutil.RequireNoError(t, store.Close())
	testutil.RequireEqual(t, "error is ErrClosed", errors.Is(store.Recover(), os.ErrClosed), true)
}

func TestOpenSyncsTheRecordsOfAKilledProcess(t *testing.T) {
	const slotCount = 2*shortSegmentSlots + 10
	disk, store := createStore(t)
	// The oldest segment is written last, as by a fetch.
	writeAndSyncRecords(t, store, makeRecords(baseSlot+5, shortSegmentSlots))
	testutil.RequireNoError(t, store.WriteRecords(makeRecords(baseSlot, slotCount)))
	disk.KillProcess()
	store, _ = openStore(t, disk)
	testutil.RequireEqual(t, "has an unsynced decision", store.HasUnsyncedDecision(baseSlot), false)
	disk.LosePower()
	store, _ = openStore(t, disk)
	requireDecisions(t, store, slotCount)
}
