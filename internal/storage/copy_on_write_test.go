package storage_test

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The hook models ZFS, or Btrfs after a snapshot, where an overwrite needs free space too. No deletion ends it, as if a snapshot or another writer had that space.
func TestFullCopyOnWriteDiskConfirmsNoVote(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, nil))
	disk.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	testutil.RequireEqual(t, "error is ENOSPC", errors.Is(store.AppendVotes(baseSlot, makeOutputVotes(baseSlot, 1)), syscall.ENOSPC), true)
}

// The hook models Btrfs, which keeps a file of up to 2,048 bytes in its metadata.
func TestFullCopyOnWriteDiskCommitsASmallConfiguration(t *testing.T) {
	disk, store := createStore(t)
	record := model.ConfigurationRecord{Epoch: 2, Encoded: make([]byte, 500)}
	testutil.RequireNoError(t, store.SaveConfiguration(record))
	files := readAllFiles(t, disk)
	record.Encoded[0] = 1
	disk.SetFull(true)
	disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && len(files[filepath.Base(path)]) <= 2048 {
			return syscall.ENOSPC
		}
		return nil
	})
	testutil.RequireNoError(t, store.SaveConfiguration(record))
	disk.LosePower()
	_, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "records", recovered.Configurations, []model.ConfigurationRecord{record})
}
