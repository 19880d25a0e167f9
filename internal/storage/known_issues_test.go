package storage_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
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

func TestKnownIssueWrongClockThatKeepsTheOrderMisdatesTheRecord(t *testing.T) {
	const offsetSeconds = 100
	disk, store := createStore(t)
	bufferOutput(store, 0, 700, true)
	// The second process runs from second 22 to second 30.
	for _, seconds := range [][2]int64{{20, 22 + offsetSeconds}, {30 + offsetSeconds, 200}} {
		store.BufferStop(getTime(seconds[0]))
		testutil.RequireNoError(t, store.SyncOutputs())
		disk.LosePower()
		store, _ = openStore(t, disk)
		store.BufferStart(getTime(seconds[1]))
	}
	bufferOutput(store, 202, 700, true)
	spans, err := store.ListOutputSpans(getTime(24), getTime(26), getTime(210))
	testutil.RequireNoError(t, err)
	testutil.ExpectFailure(t, "R4", "running site reads as stopped", len(spans) == 1 && spans[0].State == model.RunStateStopped, true, false)
}
