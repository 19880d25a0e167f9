package storage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var baseSegmentName = fmt.Sprintf("history-%d", baseSlot)

func TestNearbyRecordsShareOneReadAndOneWrite(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.WriteRecords(makeRecords(baseSlot, 4)))
	counts := countOperations(disk, func() {
		testutil.RequireNoError(t, store.WriteRecords([]model.SlotRecord{makeRecord(baseSlot + 4), makeRecord(baseSlot + 1), makeRecord(baseSlot + 3)}))
	})
	testutil.RequireEqual(t, "operations", counts, map[memfs.Operation]int{memfs.OperationRead: 1, memfs.OperationWrite: 1})
	requireRecords(t, store, makeRecords(baseSlot, 5))
}

func TestLongestListsAreStored(t *testing.T) {
	_, store := createStore(t)
	record := model.SlotRecord{Slot: baseSlot, KnownDepth: 1}
	for id := range model.MaxControllers {
		// Descending IDs have the longest encoding.
		record.Excluded, record.Uncounted = append(record.Excluded, model.NodeID(20_000-id)), append(record.Uncounted, model.NodeID(9999-id))
	}
	writeAndSyncRecords(t, store, []model.SlotRecord{record})
	requireRecords(t, store, []model.SlotRecord{record})
}

func TestInvalidRecordIsRefusedAndOthersAreWritten(t *testing.T) {
	_, store := createStore(t)
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 1))
	if err := store.WriteRecords([]model.SlotRecord{{Slot: -1}, makeRecord(baseSlot + 1)}); err == nil {
		t.Fatal("slot=-1 was accepted")
	}
	requireRecords(t, store, makeRecords(baseSlot, 2))
}

func TestCorruptRecordIsReportedOnceAndCanBeRewritten(t *testing.T) {
	record := makeRecord(baseSlot)
	record.Excluded = []model.NodeID{3, 900}
	withoutList := record
	withoutList.Excluded, withoutList.KnownDepth = nil, 0
	for _, part := range []struct {
		start, size int64
		expected    model.SlotRecord
	}{
		{0, 16, model.SlotRecord{}},
		{16, cellSizeBytes - 16, model.SlotRecord{Slot: baseSlot, Decision: record.Decision}},
		{shortSegmentSlots * cellSizeBytes, 4, withoutList},
	} {
		for offset := part.start; offset < part.start+part.size; offset++ {
			disk, store := createStore(t)
			writeAndSyncRecords(t, store, []model.SlotRecord{record})
			flipBit(t, disk, baseSegmentName, offset)
			actual, found := store.GetRecord(baseSlot)
			testutil.RequireEqual(t, "record", actual, part.expected)
			_, missing := store.FindNewestMissing(baseSlot, baseSlot)
			testutil.RequireEqual(t, "found and missing", []bool{found, missing}, []bool{part.start > 0, part.start == 0})
			if count, err := store.TakeCorruption(); count != 1 || !strings.Contains(err.Error(), baseSegmentName) {
				t.Fatalf("offset=%d: count=%d err=%v, expected one report that names the file", offset, count, err)
			}
			store.GetRecord(baseSlot)
			writeAndSyncRecords(t, store, []model.SlotRecord{record})
			requireRecords(t, store, []model.SlotRecord{record})
			_, err := store.TakeCorruption()
			testutil.RequireNoError(t, err)
		}
	}
}

func TestCorruptDecisionIsReportedAfterCorruptDetails(t *testing.T) {
	disk, store := createStore(t)
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 1))
	for _, offset := range []int64{cellSizeBytes - 1, 0} {
		flipBit(t, disk, baseSegmentName, offset)
		store.GetRecord(baseSlot)
		if count, _ := store.TakeCorruption(); count != 1 {
			t.Fatalf("offset=%d: count=%d, expected 1", offset, count)
		}
	}
}

func TestMisdirectedCellReadsAsMissing(t *testing.T) {
	disk, store := createStore(t)
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 2))
	editFile(t, disk, baseSegmentName, 0, 2*cellSizeBytes, func(cells []byte) { copy(cells[cellSizeBytes:], cells) })
	_, found := store.GetDecision(baseSlot + 1)
	testutil.RequireEqual(t, "found", found, false)
}

