package overlay

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// BackgroundRunner calls work on any goroutine, and afterwards finish in mutual exclusion with all other uses of the Topology.
// It may omit either. They only fill caches, so their timing changes no result.
type BackgroundRunner func(work, finish func())

// hooks holds the functions of a driver, which can be nil. Derived topologies inherit them.
type hooks struct {
	observeUsage    UsageObserver
	runInBackground BackgroundRunner
}

// SetBackgroundRunner applies to t, and to the topologies that are derived from it afterwards.
func (t *Topology) SetBackgroundRunner(runner BackgroundRunner) { t.runInBackground = runner }

// PrefetchTree caches the result of GetTree. With a BackgroundRunner, it builds the first tree of a rotation in the background.
func (t *Topology) PrefetchTree(slot model.Slot, members *roster.Roster) {
	own, rotation := t.GetTopologyOf(members), int(slot/RotationSlots)
	switch {
	case own.isPrefetching:
	case own.runInBackground != nil && !slices.ContainsFunc(own.trees, func(tree *Tree) bool { return tree.rotation == rotation }):
		own.startPrefetch(rotation, *members)
	default:
		own.reportTree(own.getRosterTree(rotation, members).keys, true)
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
