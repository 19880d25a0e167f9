package storage_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// An acceptor of 1fb2fd03 wrote testdata/v5. Site 5 was added and never ran, the sites 1 and 2 held 20,000 and
// 30,000 kW, site 4 was blocked, and 90,000 kW were ordered.
var version5Identity = storage.Identity{ClusterID: "XJG6UTN4E5532BK3S6GRCCFNMF"}

// directoryContents is all that a start reads.
type directoryContents struct {
	storage.Recovered
	checkpoint model.Checkpoint
	records    []model.SlotRecord
}

func openVersion5Store(t *testing.T, disk *memfs.FS) (*storage.Store, directoryContents) {
	t.Helper()
	store, recovered, err := storage.Open(migration.NewFS(disk, nil), dataDirectory, version5Identity, shortRetention)
	testutil.RequireNoError(t, err)
	return store, directoryContents{recovered, store.GetCheckpoint(), slices.Collect(store.ListRecords(0, baseSlot))}
}

func TestVersion5DirectoryOpensWhole(t *testing.T) {
	disk := loadGoldenDisk(t, "v5")
	original := readAllFiles(t, disk)
	_, contents := openVersion5Store(t, disk)
	testutil.RequireNoError(t, errors.Join(contents.Corruption, contents.WriteFailure))
	vote := contents.Votes[slices.IndexFunc(contents.Votes, func(v model.Vote) bool { return v.Slot == 7197936560 })]
	for _, state := range []shedding.State{
		shedding.DecodeState(vote.Slot, vote.Value), shedding.DecodeState(contents.checkpoint.Slot, contents.checkpoint.Value),
	} {
		s := state.GetSummary()
		testutil.RequireEqual(t, "output, order and blocks", []any{s.OutputKilowatts, s.Order.Kilowatts, s.Order.Last, s.Blocked},
			[]any{uint32(90_000), uint32(90_000), model.Slot(7198036548), []model.NodeID{4}})
	}
	state := shedding.DecodeState(vote.Slot, vote.Value)
	testutil.RequireEqual(t, "floor and bounds",
		[]uint32{state.GetFloor(), state.GetBound(1).Kilowatts, state.GetBound(2).Kilowatts, state.GetBound(3).Kilowatts},
		[]uint32{30_000, 1<<32 - 1, 1<<32 - 1, 0})
	testutil.RequireEqual(t, "added sites", contents.Transitions.IDs, []model.NodeID{5})
	testutil.RequireEqual(t, "last output", contents.LastOutput.Kilowatts, 90_000)

	converted := readAllFiles(t, disk)
	maps.DeleteFunc(original, func(name, contents string) bool { return converted[name] == contents })
	testutil.RequireEqual(t, "changed files", slices.Sorted(maps.Keys(original)),
		[]string{"checkpoint", "identity", "requests-0", "requests-1", "transitions", "votes-1"})
}

func TestConversionHasOneResultAfterTwoCrashesAtAnyOperations(t *testing.T) {
	original := loadGoldenDisk(t, "v5")
	originalFiles := readAllFiles(t, original)
	_, expected := openVersion5Store(t, original.Clone())
	for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex++ {
		disk, random := original.Clone(), rand.New(rand.NewPCG(1, uint64(crashIndex)))
		for attempt, index := range []int{crashIndex, random.IntN(30)} {
			failWritesFrom(disk, index)
			_, contents := openVersion5Store(t, disk)
			hasCrashed = hasCrashed && (attempt > 0 || contents.WriteFailure != nil)
			disk.SetHook(nil)
			if disk.KillProcess(); attempt > 0 || crashIndex%2 == 0 {
				disk.TearWrites(random, memfs.SectorSizeBytes)
			}
		}
		// Until the identity file changes, the earlier release can still run.
		if files := readAllFiles(t, disk); files["identity"] == originalFiles["identity"] {
			maps.DeleteFunc(files, func(name, _ string) bool {
				return strings.HasSuffix(name, ".tmp") || strings.HasSuffix(name, ".upgrade")
			})
			testutil.RequireEqual(t, "files are unchanged", maps.Equal(files, originalFiles), true)
		}
		_, actual := openVersion5Store(t, disk)
		testutil.RequireEqual(t, "contents", actual, expected)
	}
}

func TestFullDiskStartsWithConvertedVotesAndStoresThemLater(t *testing.T) {
	disk := loadGoldenDisk(t, "v5")
	_, expected := openVersion5Store(t, disk.Clone())
	disk.SetFull(true)
	store, actual := openVersion5Store(t, disk)
	testutil.RequireEqual(t, "WriteFailure is ENOSPC", errors.Is(actual.WriteFailure, syscall.ENOSPC), true)
	actual.WriteFailure = nil
	testutil.RequireEqual(t, "contents on the full disk", actual, expected)
	disk.SetFull(false)
	testutil.RequireNoError(t, errors.Join(store.CheckFiles(), store.Recover(), store.CheckFiles(), store.TakeFileLoss()))
	disk.LosePower()
	_, actual = openVersion5Store(t, disk)
	testutil.RequireEqual(t, "contents", actual, expected)
}

func TestCorruptVoteLogStaysCorruptAfterTheConversion(t *testing.T) {
	disk := loadGoldenDisk(t, "v5")
	editFile(t, disk, "votes-1", 0, 1024, func(block []byte) { clear(block) })
	for range 2 {
		_, contents := openVersion5Store(t, disk)
		testutil.RequireEqual(t, "disk", contents.Disk, model.DiskLost)
		disk.LosePower()
	}
}

func TestRefusedDirectoryIsNotConverted(t *testing.T) {
	disk := loadGoldenDisk(t, "v5")
	original := readAllFiles(t, disk)
	requireOpenError(t, migration.NewFS(disk, nil), dataDirectory, testIdentity, storage.ErrWrongOwner)
	requireOpenError(t, disk, dataDirectory, version5Identity, storage.ErrUnsupportedFormat)
	testutil.RequireEqual(t, "files are unchanged", maps.Equal(readAllFiles(t, disk), original), true)
}
