package memfs_test

import (
	"bytes"
	"errors"
	"io"
	"math/bits"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const filePath = "/data/file"

var (
	oldContents = bytes.Repeat([]byte{'o'}, 16*memfs.SectorSizeBytes)
	newContents = bytes.Repeat([]byte{'n'}, len(oldContents))
)

func writeContents(t *testing.T, fs storage.FS, path string, contents []byte, offset int64) storage.File {
	t.Helper()
	file, err := fs.OpenFile(path, true)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, file.Close()) })
	_, err = file.WriteAt(contents, offset)
	testutil.RequireNoError(t, err)
	return file
}

func readContents(t *testing.T, fs storage.FS, path string) []byte {
	t.Helper()
	file, err := fs.OpenFile(path, false)
	testutil.RequireNoError(t, err)
	contents, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
	return contents
}

func requireContents(t *testing.T, fs storage.FS, expected []byte) {
	t.Helper()
	if actual := readContents(t, fs, filePath); !bytes.Equal(actual, expected) {
		t.Fatalf("contents=%q, expected %q", actual, expected)
	}
}

// createDisk returns a file with oldContents synced and newContents unsynced.
func createDisk(t *testing.T) (*memfs.FS, storage.File) {
	t.Helper()
	disk := memfs.New()
	testutil.RequireNoError(t, writeContents(t, disk, filePath, oldContents, 0).Sync())
	testutil.RequireNoError(t, disk.SyncDirectory("/data"))
	return disk, writeContents(t, disk, filePath, newContents, 0)
}

func TestRandomWritesMatchOperatingSystem(t *testing.T) {
	disk, realPath, random := memfs.New(), t.TempDir()+"/file", rand.New(rand.NewPCG(1, 1))
	for range 200 {
		contents, offset := bytes.Repeat([]byte{byte(random.IntN(3))}, 1+random.IntN(1500)), random.Int64N(20_000)
		writeContents(t, storage.OSFS{}, realPath, contents, offset)
		if file := writeContents(t, disk, filePath, contents, offset); random.IntN(4) == 0 {
			testutil.RequireNoError(t, file.Sync())
		}
		requireContents(t, disk, readContents(t, storage.OSFS{}, realPath))
	}
}

func TestUnsyncedChangesSurviveKillButNotPowerLoss(t *testing.T) {
	disk, file := createDisk(t)
	testutil.RequireNoError(t, writeContents(t, disk, "/data/unlisted", oldContents, 0).Sync())
	disk.KillProcess()
	if err := file.Sync(); !errors.Is(err, os.ErrClosed) {
		t.Fatalf("err=%v, expected a closed handle", err)
	}
	requireContents(t, disk, newContents)
	testutil.RequireNoError(t, disk.RemoveFile(filePath))
	disk.LosePower()
	requireContents(t, disk, oldContents)
	if _, err := disk.OpenFile("/data/unlisted", false); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("err=%v, expected the unsynced entry to be lost", err)
	}
}

func TestTearWritesMixesWholeSectorsDeterministically(t *testing.T) {
	first, _ := createDisk(t)
	second, _ := createDisk(t)
	first.TearWrites(rand.New(rand.NewPCG(1, 2)), memfs.SectorSizeBytes)
	second.TearWrites(rand.New(rand.NewPCG(1, 2)), memfs.SectorSizeBytes)
	contents := readContents(t, first, filePath)
	requireContents(t, second, contents)
	if count := bytes.Count(contents, []byte{'n'}); count == 0 || count == len(contents) || count%memfs.SectorSizeBytes != 0 {
		t.Fatalf("new bytes=%d of %d, expected some whole sectors", count, len(contents))
	}
}

func TestFlipBitChangesOneBitAndNoClone(t *testing.T) {
	disk, _ := createDisk(t)
	clone := disk.Clone()
	_, offset, _ := disk.FlipBit(rand.New(rand.NewPCG(1, 1)))
	disk.LosePower()
	expected := bytes.Clone(oldContents)
	expected[offset] = readContents(t, disk, filePath)[offset]
	if count := bits.OnesCount8(expected[offset] ^ 'o'); count != 1 {
		t.Fatalf("flipped bits=%d, expected 1", count)
	}
	requireContents(t, disk, expected)
	requireContents(t, clone, oldContents)
}

func TestFullDiskAndFailedSync(t *testing.T) {
	disk, file := createDisk(t)
	disk.SetFull(true)
	if count, err := file.WriteAt(newContents, 100); count != len(newContents)-100 || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("count=%d err=%v, expected a short write and ENOSPC", count, err)
	}
	disk.SetSyncFailure(true)
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("err=%v, expected EIO", err)
	}
	requireContents(t, disk, oldContents)
}
