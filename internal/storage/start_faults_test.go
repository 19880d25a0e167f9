package storage_test

import (
	"maps"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// segmentFS records which blocks of the segments have been read. A segment that it opens while isReadOnly never takes a write.
type segmentFS struct {
	storage.FS
	isReadOnly   bool
	cachedBlocks map[segmentBlock]bool
}

type segmentBlock struct {
	path  string
	index int64
}

type segmentFile struct {
	storage.File
	// fs is a copy from the time of OpenFile.
	fs   segmentFS
	path string
}

func (fs *segmentFS) OpenFile(path string, create bool) (storage.File, error) {
	file, err := fs.FS.OpenFile(path, create)
	if err != nil || !strings.Contains(path, "history-") {
		return file, err
	}
	return segmentFile{file, *fs, path}, nil
}

func (f segmentFile) ReadAt(buffer []byte, offset int64) (int, error) {
	const blockSizeBytes = 4096
	for index := offset / blockSizeBytes; index*blockSizeBytes < offset+int64(len(buffer)); index++ {
		f.fs.cachedBlocks[segmentBlock{f.path, index}] = true
	}
	return f.File.ReadAt(buffer, offset)
}

func (f segmentFile) WriteAt(buffer []byte, offset int64) (int, error) {
	if f.fs.isReadOnly {
		return 0, syscall.EROFS
	}
	return f.File.WriteAt(buffer, offset)
}

func TestRecentRecordsNeedNoDiskReadAfterOpen(t *testing.T) {
	disk, store := createStore(t)
	records := makeRecords(baseSlot-knowledge.WindowSlots, 2*knowledge.WindowSlots)
	writeAndSyncRecords(t, store, records)
	disk.LosePower()
	fs := &segmentFS{FS: disk, cachedBlocks: map[segmentBlock]bool{}}
	store, _ = openDirectory(t, fs, dataDirectory, shortRetention)
	expected := maps.Clone(fs.cachedBlocks)
	requireRecords(t, store, records)
	testutil.RequireEqual(t, "blocks read", fs.cachedBlocks, expected)
}

func TestHistoryIsWrittenOnceAReadOnlyMountIsWritable(t *testing.T) {
	disk, store := createStore(t)
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 1))
	disk.KillProcess()
	fs := &segmentFS{FS: disk, isReadOnly: true, cachedBlocks: map[segmentBlock]bool{}}
	store, _ = openDirectory(t, fs, dataDirectory, shortRetention)
	testutil.RequireEqual(t, "write has failed", store.WriteRecords(makeRecords(baseSlot+1, 1)) != nil, true)
	fs.isReadOnly = false
	testutil.RequireNoError(t, store.Recover())
	disk.LosePower()
	store, _ = openStore(t, disk)
	requireDecisions(t, store, 2)
}
