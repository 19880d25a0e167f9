package storage_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newPendingItem returns a configuration of five controllers.
func newPendingItem(epoch uint32, term model.TermID, author string) *catalog.Item {
	topology := overlay.NewTopology(model.NewCluster(5, 1, 1))
	content := model.ConfigurationContent{Cluster: topology.Cluster, ProtocolVersion: 1, Author: author}
	content.Cluster.Committee = topology.Committee
	return catalog.NewItem(model.Configuration{Epoch: epoch, Term: term, ConfigurationContent: content})
}

func getRecord(item *catalog.Item) model.ConfigurationRecord {
	return model.ConfigurationRecord{Epoch: item.Epoch, Encoded: item.Record}
}

func TestConfigurationIsReplacedAtomically(t *testing.T) {
	original := memfs.New()
	store, _ := openStore(t, original)
	earlier, first := model.ConfigurationRecord{Epoch: 9, Encoded: []byte("earlier")}, model.ConfigurationRecord{Epoch: 10, Encoded: []byte("first")}
	second := model.ConfigurationRecord{Epoch: 10, Encoded: bytes.Repeat([]byte("second"), 5000)}
	testutil.RequireNoError(t, store.SaveConfiguration(first))
	testutil.RequireNoError(t, store.SaveConfiguration(earlier))
	for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex++ {
		disk := original.Clone()
		store, _ := openStore(t, disk)
		failWritesFrom(disk, crashIndex)
		hasCrashed = store.SaveConfiguration(second) != nil
		disk.SetHook(nil)
		disk.TearWrites(rand.New(rand.NewPCG(1, uint64(crashIndex))), 1)
		_, recovered := openStore(t, disk)
		testutil.RequireNoError(t, recovered.Corruption)
		if !hasCrashed || !bytes.Equal(recovered.Configurations[1].Encoded, first.Encoded) {
			testutil.RequireEqual(t, "configurations", recovered.Configurations, []model.ConfigurationRecord{earlier, second})
		}
	}
}

// N201: an acceptor does not vote in a new committee until the committed record is stored.
func TestFullDiskCommitsAStoredConfigurationAtomically(t *testing.T) {
	item := newPendingItem(2, 1, "operator")
	pending, committed := getRecord(item), getRecord(item.BuildCommitted(baseSlot))
	for crashIndex := range 10 {
		disk, store := createStore(t)
		testutil.RequireNoError(t, store.SaveConfiguration(pending))
		disk.SetFull(true)
		testutil.RequireEqual(t, "a shorter record is refused", store.SaveConfiguration(getRecord(newPendingItem(2, 1, ""))) != nil, true)
		failWritesFrom(disk, crashIndex)
		err := store.SaveConfiguration(committed)
		if crashIndex == 9 {
			testutil.RequireNoError(t, err)
		}
		disk.SetHook(nil)
		disk.TearWrites(rand.New(rand.NewPCG(1, uint64(crashIndex))), 1)
		if _, recovered := openStore(t, disk); err == nil || !bytes.Equal(recovered.Configurations[0].Encoded, pending.Encoded) {
			testutil.RequireEqual(t, "configurations", recovered.Configurations, []model.ConfigurationRecord{committed})
		}
	}
}

func TestCorruptCopyOfCommitteeOrConfigurationIsRepaired(t *testing.T) {
	for _, name := range []string{"committee", "configuration-1"} {
		disk := memfs.New()
		store, _ := openBoundStore(t, disk, testCommittee)
		testutil.RequireNoError(t, store.SaveConfiguration(model.ConfigurationRecord{Epoch: 1, Encoded: []byte("epoch 1")}))
		intact := readAllFiles(t, disk)[name]
		size := int64(len(intact))
		for offset := int64(0); offset < size; offset += 1 + offset/32*97 {
			disk.LosePower()
			flipBit(t, disk, name, offset)
			_, recovered := openStore(t, disk)
			if recovered.Corruption == nil || string(recovered.Configurations[0].Encoded) != "epoch 1" {
				t.Fatalf("file=%s offset=%d: recovered=%+v, expected a report and the intact contents", name, offset, recovered)
			}
			testutil.RequireEqual(t, "repaired file", readAllFiles(t, disk)[name], intact)
		}
		disk.LosePower()
		for offset := int64(1); offset < size; offset += 8 {
			flipBit(t, disk, name, offset)
		}
		if _, recovered := openStore(t, disk); recovered.Corruption == nil || name != "committee" && len(recovered.Configurations) > 0 {
			t.Fatalf("recovered=%+v, expected a report and no configuration", recovered)
		}
	}
}

