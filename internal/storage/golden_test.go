package storage_test

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// loadGoldenDisk returns a disk with the files of testdata/version. They were written
// by that format version and must never be regenerated: every later release has to open them.
func loadGoldenDisk(t *testing.T, version string) *memfs.FS {
	t.Helper()
	disk := memfs.New()
	paths, err := filepath.Glob(filepath.Join("testdata", version, "*.gz"))
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		compressed, err := os.Open(path)
		testutil.RequireNoError(t, err)
		reader, err := gzip.NewReader(compressed)
		testutil.RequireNoError(t, err)
		file, err := disk.OpenFile(filepath.Join(dataDirectory, strings.TrimSuffix(filepath.Base(path), ".gz")), true)
		testutil.RequireNoError(t, err)
		_, err = io.Copy(io.NewOffsetWriter(file, 0), reader) //nolint:gosec // The input is test data.
		testutil.RequireNoError(t, errors.Join(err, compressed.Close(), file.Sync()))
	}
	testutil.RequireNoError(t, disk.SyncDirectory(dataDirectory))
	return disk
}

// readAllFiles returns the contents of the data directory by file name.
func readAllFiles(t *testing.T, disk *memfs.FS) map[string]string {
	t.Helper()
	names, err := disk.ListDirectory(dataDirectory)
	testutil.RequireNoError(t, err)
	files := map[string]string{}
	for _, name := range names {
		file, err := disk.OpenFile(filepath.Join(dataDirectory, name), false)
		testutil.RequireNoError(t, err)
		contents, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
		testutil.RequireNoError(t, err)
		files[name] = string(contents)
	}
	return files
}

func openReleasedStore(t *testing.T, disk *memfs.FS, committee storage.Committee) (*storage.Store, storage.Recovered) {
	t.Helper()
	return openBoundStore(t, migration.NewFS(disk, committee.Members), committee)
}

// makeConvertedVotes returns the votes of testdata/v2 to v4. Their states are arbitrary bytes, so each becomes an order.
func makeConvertedVotes(first model.Slot, count int) []model.Vote {
	votes := makeOutputVotes(first, count)
	for index := range votes {
		vote := &votes[index]
		kilowatts := vote.Value.Output.Kilowatts
		vote.Value.Output = shedding.ConvertState(vote.Slot, vote.Value.Proposal, shedding.Summary{
			OmitsHoldsAboveFloor: true,
			OutputKilowatts:      kilowatts, LatchKilowatts: kilowatts, RetainedKilowatts: kilowatts, HasUnknownHolds: true,
			Order: shedding.Order{Kilowatts: kilowatts, Last: shedding.Forever}, ImplicitSources: model.MigratedSource,
		})
	}
	return flagUnlistedBallots(votes)
}

func flagUnlistedBallots(votes []model.Vote) []model.Vote {
	for index := range votes {
		votes[index].Evidence.EarlierBallots = model.UnlistedBallots
	}
	return votes
}

func makeVersion1Records() []model.SlotRecord {
	records := makeRecords(baseSlot-20, 60)
	for index := range records {
		record := &records[index]
		record.HasOutput, record.OutputKilowatts = record.Present, record.Kilowatts
		record.DecidedAt, record.Uncounted, record.Counts.Complete = 0, nil, true
	}
	return records
}

func requireVersion1Contents(t *testing.T, store *storage.Store, recovered storage.Recovered) {
	t.Helper()
	newest := makeRecord(baseSlot + 39)
	testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{
		Horizon: baseSlot + 43, Votes: flagUnlistedBallots(makeVotes(baseSlot+35, 6)),
		LastOutput: model.Actuation{Slot: newest.Slot, Kilowatts: newest.Kilowatts, KnownDepth: newest.KnownDepth},
	})
	requireRecords(t, store, makeVersion1Records())
	oldest, _ := store.GetOldestSlot()
	testutil.RequireEqual(t, "oldest slot", oldest, baseSlot-20)
}

