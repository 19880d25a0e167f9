package storage_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

func TestRestoreOfABackupThatIsNewerThanTheMarkerOutdatesTheOutput(t *testing.T) {
	for script, expected := range map[string]bool{
		"true": false, "mv data moved; mv moved data": false,
		"rsync -a backup/ data": true, "rsync -a --inplace backup/ data": true, "rsync -rc --inplace backup/ data": true,
		"cp -a backup/. data": true, "cp -r backup/. data": true, "tar xf backup.tar --overwrite": true,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			store, directory := openMarkedStore(t)
			store.BufferStart(timeutil.GetUnixTime())
			testutil.RequireNoError(t, store.SyncOutputs())
			runBesideDirectory(t, directory, "cp -a data backup; tar cf backup.tar --format=posix data")
			time.Sleep(2100 * time.Millisecond)
			store.BufferChanging(timeutil.GetUnixTime(), true)
			testutil.RequireNoError(t, store.SyncOutputs())
			testutil.RequireNoError(t, store.Close())
			runBesideDirectory(t, directory, script)
			testutil.RequireEqual(t, "is a copy", storage.IsCopiedDirectory(directory), false)
			testutil.RequireEqual(t, "may be restored", openStoreOnDisk(t, directory).MayHaveRestoredOutput(), expected)
		})
	}
}

func TestChangeOfPermissionsAfterACleanStopKeepsTheOutput(t *testing.T) {
	store, directory := openMarkedStore(t)
	store.BufferStart(timeutil.GetUnixTime())
	store.BufferStop(timeutil.GetUnixTime())
	testutil.RequireNoError(t, store.SyncOutputs())
	testutil.RequireNoError(t, store.Close())
	runBesideDirectory(t, directory, "sleep 0.1; chmod -R g+r data")
	testutil.RequireEqual(t, "may be restored", openStoreOnDisk(t, directory).MayHaveRestoredOutput(), false)
}