func TestOnlyACommittedConfigurationReplacesTheCommitteeOfTheFile(t *testing.T) {
	disk, other := memfs.New(), testIdentity
	other.Committee = storage.Committee{Members: []model.NodeID{1, 2, 9999}, MaxFaults: 1, ClusterSize: 10_000}
	store, _ := openBoundStore(t, disk, testCommittee)
	testutil.RequireNoError(t, store.AppendVotes(1, nil))
	testutil.RequireNoError(t, store.SaveConfiguration(getRecord(newPendingItem(2, 0, ""))))
	disk.LosePower()
	requireOpenError(t, disk, dataDirectory, other, storage.ErrWrongCommittee)
	store, _ = openBoundStore(t, disk, testCommittee)
	testutil.RequireNoError(t, store.SaveConfiguration(getRecord(newPendingItem(2, 0, "").BuildCommitted(7))))
	disk.LosePower()
	openBoundStore(t, disk, other.Committee)
}

func saveConfigurations(t *testing.T, disk *memfs.FS, items ...*catalog.Item) {
	t.Helper()
	store, _ := openBoundStore(t, disk, testCommittee)
	for _, item := range items {
		testutil.RequireNoError(t, store.SaveConfiguration(getRecord(item)))
	}
	disk.LosePower()
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error=%v, expected %q", err, expected)
	}
}

func TestRewindMovesFutureEpochsAndRefusesAFutureCommittee(t *testing.T) {
	disk := createFutureDisk(t, futureSlot+5)
	earlier, later := newPendingItem(2, 0, "").BuildCommitted(baseSlot), newPendingItem(3, 0, "")
	saveConfigurations(t, disk, earlier, later.BuildCommitted(futureSlot))
	withCommittee := disk.Clone()
	_, err := rewindDisk(disk, rewindSlot)
	testutil.RequireNoError(t, err)
	records, err := storage.ReadConfigurations(disk, dataDirectory, storage.AllEpochs)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "records", records, []model.ConfigurationRecord{getRecord(earlier), getRecord(later.BuildCommitted(rewindSlot))})

	saveConfigurations(t, withCommittee, newPendingItem(4, 3, "").BuildCommitted(rewindSlot))
	_, err = rewindDisk(withCommittee, rewindSlot)
	requireErrorText(t, err, "where the committee changed")
}

func TestInstallRefusesASecondConfigurationOfAnEpoch(t *testing.T) {
	disk, item := memfs.New(), newPendingItem(2, 0, "first").BuildCommitted(baseSlot)
	install := func(item *catalog.Item) error {
		return storage.InstallConfiguration(disk, dataDirectory, testIdentity.ClusterID, item, baseSlot)
	}
	saveConfigurations(t, disk, newPendingItem(1, 0, "").BuildCommitted(0), newPendingItem(2, 0, "abandoned"))
	requireErrorText(t, storage.InstallConfiguration(disk, dataDirectory, "other", item, baseSlot), `of cluster "other"`)
	testutil.RequireNoError(t, install(item))
	testutil.RequireNoError(t, install(item))
	requireErrorText(t, install(item.BuildCommitted(baseSlot+1)), "another configuration as epoch 2")
	requireErrorText(t, install(newPendingItem(2, 0, "second").BuildCommitted(baseSlot)), "another configuration as epoch 2")

	store, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "installed record", recovered.Configurations[1], getRecord(item))
	store.BufferSeal(model.Seal{Successor: model.Successor{Epoch: 3, Hash: 7}})
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, nil))
	disk.LosePower()
	requireErrorText(t, install(newPendingItem(3, 0, "").BuildCommitted(baseSlot)), "change of the committee")
	requireErrorText(t, storage.CheckInstallation(disk, dataDirectory, testIdentity.ClusterID, newPendingItem(3, 0, "").BuildCommitted(baseSlot), baseSlot), `delete the file "configuration-3"`)
}

// N203: a full disk stores votes, but no new configuration.
func TestInstallRefusesAnEpochThatTheVotesProveCommitted(t *testing.T) {
	for state, isRefused := range map[model.EpochState]bool{
		{Stage: model.StagePreparing}: false, {ChangeCount: 1, Stage: model.StageStarting}: false,
		{ChangeCount: 1}: true, {ChangeCount: 2, Stage: model.StageStarting}: true,
	} {
		disk, store := createStore(t)
		votes := makeOutputVotes(baseSlot, 1)
		votes[0].Value.Epoch = state
		testutil.RequireNoError(t, store.AppendVotes(baseSlot, votes))
		disk.LosePower()
		err := storage.CheckInstallation(disk, dataDirectory, testIdentity.ClusterID, newPendingItem(2, 0, "").BuildCommitted(baseSlot+1), baseSlot)
		if (err != nil) != isRefused {
			t.Errorf("state=%+v: err=%v, expected isRefused=%t", state, err, isRefused)
		}
	}
}

