package bounds

import (
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Rounding shortens tables by raising bounds. It never lowers a bound, and never raises one above the table's
// Rank-th highest value. So the value that any number of sites up to Rank confirm stays exact.
// It merges only bounds of one class, so no site or source gains a hold, and no timed hold loses its expiry.
type Rounding struct {
	Rank, SiteCount int
	// Absent holds the ascending sites that are raised last, because they cannot lower their bounds again.
	Absent []model.NodeID
}

// class has the sources of which a bound covers any hold, and those of which it covers one without an expiry.
type class struct{ sources, permanentSources model.SourceSet }

func (b Bound) getClass() class { return class{b.GetSources(), b.RemoveExpired(Forever).GetSources()} }

// splitByClass partitions listed, and keeps the order within each part.
func splitByClass(listed []Bound) (parts [][]Bound) {
	partIndexes := map[class]int{}
	for _, bound := range listed {
		key := bound.getClass()
		if _, isFound := partIndexes[key]; !isFound {
			partIndexes[key], parts = len(parts), append(parts, nil)
		}
		parts[partIndexes[key]] = append(parts[partIndexes[key]], bound)
	}
	return parts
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

// MergeAllValues gives one bound to all sites of a class that have at most the Rank-th highest value.
func (r Rounding) MergeAllValues(table Table) Table {
	for _, merged := range splitByClass(r.listMergeable(table)) {
		table = mergeGroups(table, merged)
	}
	return table
}

// MergeHighestValues merges the closest of the values that are above the Rank-th highest and at least floor, until at most
// limit of them remain, or one of each class. The Rank-th highest value of a join with other tables stays exact if it is below floor.
func (r Rounding) MergeHighestValues(table Table, floor uint32, limit int) Table {
	for threshold := table.GetRankedKilowatts(r.Rank, r.SiteCount); ; {
		highest := table.listBounds(max(threshold+1, floor), math.MaxUint32)
		if len(highest) <= limit || threshold == math.MaxUint32 {
			return table
		}
		pair := r.findClosestPair(table, highest)
		if pair == nil {
			return table
		}
		table = mergeGroups(table, pair)
	}
}

// findClosestPair returns the two bounds of one class in mergeable whose merge raises the least, and if possible no absent site.
// It returns nil if all have different classes.
func (r Rounding) findClosestPair(table Table, mergeable []Bound) (pair []Bound) {
	absent, lowestCost := table.SelectSites(NewMask(r.Absent...)), uint64(math.MaxUint64)
	for _, part := range splitByClass(mergeable) {
		for index, lower := range part[1:] {
			cost := uint64(part[index].Kilowatts - lower.Kilowatts)
			if absent.CountSites(r.SiteCount, func(bound Bound) bool { return bound == lower }) > 0 {
				cost = (cost + 1) << 31
			}
			if cost < lowestCost {
				pair, lowestCost = part[index:index+2], cost
			}
		}
	}
	return pair
}

// RoundTable merges the closest values until isShortEnough holds, or until the result equals that of MergeAllValues.
func (r Rounding) RoundTable(table Table, isShortEnough func(Table) bool) Table {
	for !isShortEnough(table) {
		pair := r.findClosestPair(table, r.listMergeable(table))
		if pair == nil {
			break
		}
		table = mergeGroups(table, pair)
	}
	return table
}

func (c class) includesClass(other class) bool {
	return other.sources&^c.sources == 0 && other.permanentSources&^c.permanentSources == 0
}

// IncludesClassOf reports whether joining other would give b no further source, and no source its first permanent hold.
func (b Bound) IncludesClassOf(other Bound) bool { return b.getClass().includesClass(other.getClass()) }

// ExtendToHolders gives each site of holders that has no bound in t the lowest bound in t of each class that its own includes.
func (t Table) ExtendToHolders(holders Table) Table {
	parts := splitByClass(t.listBounds(1, math.MaxUint32))
	return t.Join(holders.RemoveSites(t).MapBounds(func(own Bound) (extended Bound) {
		for _, part := range parts {
			if lowest := part[len(part)-1]; own.IncludesClassOf(lowest) {
				extended = extended.Join(lowest)
			}
		}
		return extended
	}))
}

// SelectAbove gives the zero Bound to the sites whose bounds are at most kilowatts.
func (t Table) SelectAbove(kilowatts uint32) Table {
	return t.RemoveFunc(Table{}, func(own, _ Bound) bool { return own.Kilowatts <= kilowatts })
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
