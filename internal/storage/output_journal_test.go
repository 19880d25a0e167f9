package storage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// getTime returns the Unix time that is seconds after the start of baseSlot.
func getTime(seconds int64) time.Duration {
	return baseSlot.GetStart() + time.Duration(seconds)*time.Second
}

// bufferOutput reports an output change that took effect 7 ms before the engine call.
func bufferOutput(store *storage.Store, seconds int64, kilowatts uint32, isValid bool) {
	at := getTime(seconds)
	output := model.Actuation{Slot: model.GetSlot(at), Kilowatts: kilowatts, KnownDepth: 1, Armed: isValid, Valid: isValid, ChangedAt: at, ValidUntil: at + time.Second}
	store.BufferOutputs(model.Instant{Wall: at + 7*time.Millisecond, Monotonic: time.Hour}, []model.Event{
		{Kind: model.EventApplied}, {Kind: model.EventOutputChanged, At: time.Hour - 7*time.Millisecond, Output: output},
	})
}

func bufferHeartbeats(store *storage.Store, fromSeconds, untilSeconds int64) {
	for seconds := fromSeconds; seconds <= untilSeconds; seconds += 5 {
		store.BufferHeartbeat(getTime(seconds))
	}
}

type spanLister interface {
	ListOutputSpans(from, until, now time.Duration) ([]model.OutputSpan, error)
}

func requireSpans(t *testing.T, source spanLister, fromSeconds, untilSeconds int64, expected ...string) {
	t.Helper()
	spans, err := source.ListOutputSpans(getTime(fromSeconds), getTime(untilSeconds), getTime(untilSeconds))
	testutil.RequireNoError(t, err)
	var actual []string
	for _, span := range spans {
		actual = append(actual, fmt.Sprintf("%.0f..%.0f %s %d kW%s%s%s", (span.From-getTime(0)).Seconds(), (span.Until-getTime(0)).Seconds(),
			span.State, span.Kilowatts, map[bool]string{true: " armed"}[span.Armed], map[bool]string{true: " valid"}[span.Valid], map[bool]string{true: " shadow"}[span.IsShadow]))
	}
	testutil.RequireEqual(t, "spans", actual, expected)
}

func TestJournalCoversOutputsStopsAndCrashes(t *testing.T) {
	disk, store := createStore(t)
	store.BufferStart(getTime(0))
	bufferOutput(store, 2, 500, true)
	bufferHeartbeats(store, 5, 300)
	bufferOutput(store, 301, 500, false)
	store.BufferStop(getTime(310))
	testutil.RequireNoError(t, store.SyncHistory())

	disk.LosePower()
	store, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "last output", recovered.LastOutput, model.Actuation{Slot: baseSlot + 1204, Kilowatts: 500, KnownDepth: 1, ChangedAt: getTime(301)})
	store.BufferStart(getTime(9000))
	bufferOutput(store, 9001, 700, true)
	// The last decision that arrived shows how long the process ran.
	testutil.RequireNoError(t, store.WriteRecords([]model.SlotRecord{{Slot: model.GetSlot(getTime(9012)), DecidedAt: getTime(9012)}}))
	disk.KillProcess()

	expected := []string{"0..2 running 0 kW", "2..301 running 500 kW armed valid", "301..310 running 500 kW", "310..9000 stopped 500 kW",
		"9000..9001 running 500 kW", "9001..9012 running 700 kW armed valid", "9012..9500 crashed 700 kW"}
	reader, err := storage.OpenReader(disk, dataDirectory)
	testutil.RequireNoError(t, err)
	requireSpans(t, reader, -100, 9500, expected...)
	store, recovered = openStore(t, disk)
	testutil.RequireEqual(t, "last output", recovered.LastOutput, model.Actuation{Slot: baseSlot + 36004, Kilowatts: 700, KnownDepth: 1, ChangedAt: getTime(9001)})
	store.BufferStart(getTime(9500))
	requireSpans(t, store, -100, 9510, append(expected, "9500..9510 running 700 kW")...)
	requireSpans(t, store, 200, 201, "200..201 running 500 kW armed valid")
	requireSpans(t, store, 5000, 5001, "5000..5001 stopped 500 kW")
	_, err = storage.OpenReader(disk, dataDirectory)
	testutil.RequireEqual(t, "running controller is refused", errors.Is(err, storage.ErrLocked), true)
}

