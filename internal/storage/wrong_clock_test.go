package storage_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const thirtyYearsSlots = 30 * 365 * 24 * 3600 * 4

func TestSlotsThatRecoveryClosesAfterAJumpPruneNoEarlierHistory(t *testing.T) {
	for _, jump := range []model.Slot{3 * shortSegmentSlots, thirtyYearsSlots} {
		disk, store := createStore(t)
		const trueEnd = baseSlot + 3*shortRetention
		writeAndSyncRecords(t, store, makeRecords(baseSlot, 3*shortRetention))
		writeAndSyncRecords(t, store, makeRecords(trueEnd+jump, 10))
		for slot := trueEnd + jump - 1; slot >= max(trueEnd, trueEnd+jump-shortRetention); slot-- {
			writeAndSyncRecords(t, store, []model.SlotRecord{{Slot: slot}})
		}
		disk.LosePower()
		store, _ = openStore(t, disk)
		writeAndSyncRecords(t, store, makeRecords(trueEnd+jump+10, 10))
		requireRecords(t, store, makeRecords(trueEnd-shortRetention, shortRetention))

		// Time in which the cluster runs counts, whatever its clocks read.
		for offset := model.Slot(20); offset < 3*shortRetention; offset += 100 {
			writeAndSyncRecords(t, store, makeRecords(trueEnd+jump+offset, 100))
		}
		if oldest, _ := store.GetOldestSlot(); oldest < trueEnd+jump+shortRetention {
			t.Errorf("jump=%d: oldest=%d, expected at least %d", jump, oldest, trueEnd+jump+shortRetention)
		}
	}
}

// A loop over the whole range would not end.
func TestListRecordsSkipsTheSlotsBetweenSegments(t *testing.T) {
	_, store := createStore(t)
	written, buffered := append(makeRecords(5, 3), makeRecords(baseSlot, 3)...), makeRecords(baseSlot+thirtyYearsSlots, 3)
	writeAndSyncRecords(t, store, written)
	testutil.RequireNoError(t, store.BufferRecords(buffered))
	testutil.RequireEqual(t, "records", slices.Collect(store.ListRecords(0, 1<<62)), append(written, buffered...))
}

func TestRewindNeedsAClockJumpInTheHistoryOrAConfirmation(t *testing.T) {
	for first, isProven := range map[model.Slot]bool{40: false, baseSlot - 1000: false, baseSlot + 50: false, baseSlot + 100: true, futureSlot - 1000: true} {
		disk := memfs.New()
		store, _ := openBoundStore(t, disk, testCommittee)
		records := append(makeRecords(baseSlot, 100), makeRecords(futureSlot, 10)...)
		// Recovery closes the slots that the clocks jumped over.
		writeAndSyncRecords(t, store, append(slices.Clone(records), model.SlotRecord{Slot: futureSlot - 1000}))
		disk = disk.Clone()
		_, err := storage.Rewind(disk, dataDirectory, getRewoundIdentity(first), []model.Slot{first}, first, false)
		if isProven {
			testutil.RequireNoError(t, err)
			continue
		}
		if !errors.Is(err, storage.ErrUnprovenRewind) {
			t.Fatalf("first=%d: err=%v, expected ErrUnprovenRewind", first, err)
		}
		store, _ = openBoundStore(t, disk.Clone(), testCommittee)
		requireRecords(t, store, records)
		_, err = storage.Rewind(disk, dataDirectory, getRewoundIdentity(first), []model.Slot{first}, first, true)
		testutil.RequireNoError(t, err)
	}
}

func TestTimesOfAProcessThatNeverVerifiedItsClockAreFlagged(t *testing.T) {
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
	testutil.RequireEqual(t, "seconds with verified times", listVerifiedSeconds(t, store, 10, 25, 125, 150, 201, 205), []int64{10, 201, 205})
}

func listVerifiedSeconds(t *testing.T, store *storage.Store, seconds ...int64) []int64 {
	return slices.DeleteFunc(seconds, func(second int64) bool {
		spans, err := store.ListOutputSpans(getTime(second), getTime(second+1), getTime(210))
		testutil.RequireNoError(t, err)
		return len(spans) == 0 || spans[0].IsTimeUnverified
	})
}

