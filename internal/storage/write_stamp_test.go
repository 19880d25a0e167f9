package storage_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// openMarkedStore returns a store with a vote log in the subdirectory "data" of a temporary directory.
func openMarkedStore(t *testing.T) (store *storage.Store, directory string) {
	directory = filepath.Join(t.TempDir(), "data")
	store = openStoreOnDisk(t, directory)
	testutil.RequireNoError(t, store.AppendVotes(1, nil))
	testutil.RequireNoError(t, storage.MarkOriginalDirectory(directory))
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
		"rsync -r backup/ data", "rsync -rc --inplace backup/ data",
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
			testutil.RequireNoError(t, store.Close())
			testutil.RequireEqual(t, "is a copy before the restore", storage.IsCopiedDirectory(directory), false)
			runBesideDirectory(t, directory, script)
			testutil.RequireEqual(t, "is a copy after the restore", storage.IsCopiedDirectory(directory), true)
			testutil.RequireNoError(t, openStoreOnDisk(t, directory).Close())
			testutil.RequireEqual(t, "is a copy after a restart", storage.IsCopiedDirectory(directory), true)
			testutil.RequireNoError(t, storage.MarkOriginalDirectory(directory))
			testutil.RequireEqual(t, "is a copy after marking", storage.IsCopiedDirectory(directory), false)
		})
	}
}

func TestRestoredDirectoryWithoutAMarkerIsRecognizedByItsTimes(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	store := openStoreOnDisk(t, directory)
	testutil.RequireNoError(t, store.AppendVotes(1, nil))
	testutil.RequireNoError(t, store.Close())
	testutil.RequireEqual(t, "is a copy before the restore", storage.IsCopiedDirectory(directory), false)
	runBesideDirectory(t, directory, "tar cf backup.tar --mtime='1 minute ago' data; tar xf backup.tar")
	testutil.RequireEqual(t, "is a copy after the restore", storage.IsCopiedDirectory(directory), true)
	testutil.RequireNoError(t, openStoreOnDisk(t, directory).Close())
	testutil.RequireEqual(t, "is a copy after a restart", storage.IsCopiedDirectory(directory), true)
	testutil.RequireNoError(t, storage.MarkOriginalDirectory(directory))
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
		time.Sleep(200 * time.Millisecond)
		store = openStoreOnDisk(t, directory)
		testutil.RequireEqual(t, "is a copy after a restart", storage.IsCopiedDirectory(directory), false)
	}
}
