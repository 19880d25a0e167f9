package model

import (
	"cmp"
	"slices"
)

// AbsentRow is the load that absent sites have left off for one order. The certified totals show only the sum over
// the sites that left together, so those share a row. A site is in at most one row of an order.
type AbsentRow struct {
	// OrderSlot is the start slot of the order.
	OrderSlot Slot
	// Sites is not empty.
	Sites NodeSet
	// Window is the last one that the sites have reported for. It weights them.
	Window FeederWindow
	// OffKilowatts is a lower bound of their off load, and UnverifiedKilowatts an upper bound of its unverified part.
	OffKilowatts, UnverifiedKilowatts int64
	// StrandedKilowatts is load that was off, and whose breakers can have closed since.
	StrandedKilowatts int64
	// IsIncomplete is set if the sites can have further open feeders.
	IsIncomplete bool
}

// AbsentRowKey identifies a row by its first site and its order.
type AbsentRowKey struct {
	Site      NodeID
	OrderSlot Slot
}

// GetKey returns the key of r.
func (r AbsentRow) GetKey() AbsentRowKey { return AbsentRowKey{r.Sites[0], r.OrderSlot} }

// Equals compares all fields.
func (r AbsentRow) Equals(other AbsentRow) bool {
	return r.OrderSlot == other.OrderSlot && slices.Equal(r.Sites, other.Sites) && r.Window == other.Window &&
		r.OffKilowatts == other.OffKilowatts && r.UnverifiedKilowatts == other.UnverifiedKilowatts &&
		r.StrandedKilowatts == other.StrandedKilowatts && r.IsIncomplete == other.IsIncomplete
}

// CompareAbsentRows orders rows by their keys.
func CompareAbsentRows(a, b AbsentRow) int {
	return cmp.Or(cmp.Compare(a.Sites[0], b.Sites[0]), cmp.Compare(a.OrderSlot, b.OrderSlot))
}
