package storage_test

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRepeatedClockJumpsPruneNothingWithinTheRetention(t *testing.T) {
	_, store := createStore(t)
	const trueEnd = baseSlot + 3*shortRetention
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 3*shortRetention))
	for jump := range model.Slot(6) {
		writeAndSyncRecords(t, store, makeRecords(trueEnd+(jump+1)*10*shortRetention+100, 10))
	}
	requireRecords(t, store, makeRecords(trueEnd-shortRetention, shortRetention))
}

func TestFullDiskDeletesItsExpiredSegments(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.WriteRecords(makeRecords(baseSlot, 3*shortRetention)))
	disk.SetFull(true)
	testutil.RequireNoError(t, store.SyncHistory())
	oldest, _ := store.GetOldestSlot()
	disk.LosePower()
	disk.SetFull(false)
	if store, _ = openStore(t, disk); oldest == baseSlot || store.GetPrunedEnd() != oldest {
		t.Errorf("oldest=%d prunedEnd=%d, expected the same slot after %d", oldest, store.GetPrunedEnd(), baseSlot)
	}
}

func TestFullDiskKeepsVotesAndDecisionsDurable(t *testing.T) {
	const slotCount = 5000
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, nil))
	disk.SetFull(true)
	getDecision := func(slot model.Slot) model.Decision { return makeRecord(baseSlot + slot/100%3).Decision }
	for slot := baseSlot; slot < baseSlot+slotCount; slot++ {
		testutil.RequireNoError(t, store.AppendVotes(slot, makeOutputVotes(slot, 1)))
		testutil.RequireNoError(t, store.BufferRecords([]model.SlotRecord{{Slot: slot, Decision: getDecision(slot)}}))
	}
	testutil.RequireEqual(t, "is out of space", storage.IsOutOfSpace(store.SyncHistory()), true)
	testutil.RequireNoError(t, store.AppendVotes(0, nil))
	disk.LosePower()
	disk.SetFull(false)
	store, _ = openStore(t, disk)
	for slot := baseSlot; slot < baseSlot+slotCount; slot++ {
		decision, _ := store.GetDecision(slot)
		testutil.RequireEqual(t, "decision", decision, getDecision(slot))
	}
}

// badBlockFS fails the reads of the second block of a segment, and the writes of a part of it, until it is written whole.
type badBlockFS struct {
	*memfs.FS
	isBad           bool
	failedReadCount int
}

type badBlockFile struct {
	storage.File
	fs *badBlockFS
}

func (fs *badBlockFS) OpenFile(path string, create bool) (storage.File, error) {
	file, err := fs.FS.OpenFile(path, create)
	if err != nil || !strings.HasSuffix(path, baseSegmentName) {
		return file, err
	}
	return badBlockFile{file, fs}, nil
}

func (f badBlockFile) touchesBadBlock(buffer []byte, offset int64) bool {
	return f.fs.isBad && offset < 8192 && offset+int64(len(buffer)) > 4096
}

func (f badBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > 0 && f.touchesBadBlock(buffer, offset) {
		f.fs.failedReadCount++
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f badBlockFile) WriteAt(buffer []byte, offset int64) (int, error) {
	if f.fs.isBad = f.fs.isBad && (offset > 4096 || offset+int64(len(buffer)) < 8192); f.touchesBadBlock(buffer, offset) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(buffer, offset)
}

func TestUnreadableBlockLosesOnlyItsSlotsAndIsRewritten(t *testing.T) {
	disk := &badBlockFS{FS: memfs.New()}
	store, _ := openDirectory(t, disk, dataDirectory, shortRetention)
	records := makeRecords(baseSlot, 200)
	writeAndSyncRecords(t, store, records)
	disk.isBad = true
	missing, _ := store.FindNewestMissing(baseSlot, baseSlot+199)
	testutil.RequireEqual(t, "newest missing slot", missing, baseSlot+127)
	disk.failedReadCount = 0
	store.FindNewestStored(baseSlot, baseSlot+127)
	testutil.RequireEqual(t, "further reads of the bad block", disk.failedReadCount, 0)
	for index := 127; index >= 64; index-- {
		writeAndSyncRecords(t, store, records[index:index+1])
	}
	requireRecords(t, store, records)
}

func TestRestartOnAFullDiskVotesAndLosesNoVoteInACrash(t *testing.T) {
	for crashIndex := range 40 {
		disk, store := createStore(t)
		votes := makeVotes(baseSlot, 4)
		for index := range votes {
			testutil.RequireNoError(t, store.AppendVotes(baseSlot, votes[index:index+1]))
			disk.SetFull(true)
			disk.LosePower()
			store, _ = openStore(t, disk)
		}
		disk.KillProcess()
		failWritesFrom(disk, crashIndex/3)
		openStore(t, disk)
		disk.TearWrites(rand.New(rand.NewPCG(1, uint64(crashIndex))), entrySizeBytes)
		disk.SetHook(nil)
		_, recovered := openStore(t, disk)
		testutil.RequireNoError(t, recovered.Corruption)
		testutil.RequireEqual(t, "votes", recovered.Votes, votes)
	}
}

func bufferDecisionsOf(t *testing.T, store *storage.Store, votes []model.Vote) {
	t.Helper()
	for _, vote := range votes {
		testutil.RequireNoError(t, store.BufferRecords([]model.SlotRecord{{Slot: vote.Slot, Decision: model.Decision{Round: 3}}}))
	}
}

// N200: an acceptor can vote for several batches of a recovery before it learns their decisions.
func TestFullDiskTakesTheVotesOfALongRecovery(t *testing.T) {
	disk, store := createStore(t)
	expected := makeVotes(baseSlot-1, 1)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, expected))
	disk.SetFull(true)
	for batch := range model.Slot(30) {
		votes := makeVotes(baseSlot+batch*storage.MaxVotesPerAppend, storage.MaxVotesPerAppend-int(batch%2))
		for index := int(batch % 3); index < len(votes); index++ {
			votes[index].Value, votes[index].Accepted = model.Value{}, model.Ballot(1+batch/5)
		}
		testutil.RequireNoError(t, store.AppendVotes(baseSlot+batch, votes))
		expected = append(expected, votes...)
	}
	// The second start reads a snapshot.
	for range 2 {
		disk.LosePower()
		_, recovered := openStore(t, disk)
		testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{Horizon: baseSlot + 29, Votes: expected})
	}
}

