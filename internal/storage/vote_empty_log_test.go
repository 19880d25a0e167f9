package storage_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestEmptyVoteLogCountsUntilTheFirstVote(t *testing.T) {
	for crashIndex, isConfirmed := 0, false; !isConfirmed; crashIndex++ {
		disk, store := createStore(t)
		store.BufferEmptyVoteLog(baseSlot)
		testutil.RequireNoError(t, store.SyncOutputs())
		disk.LosePower()
		store, _ = openStore(t, disk)
		failWritesFrom(disk, crashIndex)
		isConfirmed = store.AppendVotes(baseSlot+1, makeVotes(baseSlot+1, 1)) == nil
		disk.SetHook(nil)
		disk.LosePower()
		_, recovered := openStore(t, disk.Clone())
		testutil.RequireEqual(t, "disk state", recovered.Disk, model.DiskUnconfirmed)
		testutil.RequireEqual(t, "lost through", recovered.RecoveryState.LostThrough, baseSlot)
		if isConfirmed {
			testutil.RequireNoError(t, errors.Join(disk.RemoveFile(filepath.Join(dataDirectory, "votes-0")), disk.RemoveFile(filepath.Join(dataDirectory, "votes-1"))))
			_, recovered = openStore(t, disk)
			testutil.RequireEqual(t, "disk state without the vote files", recovered.Disk, model.DiskEmpty)
		}
	}
}

func TestEmptyVoteLogIsNotStoredAfterAVote(t *testing.T) {
	disk, store := createStore(t)
	store.BufferEmptyVoteLog(baseSlot)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot+1, makeVotes(baseSlot+1, 1)))
	testutil.RequireEqual(t, "operations", len(countOperations(disk, func() { testutil.RequireNoError(t, store.SyncOutputs()) })), 0)
}

func TestRewindLowersTheLostSlotsOfAnEmptyVoteLog(t *testing.T) {
	const rewindSlot = baseSlot + 10
	for lostThrough, expected := range map[model.Slot]model.Slot{baseSlot: baseSlot, rewindSlot + 100_000: rewindSlot - 1} {
		disk, store := createStore(t)
		store.BufferEmptyVoteLog(lostThrough)
		testutil.RequireNoError(t, store.SyncOutputs())
		disk.LosePower()
		identity := testIdentity
		identity.RewindSlot = rewindSlot
		_, err := storage.Rewind(disk, dataDirectory, identity, []model.Slot{rewindSlot}, rewindSlot, true)
		testutil.RequireNoError(t, err)
		disk.LosePower()
		_, recovered, err := storage.Open(disk, dataDirectory, identity, shortRetention)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "disk state", recovered.Disk, model.DiskUnconfirmed)
		testutil.RequireEqual(t, "lost through", recovered.RecoveryState.LostThrough, expected)
	}
}
