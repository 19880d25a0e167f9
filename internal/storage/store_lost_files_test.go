package storage_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// createPopulatedStore returns a store on the real file system that has a file of every watched kind.
func createPopulatedStore(t *testing.T) (store *storage.Store, directory string) {
	t.Helper()
	directory = filepath.Join(t.TempDir(), "data")
	store, _ = openDirectory(t, storage.OSFS{}, directory, shortRetention)
	testutil.RequireNoError(t, store.CheckFiles())
	records := makeRecords(baseSlot, 3)
	records[2].CheckpointValue = &makeOutputVotes(baseSlot+2, 1)[0].Value
	bufferOutput(store, 1, 500, true)
	store.BufferTransitions(&model.Transitions{Digest: 1, IDs: []model.NodeID{4}})
	store.BufferOpenFeeders(&openFeeders)
	testutil.RequireNoError(t, errors.Join(
		store.AppendVotes(baseSlot+9, makeVotes(baseSlot+5, 1)), store.WriteRecords(records), store.SyncHistory(),
		store.SaveConfiguration(getRecord(newPendingItem(2, 0, ""))), store.SaveMaintenance(true), store.AllocateOverflow(),
		store.CheckFiles(), store.TakeFileLoss(),
	))
	return store, directory
}

var openFeeders = []model.OpenFeeder{{Point: 1, Kilowatts: 7400, IsMetered: true}, {Point: 249, Kind: model.StoredOff, OrderSlot: 7_000_000_000}}

func requireFileLoss(t *testing.T, err error, path string) {
	t.Helper()
	if !errors.Is(err, storage.ErrFileLost) || !strings.Contains(err.Error(), path) {
		t.Fatalf("err=%v, expected ErrFileLost for %s", err, path)
	}
}

func replaceByEmptyFile(path string) error {
	return errors.Join(os.WriteFile(path+".new", nil, 0o600), os.Rename(path+".new", path))
}

var fileLosses = map[string]func(path string) error{"deleted": os.Remove, "replaced": replaceByEmptyFile}

func TestAppendToALostVoteLogFailsUntilItIsRewritten(t *testing.T) {
	for _, loseFile := range fileLosses {
		store, directory := createPopulatedStore(t)
		testutil.RequireNoError(t, errors.Join(loseFile(directory+"/votes-0"), loseFile(directory+"/votes-1")))
		requireFileLoss(t, store.AppendVotes(baseSlot+9, makeVotes(baseSlot+6, 1)), directory+"/votes-")
		testutil.RequireNoError(t, errors.Join(store.Recover(), store.AppendVotes(0, makeVotes(baseSlot+7, 1)), store.Close()))
		requireFileLoss(t, store.TakeFileLoss(), directory+"/votes-")
		_, recovered := openDirectory(t, storage.OSFS{}, directory, shortRetention)
		testutil.RequireEqual(t, "votes", recovered.Votes, makeVotes(baseSlot+5, 3))
	}
}

func TestEachLostFileIsReportedAndTheDirectoryOpensAfterRecover(t *testing.T) {
	_, template := createPopulatedStore(t)
	names, err := storage.OSFS{}.ListDirectory(template)
	testutil.RequireNoError(t, err)
	// The node replaces the marker at its next marking.
	names = slices.DeleteFunc(names, func(name string) bool { return name == storage.BirthMarkerName })
	testutil.RequireEqual(t, "file count", len(names), 11)
	for kind, loseFile := range fileLosses {
		for _, name := range names {
			t.Run(name+" "+kind, func(t *testing.T) {
				store, directory := createPopulatedStore(t)
				checkpoint, path := store.GetCheckpoint(), filepath.Join(directory, name)
				testutil.RequireNoError(t, loseFile(path))
				requireFileLoss(t, store.CheckFiles(), path)
				testutil.RequireNoError(t, errors.Join(store.Recover(), store.CheckFiles()))
				_, isStored := store.GetDecision(baseSlot)
				testutil.RequireEqual(t, "slot is stored, and reported as lost",
					[]bool{isStored, store.HasCorruption()}, []bool{name != baseSegmentName, name == baseSegmentName})
				writeAndSyncRecords(t, store, makeRecords(baseSlot, 3))
				testutil.RequireNoError(t, store.Close())

				store, recovered := openDirectory(t, storage.OSFS{}, directory, shortRetention)
				testutil.RequireNoError(t, recovered.Corruption)
				requireRecords(t, store, makeRecords(baseSlot, 3))
				testutil.RequireEqual(t, "contents",
					[]any{recovered.Votes, recovered.LastOutput.Kilowatts, len(recovered.Configurations),
						recovered.Transitions.Digest, store.WasInMaintenance(), store.GetCheckpoint(), recovered.OpenFeeders},
					[]any{makeVotes(baseSlot+5, 1), uint32(500), 1, uint32(1), true, checkpoint, openFeeders})
			})
		}
	}
}

func TestReplacedDirectoryIsNeverWritten(t *testing.T) {
	store, directory := createPopulatedStore(t)
	testutil.RequireNoError(t, os.Rename(directory, directory+".moved"))
	requireFileLoss(t, store.CheckFiles(), directory)
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	for _, err := range []error{
		store.CheckFiles(), store.AppendVotes(0, makeVotes(baseSlot+6, 1)), store.Recover(), store.SaveMaintenance(true),
	} {
		requireFileLoss(t, err, directory)
	}
	// Only an empty directory can be removed.
	testutil.RequireNoError(t, errors.Join(os.Remove(directory), os.Rename(directory+".moved", directory)))
	testutil.RequireNoError(t, errors.Join(store.Recover(), store.Close()))
	_, recovered := openDirectory(t, storage.OSFS{}, directory, shortRetention)
	testutil.RequireEqual(t, "votes", recovered.Votes, makeVotes(baseSlot+5, 2))
}

func TestPruningIsNoLossOfFiles(t *testing.T) {
	store, directory := createPopulatedStore(t)
	for batch := range slices.Chunk(makeRecords(baseSlot, 4*shortRetention), shortSegmentSlots) {
		writeAndSyncRecords(t, store, batch)
		testutil.RequireNoError(t, errors.Join(store.SaveMaintenance(false), store.CheckFiles()))
	}
	_, err := os.Stat(filepath.Join(directory, baseSegmentName))
	testutil.RequireEqual(t, "first segment is pruned", errors.Is(err, syscall.ENOENT), true)
}
