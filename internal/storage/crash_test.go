package storage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var errCrash = errors.New("injected crash")

// drawSlot returns a slot near one of three segment boundaries, hours or years apart.
func drawSlot(random *rand.Rand) model.Slot {
	return baseSlot + []model.Slot{0, 1 << 16, 1 << 28}[random.IntN(3)] + model.Slot(random.IntN(160)-80)
}

func runRandomStep(store *storage.Store, reference *referenceStore, random *rand.Rand) error {
	switch random.IntN(5) {
	case 0, 1:
		votes := make([]model.Vote, []int{0, 1, 3, 700, storage.MaxVotesPerAppend}[random.IntN(5)])
		for index := range votes {
			votes[index] = makeVotes(drawSlot(random), 1)[0]
			if slot := votes[index].Slot; slot%3 == 0 {
				votes[index] = makeOutputVotes(slot, 1)[0]
			}
			votes[index].Promised = model.Ballot(random.Uint64())
		}
		return reference.appendVotes(store, drawSlot(random), votes)
	case 2, 3:
		records := append(makeRecords(drawSlot(random), random.IntN(70)), makeRecord(drawSlot(random)))
		random.Shuffle(len(records), func(a, b int) { records[a], records[b] = records[b], records[a] })
		for index := range records {
			records[index].AppliedAt = time.Duration(random.Int64())
		}
		records[0].Excluded = []model.NodeID{model.NodeID(random.IntN(1000))}
		if err := reference.bufferRecords(store, records); err != nil || random.IntN(3) == 0 {
			return err
		}
		return store.FlushRecords()
	default:
		return reference.syncHistory(store)
	}
}

// runProcess opens the store, verifies it, and runs random steps. Every
// modifying operation from crashIndex on fails. It reports whether one did.
func runProcess(t *testing.T, disk *memfs.FS, reference *referenceStore, random *rand.Rand, crashIndex int, atomicSectors bool) bool {
	const stepCount = 16
	failWritesFrom(disk, crashIndex)
	store, recovered, err := storage.Open(disk, dataDirectory, testIdentity, model.DefaultRetentionSlots)
	if atomicSectors {
		testutil.RequireNoError(t, recovered.Corruption)
	}
	if err = errors.Join(err, recovered.WriteFailure); err == nil {
		reference.verifyRecovery(t, store, recovered)
	}
	for step := 0; step < stepCount && err == nil; step++ {
		reference.verifyQueries(t, store, random)
		err = runRandomStep(store, reference, random)
	}
	if !errors.Is(err, errCrash) {
		testutil.RequireNoError(t, err)
	}
	return err != nil
}

// TestCrashAtEveryOperation enumerates the crash points of a first process,
// and follows each with further crashes at random points, recovery included.
func TestCrashAtEveryOperation(t *testing.T) {
	seedCount := uint64(6)
	if testing.Short() {
		seedCount = 1
	}
	for seed := range seedCount {
		crashed := true
		for crashIndex := 0; crashed; crashIndex++ {
			crashed = false
			t.Run(fmt.Sprintf("seed=%d,crashIndex=%d", seed, crashIndex), func(t *testing.T) {
				disk, reference := memfs.New(), newReferenceStore()
				atomicSectors := seed%2 == 0
				crashed = runProcess(t, disk, reference, rand.New(rand.NewPCG(seed, 0)), crashIndex, atomicSectors)
				random := rand.New(rand.NewPCG(seed, uint64(crashIndex)+1))
				for _, nextCrashIndex := range []int{random.IntN(14), random.IntN(80), random.IntN(14), 14} {
					switch choice := random.IntN(4); {
					case choice == 0:
						disk.KillProcess()
					case choice == 1:
						disk.LosePower()
					case atomicSectors:
						disk.TearWrites(random, memfs.SectorSizeBytes)
					default:
						disk.TearWrites(random, 1+random.IntN(64))
					}
					runProcess(t, disk, reference, random, nextCrashIndex, atomicSectors)
				}
			})
		}
	}
}