func TestArmingVerifiesNoTimeFromBeforeAStepOfTheClock(t *testing.T) {
	for step, expected := range map[time.Duration][]int64{0: {10, 21, 25, 53, 55, 100}, 20 * time.Second: {10, 53, 55, 100}} {
		_, store := createStore(t)
		bufferOutput(store, 0, 700, true)
		store.BufferStop(getTime(20))
		store.BufferStart(getTime(22))
		store.BufferClockStep(model.Instant{Wall: getTime(52) - step}, model.Instant{Wall: getTime(52)})
		bufferOutput(store, 54, 700, true)
		store.BufferStop(getTime(60))
		testutil.RequireEqual(t, "seconds with verified times", listVerifiedSeconds(t, store, 10, 21, 25, 53, 55, 100), expected)
	}
}

func TestListOfSyncedSlotsOutlastsPowerLossesButNoRewind(t *testing.T) {
	disk := memfs.New()
	for _, first := range []model.Slot{baseSlot, futureSlot} {
		store, _ := openBoundStore(t, disk, testCommittee)
		writeAndSyncRecords(t, store, makeRecords(first, 1024))
		testutil.RequireNoError(t, store.WriteRecords(makeRecords(first+1024, 1)))
		disk.LosePower()
	}
	listSynced := func() []bool {
		reader, err := storage.OpenReader(disk, dataDirectory)
		testutil.RequireNoError(t, err)
		return []bool{reader.WasSynced(baseSlot + 1023), reader.WasSynced(baseSlot + 1024), reader.WasSynced(futureSlot + 1023)}
	}
	testutil.RequireEqual(t, "synced", listSynced(), []bool{true, false, true})
	_, err := storage.Rewind(disk, dataDirectory, getRewoundIdentity(baseSlot+2000), []model.Slot{baseSlot + 2000}, baseSlot+2000, true)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "synced after the rewind", listSynced(), []bool{false, false, false})
}

func TestSpansFromAfterARewindReplaceThoseOfTheWrongClocks(t *testing.T) {
	_, store := createStore(t)
	bufferOutput(store, 0, 100, true)
	store.BufferStop(getTime(10))
	store.BufferStart(getTime(200))
	bufferOutput(store, 201, 700, true)
	store.BufferStop(getTime(210))
	// The site is cut off until second 30, and paused from second 40 to second 190.
	store.BufferStart(getTime(20))
	for _, second := range []int64{30, 40, 190} {
		bufferOutput(store, second, 350, true)
	}
	requireSpans(t, store, 10, 220, "10..20 stopped 100 kW", "20..30 running 700 kW", "30..40 running 350 kW armed valid", "190..220 running 350 kW armed valid")
	requireSpans(t, store, 100, 101)
}

func TestLapseBeforeAStepOfTheClockVerifiesNoTimeAfterIt(t *testing.T) {
	_, store := createStore(t)
	bufferOutput(store, 0, 700, true)
	bufferOutput(store, 40, 0, true)
	now := model.Instant{Wall: getTime(10), Monotonic: time.Second}
	store.BufferClockStep(model.Instant{Wall: getTime(50)}, now)
	output, _ := store.BufferOutputs(now, []model.Event{
		{Kind: model.EventOutputChanged, At: time.Millisecond, Output: model.Actuation{Slot: baseSlot, Armed: true}},
		{Kind: model.EventOutputChanged, At: now.Monotonic, Output: model.Actuation{Slot: baseSlot}},
	})
	store.BufferCurrentFlags(now.Wall, output)
	requireSpans(t, store, 0, 30, "0..30 running 700 kW armed valid")
}

func TestOutputThatIsArmedAgainAtACorrectionOfTheClockIsRecorded(t *testing.T) {
	_, store := createStore(t)
	bufferOutput(store, 0, 700, true)
	store.BufferClockStep(model.Instant{Wall: getTime(10)}, model.Instant{Wall: getTime(15)})
	now := model.Instant{Wall: getTime(12), Monotonic: 2 * time.Second}
	store.BufferClockStep(model.Instant{Wall: getTime(16), Monotonic: time.Second}, now)
	output, _ := store.BufferOutputs(now, []model.Event{
		{Kind: model.EventOutputChanged, At: now.Monotonic - time.Millisecond, Output: model.Actuation{Slot: baseSlot, Kilowatts: 700, Armed: true, Valid: true}},
	})
	store.BufferCurrentFlags(now.Wall, output)
	store.BufferStop(getTime(40))
	requireSpans(t, store, 0, 40, "0..10 running 700 kW armed valid", "12..40 running 700 kW armed valid")
}
