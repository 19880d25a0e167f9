package storage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	rewindSlot = baseSlot + 100
	futureSlot = baseSlot + 8*3600*4
)

// makeHeldValue returns a value of slot in which its proposer has a hold of 60,000 kW for 100 slots, and a lasting one of 50,000 kW.
func makeHeldValue(slot model.Slot) model.Value {
	proposal := model.Proposal{Kilowatts: 60_000, Proposer: 3, Present: true}
	return model.Value{Proposal: proposal, Roster: 9, Output: shedding.ConvertState(slot, proposal, shedding.Summary{
		OutputKilowatts: 60_000, FloorKilowatts: 60_000, Bounds: bounds.NewSiteTable(newTwoStepBound(slot+99), 3),
	})}
}

func getRewoundIdentity(slot model.Slot) storage.Identity {
	identity := getBoundIdentity(testCommittee)
	identity.RewindSlot = slot
	return identity
}

// createFutureDisk returns the disk of an acceptor whose clock jumped 8 hours ahead, and whose last vote is for lastSlot.
func createFutureDisk(t *testing.T, lastSlot model.Slot) *memfs.FS {
	t.Helper()
	disk := memfs.New()
	store, _ := openBoundStore(t, disk, testCommittee)
	votes := append(makeVotes(rewindSlot-2, 4), model.Vote{Slot: lastSlot, Promised: 3, Accepted: 1, Value: makeHeldValue(lastSlot)})
	testutil.RequireNoError(t, store.AppendVotes(lastSlot+8, votes))
	bufferOutput(store, 8*3600+3, 60_000, true)
	writeAndSyncRecords(t, store, slices.Concat(makeRecords(baseSlot, 98), makeRecords(rewindSlot, 200), makeRecords(futureSlot, 10)))
	return disk.Clone()
}

func rewindDisk(disk *memfs.FS, slots ...model.Slot) (storage.RewindReport, error) {
	return storage.Rewind(migration.NewFS(disk, nil), dataDirectory, getRewoundIdentity(slots[len(slots)-1]), slots, baseSlot+1000, true)
}

func requireRewoundContents(t *testing.T, disk *memfs.FS, lastRewindSlot model.Slot) model.Vote {
	t.Helper()
	disk.LosePower()
	store, recovered, err := storage.Open(disk, dataDirectory, getRewoundIdentity(lastRewindSlot), shortRetention)
	testutil.RequireNoError(t, errors.Join(err, recovered.Corruption))
	testutil.RequireEqual(t, "horizon", recovered.Horizon, rewindSlot)
	testutil.RequireEqual(t, "last output", recovered.LastOutput, model.Actuation{Slot: rewindSlot, Kilowatts: 60_000, KnownDepth: 1})
	testutil.RequireEqual(t, "earlier votes", recovered.Votes[:len(recovered.Votes)-1], makeVotes(rewindSlot-2, 2))
	carried := recovered.Votes[2]
	state := shedding.DecodeState(carried.Slot, carried.Value)
	testutil.RequireEqual(t, "carried floor", state.GetFloor(), 60_000)
	testutil.RequireEqual(t, "carried holds", state.GetBound(3), newTwoStepBound(rewindSlot+99))
	testutil.RequireEqual(t, "records", slices.Collect(store.ListRecords(baseSlot, futureSlot+100)), append(makeRecords(baseSlot, 98), model.SlotRecord{Slot: rewindSlot}))

	archive, err := storage.OpenReader(disk, fmt.Sprint(dataDirectory, "/rewound-", rewindSlot))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "archived records", slices.Collect(archive.ListRecords(rewindSlot, futureSlot+100)), append(makeRecords(rewindSlot, 200), makeRecords(futureSlot, 10)...))
	return carried
}

func TestRewindSetsTheFutureAsideAndKeepsTheHolds(t *testing.T) {
	var ballots []model.Ballot
	for _, lastSlot := range []model.Slot{futureSlot + 5, futureSlot + 9} {
		disk := createFutureDisk(t, lastSlot)
		report, err := rewindDisk(disk, rewindSlot)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "counts", []int{report.RecordCount, report.VoteCount}, []int{210, 3})
		report, err = rewindDisk(disk, rewindSlot)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "second report", report, storage.RewindReport{WasRewound: true})
		ballots = append(ballots, requireRewoundContents(t, disk, rewindSlot).Accepted)
	}
	testutil.RequireEqual(t, "the newer vote has the higher ballot", ballots[0] < ballots[1], true)
}

