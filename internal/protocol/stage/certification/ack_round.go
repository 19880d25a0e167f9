package certification

import (
	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// ackRound merges the acknowledgements of all positions for one anchor.
type ackRound struct {
	// anchor is nil until the round is open.
	anchor *decisions.Entry
	layout *overlay.Layout
	tally  *knowledge.Tally
}

func newAckRound(anchor *decisions.Entry, layout *overlay.Layout) ackRound {
	return ackRound{anchor: anchor, layout: layout, tally: knowledge.NewTally(0, len(layout.Positions))}
}

// ackScope is the part of an acknowledgement that tells which positions it is about.
type ackScope struct {
	from                 model.NodeID
	forSubtree, forGroup bool
	group                int
	leaves               wire.LeafRange
}

func getScope(from model.NodeID, ack *wire.Ack) ackScope {
	return ackScope{from, ack.ForSubtree, ack.ForGroup, ack.Group, ack.Leaves}
}

// getRange returns the positions [first, end) of the scope in layout. first is -1 if layout lacks them.
func (s ackScope) getRange(layout *overlay.Layout) (first, end int) {
	switch first = layout.GetIndex(s.from); {
	case isLeafRange(layout, s.leaves):
		return s.leaves.GetBounds()
	case s.leaves != wire.LeafRange{}, s.forGroup && s.group >= len(layout.Heads):
		return -1, 0
	case s.forGroup:
		first = layout.Heads[s.group]
	case !layout.HasPosition(s.from):
		return -1, 0
	case !s.forSubtree:
		return first, first + 1
	}
	return first, layout.Positions[first].End
}

// listMissing returns the controllers that have not acknowledged.
func (r *ackRound) listMissing() roster.Set { return r.listOccupants(r.tally.ListMissing()) }

// countMissing returns the length of listMissing.
func (r *ackRound) countMissing() int {
	count := r.tally.CountMissing()
	for _, head := range r.layout.Heads {
		if !r.tally.Covers(head) {
			count--
		}
	}
	return count
}

// listOccupants returns the controllers at positions, which can include heads.
func (r *ackRound) listOccupants(positions []int) roster.Set {
	var ids []model.NodeID
	for _, index := range positions {
		if !r.layout.Positions[index].IsHead() {
			ids = append(ids, r.layout.GetOccupant(index))
		}
	}
	return roster.NewSet(ids)
}

// isLaterSlotMarked reports whether any slot after slot has a mark.
func isLaterSlotMarked(ctx *step.Context, table *decisions.Table, slot model.Slot) bool {
	for later := slot + 1; later <= ctx.Slot; later++ {
		if table.FindDecided(later).IsMarked() {
			return true
		}
	}
	return false
}
