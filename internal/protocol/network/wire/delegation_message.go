package wire

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// LeafRange names Count consecutive positions of a layout from First on, which are leaves of one parent.
type LeafRange struct {
	First, Count uint16
}

// NewLeafRange returns the range of the positions [first, end).
func NewLeafRange(first, end int) LeafRange { return LeafRange{uint16(first), uint16(end - first)} }

// GetBounds is the inverse of NewLeafRange.
func (r LeafRange) GetBounds() (first, end int) { return int(r.First), int(r.First) + int(r.Count) }

func (c *coder) codeLeafRange(leaves *LeafRange) {
	codeUnsigned(c, &leaves.First, uint64(c.clusterSize+MaxIndex))
	codeUnsigned(c, &leaves.Count, uint64(max(c.clusterSize, MaxIndex)))
}

// Delegation asks the receiver to poll Leaves, in the layout of Anchor, and to send their answers as one Ack.
type Delegation struct {
	Anchor model.Slot
	Leaves LeafRange
}

func (m *Delegation) code(c *coder) {
	c.codeSlot(&m.Anchor)
	c.codeLeafRange(&m.Leaves)
}
