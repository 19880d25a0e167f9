package bounds

import (
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Rounding shortens tables by raising bounds. It never lowers a bound, and never raises one above the table's
// Rank-th highest value. So the value that any number of sites up to Rank confirm stays exact.
type Rounding struct {
	Rank, SiteCount int
	// Absent holds the ascending sites that are raised last, because they cannot lower their bounds again.
	Absent []model.NodeID
}

// listBounds returns the distinct bounds from low through high kW, the highest first.
func (t Table) listBounds(low, high uint32) (listed []Bound) {
	for _, group := range t.ListGroups() {
		if group.Kilowatts >= low && group.Kilowatts <= high {
			listed = append(listed, group.Bound)
		}
	}
	return listed
}

// listMergeable returns the positive bounds up to the Rank-th highest value.
func (r Rounding) listMergeable(table Table) []Bound {
	return table.listBounds(1, table.GetRankedKilowatts(r.Rank, r.SiteCount))
}

// joinBounds returns a bound with few steps that covers joined.
func joinBounds(joined []Bound) (result Bound) {
	if len(joined) == 1 {
		return joined[0]
	}
	for _, bound := range joined {
		result = result.Join(bound)
	}
	return result.mergeExpiries().LimitSteps(MaxSteps)
}

// mergeGroups gives one bound to all sites that have any of merged.
func mergeGroups(table Table, merged []Bound) Table {
	result := joinBounds(merged)
	return table.MapBounds(func(bound Bound) Bound {
		if slices.Contains(merged, bound) {
			return result
		}
		return bound
	})
}

// MergeAllValues gives one bound to all sites that have a positive one of at most the Rank-th highest value.
func (r Rounding) MergeAllValues(table Table) Table {
	return mergeGroups(table, r.listMergeable(table))
}

// MergeHighestValues merges the closest of the values that are above the Rank-th highest and at least floor, until at most
// limit of them remain. The Rank-th highest value of a join with other tables stays exact if it is below floor.
func (r Rounding) MergeHighestValues(table Table, floor uint32, limit int) Table {
	for threshold := table.GetRankedKilowatts(r.Rank, r.SiteCount); ; {
		highest := table.listBounds(max(threshold+1, floor), math.MaxUint32)
		if len(highest) <= limit || threshold == math.MaxUint32 {
			return table
		}
		table = mergeGroups(table, r.findClosestPair(table, highest))
	}
}

// findClosestPair returns the two adjacent bounds of mergeable whose merge raises the least, and if possible no absent site.
func (r Rounding) findClosestPair(table Table, mergeable []Bound) (pair []Bound) {
	absent, lowestCost := table.SelectSites(NewMask(r.Absent...)), uint64(math.MaxUint64)
	for index, lower := range mergeable[1:] {
		cost := uint64(mergeable[index].Kilowatts - lower.Kilowatts)
		if absent.CountSites(r.SiteCount, func(bound Bound) bool { return bound == lower }) > 0 {
			cost <<= 32
		}
		if cost < lowestCost {
			pair, lowestCost = mergeable[index:index+2], cost
		}
	}
	return pair
}

// RoundTable raises bounds until isShortEnough holds. It first merges the closest values. It then raises all sites but
// the absent ones, so that only those are listed. Last it raises the absent sites too.
func (r Rounding) RoundTable(table Table, isShortEnough func(Table) bool) Table {
	for spared := r.Absent; !isShortEnough(table); {
		mergeable := r.listMergeable(table)
		if len(mergeable) > 1 {
			table = mergeGroups(table, r.findClosestPair(table, mergeable))
			continue
		}
		table = table.Join(NewUniformTable(joinBounds(mergeable)).RemoveSites(table).RemoveSites(NewMask(spared...)))
		if len(spared) == 0 {
			break
		}
		// One absent site with a bound prevents a fall, so sparing only some would gain nothing.
		spared = nil
	}
	return table
}

// FindPrefixEnd returns the end of the longest range of sites from 0 on that costs at most limit.
// Each run costs 1, and each step of a distinct bound stepCost.
func (t Table) FindPrefixEnd(limit, stepCost int) int {
	var seen []Bound
	for _, current := range t.segments {
		if current.bound == (Bound{}) {
			continue
		}
		if limit--; !slices.Contains(seen, current.bound) {
			seen, limit = append(seen, current.bound), limit-stepCost*min(MaxSteps, 1+len(current.bound.lowerSteps)/packedStepBytes)
		}
		if limit < 0 {
			return current.first
		}
	}
	return EndSite
}
