package storage_test

import (
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The hook models ZFS, or Btrfs after a snapshot, where an overwrite needs free space too.
func TestKnownIssueFullCopyOnWriteDiskStopsVotes(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, nil))
	disk.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	testutil.ExpectFailure(t, "S11", "the vote is stored", store.AppendVotes(baseSlot, makeOutputVotes(baseSlot, 1)) == nil, false, true)
}
