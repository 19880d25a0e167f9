package node_test

import (
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// syncCounts holds the durable operations on one disk. otherSyncs includes those of the directory.
type syncCounts struct{ voteSyncs, checkpointSyncs, otherSyncs, renames int }

// countSyncs returns a function that reads the counts since this call.
func countSyncs(disk *memfs.FS) (getCounts func() syncCounts) {
	var mutex sync.Mutex
	var counts syncCounts
	disk.SetHook(func(operation memfs.Operation, path string) error {
		mutex.Lock()
		defer mutex.Unlock()
		switch name := filepath.Base(path); {
		case operation == memfs.OperationRename:
			counts.renames++
		case operation != memfs.OperationSync && operation != memfs.OperationSyncDirectory:
		case strings.HasPrefix(name, "votes-"):
			counts.voteSyncs++
		case name == "checkpoint":
			counts.checkpointSyncs++
		default:
			counts.otherSyncs++
		}
		return nil
	})
	return func() syncCounts {
		mutex.Lock()
		defer mutex.Unlock()
		return counts
	}
}

// raiseOutput makes proposer ask for more in each slot, until observer has shown riseCount further rises.
func raiseOutput(proposer, observer *memoryController, slotCount int64, riseCount int) {
	t := observer.t
	var shownKilowatts uint32
	testutil.WaitUntil(t, 3*conditionTimeout, "the output has risen often enough", func() bool {
		output, err := observer.GetOutput(t.Context())
		testutil.RequireNoError(t, err)
		if output.Kilowatts > shownKilowatts {
			shownKilowatts, riseCount = output.Kilowatts, riseCount-1
		}
		request := model.ProposalRequest{
			Source: model.Source{Interface: model.InterfaceHTTP}, SlotCount: slotCount,
			Kilowatts: uint32(time.Since(testStart)/model.SlotDuration) + 1,
		}
		_, _, _, _ = proposer.SetProposal(t.Context(), request) // A refused request is repeated.
		return riseCount < 0
	})
}

var testStart = time.Now()

func TestOutputThatKeepsRisingCostsAtMostOneSyncPerRise(t *testing.T) {
	for name, slotCount := range map[string]int64{"requests for one slot": 1, "holds": 1000} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 7, 1)
			topology := overlay.NewTopology(cluster.config.Cluster)
			var disks []*memfs.FS
			var controllers []*memoryController
			for id := range cluster.processes {
				disks = append(disks, memfs.New())
				controllers = append(controllers, cluster.runMemoryController(id, disks[id], true))
			}
			acceptorID, proposerID, leafID := int(topology.Committee[0]), int(topology.Committee[1]), 0
			for slices.Contains(topology.Committee, model.NodeID(leafID)) {
				leafID++
			}
			// These rises use up the burst of isolated changes. They also outlast the first periodic sync, which
			// creates an acceptor's preallocated files.
			raiseOutput(controllers[proposerID], controllers[leafID], slotCount, 26)
			start := time.Now()
			getLeafCounts, getAcceptorCounts := countSyncs(disks[leafID]), countSyncs(disks[acceptorID])
			raiseOutput(controllers[proposerID], controllers[leafID], slotCount, 40)
			leaf, acceptor, elapsed := getLeafCounts(), getAcceptorCounts(), time.Since(start)
			t.Logf("elapsed=%v leaf=%+v acceptor=%+v", elapsed, leaf, acceptor)

			countPeriods := func(interval time.Duration) int { return int(elapsed/interval) + 1 }
			// The outputs have one periodic sync in 5 s. The journal's flag has two, after a burst of eight.
			outputSyncs := 8 + 3*countPeriods(5*time.Second)
			historySyncs, markings := 3*countPeriods(30*time.Second), countPeriods(10*time.Second)
			limit := syncCounts{checkpointSyncs: outputSyncs, otherSyncs: outputSyncs + historySyncs + 2*markings, renames: markings}
			holdRises := 0
			if slotCount > 1 {
				holdRises = countPeriods(model.SlotDuration)
			}
			limit.checkpointSyncs += holdRises
			requireWithinLimit(t, "leaf", leaf, limit)
			// An acceptor syncs a vote, a decision and at times a horizon, and replaces its marker for each higher hold.
			limit.voteSyncs = 3 * countPeriods(model.SlotDuration)
			limit.otherSyncs, limit.renames = limit.otherSyncs+2*holdRises, limit.renames+holdRises
			requireWithinLimit(t, "acceptor", acceptor, limit)
		})
	}
}

func requireWithinLimit(t *testing.T, role string, counts, limit syncCounts) {
	t.Helper()
	if counts.voteSyncs > limit.voteSyncs || counts.checkpointSyncs > limit.checkpointSyncs ||
		counts.otherSyncs > limit.otherSyncs || counts.renames > limit.renames {
		t.Errorf("%s: counts=%+v, expected at most %+v", role, counts, limit)
	}
}
