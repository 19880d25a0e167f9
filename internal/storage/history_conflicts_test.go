package storage_test

import (
	"errors"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestLaterRecordIsMergedOrReportedAsConflict(t *testing.T) {
	withOutput := makeRecord(baseSlot + 1)
	withoutOutput, otherOutput, otherSetpoint, later := withOutput, withOutput, withOutput, withOutput
	withoutOutput.HasOutput, withoutOutput.OutputKilowatts = false, 0
	otherOutput.OutputKilowatts++
	otherSetpoint.Kilowatts++
	later.Round, later.DecidedAt = later.Round+1, later.DecidedAt+time.Hour
	for name, testCase := range map[string]struct {
		records       []model.SlotRecord
		conflictCount int
	}{
		"output is added":             {[]model.SlotRecord{withoutOutput, withOutput, withoutOutput}, 0},
		"output stays":                {[]model.SlotRecord{withOutput, withoutOutput}, 0},
		"round and arrival time stay": {[]model.SlotRecord{withOutput, later}, 0},
		"another setpoint":            {[]model.SlotRecord{withOutput, otherSetpoint}, 1},
		"another output":              {[]model.SlotRecord{withOutput, otherOutput}, 1},
		"another output than added":   {[]model.SlotRecord{withoutOutput, withOutput, otherOutput}, 1},
	} {
		for _, flushesEach := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				disk, store := createStore(t)
				for _, record := range testCase.records {
					if flushesEach {
						testutil.RequireNoError(t, store.FlushRecords())
					}
					testutil.RequireNoError(t, store.BufferRecords([]model.SlotRecord{record}))
				}
				requireRecords(t, store, []model.SlotRecord{withOutput})
				testutil.RequireNoError(t, store.SyncHistory())
				if count, err := store.TakeConflicts(); count != testCase.conflictCount || errors.Is(err, storage.ErrConflictingDecision) != (count > 0) {
					t.Fatalf("flushesEach=%t: count=%d err=%v, expected %d conflicts", flushesEach, count, err, testCase.conflictCount)
				}
				count, _ := store.TakeConflicts()
				testutil.RequireEqual(t, "second count", count, 0)
				disk.LosePower()
				store, _ = openStore(t, disk)
				requireRecords(t, store, []model.SlotRecord{withOutput})
				decision, _ := store.GetDecision(withOutput.Slot)
				testutil.RequireEqual(t, "decision", decision, withOutput.Decision)
			})
		}
	}
}

func TestDecidedAtIsExactWithin417DaysOfItsSlot(t *testing.T) {
	const limit = time.Duration(1 << 55)
	_, store := createStore(t)
	for index, latency := range []time.Duration{-limit - 1, -limit, -1, 0, limit - 1, limit} {
		record := model.SlotRecord{Slot: baseSlot + model.Slot(index)}
		record.DecidedAt = record.Slot.GetStart() + latency
		writeAndSyncRecords(t, store, []model.SlotRecord{record})
		if latency < -limit || latency >= limit {
			record.DecidedAt = 0
		}
		requireRecords(t, store, []model.SlotRecord{record})
	}
}