func TestVersion1DirectoryOpensWholeWithoutRewritingItsHistory(t *testing.T) {
	disk := loadGoldenDisk(t, "v1")
	original := readAllFiles(t, disk)
	store, recovered := openReleasedStore(t, disk, testCommittee)
	requireVersion1Contents(t, store, recovered)
	migrated := readAllFiles(t, disk)
	testutil.RequireEqual(t, "segment is unchanged", migrated[baseSegmentName] == original[baseSegmentName], true)
	// Format version 1 refuses any other version in either copy.
	testutil.RequireEqual(t, "versions", []byte{migrated["identity"][8], migrated["identity"][512+8]}, []byte{8, 8})

	records := append(makeVersion1Records(), makeRecords(baseSlot+40, 30)...)
	for index := range records[20:50] {
		record := &records[20+index]
		record.DecidedAt, record.Uncounted, record.HasOutput = record.Slot.GetStart()+time.Second, []model.NodeID{5}, true
	}
	writeAndSyncRecords(t, store, records[20:])
	disk.LosePower()
	store, _ = openReleasedStore(t, disk, testCommittee)
	requireRecords(t, store, records)
}

func TestMigrationSurvivesCrashAtEveryOperation(t *testing.T) {
	original := loadGoldenDisk(t, "v1")
	for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex++ {
		for seed := range uint64(4) {
			t.Run(fmt.Sprintf("crashIndex=%d,seed=%d", crashIndex, seed), func(t *testing.T) {
				disk := original.Clone()
				failWritesFrom(disk, crashIndex)
				_, recovered, err := storage.Open(migration.NewFS(disk, nil), dataDirectory, getBoundIdentity(testCommittee), shortRetention)
				testutil.RequireNoError(t, err)
				hasCrashed = recovered.WriteFailure != nil
				disk.SetHook(nil)
				disk.TearWrites(rand.New(rand.NewPCG(seed, uint64(crashIndex))), memfs.SectorSizeBytes)
				store, recovered := openReleasedStore(t, disk, testCommittee)
				requireVersion1Contents(t, store, recovered)
			})
		}
	}
}

func TestVersion1DirectoryOnFullDiskIsNotWrittenUntilMigrated(t *testing.T) {
	disk := loadGoldenDisk(t, "v1")
	original := readAllFiles(t, disk)
	disk.SetFull(true)
	store, recovered := openReleasedStore(t, disk, testCommittee)
	record := makeVersion1Records()[25]
	record.KnownDepth++
	for _, err := range []error{recovered.WriteFailure, store.WriteRecords([]model.SlotRecord{record}), store.SyncHistory(), store.Recover()} {
		testutil.RequireEqual(t, "error is ENOSPC", errors.Is(err, syscall.ENOSPC), true)
	}
	testutil.RequireEqual(t, "files", readAllFiles(t, disk), original)
	disk.SetFull(false)
	testutil.RequireNoError(t, store.Recover())
	disk.LosePower()
	store, _ = openReleasedStore(t, disk, testCommittee)
	requireRecords(t, store, []model.SlotRecord{record})
}

func TestVersion1DirectoryWithAnotherRoleIsRefusedUnchanged(t *testing.T) {
	disk := loadGoldenDisk(t, "v1")
	original := readAllFiles(t, disk)
	withoutOwner := storage.Committee{Members: []model.NodeID{0, 1, 2}, MaxFaults: 1, ClusterSize: 15}
	requireOpenError(t, migration.NewFS(disk, withoutOwner.Members), dataDirectory, getBoundIdentity(withoutOwner), storage.ErrWrongCommittee)
	testutil.RequireEqual(t, "files", readAllFiles(t, disk), original)

	testutil.RequireNoError(t, errors.Join(disk.RemoveFile(dataDirectory+"/votes-0"), disk.RemoveFile(dataDirectory+"/votes-1")))
	requireOpenError(t, migration.NewFS(disk, testCommittee.Members), dataDirectory, getBoundIdentity(testCommittee), storage.ErrWrongCommittee)
	store, _ := openReleasedStore(t, disk, withoutOwner)
	requireRecords(t, store, makeVersion1Records())
}

