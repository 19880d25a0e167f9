package knowledge

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
)

func (p *piece) hasUnknownFeeders() bool { return p.feeders != nil && p.feeders.IsUnknown }

// sumFeederReports returns the sum that includes each covered position exactly once, or else an unknown report.
// Of two overlapping pieces only the first is added. The positions of a piece whose sum is 0 need not be in any added one.
func (t *Tally) sumFeederReports() (sum allocation.Report) {
	if !t.hasFeederReports {
		return sum
	}
	added, known := bitset.New(t.covered.Len()), bitset.New(t.covered.Len())
	for part := range slices.Values(t.pieces) {
		isDisjoint := func(position int) bool { return !added.Test(uint(position - t.first)) }
		if part.feeders != nil {
			if part.hasUnknownFeeders() || !part.visitCovered(isDisjoint) {
				continue
			}
			sum.AddReport(*part.feeders)
		}
		part.visitCovered(func(position int) bool {
			if known.Set(uint(position - t.first)); part.feeders != nil {
				added.Set(uint(position - t.first))
			}
			return true
		})
	}
	sum.AddReport(allocation.Report{IsUnknown: !known.IsSuperSet(t.covered)})
	return sum
}
