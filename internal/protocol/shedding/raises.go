package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A census takes several slots to reach the coordinators, and lacks the writes made meanwhile. So offers do not raise
// State.base, which censuses lower. They raise a list, which joins the base once a census has its last slot as anchor
// or a later one. The first of the two lists takes no further raises: otherwise continuous writes would prevent every fall.

const (
	// maxTableBytes bounds the encoding of the base and of each raise list.
	maxTableBytes = 208
	// maxExactRaises is how many sites keep their own values in the raises of one offer or list.
	// More sites share one value, which censuses correct once their writes pause.
	maxExactRaises = 4
	// maxOutlierValues is how many values such raises keep above the k-th highest, so that a faulty sensor raises no other site.
	maxOutlierValues = 2
	// maxChangingRuns is how many runs of sites a raise list has before it lists all holders instead. That set
	// changes little from slot to slot, so it costs a message few bytes.
	maxChangingRuns = 16
	// fastLinkKbitPerSecond is the rate of a typical acceptor from which a cluster uses the larger tableLimits.
	fastLinkKbitPerSecond = 1000
)

// tableLimits trade exact bounds against the length of the messages.
type tableLimits struct {
	// raisedSites is how many scattered sites the raises of one offer or list name.
	raisedSites int
	// correctedBytes is the length of the base from which sites stop asking for values of their own.
	correctedBytes int
}

func getTableLimits(cluster *model.Cluster) tableLimits {
	link := cluster.Link
	if committee := cluster.Committee; len(committee) > 0 {
		link = cluster.GetLink(committee[len(committee)/2])
	}
	if link.RateKbitPerSecond < fastLinkKbitPerSecond {
		return tableLimits{raisedSites: 16, correctedBytes: 48}
	}
	return tableLimits{raisedSites: 48, correctedBytes: 160}
}

// raiseList holds the raises of the slots from first through last. An empty table only asks for a census.
type raiseList struct {
	first, last model.Slot
	table       bounds.Table
	// isStale means that the list existed during an outage, so that its requests can have ended long ago.
	isStale bool
}

func newRounding(cluster *model.Cluster, absent []model.NodeID) bounds.Rounding {
	return bounds.Rounding{Rank: cluster.GetConfirmationCount(), SiteCount: cluster.GetSize(), Absent: absent}
}

func countSites(cluster *model.Cluster, table bounds.Table) int {
	return table.CountSites(cluster.GetSize(), func(bounds.Bound) bool { return true })
}

func hasManySites(cluster *model.Cluster, table bounds.Table) bool {
	return countSites(cluster, table) > maxExactRaises
}

// roundValues leaves a table of many sites with few distinct values.
func roundValues(cluster *model.Cluster, table bounds.Table) bounds.Table {
	if !hasManySites(cluster, table) {
		return table
	}
	rounding := newRounding(cluster, nil)
	return rounding.MergeHighestValues(rounding.MergeAllValues(table), maxOutlierValues)
}

// roundRaises is roundValues, and raises all sites but the absent ones if that many cannot be listed cheaply.
func roundRaises(cluster *model.Cluster, table bounds.Table, absent []model.NodeID) bounds.Table {
	limit := getTableLimits(cluster).raisedSites
	return newRounding(cluster, absent).RoundTable(roundValues(cluster, table), func(table bounds.Table) bool {
		return table.GetDefault().Kilowatts > 0 || table.CountRuns() <= limit/4 || countSites(cluster, table) <= limit
	})
}

// GetBound returns the bound of site.
func (s *State) GetBound(site model.NodeID) bounds.Bound {
	bound := s.base.GetBound(site)
	for _, list := range s.raiseLists {
		bound = bound.Join(list.table.GetBound(site))
	}
	return bound
}

// GetCountedBound returns the bound of site without the raises that no census covers yet.
func (s *State) GetCountedBound(site model.NodeID) bounds.Bound { return s.base.GetBound(site) }

func (s *State) getAllBounds() bounds.Table {
	table := s.base
	for _, list := range s.raiseLists {
		table = table.Join(list.table)
	}
	return table
}

// ProtectsHold reports whether the bound of site covers hold until the site states less, given that it states the hold
// in every census from the anchor first on.
func (s *State) ProtectsHold(site model.NodeID, hold bounds.Bound, first model.Slot) bool {
	return s.countedAnchor >= first && s.GetBound(site).Covers(hold) || slices.ContainsFunc(s.raiseLists, func(list raiseList) bool {
		return list.last >= first && list.table.GetBound(site).Covers(hold)
	})
}

