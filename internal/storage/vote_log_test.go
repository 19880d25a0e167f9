package storage_test

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func indexVotes(votes []model.Vote) map[model.Slot]model.Vote {
	index := map[model.Slot]model.Vote{}
	for _, vote := range votes {
		index[vote.Slot] = vote
	}
	return index
}

// forceCompaction appends more entries than a log of few votes has room for.
func forceCompaction(t *testing.T, store *storage.Store) {
	t.Helper()
	for range 2*storage.MaxVotesPerAppend + 1 {
		testutil.RequireNoError(t, store.AppendVotes(baseSlot, nil))
	}
}

func TestAppendIsOneWriteAndOneSyncIntoAllocatedSpace(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, nil))
	disk.SetFull(true)
	for _, voteCount := range slices.Repeat([]int{0, 1, storage.MaxVotesPerAppend, 700}, 5) {
		counts := countOperations(disk, func() { testutil.RequireNoError(t, store.AppendVotes(baseSlot, makeVotes(baseSlot, voteCount))) })
		testutil.RequireEqual(t, "operations", counts, map[memfs.Operation]int{memfs.OperationWrite: 1, memfs.OperationSync: 1})
	}
}

func TestHorizonNeverDecreases(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot+9, nil))
	forceCompaction(t, store)
	for range 2 {
		disk.LosePower()
		store, recovered := openStore(t, disk)
		testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{Horizon: baseSlot + 9})
		testutil.RequireNoError(t, store.AppendVotes(baseSlot+1, nil))
	}
}

func TestCompactionDropsOnlyVotesWithSyncedDecision(t *testing.T) {
	disk, store := createStore(t)
	votes := makeVotes(baseSlot, 3)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, votes))
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 1))
	testutil.RequireNoError(t, store.WriteRecords(makeRecords(baseSlot+1, 1)))
	disk.SetSyncFailure(true)
	testutil.RequireEqual(t, "first sync failed", errors.Is(store.SyncHistory(), syscall.EIO), true)
	disk.SetSyncFailure(false)
	testutil.RequireNoError(t, store.WriteRecords(makeRecords(baseSlot+1, 1)))
	testutil.RequireEqual(t, "second sync failed", errors.Is(store.SyncHistory(), syscall.EIO), true)
	forceCompaction(t, store)
	disk.LosePower()
	_, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "votes", recovered.Votes, votes[1:])
}

func TestDecisionOfKilledProcessIsSyncedBeforeItsVoteIsDropped(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, makeVotes(baseSlot, 1)))
	testutil.RequireNoError(t, store.WriteRecords(makeRecords(baseSlot, 1)))
	disk.KillProcess()
	store, _ = openStore(t, disk)
	testutil.RequireNoError(t, store.SyncHistory())
	forceCompaction(t, store)
	disk.LosePower()
	store, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "vote count", len(recovered.Votes), 0)
	requireRecords(t, store, makeRecords(baseSlot, 1))
}

func TestLogGrowsForOpenSlots(t *testing.T) {
	disk, store := createStore(t)
	votes := makeVotes(baseSlot, 20_000)
	for batch := range slices.Chunk(votes, storage.MaxVotesPerAppend) {
		testutil.RequireNoError(t, store.AppendVotes(baseSlot, batch))
	}
	disk.LosePower()
	_, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{Horizon: baseSlot, Votes: votes})
}

func TestFailedSyncFailsLaterAppends(t *testing.T) {
	disk, store := createStore(t)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, nil))
	for _, failing := range []bool{true, false} {
		disk.SetSyncFailure(failing)
		if err := store.AppendVotes(baseSlot, nil); !errors.Is(err, syscall.EIO) {
			t.Fatalf("failing=%t: err=%v, expected EIO", failing, err)
		}
	}
}

func TestTornTailIsNotCorruption(t *testing.T) {
	disk, store := createStore(t)
	votes := makeVotes(baseSlot, 1000)
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, votes[:5]))
	disk.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			return errCrash
		}
		return nil
	})
	testutil.RequireEqual(t, "append interrupted", errors.Is(store.AppendVotes(baseSlot, votes[5:]), errCrash), true)
	disk.SetHook(nil)
	disk.TearWrites(rand.New(rand.NewPCG(1, 2)), memfs.SectorSizeBytes)
	_, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "TornTail", recovered.TornTail, true)
	testutil.RequireNoError(t, recovered.Corruption)
	testutil.RequireEqual(t, "synced votes", recovered.Votes[:5], votes[:5])
}

func createLogOfSingleAppends(t *testing.T, votes []model.Vote) *memfs.FS {
	t.Helper()
	disk, store := createStore(t)
	for batch := range slices.Chunk(votes, 1) {
		testutil.RequireNoError(t, store.AppendVotes(baseSlot, batch))
	}
	return disk.Clone()
}

func TestBitFlipInAnyByteIsCorruptionAndLosesOneVote(t *testing.T) {
	votes := makeVotes(baseSlot, 3)
	original := createLogOfSingleAppends(t, votes)
	for offset := range len(votes) * entrySizeBytes {
		disk := original.Clone()
		flipBit(t, disk, "votes-1", int64(offset))
		_, recovered := openStore(t, disk)
		if recovered.Corruption == nil || recovered.TornTail {
			t.Fatalf("offset=%d: recovered=%+v, expected corruption and no torn tail", offset, recovered)
		}
		expected := slices.Delete(slices.Clone(votes), offset/entrySizeBytes, offset/entrySizeBytes+1)
		testutil.RequireEqual(t, "votes", recovered.Votes, expected)
		disk.LosePower()
		store, recovered := openStore(t, disk)
		testutil.RequireEqual(t, "disk is lost before an append", recovered.Disk == model.DiskLost, offset/entrySizeBytes < len(votes)-1)
		testutil.RequireNoError(t, store.AppendVotes(0, nil))
		disk.LosePower()
		_, recovered = openStore(t, disk)
		testutil.RequireEqual(t, "recovery after an append", recovered, storage.Recovered{Horizon: baseSlot, Votes: expected})
	}
}