func TestFullDiskKeepsDecisionWithoutItsList(t *testing.T) {
	disk, store := createStore(t)
	writeAndSyncRecords(t, store, []model.SlotRecord{{Slot: baseSlot}})
	disk.SetFull(true)
	record := model.SlotRecord{Slot: baseSlot + 1, Decision: model.Decision{Round: 2}, KnownDepth: 1, Excluded: []model.NodeID{4}}
	if err := store.WriteRecords([]model.SlotRecord{record}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("err=%v, expected ENOSPC", err)
	}
	disk.KillProcess()
	store, _ = openStore(t, disk)
	requireRecords(t, store, []model.SlotRecord{{Slot: record.Slot, Decision: record.Decision}})
	disk.SetFull(false)
	writeAndSyncRecords(t, store, []model.SlotRecord{record})
	requireRecords(t, store, []model.SlotRecord{record})
}

func TestRetentionBoundsDiskUseAndReleasesExpiredVotes(t *testing.T) {
	const batchSlots, maxStoredSlots = 50, shortRetention + 2*shortSegmentSlots
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, makeVotes(baseSlot-1, 1)))
	emptyBytes := disk.GetUsedBytes()
	end := baseSlot
	for ; end < baseSlot+20*shortRetention; end += batchSlots {
		writeAndSyncRecords(t, store, makeRecords(end, batchSlots))
		newest := end + batchSlots - 1
		if slot, missing := store.FindNewestMissing(max(baseSlot, newest-shortRetention+1), newest); missing {
			t.Fatalf("slot=%d is missing at newest=%d", slot, newest)
		}
		oldest, _ := store.GetOldestSlot()
		if usedBytes := disk.GetUsedBytes() - emptyBytes; newest-oldest >= maxStoredSlots || usedBytes > maxStoredSlots*(cellSizeBytes+8) {
			t.Fatalf("newest=%d oldest=%d usedBytes=%d, expected at most %d slots", newest, oldest, usedBytes, maxStoredSlots)
		}
	}
	forceCompaction(t, store)
	disk.LosePower()
	_, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "vote count", len(recovered.Votes), 0)
}

func TestFarFutureSlotDeletesNothingWithinRetention(t *testing.T) {
	const tenYearsSlots, slotCount = 10 * 365 * 24 * 3600 * 4, 5*shortRetention + 1
	disk, store := createStore(t)
	records := makeRecords(baseSlot, slotCount)
	writeAndSyncRecords(t, store, records)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot+tenYearsSlots, nil))
	writeAndSyncRecords(t, store, makeRecords(baseSlot+tenYearsSlots, 1))
	requireRecords(t, store, records[slotCount-shortRetention:])

	disk.LosePower()
	store, _ = openStore(t, disk)
	records = makeRecords(baseSlot+slotCount, 3*shortRetention)
	writeAndSyncRecords(t, store, records)
	requireRecords(t, store, records[2*shortRetention:])
}

func TestSeveralFarFutureSegmentsDoNotShortenLaterRetention(t *testing.T) {
	_, store := createStore(t)
	for index := range model.Slot(5) {
		writeAndSyncRecords(t, store, makeRecords(baseSlot+(index+1)<<30, 1))
	}
	records := makeRecords(baseSlot, 3*shortRetention)
	writeAndSyncRecords(t, store, records)
	requireRecords(t, store, records[2*shortRetention:])
}

func TestSyncCoversSegmentCreatedByKilledProcess(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.WriteRecords(makeRecords(baseSlot, 1)))
	disk.KillProcess()
	store, _ = openStore(t, disk)
	writeAndSyncRecords(t, store, makeRecords(baseSlot+1, 1))
	disk.LosePower()
	store, _ = openStore(t, disk)
	requireRecords(t, store, makeRecords(baseSlot+1, 1))
}

// A later mark rewrites the cell of a synced slot, and appends its new list without a sync between the two.
func TestKnownIssuePowerLossDuringARewriteLowersASyncedDepth(t *testing.T) {
	const seedCount = 100
	loweredCount := 0
	for seed := range uint64(seedCount) {
		disk, store := createStore(t)
		record := model.SlotRecord{Slot: baseSlot, Decision: model.Decision{Round: 2}, KnownDepth: 1, Excluded: []model.NodeID{4}}
		writeAndSyncRecords(t, store, []model.SlotRecord{record})
		record.KnownDepth, record.Excluded = 2, []model.NodeID{4, 5}
		testutil.RequireNoError(t, store.WriteRecords([]model.SlotRecord{record}))
		disk.TearWrites(rand.New(rand.NewPCG(seed, 0)), memfs.SectorSizeBytes)
		store, _ = openStore(t, disk)
		stored, _ := store.GetRecord(baseSlot)
		testutil.RequireEqual(t, "decision", stored.Decision, record.Decision)
		if stored.KnownDepth == 0 {
			loweredCount++
		}
	}
	t.Logf("known_depth=0 with %d of %d seeds", loweredCount, seedCount)
	testutil.ExpectFailure(t, "SP14", "a synced depth is lowered", loweredCount > 0, true, false)
}
