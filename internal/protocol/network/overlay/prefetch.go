package overlay

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// BackgroundRunner calls work on any goroutine, and afterwards finish in mutual exclusion with all other uses of the Topology.
// They only fill caches, so their timing changes no tree.
type BackgroundRunner func(work, finish func())

// hooks holds the functions of a driver, which can be nil. Derived topologies inherit them.
type hooks struct {
	observeUsage    UsageObserver
	runInBackground BackgroundRunner
	// isDeriving holds the configurations for which runInBackground builds a topology.
	isDeriving map[model.ConfigurationHash]bool
}

// SetBackgroundRunner applies to t, and to the topologies that are derived from it afterwards.
func (t *Topology) SetBackgroundRunner(runner BackgroundRunner) {
	t.runInBackground, t.isDeriving = runner, map[model.ConfigurationHash]bool{}
}

// PrefetchTree caches the result of GetTree. With a BackgroundRunner, it builds only the first tree of a rotation,
// in the background. The links can change many times before the rotation begins.
func (t *Topology) PrefetchTree(slot model.Slot, members *roster.Roster) {
	own, rotation := t.GetTopologyOf(members), int(slot/RotationSlots)
	switch {
	case own.runInBackground == nil:
		own.reportTree(own.getRosterTree(rotation, members).keys, true)
	case !own.isPrefetching && !slices.ContainsFunc(own.trees, func(tree *Tree) bool { return tree.rotation == rotation }):
		own.startPrefetch(rotation, *members)
	}
}

func (t *Topology) startPrefetch(rotation int, members roster.Roster) {
	// The copy shares only immutable data with t.
	private := *t
	private.shapes, private.trees, t.isPrefetching = nil, nil, true
	t.runInBackground(func() { private.getTree(rotation, &members) }, func() {
		t.isPrefetching = false
		for _, shape := range private.shapes {
			shape.Topology = t
			getCached(&t.shapes, cachedShapes, func(held *builder) bool { return held.rotation == rotation }, func() *builder { return shape })
		}
		for _, tree := range private.trees {
			getCached(&t.trees, cachedTrees, func(*Tree) bool { return false }, func() *Tree { return tree })
		}
	})
}

// PrefetchTopology caches the result of DeriveTopology, with its tree of slot for members, a roster of previous.
func (t *Topology) PrefetchTopology(configuration *model.Configuration, slot model.Slot, previous *model.Cluster, members *roster.Roster) {
	isDerived := func(derived *Topology) bool { return derived.hash == configuration.Hash }
	if t.runInBackground == nil || slices.ContainsFunc(t.derived, isDerived) {
		derived := t.DeriveTopology(configuration)
		derived.PrefetchTree(slot, derived.ConvertRoster(previous, members))
		return
	}
	if t.IsDeriving(configuration.Hash) {
		return
	}
	t.isDeriving[configuration.Hash], members = true, new(*members)
	var derived *Topology
	fleet := t.findFleet(&configuration.Cluster)
	t.runInBackground(func() {
		derived = buildTopology(configuration, t.stride, fleet)
		derived.GetTree(slot, derived.ConvertRoster(previous, members))
	}, func() {
		derived.hooks = t.hooks
		delete(t.isDeriving, configuration.Hash)
		getCached(&t.derived, cachedTopologies, isDerived, func() *Topology { return derived })
	})
}

// IsDeriving reports whether the background work of PrefetchTopology for hash is unfinished.
func (t *Topology) IsDeriving(hash model.ConfigurationHash) bool { return t.isDeriving[hash] }