func TestInstallRefusesAStartThatIsNotBetweenTheDecisionsAndThePresent(t *testing.T) {
	disk := memfs.New()
	store, _ := openStore(t, disk)
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 40))
	disk.LosePower()
	installAt := func(start model.Slot) error {
		return storage.InstallConfiguration(disk, dataDirectory, testIdentity.ClusterID, newPendingItem(2, 0, "").BuildCommitted(start), baseSlot+100)
	}
	requireErrorText(t, installAt(baseSlot+39), "expected a slot after all decisions")
	requireErrorText(t, installAt(baseSlot+105), "this host's clock")
	testutil.RequireNoError(t, installAt(baseSlot+40))
}

func TestInstallDeletesAnOfflineEpochThatIsNotItsPredecessor(t *testing.T) {
	buildOffline := func(predecessor *catalog.Item) *catalog.Item {
		configuration := *newPendingItem(predecessor.Epoch+1, 0, "").Configuration
		configuration.Predecessor = predecessor.Hash
		return catalog.NewItem(configuration).BuildCommitted(baseSlot)
	}
	first := newPendingItem(1, 0, "").BuildCommitted(0)
	offline := buildOffline(first)
	afterOffline, afterOnline := buildOffline(offline), buildOffline(newPendingItem(2, 0, "online"))
	for item, expected := range map[*catalog.Item][]model.ConfigurationRecord{
		afterOffline: {getRecord(first), getRecord(offline), getRecord(afterOffline)}, afterOnline: {getRecord(first), getRecord(afterOnline)},
	} {
		disk := memfs.New()
		saveConfigurations(t, disk, first, offline)
		testutil.RequireNoError(t, storage.InstallConfiguration(disk, dataDirectory, testIdentity.ClusterID, item, baseSlot))
		records, err := storage.ReadConfigurations(disk, dataDirectory, storage.AllEpochs)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "records", records, expected)
	}
}

func TestInstallRefusesADirectoryWithAnotherOnlinePredecessor(t *testing.T) {
	kept, lost := newPendingItem(2, 0, "kept").BuildCommitted(baseSlot), newPendingItem(2, 0, "lost").BuildCommitted(baseSlot)
	offline := *newPendingItem(3, 0, "").Configuration
	offline.Predecessor = kept.Hash
	installAfter := func(held *catalog.Item) error {
		disk := memfs.New()
		saveConfigurations(t, disk, held)
		return storage.InstallConfiguration(disk, dataDirectory, testIdentity.ClusterID, catalog.NewItem(offline).BuildCommitted(baseSlot), baseSlot)
	}
	testutil.RequireNoError(t, installAfter(kept))
	requireErrorText(t, installAfter(lost), "prepared from another epoch 2")
}

func TestRaisingTheRetentionOfAnOpenStoreReopensNoSlot(t *testing.T) {
	disk := memfs.New()
	store, _ := openStore(t, disk)
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 40))
	store.SetRetention(model.DefaultRetentionSlots)
	expected := baseSlot + 40 - max(shortRetention, model.MinRetentionSlots)
	testutil.RequireEqual(t, "pruned end while the earlier retention is not known to have been in force", store.GetPrunedEnd(), model.Slot(0))
	store.MarkExpired(expected)
	testutil.RequireEqual(t, "pruned end", store.GetPrunedEnd(), expected)
	testutil.RequireNoError(t, store.SyncHistory())
	disk.LosePower()
	store, _ = openStore(t, disk)
	testutil.RequireEqual(t, "stored pruned end", store.GetPrunedEnd(), expected)
}

func TestOpenReadsOnlyTheEpochsThatAControllerNeeds(t *testing.T) {
	const epochCount, handoverEpoch = 100, 7
	for slotsPerEpoch, expectedFirst := range map[model.Slot]uint32{model.DefaultRetentionSlots: epochCount - model.MinRecentEpochs + 1, model.DefaultRetentionSlots / 50: 49} {
		disk := memfs.New()
		store, _ := openStore(t, disk)
		var expected, actual []uint32
		for epoch := uint32(1); epoch <= epochCount+1; epoch++ {
			item := newPendingItem(epoch, model.TermID(min(epoch-1, handoverEpoch)), "")
			if epoch <= epochCount {
				item = item.BuildCommitted(model.Slot(epoch) * slotsPerEpoch)
			}
			if testutil.RequireNoError(t, store.SaveConfiguration(getRecord(item))); epoch == handoverEpoch || epoch >= expectedFirst {
				expected = append(expected, epoch)
			}
		}
		disk.LosePower()
		_, recovered := openStore(t, disk)
		for _, record := range recovered.Configurations {
			actual = append(actual, record.Epoch)
		}
		testutil.RequireEqual(t, "epochs", actual, expected)
		stored, err := storage.ReadConfigurations(disk, dataDirectory, storage.AllEpochs)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "stored epochs", len(stored), epochCount+1)
	}
}