func TestReaderReadsBothVersionsAndModifiesNothing(t *testing.T) {
	for version, expected := range map[string][]model.SlotRecord{"v1": makeVersion1Records(), "v2": makeRecords(baseSlot-20, 60)} {
		disk := loadGoldenDisk(t, version)
		failWritesFrom(disk, 0)
		reader, err := storage.OpenReader(migration.NewReadOnlyFS(disk), dataDirectory)
		testutil.RequireNoError(t, err)
		oldest, newest, _ := reader.GetSlotRange()
		testutil.RequireEqual(t, "range", []model.Slot{oldest, newest}, []model.Slot{baseSlot - 20, baseSlot + 39})
		testutil.RequireEqual(t, "records", slices.Collect(reader.ListRecords(baseSlot-1000, baseSlot+1000)), expected)
		testutil.RequireNoError(t, reader.Close())
	}
}

func TestVersion2DirectoryOpensWhole(t *testing.T) {
	store, recovered := openReleasedStore(t, loadGoldenDisk(t, "v2"), testCommittee)
	testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{
		Horizon: baseSlot + 43, Votes: append(flagUnlistedBallots(makeVotes(baseSlot+35, 3)), makeConvertedVotes(baseSlot+38, 3)...),
		LastOutput: model.Actuation{Slot: baseSlot + 4, Kilowatts: 60_000, KnownDepth: 1, ChangedAt: getTime(1)},
	})
	requireRecords(t, store, makeRecords(baseSlot-20, 60))
	requireSpans(t, store, -10, 20, "-5..1 running 0 kW", "1..10 running 60000 kW armed valid", "10..20 stopped 60000 kW")
}

// Formats 1 and 2 record neither their retention nor their deletions.
func TestMigrationTakesSlotsBeforeTheHistoryForPruned(t *testing.T) {
	for _, version := range []string{"v1", "v2"} {
		disk := loadGoldenDisk(t, version)
		openReleasedStore(t, disk, testCommittee)
		disk.LosePower()
		store, _ := openReleasedStore(t, disk, testCommittee)
		testutil.RequireEqual(t, "pruned end of "+version, store.GetPrunedEnd(), baseSlot+40-model.MinRetentionSlots)
	}
}

func TestVersion3DirectoryOpensWhole(t *testing.T) {
	store, recovered := openReleasedStore(t, loadGoldenDisk(t, "v3"), testCommittee)
	votes := makeConvertedVotes(baseSlot+40, 2)
	votes[1].IsAdopted = true
	testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{
		Horizon: baseSlot + 43, Votes: votes,
		LastOutput: model.Actuation{Slot: baseSlot + 39, Kilowatts: makeRecord(baseSlot + 39).OutputKilowatts, KnownDepth: 2},
	})
	testutil.RequireEqual(t, "pruned end", store.GetPrunedEnd(), baseSlot-20)
	requireRecords(t, store, makeRecords(baseSlot-20, 60))
}

func TestVersion4DirectoryOpensWhole(t *testing.T) {
	store, recovered := openReleasedStore(t, loadGoldenDisk(t, "v4"), testCommittee)
	testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{
		Horizon: baseSlot + 43, Votes: makeConvertedVotes(baseSlot+40, 2), RecoveryState: model.RecoveryState{LostThrough: baseSlot - 21},
		LastOutput: model.Actuation{Slot: baseSlot + 39, Kilowatts: makeRecord(baseSlot + 39).OutputKilowatts, KnownDepth: 2},
	})
	requireRecords(t, store, makeRecords(baseSlot-20, 60))
}
