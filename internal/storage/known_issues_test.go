package storage_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssuePreviousOutputReturnsIfNoWriteReachedTheDisk(t *testing.T) {
	for name, isPowerCut := range map[string]bool{"power cut before the sync of the flag": true, "disk that takes no write": false} {
		t.Run(name, func(t *testing.T) {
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
			testutil.ExpectFailure(t, "D9", "shows the previous output", !store.CheckBoot(bootID) && recovered.LastOutput.Kilowatts == 500, true, false)
		})
	}
}

func TestKnownIssueFullDiskStopsVotesAfterManyDifferentDecisions(t *testing.T) {
	disk, store := createStore(t)
	err := store.AppendVotes(baseSlot, nil)
	disk.SetFull(true)
	for slot := baseSlot; slot < baseSlot+5000 && err == nil; slot++ {
		err = errors.Join(store.AppendVotes(slot, makeOutputVotes(slot, 1)), store.BufferRecords(makeRecords(slot, 1)))
	}
	testutil.ExpectFailure(t, "S11", "vote fails with ENOSPC", errors.Is(err, syscall.ENOSPC), true, false)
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
