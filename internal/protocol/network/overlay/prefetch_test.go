package overlay

import (
	"sync"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestPrefetchBuildsTheNextRotationOnceAndConcurrently(t *testing.T) {
	const nextSlot = 6 * RotationSlots
	topology := NewTopology(newTieredCluster(minPatchedMembers))
	var workers sync.WaitGroup
	var finishes []func()
	topology.SetBackgroundRunner(func(work, finish func()) {
		workers.Go(work)
		finishes = append(finishes, finish)
	})
	for slot := model.Slot(nextSlot - 40); slot < nextSlot; slot++ {
		topology.PrefetchTree(nextSlot, topology.Initial)
		topology.GetRoles(slot, topology.Initial)
	}
	workers.Wait()
	testutil.RequireEqual(t, "background jobs", len(finishes), 1)
	testutil.RequireEqual(t, "trees before the job's end", len(topology.trees), 1)

	finishes[0]()
	prefetched := topology.trees[1]
	if topology.GetTree(nextSlot, topology.Initial) != prefetched {
		t.Error("GetTree built the prefetched tree again")
	}
	other := NewTopology(topology.Cluster)
	testutil.RequireEqual(t, "tree", prefetched, other.GetTree(nextSlot, other.Initial))
}
