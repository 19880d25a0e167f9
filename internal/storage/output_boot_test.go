package storage_test

import (
	"errors"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// restartDuringChange ends the process after a change of the output that has not reached the journal, and reports whether
// the next one shows the previous output. storeSlot runs before the change.
func restartDuringChange(t *testing.T, isPowerCut bool, storeSlot func(*storage.Store) error) (showsPreviousOutput bool) {
	t.Helper()
	disk, store := createStore(t)
	bootID := "a"
	store.CheckBoot(bootID)
	bufferOutput(store, 1, 500, true)
	testutil.RequireNoError(t, errors.Join(storeSlot(store), store.SyncHistory()))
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
	testutil.RequireEqual(t, "shows the previous output", restartDuringChange(t, false, (*storage.Store).FlushRecords), false)
}

func TestPowerCutShowsThePreviousOutputOnlyIfNoFileHasAnother(t *testing.T) {
	slot := model.GetSlot(getTime(2))
	for _, kilowatts := range []uint32{500, 80_000} {
		value := model.Value{Output: model.OutputState{Present: true, Kilowatts: kilowatts}}
		for name, storeSlot := range map[string]func(*storage.Store) error{
			"vote": func(store *storage.Store) error {
				return store.AppendVotes(slot, []model.Vote{{Slot: slot, Promised: 1, Accepted: 1, Value: value}})
			},
			"checkpoint": func(store *storage.Store) error {
				return store.WriteRecords([]model.SlotRecord{{Slot: slot, CheckpointValue: &value}})
			},
			"history": func(store *storage.Store) error {
				return store.WriteRecords([]model.SlotRecord{{Slot: slot, Decision: model.Decision{HasOutput: true, OutputKilowatts: kilowatts}}})
			},
		} {
			testutil.RequireEqual(t, name+": shows the previous output", restartDuringChange(t, true, storeSlot), kilowatts == 500)
		}
	}
}

func TestDecisionsDuringMaintenanceOutdateNoOutput(t *testing.T) {
	for _, isOn := range []bool{true, false} {
		testutil.RequireEqual(t, "shows the previous output", restartDuringChange(t, true, func(store *storage.Store) error {
			record := model.SlotRecord{Slot: model.GetSlot(getTime(2)), Decision: model.Decision{HasOutput: true, OutputKilowatts: 80_000}}
			return errors.Join(store.SaveMaintenance(true), store.WriteRecords([]model.SlotRecord{record}), store.SaveMaintenance(isOn))
		}), isOn)
	}
}

func TestOutputOfARestoredDirectoryStaysOutdatedThroughARestart(t *testing.T) {
	disk, store := createStore(t)
	bufferOutput(store, 1, 500, true)
	for _, isCopied := range []bool{true, false} {
		store.BufferStop(getTime(2))
		testutil.RequireNoError(t, store.SyncOutputs())
		disk.KillProcess()
		if store, _ = openStore(t, disk); isCopied {
			store.OutdateOutput()
		}
		testutil.RequireEqual(t, "is outdated", store.CheckBoot("a"), true)
		store.BufferStart(getTime(2))
		store.BufferOutputs(model.Instant{Wall: getTime(2)}, []model.Event{{Kind: model.EventOutputChanged}})
	}
}

func TestKillWithAnUnwrittenChangeCountsAsAReboot(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		disk, store := createStore(t)
		store.CheckBoot("a")
		bufferOutput(store, 1, 500, true)
		store.BufferChanging(getTime(2), true)
		testutil.RequireNoError(t, store.SyncOutputs())
		bufferOutput(store, 3, 80_000, true)
		if store.InvalidateBootID("a"); isFlushed {
			testutil.RequireNoError(t, store.FlushRecords())
		}
		disk.KillProcess()
		store, _ = openStore(t, disk)
		testutil.RequireEqual(t, "is outdated", store.CheckBoot("a"), !isFlushed)
	}
}

// The disk stores the flag, refuses the change and the removal of the file "boot", and works again at the next start.
func TestKnownIssueKillAfterAnUnrecordedChangeRestoresThePreviousOutput(t *testing.T) {
	disk, store := createStore(t)
	store.CheckBoot("a")
	bufferOutput(store, 1, 500, true)
	store.BufferChanging(getTime(2), true)
	record := model.SlotRecord{Slot: model.GetSlot(getTime(3)), Decision: model.Decision{HasOutput: true, OutputKilowatts: 80_000}}
	testutil.RequireNoError(t, errors.Join(store.WriteRecords([]model.SlotRecord{record}), store.SyncOutputs()))
	failWritesFrom(disk, 0)
	bufferOutput(store, 3, 80_000, true)
	testutil.RequireEqual(t, "the write of the change has failed", errors.Is(store.FlushRecords(), errCrash), true)
	store.InvalidateBootID("a")
	disk.KillProcess()
	disk.SetHook(nil)
	store, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "stored kilowatts", recovered.LastOutput.Kilowatts, 500)
	testutil.ExpectFailure(t, "N741", "the previous output is outdated", store.CheckBoot("a"), false, true)
}

func TestKillWithAnUnwrittenFlagOutdatesTheOutput(t *testing.T) {
	disk, store := createStore(t)
	store.CheckBoot("a")
	bufferOutput(store, 1, 500, true)
	testutil.RequireNoError(t, store.SyncOutputs())
	store.BufferChanging(getTime(2), true)
	bufferOutput(store, 3, 80_000, true)
	store.InvalidateBootID("a")
	disk.KillProcess()
	store, _ = openStore(t, disk)
	testutil.RequireEqual(t, "is outdated", store.CheckBoot("a"), true)
}
