package storage_test

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// mountBtrfs returns the root of a new file system. It is mounted in the namespace of a child process, and so ends with the test's process.
func mountBtrfs(t *testing.T) (root string) {
	t.Helper()
	t.Parallel()
	directory := t.TempDir()
	image := filepath.Join(directory, "image")
	testutil.RequireProbeSuccess(t, "sh", "-c", `truncate --size=128M "$0" && mkfs.btrfs --quiet "$0" && unshare --mount mount -o loop "$0" "$1"`, image, directory)
	child := exec.Command("unshare", "--mount", "sh", "-c", `mount -o loop "$0" "$1" && echo && exec cat`, image, directory)
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	testutil.RequireNoError(t, errors.Join(inputErr, outputErr, child.Start()))
	t.Cleanup(func() { testutil.RequireNoError(t, errors.Join(input.Close(), child.Wait())) })
	_, err := bufio.NewReader(output).ReadByte()
	testutil.RequireNoError(t, err)
	return fmt.Sprintf("/proc/%d/root%s", child.Process.Pid, directory)
}

// fillFileSystem writes until even a synced file system has no free block.
func fillFileSystem(t *testing.T, root string) {
	t.Helper()
	file, err := os.Create(filepath.Join(root, "filler"))
	testutil.RequireNoError(t, err)
	defer file.Close()
	for _, size := range []int{1 << 20, 4096, 4096} {
		for err = nil; err == nil; {
			_, err = file.Write(make([]byte, size))
		}
		testutil.RequireEqual(t, "error is ENOSPC", errors.Is(err, syscall.ENOSPC), true)
		testutil.RequireNoError(t, file.Sync())
	}
}

// openBtrfsStore returns a store that has votes and a checkpoint.
func openBtrfsStore(t *testing.T, fs storage.FS, root string) *storage.Store {
	t.Helper()
	store, recovered, err := storage.Open(fs, root+dataDirectory, storage.Identity{ClusterID: "cluster"}, shortRetention)
	testutil.RequireNoError(t, errors.Join(err, recovered.WriteFailure, recovered.Corruption))
	t.Cleanup(func() { _ = store.Close() })
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, nil))
	writeAndSyncRecords(t, store, makeCheckpointRecords(max(baseSlot, store.GetCheckpoint().Slot+1)))
	return store
}

// unflaggedFS leaves copy-on-write enabled, as bdbd3e2 did, and as it always is on ZFS.
type unflaggedFS struct{ storage.OSFS }

func (unflaggedFS) MakeDirectory(path string) error { return os.MkdirAll(path, 0o700) }

func TestFilesOnBtrfsAreOverwrittenInPlace(t *testing.T) {
	for _, isUpgraded := range []bool{false, true} {
		t.Run(fmt.Sprint("isUpgraded=", isUpgraded), func(t *testing.T) {
			root := mountBtrfs(t)
			if isUpgraded {
				testutil.RequireNoError(t, openBtrfsStore(t, unflaggedFS{}, root).Close())
			}
			store := openBtrfsStore(t, storage.OSFS{}, root)
			fillFileSystem(t, root)
			testutil.RequireNoError(t, store.AppendVotes(baseSlot, makeOutputVotes(baseSlot, 1)))
			testutil.RequireNoError(t, store.BufferRecords(makeCheckpointRecords(baseSlot+2)))
			// A segment from before the upgrade needs free space.
			if err := store.SyncOutputs(); !storage.IsOutOfSpace(err) {
				testutil.RequireNoError(t, err)
			}
			testutil.RequireNoError(t, store.Close())
			store, _, err := storage.Open(storage.OSFS{}, root+dataDirectory, storage.Identity{ClusterID: "cluster"}, shortRetention)
			testutil.RequireNoError(t, err)
			defer store.Close()
			requireCheckpoint(t, store, baseSlot+2)
		})
	}
}

func TestVoteFilesOnBtrfsAreOverwrittenInPlaceAfterARecovery(t *testing.T) {
	root := mountBtrfs(t)
	testutil.RequireNoError(t, openBtrfsStore(t, unflaggedFS{}, root).Close())
	fs := &directorySyncFS{failure: syscall.ENOSPC}
	store, recovered, err := storage.Open(fs, root+dataDirectory, storage.Identity{ClusterID: "cluster"}, shortRetention)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	testutil.RequireEqual(t, "WriteFailure is ENOSPC", errors.Is(recovered.WriteFailure, syscall.ENOSPC), true)
	fs.failure = nil
	testutil.RequireNoError(t, store.Recover())
	fillFileSystem(t, root)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, makeOutputVotes(baseSlot, 1)))
}

// directorySyncFS fails each SyncDirectory while failure is set.
type directorySyncFS struct {
	storage.OSFS
	failure error
}

func (fs *directorySyncFS) SyncDirectory(path string) error {
	return errors.Join(fs.failure, fs.OSFS.SyncDirectory(path))
}

func TestFullCopyOnWriteDiskVotesInTheSpaceOfItsReserve(t *testing.T) {
	root := mountBtrfs(t)
	store := openBtrfsStore(t, unflaggedFS{}, root)
	testutil.RequireNoError(t, errors.Join(store.AppendVotes(baseSlot, makeOutputVotes(baseSlot, 1)), store.AllocateReserve()))
	fillFileSystem(t, root)
	testutil.RequireEqual(t, "error is ENOSPC", errors.Is(store.AppendVotes(baseSlot, makeOutputVotes(baseSlot+1, 1)), syscall.ENOSPC), true)
	testutil.WaitUntil(t, time.Minute, "the store recovers", func() bool { return store.Recover() == nil })
	testutil.RequireNoError(t, errors.Join(store.AllocateReserve(), store.AppendVotes(baseSlot, makeOutputVotes(baseSlot+2, 1))))
	testutil.RequireEqual(t, "LacksReserve", store.LacksReserve(), true)

	testutil.RequireNoError(t, os.Remove(filepath.Join(root, "filler")))
	testutil.WaitUntil(t, time.Minute, "the store has a new reserve", func() bool {
		// The sync commits the transaction that frees the space.
		return exec.Command("sync", "--file-system", root).Run() == nil && store.AllocateReserve() == nil && !store.LacksReserve()
	})
	testutil.RequireNoError(t, store.Close())
	_, err := os.Stat(root + dataDirectory + "/reserve")
	testutil.RequireNoError(t, err)
	store, recovered, err := storage.Open(unflaggedFS{}, root+dataDirectory, storage.Identity{ClusterID: "cluster"}, shortRetention)
	testutil.RequireNoError(t, errors.Join(err, recovered.Corruption))
	testutil.RequireNoError(t, store.Close())
	testutil.RequireEqual(t, "vote count", len(recovered.Votes), 3)
}
