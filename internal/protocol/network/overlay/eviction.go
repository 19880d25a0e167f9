package overlay

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// evictionPeriodSlots is the interval of evictUnusedTrees. A tree takes about 200 bytes per controller, and a shape as much.
const evictionPeriodSlots = 32

// evictUnusedTrees drops the cached trees that were built before all trees of the cached roles, and the
// shapes of earlier rotations. The capacities of the caches then matter only while the links keep changing.
func (t *Topology) evictUnusedTrees(slot model.Slot) {
	if slot%evictionPeriodSlots != evictionPeriodSlots-1 {
		return
	}
	rotation := int(slot / RotationSlots)
	oldestUsed := slices.IndexFunc(t.trees, func(tree *Tree) bool {
		return tree.rotation > rotation || slices.ContainsFunc(t.roles, func(roles *Roles) bool { return roles.Source.Tree == tree })
	})
	t.trees = slices.Delete(t.trees, 0, max(oldestUsed, 0))
	t.layouts = slices.DeleteFunc(t.layouts, func(layout *Layout) bool { return !slices.Contains(t.trees, layout.Tree) })
	t.rosterTrees = slices.DeleteFunc(t.rosterTrees, func(cached *rosterTree) bool { return !slices.Contains(t.trees, cached.Tree) })
	t.shapes = slices.DeleteFunc(t.shapes, func(shape *builder) bool { return shape.rotation < rotation })
}
