package overlay

import (
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// Prefetch fills a cache of a Topology ahead of its use, so its timing changes no tree. Build can run on any
// goroutine. Finish follows it, in mutual exclusion with all other uses of the Topology.
type Prefetch struct{ Build, Finish func() }

// prefetchKey identifies the tree of a rotation if hash is 0, and else a derived topology.
type prefetchKey struct {
	rotation int
	hash     model.ConfigurationHash
}

// sharePrefetch returns the unfinished prefetch of key, or else that of create. Engines that share t thus build an
// item once.
func (t *Topology) sharePrefetch(key prefetchKey, isCached bool, create func() Prefetch) Prefetch {
	if isCached {
		return Prefetch{Build: func() {}, Finish: func() {}}
	}
	if _, isRunning := t.prefetches[key]; !isRunning {
		created := create()
		t.prefetches[key] = Prefetch{Build: sync.OnceFunc(created.Build), Finish: sync.OnceFunc(func() {
			delete(t.prefetches, key)
			created.Finish()
		})}
	}
	return t.prefetches[key]
}

// PrefetchTree caches the result of GetTree, unless the rotation of slot has a tree already. The links can change many
// times before a rotation begins, and only its first tree needs a new shape.
func (t *Topology) PrefetchTree(slot model.Slot, members *roster.Roster) Prefetch {
	own, rotation := t.GetTopologyOf(members), int(slot/RotationSlots)
	isCached := slices.ContainsFunc(own.trees, func(tree *Tree) bool { return tree.rotation == rotation })
	shared := own.sharePrefetch(prefetchKey{rotation: rotation}, isCached, func() Prefetch {
		return own.createTreePrefetch(rotation, *members)
	})
	return Prefetch{Build: shared.Build, Finish: func() {
		shared.Finish()
		own.reportPrefetch(rotation, members)
	}}
}

func (t *Topology) createTreePrefetch(rotation int, members roster.Roster) Prefetch {
	// The copy shares only immutable data with t.
	private := *t
	private.shapes, private.trees = nil, nil
	return Prefetch{Build: func() { private.getTree(rotation, &members) }, Finish: func() {
		isOfRotation := func(held *builder) bool { return held.rotation == rotation }
		for _, shape := range private.shapes {
			shape.Topology = t
			getCached(&t.shapes, cachedShapes, isOfRotation, func() *builder { return shape })
		}
		for _, tree := range private.trees {
			getCached(&t.trees, cachedTrees, func(*Tree) bool { return false }, func() *Tree { return tree })
		}
	}}
}

// PrefetchTopology caches the result of DeriveTopology, with its tree of slot for members, a roster of previous.
func (t *Topology) PrefetchTopology(
	configuration *model.Configuration, slot model.Slot, previous *model.Cluster, members roster.Roster,
) Prefetch {
	isDerived := func(derived *Topology) bool { return derived.hash == configuration.Hash }
	key := prefetchKey{hash: configuration.Hash}
	shared := t.sharePrefetch(key, slices.ContainsFunc(t.derived, isDerived), func() Prefetch {
		var derived *Topology
		stride, fleet := t.stride, t.findFleet(&configuration.Cluster)
		return Prefetch{Build: func() {
			derived = buildTopology(configuration, stride, fleet)
			derived.GetTree(slot, derived.ConvertRoster(previous, &members))
		}, Finish: func() {
			derived.observeUsage = t.observeUsage
			getCached(&t.derived, cachedTopologies, isDerived, func() *Topology { return derived })
		}}
	})
	return Prefetch{Build: shared.Build, Finish: func() {
		shared.Finish()
		if t.observeUsage != nil {
			derived := t.DeriveTopology(configuration)
			derived.reportPrefetch(int(slot/RotationSlots), derived.ConvertRoster(previous, &members))
		}
	}}
}
