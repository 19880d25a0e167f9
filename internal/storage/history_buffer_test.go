package storage_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// startBlockedCall runs call until its first operation of the given kind, which then
// blocks until resumeCall. Later operations do not block. resumeCall returns the result of call.
func startBlockedCall(disk *memfs.FS, blockedOperation memfs.Operation, call func() error) (resumeCall func() error) {
	blocked, resume, result := make(chan struct{}), make(chan struct{}), make(chan error)
	disk.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == blockedOperation {
			disk.SetHook(nil)
			close(blocked)
			<-resume
		}
		return nil
	})
	go func() { result <- call() }()
	<-blocked
	return func() error {
		close(resume)
		return <-result
	}
}

func TestNewSlotIsReadAndBufferedWithoutFileOperations(t *testing.T) {
	disk, store := createStore(t)
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 20))
	disk.KillProcess()
	store, _ = openStore(t, disk)
	store.GetOldestSlot()
	counts := countOperations(disk, func() {
		_, found := store.GetRecord(baseSlot + 20)
		testutil.RequireEqual(t, "found", found, false)
		testutil.RequireNoError(t, store.BufferRecords(makeRecords(baseSlot+20, 1)))
		requireRecords(t, store, makeRecords(baseSlot+20, 1))
		oldest, _ := store.GetOldestSlot()
		testutil.RequireEqual(t, "oldest slot", oldest, baseSlot)
	})
	testutil.RequireEqual(t, "operations", counts, map[memfs.Operation]int{})
}

func TestBlockedFlushDelaysNoReadAndLosesNoUpdate(t *testing.T) {
	for _, operation := range []memfs.Operation{memfs.OperationOpen, memfs.OperationRead, memfs.OperationGetSize, memfs.OperationWrite} {
		t.Run(string(operation), func(t *testing.T) {
			const first = baseSlot + shortSegmentSlots - 10
			disk, store := createStore(t)
			records := makeRecords(first, 30)
			writeAndSyncRecords(t, store, records[:10])
			testutil.RequireNoError(t, store.BufferRecords(records[10:20]))
			resumeFlush := startBlockedCall(disk, operation, store.FlushRecords)

			// A lock held by the flush would deadlock here.
			records[15].KnownDepth++
			testutil.RequireNoError(t, store.BufferRecords(records[15:]))
			requireRecords(t, store, records)
			missing, _ := store.FindNewestMissing(baseSlot, first+29)
			oldest, _ := store.GetOldestSlot()
			testutil.RequireEqual(t, "missing and oldest slot", []model.Slot{missing, oldest}, []model.Slot{first - 1, first})

			testutil.RequireNoError(t, resumeFlush())
			testutil.RequireNoError(t, store.SyncHistory())
			disk.LosePower()
			store, _ = openStore(t, disk)
			requireRecords(t, store, records)
		})
	}
}

func TestBlockedReadDelaysNoOtherCall(t *testing.T) {
	for _, operation := range []memfs.Operation{memfs.OperationOpen, memfs.OperationRead} {
		disk, store := createStore(t)
		// The later segments evict the first, so that reading it needs an open.
		writeAndSyncRecords(t, store, makeRecords(baseSlot, 5*shortSegmentSlots))
		resumeRead := startBlockedCall(disk, operation, func() error {
			store.GetRecord(baseSlot)
			return nil
		})
		// These writes delete the segment of the blocked read.
		records := makeRecords(baseSlot+5*shortSegmentSlots, 2*shortRetention)
		writeAndSyncRecords(t, store, records)
		requireRecords(t, store, records[shortRetention:])
		testutil.RequireNoError(t, resumeRead())
		_, corruption := store.TakeCorruption()
		testutil.RequireNoError(t, corruption)
	}
}

// readHookFS calls afterRead, once, when the next read has filled its buffer.
type readHookFS struct {
	*memfs.FS
	afterRead func()
}

type readHookFile struct {
	storage.File
	fs *readHookFS
}

func (fs *readHookFS) OpenFile(path string, create bool) (storage.File, error) {
	file, err := fs.FS.OpenFile(path, create)
	return readHookFile{file, fs}, err
}