func TestClockStepsNeitherInventNorHideOutputs(t *testing.T) {
	const ahead, behind = 8 * 3600, -1_700_000_000
	disk, store := createStore(t)
	for index, seconds := range []int64{0, ahead + 10, 20, behind, 40} {
		bufferOutput(store, seconds, uint32(index+1), true)
		bufferOutput(store, seconds+9, uint32(index+1), false)
	}
	testutil.RequireNoError(t, store.SyncHistory())
	requireSpans(t, store, 0, 50, "0..9 running 1 kW armed valid", "20..29 running 3 kW armed valid", "40..49 running 5 kW armed valid", "49..50 running 5 kW")
	requireSpans(t, store, ahead, ahead+100, "28810..28819 running 2 kW armed valid")
	disk.LosePower()
	_, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "last output", recovered.LastOutput.Kilowatts, uint32(5))
}

func TestCorruptEntryMakesOnlyItsNeighbourhoodUnknown(t *testing.T) {
	disk, store := createStore(t)
	for index := range int64(5) {
		bufferOutput(store, index, uint32(index), false)
	}
	testutil.RequireNoError(t, store.SyncHistory())
	flipBit(t, disk, fmt.Sprintf("outputs-1-%d", baseSlot), 2*32+25)
	requireSpans(t, store, 0, 5, "0..1 running 0 kW", "3..4 running 3 kW", "4..5 running 4 kW")
}

func TestOutputsAreSyncedOnlyAfterAChangeOrHeartbeatAndWithoutGrowingTheFile(t *testing.T) {
	disk := memfs.New()
	store, _ := openDirectory(t, disk, dataDirectory, model.DefaultRetentionSlots)
	store.BufferStart(getTime(0))
	testutil.RequireNoError(t, store.SyncOutputs())
	disk.SetFull(true)
	var syncSeconds []int64
	for seconds := int64(5); seconds <= 1000; seconds += 5 {
		if seconds == 45 {
			bufferOutput(store, 44, 1, true)
		}
		store.BufferHeartbeat(getTime(seconds))
		if countOperations(disk, func() { testutil.RequireNoError(t, store.SyncOutputs()) })[memfs.OperationSync] > 0 {
			syncSeconds = append(syncSeconds, seconds)
		}
	}
	testutil.RequireEqual(t, "seconds", syncSeconds[:4], []int64{30, 45, 75, 105})
	disk.LosePower()
	disk.SetFull(false)
	store, _ = openStore(t, disk)
	requireSpans(t, store, 0, 1000, "0..44 running 0 kW", "44..975 running 1 kW armed valid", "975..1000 crashed 1 kW")
}

func TestJournalHasTheRetentionOfTheHistory(t *testing.T) {
	const seconds, retentionSeconds = 3000, shortRetention / 4
	disk, store := createStore(t)
	for second := range int64(seconds) {
		bufferOutput(store, second, uint32(second), false)
		writeAndSyncRecords(t, store, makeRecords(model.GetSlot(getTime(second)), 4))
	}
	spans, err := store.ListOutputSpans(getTime(0), getTime(seconds), getTime(seconds))
	testutil.RequireNoError(t, err)
	oldest, _ := store.GetOldestSlot()
	if expectedCount := int((getTime(seconds) - oldest.GetStart()) / time.Second); len(spans) < expectedCount || len(spans) > 2*retentionSeconds {
		t.Fatalf("spans=%d, expected %d to %d", len(spans), expectedCount, 2*retentionSeconds)
	}
	names, _ := disk.ListDirectory(dataDirectory)
	listing := strings.Join(names, " ")
	testutil.RequireEqual(t, "journal files", strings.Count(listing, "outputs-"), strings.Count(listing, "history-")+1)
}

