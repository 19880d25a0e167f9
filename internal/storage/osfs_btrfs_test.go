package storage_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestFilesOnBtrfsAreOverwrittenInPlace(t *testing.T) {
	const noCopyOnWriteFlag = 0x00800000
	directory := t.TempDir()
	var fileSystem unix.Statfs_t
	testutil.RequireNoError(t, unix.Statfs(directory, &fileSystem))
	if uint32(fileSystem.Type) != unix.BTRFS_SUPER_MAGIC {
		t.Skip("TMPDIR is not on Btrfs")
	}
	testutil.RequireNoError(t, storage.OSFS{}.MakeDirectory(directory))
	file, err := os.Create(filepath.Join(directory, "votes-0"))
	testutil.RequireNoError(t, err)
	flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Close())
	testutil.RequireEqual(t, "has FS_NOCOW_FL", flags&noCopyOnWriteFlag != 0, true)
}
