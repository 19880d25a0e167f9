package storage_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestCorruptLastEntryIsReportedAndOutdatesTheOutput(t *testing.T) {
	disk, store := createStore(t)
	bufferOutput(store, 1, 0, true)
	bufferOutput(store, 2, 50_000, true)
	testutil.RequireNoError(t, store.SyncOutputs())
	disk.KillProcess()
	flipBit(t, disk, fmt.Sprintf("outputs-1-%d", baseSlot), 32+3)
	for startCount, expected := range []bool{true, true, false} {
		store, recovered := openStore(t, disk)
		testutil.RequireEqual(t, "is outdated", recovered.LastOutput.IsOutdated, expected)
		store.BufferStart(getTime(10))
		store.BufferOutputs(model.Instant{Wall: getTime(10)}, []model.Event{{Kind: model.EventOutputChanged}})
		_, err := store.ListOutputSpans(getTime(0), getTime(10), getTime(10))
		testutil.RequireNoError(t, err)
		corruptCount, _ := store.TakeCorruption()
		testutil.RequireEqual(t, "corrupt entries", corruptCount, 1)
		if startCount == 1 {
			bufferOutput(store, 11, 50_000, true)
		}
		testutil.RequireNoError(t, store.SyncOutputs())
		disk.LosePower()
	}
}

func TestHistoryShowsThatTheJournalHasLostItsEnd(t *testing.T) {
	for kilowatts, expected := range map[uint32]bool{500: false, 700: true} {
		disk, store := createStore(t)
		bufferOutput(store, 1, 500, true)
		record := model.SlotRecord{Slot: baseSlot + 40, Decision: model.Decision{HasOutput: true, OutputKilowatts: kilowatts}, KnownDepth: 1, AppliedAt: getTime(11)}
		writeAndSyncRecords(t, store, []model.SlotRecord{record})
		disk.KillProcess()
		_, recovered := openStore(t, disk)
		testutil.RequireEqual(t, "is outdated", recovered.LastOutput.IsOutdated, expected)
		testutil.RequireEqual(t, "has the slot of the record", recovered.LastOutput.Slot == record.Slot, !expected)
	}
}

func TestHistoryShowsThatTheJournalHasLostALevel(t *testing.T) {
	disk, store := createStore(t)
	bufferOutput(store, 1, 500, true)
	record := model.SlotRecord{Slot: baseSlot + 40, Decision: model.Decision{HasOutput: true, OutputKilowatts: 500}, AppliedAt: getTime(11)}
	record.Levels, record.HasLevels = record.Levels.ReplaceLevel(1, 9000), true
	writeAndSyncRecords(t, store, []model.SlotRecord{record})
	disk.KillProcess()
	_, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "is outdated", recovered.LastOutput.IsOutdated, true)
}

func TestOnlyARebootDuringAChangeOutdatesTheOutput(t *testing.T) {
	for _, test := range []struct {
		bootID                            string
		isChanging, isStopped, isOutdated bool
	}{{"b", true, false, true}, {"", true, false, true}, {"a", true, false, false}, {"b", false, false, false}, {"b", true, true, false}} {
		disk, store := createStore(t)
		store.CheckBoot("a")
		bufferOutput(store, 1, 500, true)
		if store.BufferChanging(getTime(2), test.isChanging); test.isStopped {
			store.BufferStop(getTime(3))
		}
		// The second start has the boot ID of the first.
		for range 2 {
			testutil.RequireNoError(t, store.FlushRecords())
			disk.KillProcess()
			store, _ = openStore(t, disk)
			testutil.RequireEqual(t, fmt.Sprintf("%+v", test), store.CheckBoot(test.bootID), test.isOutdated)
			store.BufferStart(getTime(4))
		}
	}
}

func TestFullDiskNeverBringsBackAnEarlierOutput(t *testing.T) {
	// The entries end within the allocated page, after it, or in a file that cannot be written at all.
	for _, entryCount := range []int64{100, 127, 128, 140, 3000} {
		for _, lastKilowatts := range []uint32{500, 80_000} {
			disk, store := createStore(t)
			bufferOutput(store, 0, 500, true)
			testutil.RequireNoError(t, store.SyncOutputs())
			disk.SetFull(true)
			for index := range entryCount - 1 {
				bufferOutput(store, index/10, 500, true)
			}
			bufferOutput(store, entryCount/10, lastKilowatts, true)
			isWritten := store.SyncOutputs() == nil
			restarted := disk.Clone()
			restarted.LosePower()
			restarted.SetFull(false)
			_, recovered := openStore(t, restarted)
			if output := recovered.LastOutput; output.IsOutdated != (!isWritten && lastKilowatts != 500) || !output.IsOutdated && output.Kilowatts != lastKilowatts {
				t.Errorf("entryCount=%d isWritten=%t: output=%+v, expected %d kW, or outdated after an unwritten change", entryCount, isWritten, output, lastKilowatts)
			}

			disk.SetFull(false)
			testutil.RequireNoError(t, store.SyncOutputs())
			disk.LosePower()
			_, recovered = openStore(t, disk)
			testutil.RequireEqual(t, "output with free space", []any{recovered.LastOutput.Kilowatts, recovered.LastOutput.IsOutdated}, []any{lastKilowatts, false})
		}
	}
}
