package storage_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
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

func openBoundStore(t *testing.T, disk *memfs.FS, committee storage.Committee) (*storage.Store, storage.Recovered) {
	t.Helper()
	store, recovered, err := storage.Open(disk, dataDirectory, getBoundIdentity(committee), shortRetention)
	testutil.RequireNoError(t, err)
	return store, recovered
}

func TestEditedClusterIsRefusedWithTheCause(t *testing.T) {
	original := model.NewCluster(15, 1, 5)
	disk := memfs.New()
	openBoundStore(t, disk, storage.NewCommittee(&original))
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

func TestCommitteeAndConfigurationAreReplacedAtomically(t *testing.T) {
	original := memfs.New()
	store, recovered := openBoundStore(t, original, testCommittee)
	testutil.RequireEqual(t, "configuration is nil", recovered.Configuration == nil, true)
	first, second := []byte("first"), bytes.Repeat([]byte("second"), 5000)
	testutil.RequireNoError(t, store.SaveConfiguration(first))
	successor := storage.Committee{Members: []model.NodeID{1, 2, 9999}, MaxFaults: 1, ClusterSize: 10_000}
	for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex++ {
		disk := original.Clone()
		store, _ := openStore(t, disk)
		failWritesFrom(disk, crashIndex)
		configurationErr, committeeErr := store.SaveConfiguration(second), store.SetCommittee(successor)
		hasCrashed = committeeErr != nil
		disk.SetHook(nil)
		disk.TearWrites(rand.New(rand.NewPCG(1, uint64(crashIndex))), 1)
		_, recovered := openStore(t, disk)
		testutil.RequireNoError(t, recovered.Corruption)
		if configurationErr == nil || !bytes.Equal(recovered.Configuration, first) {
			testutil.RequireEqual(t, "configuration", recovered.Configuration, second)
		}
		if committeeErr == nil || recovered.Committee.CheckMatch(testCommittee) != nil {
			testutil.RequireEqual(t, "committee", recovered.Committee, successor)
		}
	}
	if err := store.SaveConfiguration(make([]byte, storage.MaxConfigurationBytes+1)); err == nil {
		t.Fatal("an oversized configuration was accepted")
	}
}

func TestCorruptCopyOfCommitteeOrConfigurationIsRepaired(t *testing.T) {
	for _, name := range []string{"committee", "configuration"} {
		disk := memfs.New()
		store, _ := openBoundStore(t, disk, testCommittee)
		testutil.RequireNoError(t, store.SaveConfiguration([]byte("epoch 1")))
		size := int64(len(readAllFiles(t, disk)[name]))
		for offset := range size {
			disk.LosePower()
			flipBit(t, disk, name, offset)
			_, recovered := openStore(t, disk)
			if recovered.Corruption == nil || string(recovered.Configuration) != "epoch 1" || recovered.Committee.CheckMatch(testCommittee) != nil {
				t.Fatalf("file=%s offset=%d: recovered=%+v, expected a report and the intact contents", name, offset, recovered)
			}
		}
		disk.LosePower()
		flipBit(t, disk, name, 1)
		flipBit(t, disk, name, size-1)
		requireOpenError(t, disk, dataDirectory, testIdentity, storage.ErrUnknownOwner)
	}
}
