package consensus

import (
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A slot is skipped if a quorum has promised or voted in a later slot before any vote in it. Every quorum of its votes then
// includes a late one. So it can still be decided, but is never timely: nobody applies it, and it anchors no certificate.

// CountSkippedSlots returns in how many slots directly before slot, from first on, every vote of the acceptor will be late.
// No earlier process may have acted from first on.
func (a *Acceptor) CountSkippedSlots(first, slot model.Slot) (count model.Slot) {
	for earlier := slot - 1; earlier >= first && earlier > a.retired && a.IsLate(earlier) && !a.HasAccepted(earlier); earlier-- {
		count++
	}
	return count
}

// CountSkippedSlots returns how many slots directly before this one a quorum has reported as skipped.
func (c *Coordinator) CountSkippedSlots() model.Slot {
	if len(c.skippedCounts) < c.quorum {
		return 0
	}
	return slices.Sorted(maps.Values(c.skippedCounts))[len(c.skippedCounts)-c.quorum]
}

func (c *Coordinator) recordSkippedCount(acceptor model.NodeID, count model.Slot) {
	if count <= c.skippedCounts[acceptor] {
		return
	}
	if c.skippedCounts == nil {
		c.skippedCounts = map[model.NodeID]model.Slot{}
	}
	c.skippedCounts[acceptor] = count
}
