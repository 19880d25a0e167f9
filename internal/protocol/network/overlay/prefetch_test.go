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

func TestPrefetchDerivesATopologyOnceAndReportsThatItRuns(t *testing.T) {
	topology := NewTopology(model.NewCluster(100, 5, 4))
	next := &model.Configuration{Epoch: 2, Hash: 7, ConfigurationContent: model.ConfigurationContent{Cluster: model.NewCluster(120, 5, 4)}}
	var jobs []func()
	topology.SetBackgroundRunner(func(work, finish func()) { jobs = append(jobs, func() { work(); finish() }) })
	prefetchNext := func() { topology.PrefetchTopology(next, 6*RotationSlots, &topology.Cluster, topology.Initial) }
	prefetchNext()
	prefetchNext()
	testutil.RequireEqual(t, "is deriving before the job's end", topology.IsDeriving(next.Hash), true)
	jobs[0]()
	prefetchNext()
	testutil.RequireEqual(t, "background jobs", len(jobs), 1)
	testutil.RequireEqual(t, "is deriving after the job's end", topology.IsDeriving(next.Hash), false)

	derived := topology.DeriveTopology(next)
	testutil.RequireEqual(t, "cached trees", len(derived.trees), 1)
	testutil.RequireEqual(t, "initial roster", derived.Initial.ID, NewTopology(topology.Cluster).DeriveTopology(next).Initial.ID)
}
