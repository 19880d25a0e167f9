package storage_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

// restartDuringChange ends the process after a change of the output that has not reached the disk, and reports whether the next one shows the previous output.
func restartDuringChange(t *testing.T, isPowerCut bool) (showsPreviousOutput bool) {
	t.Helper()
	disk, store := createStore(t)
	bootID := "a"
	store.CheckBoot(bootID)
	bufferOutput(store, 1, 500, true)
	testutil.RequireNoError(t, store.SyncOutputs())
	if !isPowerCut {
		failWritesFrom(disk, 0)
	}
	store.BufferChanging(getTime(2), true)
	bufferOutput(store, 2, 80_000, true)
	testutil.RequireEqual(t, "is written", store.FlushRecords() == nil, isPowerCut)
	if disk.KillProcess(); isPowerCut {
		disk.LosePower()
		bootID = "b"
	}
	store, recovered := openStore(t, disk)
	return !store.CheckBoot(bootID) && recovered.LastOutput.Kilowatts == 500
}

func TestDiskThatTakesNoWriteShowsNoOutputAfterAKill(t *testing.T) {
	testutil.RequireEqual(t, "shows the previous output", restartDuringChange(t, false), false)
}

func TestKnownIssuePreviousOutputReturnsIfNoWriteReachedTheDisk(t *testing.T) {
	testutil.ExpectFailure(t, "D9", "shows the previous output", restartDuringChange(t, true), true, false)
}