func TestSyncedOutputsSurviveTornWrites(t *testing.T) {
	for seed := range uint64(30) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), memfs.New()
		var syncedSeconds []int64
		for second := int64(0); second < 400; {
			store, _ := openStore(t, disk)
			store.BufferStart(getTime(second))
			for first, end := second, second+random.Int64N(40); second < end; second++ {
				bufferOutput(store, second, uint32(second), true)
				testutil.RequireNoError(t, store.FlushRecords())
				if random.IntN(8) == 0 {
					testutil.RequireNoError(t, store.SyncHistory())
					for ; first < second; first++ {
						syncedSeconds = append(syncedSeconds, first)
					}
				}
			}
			disk.TearWrites(random, 1+random.IntN(memfs.SectorSizeBytes))
		}
		store, _ := openStore(t, disk)
		for _, second := range syncedSeconds {
			requireSpans(t, store, second, second+1, fmt.Sprintf("%d..%d running %d kW armed valid", second, second+1, second))
		}
	}
}

func TestShadowModeIsJournaled(t *testing.T) {
	disk, store := createStore(t)
	store.BufferStart(getTime(0))
	store.BufferShadowMode(getTime(0), true)
	bufferOutput(store, 1, 500, true)
	store.BufferShadowMode(getTime(2), false)
	store.BufferStop(getTime(3))
	testutil.RequireNoError(t, store.SyncHistory())
	disk.LosePower()
	store, _ = openStore(t, disk)
	requireSpans(t, store, 0, 3, "0..1 running 0 kW shadow", "1..2 running 500 kW armed valid shadow", "2..3 running 500 kW armed valid")
}

func TestOutputOfShadowModeIsDiscardedOnceAndForGood(t *testing.T) {
	disk := memfs.New()
	store, _ := openBoundStore(t, disk, testCommittee)
	store.BufferShadowMode(getTime(0), true)
	store.BufferOutputs(model.Instant{Wall: getTime(1)}, []model.Event{{Kind: model.EventOutputChanged, Output: model.Actuation{Slot: baseSlot, Kilowatts: 70_000}}})
	for _, expected := range []uint32{70_000, 0} {
		testutil.RequireNoError(t, store.SyncHistory())
		disk.LosePower()
		var recovered storage.Recovered
		store, recovered = openBoundStore(t, disk, testCommittee)
		testutil.RequireEqual(t, "last output", recovered.LastOutput.Kilowatts, expected)
		testutil.RequireEqual(t, "was shadow", store.DiscardShadowOutput(), expected > 0)
		store.BufferStart(getTime(2))
		store.BufferShadowMode(getTime(2), false)
	}
}

func TestBootWithAWrongClockLeavesOnlyItsOwnTimeUnknown(t *testing.T) {
	for _, offsetSeconds := range []int64{-1_700_000_000, -86_400, -20, 3600} {
		disk, store := createStore(t)
		bufferOutput(store, 0, 700, true)
		bufferOutput(store, 15, 0, false)
		for _, seconds := range [][2]int64{{20, 22 + offsetSeconds}, {30 + offsetSeconds, 32}} {
			store.BufferStop(getTime(seconds[0]))
			testutil.RequireNoError(t, store.SyncOutputs())
			disk.LosePower()
			store, _ = openStore(t, disk)
			store.BufferStart(getTime(seconds[1]))
		}
		bufferOutput(store, 34, 0, true)
		requireSpans(t, store, -100, 40, "0..15 running 700 kW armed valid", "15..20 running 0 kW", "32..34 running 0 kW", "34..40 running 0 kW armed valid")
	}
}

func TestLastSyncedOutputHasASpanAfterAPowerLoss(t *testing.T) {
	disk, store := createStore(t)
	bufferOutput(store, 1, 700, true)
	testutil.RequireNoError(t, store.SyncOutputs())
	disk.LosePower()
	store, _ = openStore(t, disk)
	requireSpans(t, store, 0, 10, "1..1 running 700 kW armed valid", "1..10 crashed 700 kW")
}
