package memfs_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestWriteToSharedSectorsChangesOneDisk(t *testing.T) {
	var pool memfs.SectorPool
	var files [2]storage.File
	for index := range files {
		disk := memfs.New()
		files[index] = writeContents(t, disk, filePath, oldContents, 0)
		testutil.RequireNoError(t, files[index].Sync())
		disk.ShareSectors(&pool, func(string) bool { return true })
	}
	_, err := files[0].WriteAt(newContents, 0)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, files[0].Sync())
	for index, expected := range [][]byte{newContents, oldContents} {
		actual := make([]byte, len(expected))
		_, err := files[index].ReadAt(actual, 0)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "contents", actual, expected)
	}
}