func TestRewindIsIncompleteUntilItsExtraStepHasSucceeded(t *testing.T) {
	disk, identity := createFutureDisk(t, futureSlot+9), getRewoundIdentity(rewindSlot)
	var firstSlots []model.Slot
	rewindWithStep := func(stepError error) error {
		_, err := storage.Rewind(disk, dataDirectory, identity, []model.Slot{rewindSlot}, baseSlot+1000, true, func(report *storage.RewindReport) error {
			firstSlots = append(firstSlots, report.FirstSlot)
			return stepError
		})
		return err
	}
	requireErrorText(t, rewindWithStep(errors.New("injected error")), "injected error")
	disk.LosePower()
	_, _, err := storage.Open(disk.Clone(), dataDirectory, identity, shortRetention)
	requireErrorText(t, err, "rewind")
	testutil.RequireNoError(t, rewindWithStep(nil))
	testutil.RequireNoError(t, rewindWithStep(nil))
	testutil.RequireEqual(t, "FirstSlot in each call of the step", firstSlots, []model.Slot{rewindSlot, rewindSlot})
	requireRewoundContents(t, disk, rewindSlot)
}

func TestInterruptedRewindIsRefusedByOpenAndCanBeRepeated(t *testing.T) {
	original := createFutureDisk(t, futureSlot+9)
	reference := original.Clone()
	_, err := rewindDisk(reference, rewindSlot)
	testutil.RequireNoError(t, err)
	expected := requireRewoundContents(t, reference, rewindSlot)
	for crashIndex := 0; ; crashIndex++ {
		disk := original.Clone()
		failWritesFrom(disk, crashIndex)
		if _, err := rewindDisk(disk, rewindSlot); err == nil {
			return
		}
		disk.SetHook(nil)
		disk.TearWrites(rand.New(rand.NewPCG(2, uint64(crashIndex))), memfs.SectorSizeBytes)
		// With the old key file, the directory opens only while it is whole.
		if store, recovered, err := storage.Open(disk.Clone(), dataDirectory, getRewoundIdentity(0), shortRetention); err == nil {
			testutil.RequireEqual(t, "horizon", recovered.Horizon, futureSlot+17)
			requireRecords(t, store, makeRecords(futureSlot, 10))
		}
		_, err := rewindDisk(disk, rewindSlot)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "carried vote", requireRewoundContents(t, disk, rewindSlot), expected)
	}
}

func TestDirectoryThatMissedRewindsIsRefusedUntilItHasHadThemAll(t *testing.T) {
	disk := createFutureDisk(t, futureSlot)
	requireOpenError(t, disk, dataDirectory, getRewoundIdentity(rewindSlot), storage.ErrWrongRewind)
	if _, err := rewindDisk(disk, futureSlot); err == nil || !strings.Contains(err.Error(), "correct the clocks") {
		t.Fatalf("err=%v, expected the refusal of a rewind from the future", err)
	}
	_, err := rewindDisk(disk, futureSlot, rewindSlot, rewindSlot+500)
	testutil.RequireNoError(t, err)
	requireRewoundContents(t, disk, rewindSlot+500)
	disk.LosePower()
	requireOpenError(t, disk, dataDirectory, getRewoundIdentity(0), storage.ErrWrongRewind)
	_, err = rewindDisk(disk, rewindSlot+7)
	testutil.RequireEqual(t, "a separately prepared rewind is refused", errors.Is(err, storage.ErrWrongRewind), true)

	_, _, err = storage.Open(memfs.New(), dataDirectory, getRewoundIdentity(rewindSlot), shortRetention)
	testutil.RequireNoError(t, err)
}

func TestVersion1DirectoryCanBeRewound(t *testing.T) {
	disk := loadGoldenDisk(t, "v1")
	_, err := rewindDisk(disk, baseSlot+10)
	testutil.RequireNoError(t, err)
	store, recovered, err := storage.Open(disk, dataDirectory, getRewoundIdentity(baseSlot+10), shortRetention)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{
		Horizon: baseSlot + 10, LastOutput: model.Actuation{Slot: baseSlot + 10, Kilowatts: makeRecord(baseSlot + 39).Kilowatts, KnownDepth: 2},
	})
	testutil.RequireEqual(t, "records", slices.Collect(store.ListRecords(baseSlot-99, baseSlot+99)), append(makeVersion1Records()[:30], model.SlotRecord{Slot: baseSlot + 10}))
}