func TestFullDiskTakesASnapshotOfOverHalfAVoteFile(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, makeVotes(baseSlot-1, 1)))
	disk.SetFull(true)
	var votes []model.Vote
	for batch := range model.Slot(30) {
		bufferDecisionsOf(t, store, votes)
		votes = makeVotes(baseSlot+batch*storage.MaxVotesPerAppend, storage.MaxVotesPerAppend)
		testutil.RequireNoError(t, store.AppendVotes(0, votes))
	}
	disk.LosePower()
	_, recovered := openStore(t, disk)
	testutil.RequireNoError(t, errors.Join(recovered.Corruption, recovered.WriteFailure))
	testutil.RequireEqual(t, "votes", recovered.Votes[1:], votes)
}

func TestVoteLogThatOutgrowsAFullDiskRecoversOnceItsSlotsAreDecided(t *testing.T) {
	for seed := range uint64(8) {
		disk, store := createStore(t)
		first, second := makeVotes(baseSlot, storage.MaxVotesPerAppend), makeVotes(baseSlot+storage.MaxVotesPerAppend, storage.MaxVotesPerAppend)
		testutil.RequireNoError(t, store.AppendVotes(baseSlot, first))
		disk.SetFull(true)
		testutil.RequireEqual(t, "append has failed", store.AppendVotes(0, second) != nil, true)
		if err := store.Recover(); err == nil || storage.IsOutOfSpace(err) {
			t.Fatalf("Recover=%v, expected a failure while the votes are not durable", err)
		}
		bufferDecisionsOf(t, store, second[1:])
		expected := first
		if seed == 0 {
			testutil.RequireEqual(t, "only the history lacks space", storage.IsOutOfSpace(store.Recover()), true)
			expected = append(expected, second[0])
		} else {
			failWritesFrom(disk, 1)
			testutil.RequireEqual(t, "only the history lacks space", storage.IsOutOfSpace(store.Recover()), false)
		}
		disk.TearWrites(rand.New(rand.NewPCG(1, seed)), entrySizeBytes)
		disk.SetHook(nil)
		_, recovered := openStore(t, disk)
		testutil.RequireNoError(t, recovered.Corruption)
		testutil.RequireEqual(t, "synced votes", recovered.Votes[:len(expected)], expected)
	}
}

// S11: Btrfs needs free space to overwrite a file of up to 2,048 bytes.
func TestFullDiskOverwritesTheIdentityAndTheCheckpointOutsideInlineFiles(t *testing.T) {
	disk, store := createStore(t)
	writeAndSyncRecords(t, store, makeCheckpointRecords(baseSlot))
	files := readAllFiles(t, disk)
	disk.SetFull(true)
	disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && len(files[filepath.Base(path)]) <= 2048 && filepath.Base(path) != baseSegmentName {
			return syscall.ENOSPC
		}
		return nil
	})
	store.SetRetention(2 * shortRetention)
	writeAndSyncRecords(t, store, makeCheckpointRecords(baseSlot+1))
	disk.LosePower()
	store, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{Disk: model.DiskEmpty})
	requireCheckpoint(t, store, baseSlot+1)
}

func TestFullDiskOverwritesAnIdentityWithoutPadding(t *testing.T) {
	disk, _ := createStore(t)
	identity := readAllFiles(t, disk)["identity"]
	disk.LosePower()
	testutil.RequireNoError(t, disk.RemoveFile(dataDirectory+"/identity"))
	file, err := disk.OpenFile(dataDirectory+"/identity", true)
	testutil.RequireNoError(t, err)
	_, err = file.WriteAt([]byte(identity[:1024]), 0)
	testutil.RequireNoError(t, err)
	store, _ := openStore(t, disk)
	disk.SetFull(true)
	store.SetRetention(2 * shortRetention)
	testutil.RequireNoError(t, store.SyncHistory())
}
