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
	}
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