func TestCorruptVoteLogStaysCorruptAfterARewind(t *testing.T) {
	for _, names := range [][]string{{"votes-1"}, {"votes-0", "votes-1"}} {
		disk := createFutureDisk(t, futureSlot)
		for _, name := range names {
			editFile(t, disk, name, 0, 4096, func(block []byte) { clear(block) })
		}
		report, err := rewindDisk(disk, rewindSlot)
		testutil.RequireNoError(t, err)
		_, recovered, err := storage.Open(disk, dataDirectory, getRewoundIdentity(rewindSlot), shortRetention)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "disk state", recovered.Disk, model.DiskLost)
		testutil.RequireEqual(t, "the rewind and the start report it", []bool{report.Corruption != nil, recovered.Corruption != nil}, []bool{true, true})
	}
}

func TestRewindPreparedInAnEarlierOutageNeedsConfirmation(t *testing.T) {
	const trueSlot = rewindSlot + 1000
	disk := memfs.New()
	store, _ := openBoundStore(t, disk, testCommittee)
	writeAndSyncRecords(t, store, slices.Concat(makeRecords(baseSlot, 10), makeRecords(trueSlot, 10), makeRecords(futureSlot, 10)))
	_, err := storage.Rewind(disk.Clone(), dataDirectory, getRewoundIdentity(rewindSlot), []model.Slot{rewindSlot}, trueSlot+100, false)
	if !errors.Is(err, storage.ErrUnprovenRewind) {
		t.Fatalf("err=%v, expected ErrUnprovenRewind", err)
	}
}

func TestRewindMovesTheCheckpointOnceByTheDistanceOfTheNewestOutput(t *testing.T) {
	for _, checkpointSlot := range []model.Slot{baseSlot, futureSlot} {
		const lastSlot = futureSlot + 9
		original := memfs.New()
		store, _ := openBoundStore(t, original, testCommittee)
		writeAndSyncRecords(t, store, []model.SlotRecord{{Slot: checkpointSlot, CheckpointValue: new(makeHeldValue(checkpointSlot))}, {Slot: lastSlot, Decision: model.Decision{HasOutput: true, OutputKilowatts: 70_000}}})
		for crashIndex, isComplete := 0, false; !isComplete; crashIndex++ {
			disk := original.Clone()
			failWritesFrom(disk, crashIndex)
			_, err := rewindDisk(disk, rewindSlot)
			isComplete = err == nil
			disk.SetHook(nil)
			disk.LosePower()
			_, err = rewindDisk(disk, rewindSlot)
			testutil.RequireNoError(t, err)
			store, _, err := storage.Open(disk, dataDirectory, getRewoundIdentity(rewindSlot), shortRetention)
			testutil.RequireNoError(t, err)
			checkpoint := store.GetCheckpoint()
			state := shedding.DecodeState(checkpoint.Slot, checkpoint.Value)
			testutil.RequireEqual(t, "slot and distance", []model.Slot{checkpoint.Slot, state.GetRewoundSlots()}, []model.Slot{rewindSlot, lastSlot - rewindSlot})
			testutil.RequireEqual(t, "floor", state.GetFloor(), 70_000)
			testutil.RequireEqual(t, "ballot", checkpoint.Ballot, model.Ballot(lastSlot)<<8)
		}
	}
}

func TestRewindMovesTheStartOfAnAcceptedSuccessor(t *testing.T) {
	for startSlot, expected := range map[model.Slot]model.Slot{futureSlot: rewindSlot, rewindSlot - 5: rewindSlot - 5} {
		disk := memfs.New()
		store, _ := openBoundStore(t, disk, testCommittee)
		seal := model.Seal{Promised: 3, Accepted: 3, Successor: model.Successor{Epoch: 2, Hash: 7, StartSlot: startSlot}}
		store.BufferSeal(seal)
		testutil.RequireNoError(t, store.AppendVotes(futureSlot, nil))
		disk.LosePower()
		_, err := rewindDisk(disk, rewindSlot)
		testutil.RequireNoError(t, err)
		_, recovered, err := storage.Open(disk, dataDirectory, getRewoundIdentity(rewindSlot), shortRetention)
		testutil.RequireNoError(t, err)
		seal.Successor.StartSlot = expected
		testutil.RequireEqual(t, "seal", recovered.Seal, seal)
	}
}