func TestZeroedSectorOrMissingFileIsCorruption(t *testing.T) {
	votes := makeVotes(baseSlot, 20)
	disk := createLogOfSingleAppends(t, votes)
	editFile(t, disk, "votes-1", 0, memfs.SectorSizeBytes, func(contents []byte) { clear(contents) })
	_, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "corruption reported", recovered.Corruption != nil, true)
	testutil.RequireEqual(t, "votes", recovered.Votes, votes[8:])

	disk = createLogOfSingleAppends(t, votes)
	testutil.RequireNoError(t, disk.RemoveFile(filepath.Join(dataDirectory, "votes-1")))
	_, recovered = openStore(t, disk)
	testutil.RequireEqual(t, "missing file reported", recovered.Corruption != nil, true)
}

func TestOutputStatesOfEveryLengthAreStored(t *testing.T) {
	disk, store := createStore(t)
	votes := makeOutputVotes(baseSlot, model.MaxOutputStateBytes+1)
	for batch := range slices.Chunk(votes, 7) {
		testutil.RequireNoError(t, store.AppendVotes(baseSlot, batch))
	}
	oversized := model.Vote{Slot: baseSlot, Value: model.Value{Output: model.OutputState{Encoded: string(make([]byte, model.MaxOutputStateBytes+1))}}}
	testutil.RequireEqual(t, "oversized state is refused", store.AppendVotes(baseSlot, []model.Vote{oversized}) != nil, true)
	disk.LosePower()
	_, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{Horizon: baseSlot, Votes: votes})
}

func TestNewestAcceptedOutputStateOutlivesItsDecisionAndRetention(t *testing.T) {
	disk, store := createStore(t)
	votes := makeOutputVotes(baseSlot, 5)
	votes[2].Accepted, votes[3].Value.Output = 0, model.OutputState{}
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, votes))
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 4))
	// The open vote loses its output state to a later ballot, after the older votes were released.
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, makeVotes(baseSlot+4, 1)))
	for restart := range model.Slot(3) {
		writeAndSyncRecords(t, store, makeRecords(baseSlot+4+restart*3*shortRetention, 3*shortRetention))
		forceCompaction(t, store)
		disk.LosePower()
		var recovered storage.Recovered
		store, recovered = openStore(t, disk)
		testutil.RequireEqual(t, "votes", recovered.Votes, votes[1:2])
	}
}

func TestDiskCountsAsEmptyUntilTheFirstAppend(t *testing.T) {
	disk, store := createStore(t)
	writeAndSyncRecords(t, store, makeRecords(baseSlot, 4))
	disk.LosePower()
	store, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "disk state", recovered.Disk, model.DiskEmpty)
	votes := makeOutputVotes(baseSlot+4, 2)
	votes[0].IsAdopted = true
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, votes))
	disk.LosePower()
	_, recovered = openStore(t, disk)
	testutil.RequireEqual(t, "disk state", recovered.Disk, model.DiskUnconfirmed)
	testutil.RequireEqual(t, "votes", recovered.Votes, votes)
}

func TestTornAppendRevivesNoVoteOfThePreviousGeneration(t *testing.T) {
	disk, store := createStore(t)
	votes := makeVotes(baseSlot, storage.MaxVotesPerAppend)
	testutil.RequireNoError(t, errors.Join(store.AppendVotes(baseSlot, votes), store.BufferRecords(makeRecords(baseSlot, 1))))
	// This append compacts the log into votes-0, where the decision replaces the vote of baseSlot.
	votes[0].Promised++
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, votes))
	tailOffset := strings.Index(readAllFiles(t, disk)["votes-0"], "gridpact vote log")
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, votes[1:3]))
	disk.LosePower()
	flipBit(t, disk, "votes-0", int64(tailOffset))
	store, recovered := openStore(t, disk)
	requireDecisions(t, store, 1)
	testutil.RequireEqual(t, "vote count and oldest vote", []any{len(recovered.Votes), recovered.Votes[0]}, []any{len(votes) - 1, votes[1]})
}

func TestVoteEvidenceSurvivesAPowerCutAndACompaction(t *testing.T) {
	disk, store := createStore(t)
	var votes []model.Vote
	for _, evidence := range []model.VoteEvidence{{WasIntact: true}, {}, {EarlierBallots: 2}, {EarlierBallots: 1 << 63, WasIntact: true}} {
		value := makeOutputVotes(baseSlot, 1)[0].Value
		value.Epoch.ChangeCount = 3
		// Consecutive refusals share one entry, unless they have earlier ballots.
		for _, value := range []model.Value{{}, {}, value, {Proposal: value.Proposal}, {}, {}} {
			votes = append(votes, model.Vote{Slot: baseSlot + model.Slot(len(votes)), Promised: 9, Accepted: 9, Value: value, Evidence: evidence})
		}
	}
	testutil.RequireNoError(t, store.AppendVotes(baseSlot, votes))
	for range 2 {
		disk.LosePower()
		reopened, recovered := openStore(t, disk)
		testutil.RequireEqual(t, "votes", recovered.Votes, votes)
		forceCompaction(t, reopened)
	}
}
