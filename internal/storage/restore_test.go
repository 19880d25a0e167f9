package storage_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// openMarkedStore returns a store with a vote log in the subdirectory "data" of a temporary directory.
func openMarkedStore(t *testing.T) (store *storage.Store, directory string) {
	directory = filepath.Join(t.TempDir(), "data")
	store = openStoreOnDisk(t, directory)
	testutil.RequireNoError(t, store.AppendVotes(1, nil))
	testutil.RequireNoError(t, storage.MarkOriginalDirectory(storage.OSFS{}, directory, 1))
	return store, directory
}

func openStoreOnDisk(t *testing.T, directory string) *storage.Store {
	store, _, err := storage.Open(storage.OSFS{}, directory, storage.Identity{ClusterID: "stamps"}, 1000)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func runBesideDirectory(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = filepath.Dir(directory)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
}

func TestRestoreOverTheExistingFilesIsRecognizedUntilTheDirectoryIsMarked(t *testing.T) {
	for _, script := range []string{
		"rsync -a backup/ data", "rsync -a --delete backup/ data", "rsync -a --inplace backup/ data",
		"rsync -r backup/ data", "rsync -rc --inplace backup/ data", "rsync -a --inplace --delete backup/ data",
		"cp -a backup/. data", "cp -r backup/. data", "cp backup/votes-? data", "mv backup/votes-? data",
		"tar xf backup.tar", "tar xf backup.tar --overwrite", "tar xf backup.tar --overwrite --touch",
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			store, directory := openMarkedStore(t)
			runBesideDirectory(t, directory, "cp -a data backup; tar cf backup.tar --format=posix data")
			// rsync compares whole seconds.
			time.Sleep(1100 * time.Millisecond)
			testutil.RequireNoError(t, store.AppendVotes(2, nil))
			testutil.RequireNoError(t, storage.MarkOriginalDirectory(storage.OSFS{}, directory, 2))
			testutil.RequireNoError(t, store.Close())
			testutil.RequireEqual(t, "is a copy before the restore", storage.IsCopiedDirectory(directory), false)
			runBesideDirectory(t, directory, script)
			testutil.RequireEqual(t, "is a copy after the restore", storage.IsCopiedDirectory(directory), true)
			testutil.RequireNoError(t, openStoreOnDisk(t, directory).Close())
			testutil.RequireEqual(t, "is a copy after a restart", storage.IsCopiedDirectory(directory), true)
			testutil.RequireNoError(t, storage.MarkOriginalDirectory(storage.OSFS{}, directory, 1))
			testutil.RequireEqual(t, "is a copy after marking", storage.IsCopiedDirectory(directory), false)
		})
	}
}

func TestRestoredDirectoryWithoutAMarkerIsRecognizedByItsTimes(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	for name, contents := range readAllFiles(t, loadGoldenDisk(t, "v5")) {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o600))
	}
	runBesideDirectory(t, directory, "sleep 0.02; chmod -R u+r data")
	testutil.RequireEqual(t, "is a copy before the restore", storage.IsCopiedDirectory(directory), false)
	runBesideDirectory(t, directory, "tar cf backup.tar --mtime='1 minute ago' data; tar xf backup.tar")
	testutil.RequireEqual(t, "is a copy after the restore", storage.IsCopiedDirectory(directory), true)
	store, _, err := storage.Open(migration.NewFS(storage.OSFS{}, nil), directory, version5Identity, shortRetention)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, store.Close())
	testutil.RequireEqual(t, "is a copy after the migration", storage.IsCopiedDirectory(directory), true)
	testutil.RequireNoError(t, storage.MarkOriginalDirectory(storage.OSFS{}, directory, 1))
	testutil.RequireEqual(t, "is a copy after marking", storage.IsCopiedDirectory(directory), false)
}

func TestAppendsCompactionsAndRestartsKeepADirectoryOriginal(t *testing.T) {
	store, directory := openMarkedStore(t)
	votes := make([]model.Vote, storage.MaxVotesPerAppend)
	for index := range votes {
		votes[index].Slot = model.Slot(index + 1)
	}
	for range 3 {
		for range 5 {
			testutil.RequireNoError(t, store.AppendVotes(2, votes))
			testutil.RequireEqual(t, "is a copy after an append", storage.IsCopiedDirectory(directory), false)
		}
		testutil.RequireNoError(t, store.Close())
		store = openStoreOnDisk(t, directory)
		testutil.RequireEqual(t, "is a copy after a restart", storage.IsCopiedDirectory(directory), false)
	}
}

// A crash or a log replay can leave any modification and change time, and an incomplete temporary marker.
func TestMetadataChangesAndAnInterruptedMarkingKeepADirectoryOriginal(t *testing.T) {
	for _, script := range []string{
		"touch data/*", "touch -d '1 hour ago' data/*", "chown -R --reference data data", "chmod -R g+r data",
		"cp -al data links", ": > data/birth.tmp",
	} {
		store, directory := openMarkedStore(t)
		testutil.RequireNoError(t, store.Close())
		runBesideDirectory(t, directory, script)
		testutil.RequireEqual(t, "is a copy after "+script, storage.IsCopiedDirectory(directory), false)
	}
}

func TestRewindPreservesWhetherADirectoryIsACopy(t *testing.T) {
	for script, expected := range map[string]bool{"true": false, "cp backup/votes-? data": true, "cp backup/* data": true} {
		store, directory := openMarkedStore(t)
		runBesideDirectory(t, directory, "cp -a data backup; sleep 0.02")
		testutil.RequireNoError(t, store.AppendVotes(1000, nil))
		testutil.RequireNoError(t, storage.MarkOriginalDirectory(storage.OSFS{}, directory, 1000))
		testutil.RequireNoError(t, store.Close())
		runBesideDirectory(t, directory, script)
		identity := storage.Identity{ClusterID: "stamps", RewindSlot: 500}
		_, err := storage.Rewind(storage.OSFS{}, directory, identity, []model.Slot{500}, 500, true)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "is a copy after "+script, storage.IsCopiedDirectory(directory), expected)
	}
}

func TestDirectoryWithoutAnIntactMarkerIsACopy(t *testing.T) {
	for _, script := range []string{"rm data/birth", ": > data/birth"} {
		store, directory := openMarkedStore(t)
		testutil.RequireNoError(t, store.Close())
		runBesideDirectory(t, directory, script)
		testutil.RequireEqual(t, "is a copy after "+script, storage.IsCopiedDirectory(directory), true)
		testutil.RequireNoError(t, openStoreOnDisk(t, directory).Close())
		testutil.RequireEqual(t, "is a copy after a restart", storage.IsCopiedDirectory(directory), true)
	}
}

func TestDirectoryHasAMarkerBeforeItsFirstVote(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	testutil.RequireNoError(t, openStoreOnDisk(t, directory).AppendVotes(1, nil))
	testutil.RequireEqual(t, "the original is a copy", storage.IsCopiedDirectory(directory), false)
	runBesideDirectory(t, directory, "sleep 0.02; cp -a data backup")
	testutil.RequireEqual(t, "the backup is a copy", storage.IsCopiedDirectory(filepath.Join(directory, "../backup")), true)
}
