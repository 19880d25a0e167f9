package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A leaf gets no copy if the schedule has time for its repair. A slot can use that time up: when all sites offer, or when
// hosts or disks are slow. The leaves, whose links are idle, then send one copy each, unless the output has long been the same. See journal/wider-slot.md.

// assignLateCopies pairs each leaf that relies on a repair with one in the opposite half of the tree.
func (b *builder) assignLateCopies() {
	var leaves []int
	for index := range b.Positions {
		position := &b.Positions[index]
		if position.IsLeaf() && !position.IsSlow && b.getPathAt(index).Budget >= minCopyBudget && b.Timing.getRepairEnd(position) <= model.DecisionDeadline {
			leaves = append(leaves, index)
		}
	}
	for rank, index := range leaves {
		b.Positions[index].lateCopyReceiver = leaves[(rank+len(leaves)/2)%len(leaves)]
	}
}

// FindLateCopyReceiver returns who gets a copy of a decision that reaches id at offset. Nobody does if a repair would
// still meet the deadline, or if the copy would miss it too. A repair is a round trip, and starts up to 1.5 hops after a leaf's arrival.
func (l *Layout) FindLateCopyReceiver(id model.NodeID, offset time.Duration) (receiver model.NodeID, found bool) {
	position, remainingTime := l.GetPosition(id), model.DecisionDeadline-offset
	if position.lateCopyReceiver == 0 || remainingTime > position.Hop*7/2 || remainingTime < position.Hop/2 {
		return 0, false
	}
	receiver = l.GetOccupant(position.lateCopyReceiver)
	return receiver, receiver != id && l.Roster.Lists(receiver)
}