func (f readHookFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if hook := f.fs.afterRead; hook != nil {
		f.fs.afterRead = nil
		defer hook()
	}
	return f.File.ReadAt(buffer, offset)
}

func TestSlotFlushedDuringReadIsNotMissing(t *testing.T) {
	fs := &readHookFS{FS: memfs.New()}
	store, _ := openDirectory(t, fs, dataDirectory, shortRetention)
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 1))
	testutil.RequireNoError(t, store.BufferRecords(makeRecords(baseSlot+1, 1)))
	fs.afterRead = func() { testutil.RequireNoError(t, store.FlushRecords()) }
	_, missing := store.FindNewestMissing(baseSlot, baseSlot+1)
	testutil.RequireEqual(t, "missing, and hook pending", []bool{missing, fs.afterRead != nil}, []bool{false, false})
}

func TestVoteIsKeptWhileItsDecisionIsOnlyBuffered(t *testing.T) {
	disk, store := createStore(t)
	writeAndSyncRecords(t, store, []model.SlotRecord{{Slot: baseSlot}})
	votes := makeVotes(baseSlot+1, 1)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, votes))
	disk.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationWrite {
			return syscall.EIO
		}
		return nil
	})
	testutil.RequireNoError(t, store.BufferRecords(makeRecords(baseSlot+1, 1)))
	if err := store.SyncHistory(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("err=%v, expected EIO", err)
	}
	disk.SetHook(nil)
	forceCompaction(t, store)
	disk.LosePower()
	_, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "votes", recovered.Votes, votes)
}

func TestFullBufferRejectsNewSlotsAndDropsNone(t *testing.T) {
	disk := memfs.New()
	store, _ := openDirectory(t, disk, dataDirectory, model.DefaultRetentionSlots)
	disk.SetFull(true)
	records := makeRecords(baseSlot, storage.MaxBufferedRecords)
	if err := store.WriteRecords(records); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, storage.ErrBufferFull) {
		t.Fatalf("err=%v, expected only ENOSPC", err)
	}
	records[0].KnownDepth++
	rejected := makeRecord(baseSlot + storage.MaxBufferedRecords)
	if err := store.BufferRecords([]model.SlotRecord{rejected, records[0]}); !errors.Is(err, storage.ErrBufferFull) {
		t.Fatalf("err=%v, expected ErrBufferFull", err)
	}
	_, found := store.GetDecision(rejected.Slot)
	testutil.RequireEqual(t, "rejected slot is found", found, false)
	requireRecords(t, store, records)

	disk.SetFull(false)
	testutil.RequireNoError(t, store.SyncHistory())
	disk.LosePower()
	store, _ = openDirectory(t, disk, dataDirectory, model.DefaultRetentionSlots)
	requireRecords(t, store, records)
}

func TestConcurrentReadsFindEveryBufferedSlot(t *testing.T) {
	const slotCount = 20_000
	store, _ := openDirectory(t, storage.OSFS{}, t.TempDir(), model.DefaultRetentionSlots)
	var bufferedCount atomic.Int64
	var group sync.WaitGroup
	for _, step := range []func(newest model.Slot){
		func(model.Slot) {
			if err := store.FlushRecords(); err != nil {
				t.Error(err)
			}
		},
		func(newest model.Slot) {
			if slot, missing := store.FindNewestMissing(max(baseSlot, newest-100), newest); missing {
				t.Errorf("slot=%d is missing at newest=%d", slot, newest)
			}
		},
		func(newest model.Slot) {
			if record, found := store.GetRecord(newest); newest >= baseSlot && (!found || record.KnownDepth == 0) {
				t.Errorf("slot=%d: found=%t record=%+v, expected the whole record", newest, found, record)
			}
		},
	} {
		group.Go(func() {
			for bufferedCount.Load() < slotCount {
				step(baseSlot + model.Slot(bufferedCount.Load()) - 1)
			}
		})
	}
	for index := range model.Slot(slotCount) {
		if err := store.WriteRecords(makeRecords(baseSlot+index, 1)); err != nil {
			t.Error(err)
		}
		bufferedCount.Add(1)
	}
	group.Wait()
	_, corruption := store.TakeCorruption()
	testutil.RequireNoError(t, corruption)
}
