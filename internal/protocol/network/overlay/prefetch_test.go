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
	first, second := topology.PrefetchTree(nextSlot, topology.Initial), topology.PrefetchTree(nextSlot, topology.Initial)
	workers.Go(first.Build)
	workers.Go(second.Build)
	for slot := model.Slot(nextSlot - 40); slot < nextSlot; slot++ {
		topology.GetRoles(slot, topology.Initial)
	}
	workers.Wait()
	testutil.RequireEqual(t, "trees before Finish", len(topology.trees), 1)

	first.Finish()
	second.Finish()
	testutil.RequireEqual(t, "trees after Finish", len(topology.trees), 2)
	prefetched := topology.trees[1]
	if topology.GetTree(nextSlot, topology.Initial) != prefetched {
		t.Error("GetTree built the prefetched tree again")
	}
	other := NewTopology(topology.Cluster)
	testutil.RequireEqual(t, "tree", prefetched, other.GetTree(nextSlot, other.Initial))
}

func TestPrefetchDerivesATopologyOnce(t *testing.T) {
	topology := NewTopology(model.NewCluster(100, 5, 4))
	next := &model.Configuration{Epoch: 2, Hash: 7, ConfigurationContent: model.ConfigurationContent{Cluster: model.NewCluster(120, 5, 4)}}
	prefetchNext := func() Prefetch {
		return topology.PrefetchTopology(next, 6*RotationSlots, &topology.Cluster, *topology.Initial)
	}
	first, second := prefetchNext(), prefetchNext()
	first.Build()
	testutil.RequireEqual(t, "topologies before Finish", len(topology.derived), 0)
	first.Finish()
	for _, prefetch := range []Prefetch{second, prefetchNext()} {
		testutil.RequireEqual(t, "allocations of a repeated Build", testing.AllocsPerRun(1, prefetch.Build), 0)
		prefetch.Finish()
	}
	testutil.RequireEqual(t, "topologies after Finish", len(topology.derived), 1)

	derived := topology.DeriveTopology(next)
	testutil.RequireEqual(t, "cached trees", len(derived.trees), 1)
	testutil.RequireEqual(t, "initial roster", derived.Initial.ID, NewTopology(topology.Cluster).DeriveTopology(next).Initial.ID)
}
