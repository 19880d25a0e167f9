package storage_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var testCommittee = storage.Committee{Members: []model.NodeID{0, 3, 7, 9, 12}, MaxFaults: 1, ClusterSize: 15}

func getBoundIdentity(committee storage.Committee) storage.Identity {
	identity := testIdentity
	identity.Committee = committee
	return identity
}

func openBoundStore(t *testing.T, disk storage.FS, committee storage.Committee) (*storage.Store, storage.Recovered) {
	t.Helper()
	store, recovered, err := storage.Open(disk, dataDirectory, getBoundIdentity(committee), shortRetention)
	testutil.RequireNoError(t, err)
	return store, recovered
}

func TestEditedClusterIsRefusedWithTheCause(t *testing.T) {
	original := model.NewCluster(15, 1, 5)
	disk := memfs.New()
	store, _ := openBoundStore(t, disk, storage.NewCommittee(&original))
	testutil.RequireNoError(t, store.AppendVotes(1, nil))
	disk.LosePower()
	for cause, edited := range map[string]model.Cluster{
		"adds [1 2 4] and from which it removes [6 9 12]": model.NewCluster(15, 1, 1),
		"max_faults=1, but the configuration has 2":       model.NewCluster(15, 2, 5),
		"15 controllers, but the configuration has 16":    model.NewCluster(16, 1, 5),
	} {
		_, _, err := storage.Open(disk, dataDirectory, getBoundIdentity(storage.NewCommittee(&edited)), shortRetention)
		if !errors.Is(err, storage.ErrWrongCommittee) || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), "Restore the cluster file") {
			t.Fatalf("err=%v, expected %q and the remedy", err, cause)
		}
	}
	original.Committee, original.Depth = []model.NodeID{12, 0, 9, 3, 6}, 4
	openBoundStore(t, disk, storage.NewCommittee(&original))
}

func TestVotesOfAnUnknownCommitteeAreLostUntilAConfigurationIsCommitted(t *testing.T) {
	disk := memfs.New()
	store, _ := openBoundStore(t, disk, testCommittee)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, makeVotes(baseSlot+3, 1)))
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 3))
	editFile(t, disk, "committee", 0, 100, func(contents []byte) { clear(contents) })
	for range 2 {
		disk.LosePower()
		var recovered storage.Recovered
		store, recovered = openBoundStore(t, disk, testCommittee)
		testutil.RequireEqual(t, "disk", recovered.Disk, model.DiskLost)
		requireErrorText(t, recovered.Corruption, `"committee" is unreadable`)
		requireRecords(t, store, makeRecords(baseSlot, 3))
	}
	testutil.RequireNoError(t, store.SaveConfiguration(getRecord(newPendingItem(1, 0, "").BuildCommitted(0))))
	disk.LosePower()
	_, recovered := openBoundStore(t, disk, testCommittee)
	testutil.RequireEqual(t, "disk with a configuration", recovered.Disk, model.DiskUnconfirmed)
}

func TestClusterFileOfALaterEpochRebindsADirectoryWithoutVotes(t *testing.T) {
	disk, later := memfs.New(), getBoundIdentity(storage.Committee{Members: []model.NodeID{1, 2, 9999}, MaxFaults: 1, ClusterSize: 10_000})
	store, _ := openBoundStore(t, disk, testCommittee)
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 3))
	withoutVotes := disk.Clone()
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, makeVotes(baseSlot+3, 1)))
	disk.LosePower()
	withoutVotes.LosePower()
	requireOpenError(t, withoutVotes, dataDirectory, later, storage.ErrWrongCommittee)
	later.IsFileOfLaterEpoch = true
	requireOpenError(t, disk, dataDirectory, later, storage.ErrWrongCommittee)
	store, _, err := storage.Open(withoutVotes, dataDirectory, later, shortRetention)
	testutil.RequireNoError(t, err)
	requireRecords(t, store, makeRecords(baseSlot, 3))
}
