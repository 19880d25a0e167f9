package overlay

import (
	"encoding/binary"
	"hash/fnv"

	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// ItemKind is a kind of item that a Topology builds and caches.
type ItemKind int

// The items whose cost grows with the cluster.
const (
	ItemShape ItemKind = iota
	ItemTree
	ItemPatch
	ItemLayout
	ItemKindCount
)

// GetCacheCapacity returns how many items of the kind a Topology keeps. It evicts the least recently built one.
func (k ItemKind) GetCacheCapacity() int {
	return [...]int{cachedShapes, cachedTrees, cachedTrees, cachedLayouts}[k]
}

// UsageObserver receives each item that a call needs, cached or not. Equal items have equal keys.
// Engines that share a Topology can thus each be charged for what it would have built alone.
type UsageObserver func(Usage)

// Usage is one use of an item.
type Usage struct {
	Kind ItemKind
	Key  uint64
	// IsPrefetch is set if a Prefetch has built the item.
	IsPrefetch bool
}

// SetUsageObserver applies to t, and to the topologies that are derived from it afterwards.
func (t *Topology) SetUsageObserver(observer UsageObserver) { t.observeUsage = observer }

// treeKeys identifies a tree and its shape to a UsageObserver. Unless patch is 0, tree identifies its base.
type treeKeys struct{ shape, tree, patch uint64 }

func (t *Topology) computeLinksKey(rotation int, links *roster.Roster, hasSlowDisks bool) uint64 {
	hash := fnv.New64a()
	for _, part := range []any{t.hash, int64(rotation), hasSlowDisks, links.Network, links.Conditions, links.Unlisted} {
		_ = binary.Write(hash, binary.BigEndian, part) // Each part has a fixed size, and a hash accepts all writes.
	}
	return hash.Sum64()
}

func (t *Topology) computeTreeKeys(tree *Tree) (keys treeKeys) {
	if t.observeUsage == nil {
		return keys
	}
	shapeLinks := roster.Roster{Network: tree.links.Network}
	if t.hasManySlowdowns(&tree.links) {
		shapeLinks.Conditions = tree.links.Conditions
	}
	if t.isPatched(&tree.links) {
		shapeLinks = getShapeLinks(&tree.links)
	}
	keys.shape, keys.tree = t.computeLinksKey(tree.rotation, &shapeLinks, false), t.computeLinksKey(tree.rotation, &tree.links, tree.hasSlowDisks)
	if t.isPatched(&tree.links) && keys.tree != keys.shape {
		keys.tree, keys.patch = keys.shape, keys.tree
	}
	return keys
}

func (t *Topology) reportTree(keys treeKeys, isPrefetch bool) {
	if t.observeUsage != nil {
		t.observeUsage(Usage{ItemShape, keys.shape, isPrefetch})
		t.observeUsage(Usage{ItemTree, keys.tree, isPrefetch})
		if keys.patch != 0 {
			t.observeUsage(Usage{ItemPatch, keys.patch, isPrefetch})
		}
	}
}

func (t *Topology) reportLayout(layout *Layout) {
	if t.observeUsage != nil {
		t.reportTree(t.getRosterTree(layout.rotation, layout.Roster).keys, false)
		t.observeUsage(Usage{ItemLayout, uint64(layout.Roster.ID) + uint64(layout.rotation)<<32, false})
	}
}

func (t *Topology) reportPrefetch(rotation int, members *roster.Roster) {
	if t.observeUsage != nil {
		t.reportTree(t.getRosterTree(rotation, members).keys, true)
	}
}
