// Package bounds maps each site to an upper bound on its holds. A table stores runs of consecutive sites with equal
// bounds, so the cost of an operation depends on the number of runs, and not on the size of the cluster.
package bounds

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// EndSite is the end of a table's last run. It exceeds every site.
const EndSite = model.MaxControllers + 1

// segment gives bound to the sites from first up to the next segment.
type segment struct {
	first int
	bound Bound
}

// Table is immutable. The zero value gives every site the zero Bound.
type Table struct {
	// segments is ascending. Each bound differs from the one before, and the first from the zero Bound.
	segments []segment
}

// Run is the range of sites [First, End).
type Run struct{ First, End int }

// Group lists the ascending runs of the sites that have Bound.
type Group struct {
	Bound
	Runs []Run
}

// setSuffix gives bound to all sites from first on. No segment may begin after first.
func (t *Table) setSuffix(first int, bound Bound) {
	if last := len(t.segments) - 1; last >= 0 && t.segments[last].first == first {
		t.segments = t.segments[:last]
	}
	if first < EndSite && bound != t.GetDefault() {
		t.segments = append(t.segments, segment{first, bound})
	}
}

// NewTable returns the table that gives bound to the sites of runs, which must be ascending and disjoint.
func NewTable(bound Bound, runs ...Run) (table Table) {
	for _, run := range runs {
		table.setSuffix(run.First, bound)
		table.setSuffix(run.End, Bound{})
	}
	return table
}

// NewGroupTable returns the table that gives defaultBound to the sites outside groups. ok is false if runs overlap.
func NewGroupTable(defaultBound Bound, groups []Group) (table Table, ok bool) {
	type boundedRun struct {
		Run
		bound Bound
	}
	var runs []boundedRun
	for _, group := range groups {
		for _, run := range group.Runs {
			runs = append(runs, boundedRun{run, group.Bound})
		}
	}
	slices.SortFunc(runs, func(a, b boundedRun) int { return a.First - b.First })
	table.segments = make([]segment, 0, 2*len(runs)+1)
	table.setSuffix(0, defaultBound)
	for index, run := range runs {
		if index > 0 && run.First < runs[index-1].End {
			return Table{}, false
		}
		table.setSuffix(run.First, run.bound)
		table.setSuffix(run.End, defaultBound)
	}
	return table, true
}

// NewUniformTable returns the table that gives bound to every site.
func NewUniformTable(bound Bound) Table { return NewTable(bound, Run{0, EndSite}) }

// NewSiteTable returns the table that gives bound to sites, which must be strictly ascending.
func NewSiteTable(bound Bound, sites ...model.NodeID) (table Table) {
	for _, site := range sites {
		table.setSuffix(int(site), bound)
		table.setSuffix(int(site)+1, Bound{})
	}
	return table
}

// NewMask returns a table that selects sites, which must be strictly ascending.
func NewMask(sites ...model.NodeID) Table { return NewSiteTable(Unlimited, sites...) }

// IsEmpty reports whether every site has the zero Bound.
func (t Table) IsEmpty() bool { return len(t.segments) == 0 }

// Equal reports whether every site has the same bound in both tables.
func (t Table) Equal(other Table) bool { return slices.Equal(t.segments, other.segments) }

// GetBound returns the bound of site.
func (t Table) GetBound(site model.NodeID) Bound {
	index, _ := slices.BinarySearchFunc(t.segments, int(site)+1, func(s segment, first int) int { return s.first - first })
	if index == 0 {
		return Bound{}
	}
	return t.segments[index-1].bound
}

// GetDefault returns the bound of the last run. It is zero unless the table gives a bound to all sites.
func (t Table) GetDefault() Bound {
	if t.IsEmpty() {
		return Bound{}
	}
	return t.segments[len(t.segments)-1].bound
}

// Combine returns the table that has combine(a, b) for each site with the bound a in t and b in other.
// combine must map two zero bounds to the zero Bound.
func (t Table) Combine(other Table, combine func(a, b Bound) Bound) (result Table) {
	var a, b Bound
	result.segments = make([]segment, 0, len(t.segments)+len(other.segments))
	for left, right := t.segments, other.segments; len(left)+len(right) > 0; {
		first := min(getFirstSite(left), getFirstSite(right))
		if getFirstSite(left) == first {
			a, left = left[0].bound, left[1:]
		}
		if getFirstSite(right) == first {
			b, right = right[0].bound, right[1:]
		}
		result.setSuffix(first, combine(a, b))
	}
	return result
}

func getFirstSite(segments []segment) int {
	if len(segments) == 0 {
		return EndSite
	}
	return segments[0].first
}

// MapBounds replaces each bound by the result of convert, which must map the zero Bound to itself.
func (t Table) MapBounds(convert func(Bound) Bound) Table {
	return t.Combine(Table{}, func(bound, _ Bound) Bound { return convert(bound) })
}