func TestStateFromBetweenTwoRewindsRanksAboveAnOlderOneThatMissedTheFirst(t *testing.T) {
	const firstRewindSlot = rewindSlot + 500
	var voteBallots, checkpointBallots []model.Ballot
	for _, lastSlot := range []model.Slot{futureSlot + 20, futureSlot + 21} {
		disk := createFutureDisk(t, lastSlot)
		store, _ := openBoundStore(t, disk, testCommittee)
		writeAndSyncRecords(t, store, []model.SlotRecord{{Slot: lastSlot, CheckpointValue: new(makeHeldValue(lastSlot))}})
		if disk.LosePower(); len(voteBallots) > 0 {
			_, err := rewindDisk(disk, firstRewindSlot)
			testutil.RequireNoError(t, err)
		}
		_, err := rewindDisk(disk, firstRewindSlot, rewindSlot)
		testutil.RequireNoError(t, err)
		store, recovered, err := storage.Open(disk, dataDirectory, getRewoundIdentity(rewindSlot), shortRetention)
		testutil.RequireNoError(t, err)
		voteBallots, checkpointBallots = append(voteBallots, recovered.Votes[len(recovered.Votes)-1].Accepted), append(checkpointBallots, store.GetCheckpoint().Ballot)
	}
	testutil.RequireEqual(t, "the newer vote and checkpoint rank higher", []bool{voteBallots[1] > voteBallots[0], checkpointBallots[1] > checkpointBallots[0]}, []bool{true, true})
}

func TestRewindGivesAStartingEpochOneStartSlot(t *testing.T) {
	disk, item, value := memfs.New(), newPendingItem(2, 0, "").BuildCommitted(futureSlot), makeHeldValue(futureSlot)
	store, _ := openBoundStore(t, disk, testCommittee)
	value.Epoch = model.EpochState{ChangeCount: 1, Stage: model.StageStarting, Hash: item.Hash, Since: futureSlot}
	testutil.RequireNoError(t, store.SaveConfiguration(getRecord(item)))
	testutil.RequireNoError(t, store.AppendVotes(futureSlot+8, []model.Vote{{Slot: futureSlot + 2, Promised: 3, Accepted: 1, Value: value}}))
	disk.LosePower()
	_, err := rewindDisk(disk, rewindSlot)
	testutil.RequireNoError(t, err)
	_, recovered, err := storage.Open(disk, dataDirectory, getRewoundIdentity(rewindSlot), shortRetention)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "start slot in the vote", recovered.Votes[0].Value.Epoch.Since, storage.FindNewestCommitted(recovered.Configurations).StartSlot)
}

func TestRewindKeepsOnlyTheTransitionsThatTheNewestRosterNames(t *testing.T) {
	stored := model.Transitions{Digest: 77, IDs: []model.NodeID{7, 8}}
	for _, ids := range []roster.Set{{7, 8}, {8}, nil} {
		name, value, disk := roster.Name{Anchor: futureSlot, ActionDelay: 1, Lookback: 1}, makeHeldValue(futureSlot), memfs.New()
		name.SetTransitions(ids)
		value.Roster = name.GetID()
		store, _ := openBoundStore(t, disk, testCommittee)
		testutil.RequireNoError(t, store.AppendVotes(futureSlot+8, []model.Vote{{Slot: futureSlot, Promised: 1, Accepted: 1, Value: value}}))
		store.BufferTransitions(&stored)
		writeAndSyncRecords(t, store, []model.SlotRecord{{Slot: futureSlot, CheckpointValue: &value}})
		disk = disk.Clone()
		_, err := rewindDisk(disk, rewindSlot)
		testutil.RequireNoError(t, err)
		store, recovered, err := storage.Open(disk, dataDirectory, getRewoundIdentity(rewindSlot), shortRetention)
		testutil.RequireNoError(t, err)
		expected := roster.UnknownID
		if len(ids) == 2 {
			expected = roster.NewInitial(stored.Digest, roster.Slowdown{}, 1, 1).AddTransitions(ids).ID
		}
		testutil.RequireEqual(t, "rosters of the vote and the checkpoint", []model.RosterID{recovered.Votes[0].Value.Roster, store.GetCheckpoint().Value.Roster}, []model.RosterID{expected, expected})
	}
}

// newTwoStepBound returns a bound of 60,000 kW through last, and of 50,000 kW afterwards.
func newTwoStepBound(last model.Slot) bounds.Bound {
	lasting := bounds.Bound{Kilowatts: 50_000, Last: bounds.Forever}
	return lasting.Join(bounds.Bound{Kilowatts: 60_000, Last: last}).SelectSources(model.DeclarableSources)
}