// HasRaiseThrough reports whether a raise list that began by slot has a bound for site that hold does not cover.
func (s *State) HasRaiseThrough(site model.NodeID, hold bounds.Bound, slot model.Slot) bool {
	return slices.ContainsFunc(s.raiseLists, func(list raiseList) bool {
		return list.first <= slot && !hold.Covers(list.table.GetBound(site))
	})
}

// mapTables replaces the base and the table of each raise list by the result of convert.
func (s *State) mapTables(convert func(bounds.Table) bounds.Table) {
	s.base, s.raiseLists = convert(s.base), slices.Clone(s.raiseLists)
	for index := range s.raiseLists {
		s.raiseLists[index].table = convert(s.raiseLists[index].table)
	}
}

// clearBounds gives the zero bound to the sites of mask.
func (s *State) clearBounds(mask bounds.Table) {
	s.mapTables(func(table bounds.Table) bounds.Table { return table.RemoveSites(mask) })
}

// addRaises adds the raises of this slot to the second list, or starts a list.
func (s *State) addRaises(cluster *model.Cluster, raises bounds.Table, unlisted []model.NodeID) {
	// A relay that rounds up all sites means those that can have offered.
	if rounded := raises.GetDefault(); rounded.Kilowatts > 0 {
		raises = raises.RemoveFunc(bounds.NewMask(unlisted...), func(own, mask bounds.Bound) bool { return own == rounded && mask.Kilowatts > 0 })
	}
	list, earlier := raiseList{first: s.slot}, s.raiseLists
	if last := len(earlier) - 1; last == 1 || last == 0 && earlier[0].last == s.slot {
		list, earlier = earlier[last], earlier[:last]
	}
	list.last, list.table = s.slot, list.table.Join(raises)
	s.raiseLists = append(slices.Clone(earlier), list)
}

// roundChangingBounds runs while many sites write. Exact bounds would then change in every slot, and lengthen every message.
func (s *State) roundChangingBounds(cluster *model.Cluster, absentSites []model.NodeID) {
	s.raiseLists = slices.Clone(s.raiseLists)
	absent := bounds.NewMask(absentSites...)
	list, present := &s.raiseLists[len(s.raiseLists)-1], s.base.RemoveSites(absent)
	list.table = roundValues(cluster, list.table)
	if groups := list.table.ListGroups(); list.table.CountRuns() > maxChangingRuns && list.table.GetDefault().Kilowatts == 0 {
		lowest, holders := groups[len(groups)-2].Bound, s.getAllBounds().RemoveSites(absent).RemoveSites(list.table)
		list.table = list.table.Join(bounds.NewUniformTable(lowest).SelectSites(holders))
	}
	if list.table = roundRaises(cluster, list.table, absentSites); cluster.GetConfirmationCount() > maxOutlierValues+1 {
		present = roundValues(cluster, present)
	}
	// A list leaves only by joining the base, so the base need not repeat what it covers.
	uncovered := present.RemoveFunc(list.table, func(own, raised bounds.Bound) bool { return raised.Covers(own) })
	if uncovered.CountRuns() <= maxExactRaises {
		present = uncovered
	}
	s.base = present.Join(s.base.SelectSites(absent))
}

// roundBounds makes each table fit maxTableBytes.
func (s *State) roundBounds(cluster *model.Cluster, absent []model.NodeID) {
	if last := len(s.raiseLists) - 1; last >= 0 && s.raiseLists[last].last == s.slot && hasManySites(cluster, s.raiseLists[last].table) {
		s.roundChangingBounds(cluster, absent)
	}
	s.mapTables(func(table bounds.Table) bounds.Table {
		// Once most sites have left the default bound, a list of the remaining sites is the shorter encoding.
		if table.GetDefault().Kilowatts > 0 && 2*table.CountSites(cluster.GetSize(), table.GetDefault().Covers) < cluster.GetSize() {
			table = table.RemoveSitesFrom(cluster.GetSize())
		}
		return newRounding(cluster, absent).RoundTable(table, func(table bounds.Table) bool {
			return measureTable(table, s.slot) <= maxTableBytes
		})
	})
}

// mergeSites returns the ascending union of lists.
func mergeSites(lists ...[]model.NodeID) []model.NodeID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