// Join returns the lowest table that covers both.
func (t Table) Join(other Table) Table {
	if other.IsEmpty() {
		return t
	}
	return t.Combine(other, Bound.Join)
}

// RemoveFunc gives the zero Bound to each site for whose bounds in t and other isRemoved holds.
func (t Table) RemoveFunc(other Table, isRemoved func(own, other Bound) bool) Table {
	return t.Combine(other, func(own, other Bound) Bound {
		if isRemoved(own, other) {
			return Bound{}
		}
		return own
	})
}

// RemoveSites gives the zero Bound to the sites that have any other in mask.
func (t Table) RemoveSites(mask Table) Table {
	if t.IsEmpty() || mask.IsEmpty() {
		return t
	}
	return t.RemoveFunc(mask, func(_, selector Bound) bool { return selector != Bound{} })
}

// RemoveSitesFrom gives the zero Bound to the sites from first on.
func (t Table) RemoveSitesFrom(first int) Table {
	return t.RemoveSites(NewTable(Unlimited, Run{first, EndSite}))
}

// SelectSites gives the zero Bound to the sites that have it in mask.
func (t Table) SelectSites(mask Table) Table {
	return t.RemoveFunc(mask, func(_, selector Bound) bool { return selector == Bound{} })
}

// RemoveExpired applies Bound.RemoveExpired to each site.
func (t Table) RemoveExpired(slot model.Slot) Table {
	return t.MapBounds(func(bound Bound) Bound { return bound.RemoveExpired(slot) })
}

// SelectSources applies Bound.SelectSources to each site.
func (t Table) SelectSources(sources model.SourceSet) Table {
	return t.MapBounds(func(bound Bound) Bound { return bound.SelectSources(sources) })
}

// GetSources returns the union of Bound.GetSources over all sites.
func (t Table) GetSources() (sources model.SourceSet) {
	for _, current := range t.segments {
		sources |= current.bound.GetSources()
	}
	return sources
}

// LimitSteps applies Bound.LimitSteps to each site.
func (t Table) LimitSteps(limit int) Table {
	if !slices.ContainsFunc(t.segments, func(current segment) bool { return current.bound.HasLowerSteps() }) {
		return t
	}
	return t.MapBounds(func(bound Bound) Bound { return bound.LimitSteps(limit) })
}

// LimitKilowatts lowers each site's steps to at most the Kilowatts that it has in limits.
func (t Table) LimitKilowatts(limits Table) Table {
	return t.Combine(limits, func(bound, limit Bound) Bound {
		return bound.MapSteps(func(step Step) Step { return Step{min(step.Kilowatts, limit.Kilowatts), step.Sources, step.Last} })
	})
}

// ListGroups partitions all sites by their bounds, the highest first. The zero Bound has a group too.
func (t Table) ListGroups() (groups []Group) {
	previous := segment{}
	for index := 0; previous.first < EndSite; index++ {
		next := segment{first: EndSite}
		if index < len(t.segments) {
			next = t.segments[index]
		}
		if next.first > previous.first {
			groups = addRun(groups, previous.bound, Run{previous.first, next.first})
		}
		previous = next
	}
	return groups
}

func addRun(groups []Group, bound Bound, run Run) []Group {
	index, isFound := slices.BinarySearchFunc(groups, bound, func(group Group, bound Bound) int {
		return compareBounds(bound, group.Bound)
	})
	if !isFound {
		groups = slices.Insert(groups, index, Group{Bound: bound})
	}
	groups[index].Runs = append(groups[index].Runs, run)
	return groups
}

// CountSites returns how many of the first siteCount sites have a bound other than zero for which isCounted holds.
func (t Table) CountSites(siteCount int, isCounted func(Bound) bool) (count int) {
	for index, current := range t.segments {
		if current.bound != (Bound{}) && isCounted(current.bound) {
			count += max(0, min(getFirstSite(t.segments[index+1:]), siteCount)-current.first)
		}
	}
	return count
}

// CountRuns returns the number of runs whose bound is not zero.
func (t Table) CountRuns() (count int) {
	for _, current := range t.segments {
		if current.bound != (Bound{}) {
			count++
		}
	}
	return count
}

// GetRankedKilowatts returns the highest value that the bounds of rank of the first siteCount sites reach.
func (t Table) GetRankedKilowatts(rank, siteCount int) (kilowatts uint32) {
	for _, current := range t.segments {
		candidate := current.bound.Kilowatts
		if candidate > kilowatts && t.CountSites(siteCount, func(b Bound) bool { return b.Kilowatts >= candidate }) >= rank {
			kilowatts = candidate
		}
	}
	return kilowatts
}
