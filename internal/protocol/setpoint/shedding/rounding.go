package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// This file trades exact bounds against the length of the messages. No hold depends on it, because it only raises bounds.
// A byte that differs from the last certified state delays a decision by about 1 ms on the reference link, and after an
// outage every byte does. So bounds are rounded up while many sites write, and censuses correct them once the writes pause.

const (
	// maxTableBytes bounds the encoding of the base and of each raise list.
	maxTableBytes = 208
	// reservedTableBytes is by how much corrections of half the value or more can exceed tableLimits.correctedBytes.
	reservedTableBytes = 72
	// maxExactRaises is how many sites keep their own values in the raises of one offer or list.
	maxExactRaises = 4
	// maxOutlierValues is how many values rounding keeps above the k-th highest, so that a faulty sensor raises no other site.
	maxOutlierValues = 2
	// maxChangingRuns is how many runs of sites a raise list has before it names all holders instead.
	// That set changes little from slot to slot.
	maxChangingRuns = 16
	// maxSilentRuns is how many runs of holders without a raise such a list still omits.
	maxSilentRuns = 8
	// fastLinkKbitPerSecond is the rate of a typical acceptor from which a cluster uses the larger tableLimits.
	fastLinkKbitPerSecond = 1000
)

// tableLimits depend on the links. Beyond a limit on sites, all sites but the absent ones count as holders.
type tableLimits struct {
	// raisedSites is how many scattered sites the raises of one offer or list name, and holders how many the base does.
	raisedSites, holders int
	// bitmapSites is the size of a cluster up to which raises name any number of sites: its bitmap has raisedSites bytes.
	bitmapSites int
	// exactHolders is how many holders keep their own values while writes go on.
	exactHolders int
	// correctedBytes is the length of the base from which sites stop asking for values of their own.
	correctedBytes int
}

func hasFastLinks(cluster *model.Cluster) bool {
	link := cluster.Link
	if committee := cluster.Committee; len(committee) > 0 {
		link = cluster.GetLink(committee[len(committee)/2])
	}
	return link.RateKbitPerSecond >= fastLinkKbitPerSecond
}

func getTableLimits(cluster *model.Cluster) tableLimits {
	if !hasFastLinks(cluster) {
		return tableLimits{raisedSites: 16, holders: 32, exactHolders: 8, correctedBytes: 48}
	}
	return tableLimits{raisedSites: 48, holders: 112, bitmapSites: 384, exactHolders: 16, correctedBytes: 96}
}

func mayRaiseAllSites(cluster *model.Cluster) bool {
	limits := getTableLimits(cluster)
	return cluster.GetSize() > max(limits.bitmapSites, limits.raisedSites)
}

// getRenewalLimit returns how many holders keep their own values while all of them renew in one slot.
func getRenewalLimit(cluster *model.Cluster) int {
	const maxShallowTreeSize = 100
	if cluster.GetSize() > maxShallowTreeSize {
		return getTableLimits(cluster).exactHolders / 2
	}
	return getTableLimits(cluster).exactHolders
}

func newRounding(cluster *model.Cluster, absent []model.NodeID) bounds.Rounding {
	return bounds.Rounding{Rank: cluster.GetConfirmationCount(), SiteCount: cluster.GetSize(), Absent: absent}
}

func isAnyBound(bounds.Bound) bool { return true }

func countSites(cluster *model.Cluster, table bounds.Table) int {
	return table.CountSites(cluster.GetSize(), isAnyBound)
}

// selectRenewals returns the raises that only extend an expiry, unless there are too many holders to keep those exact.
func (s *State) selectRenewals(cluster *model.Cluster, raises bounds.Table) bounds.Table {
	if raises.IsEmpty() || countSites(cluster, s.base) > getRenewalLimit(cluster) {
		return bounds.Table{}
	}
	return raises.RemoveFunc(s.base, func(raised, own bounds.Bound) bool { return raised.Kilowatts != own.Kilowatts })
}

// roundValues leaves a table of more than maxExactRaises sites with few distinct values.
func (s *State) roundValues(cluster *model.Cluster, table bounds.Table) bounds.Table {
	if countSites(cluster, table) <= maxExactRaises {
		return table
	}
	rounding := newRounding(cluster, nil)
	return rounding.MergeHighestValues(rounding.MergeAllValues(table), s.floor, maxOutlierValues)
}

// roundSites is roundValues, and raises all sites but the absent ones if table has more than limit scattered sites.
func (s *State) roundSites(cluster *model.Cluster, table bounds.Table, absent []model.NodeID, limit int) bounds.Table {
	if cluster.GetSize() <= getTableLimits(cluster).bitmapSites {
		return s.roundValues(cluster, table)
	}
	return newRounding(cluster, absent).RoundTable(s.roundValues(cluster, table), func(table bounds.Table) bool {
		return table.GetDefault().Kilowatts > 0 || table.CountRuns() <= limit/4 || countSites(cluster, table) <= limit
	})
}

// roundBounds runs after the floor has followed the exact bounds. absent is ascending, and includes the sites that inherit
// a bound. If rounding gave such a bound to the others, each restart would pass on a value that no client holds any more.
func (s *State) roundBounds(cluster *model.Cluster, absent []model.NodeID) {
	s.raiseLists = slices.Clone(s.raiseLists)
	if last := len(s.raiseLists) - 1; last >= 0 && s.raiseLists[last].last == s.slot && !s.raiseLists[last].table.IsEmpty() {
		list := &s.raiseLists[last]
		renewals := s.selectRenewals(cluster, list.table)
		rounded := s.roundNewRaises(cluster, list.table.RemoveSites(renewals), absent)
		s.roundBaseDuringWrites(cluster, rounded, absent)
		list.table = rounded.Join(renewals)
	}
	// A table with a default bound lists the sites without it. Once censuses add to those, listing the others is shorter.
	if s.base.GetDefault().Kilowatts > 0 {
		if explicit := s.base.RemoveSitesFrom(cluster.GetSize()); measureTable(explicit, s.slot) < measureTable(s.base, s.slot) {
			s.base = explicit
		}
	}
	s.mapTables(func(table bounds.Table) bounds.Table { return s.roundToMaxBytes(cluster, table, absent) })
}

// roundToMaxBytes rounds table up until its encoding takes at most maxTableBytes.
func (s *State) roundToMaxBytes(cluster *model.Cluster, table bounds.Table, absent []model.NodeID) bounds.Table {
	isShortEnough := func(table bounds.Table) bool { return measureTable(table, s.slot) <= maxTableBytes }
	if table = table.LimitSteps(bounds.MaxSteps); isShortEnough(table) {
		return table
	}
	// RoundTable keeps up to k bounds apart, which fit with two steps each.
	rounded := newRounding(cluster, absent).RoundTable(table, func(table bounds.Table) bool { return isShortEnough(table.LimitSteps(2)) })
	return rounded.LimitSteps(2)
}

func (s *State) roundNewRaises(cluster *model.Cluster, raises bounds.Table, absent []model.NodeID) bounds.Table {
	if raises = s.roundValues(cluster, raises); raises.CountRuns() > maxChangingRuns && raises.GetDefault().Kilowatts == 0 {
		groups, others := raises.ListGroups(), s.getAllBounds().RemoveSites(bounds.NewMask(absent...)).RemoveSites(raises)
		// If all holders but a few raise, those few have probably just failed, and could never lower their bounds again.
		if others.CountRuns() > maxSilentRuns {
			lowestPositive := groups[len(groups)-2].Bound
			raises = raises.Join(bounds.NewUniformTable(lowestPositive).SelectSites(others))
		}
	}
	rounded := s.roundSites(cluster, raises, absent, getTableLimits(cluster).raisedSites)
	if rounded.GetDefault() != raises.GetDefault() {
		if holders, isFound := s.roundToListedSites(raises, absent); isFound {
			return holders
		}
	}
	return rounded
}

// roundToListedSites extends raises, if it has one bound, to the sites of a group of an earlier table that includes it. A delta then
// copies that list, so a raise of all sites would save no bytes, and censuses would take many slots to correct it.
// Like that raise, the result is the same for coordinators that lack some of the offers.
func (s *State) roundToListedSites(raises bounds.Table, absent []model.NodeID) (rounded bounds.Table, isFound bool) {
	raised := raises.ListGroups()
	if len(raised) != 2 {
		return bounds.Table{}, false
	}
	tables, silent := []bounds.Table{s.base}, bounds.NewMask(absent...).RemoveSites(raises)
	if first := s.raiseLists[0]; first.last < s.slot {
		tables = append(tables, first.table)
	}
	for _, table := range tables {
		for _, group := range table.ListGroups() {
			sites := table.RemoveFunc(bounds.Table{}, func(own, _ bounds.Bound) bool { return own != group.Bound })
			if raises.RemoveSites(sites).IsEmpty() && sites.SelectSites(silent).CountRuns() <= maxExactRaises {
				return bounds.NewUniformTable(raised[0].Bound).SelectSites(sites).RemoveSites(silent), true
			}
		}
	}
	return bounds.Table{}, false
}

// roundBaseDuringWrites leaves the bounds of the absent sites as they are. raises is the table of the newest list.
func (s *State) roundBaseDuringWrites(cluster *model.Cluster, raises bounds.Table, absent []model.NodeID) {
	mask, limits, hasManyRaises := bounds.NewMask(absent...), getTableLimits(cluster), countSites(cluster, raises) > maxExactRaises
	present := s.base.RemoveSites(mask)
	if countSites(cluster, present) > limits.exactHolders || hasManyRaises && cluster.GetConfirmationCount() > maxOutlierValues+1 {
		// A limit on sites, instead of runs, would undo the corrections that follow a raise of all sites.
		present = newRounding(cluster, absent).RoundTable(s.roundValues(cluster, present), func(table bounds.Table) bool {
			return table.GetDefault().Kilowatts > 0 || table.CountRuns() <= limits.holders+maxCorrectionCost
		})
	}
	// A list leaves only by joining the base, so the base need not repeat what it covers.
	uncovered := present.RemoveFunc(raises, func(own, raised bounds.Bound) bool { return raised.Covers(own) })
	if hasManyRaises && uncovered.CountRuns() <= maxExactRaises {
		present = uncovered
	}
	s.base = present.Join(s.base.SelectSites(mask))
}

// selectCorrection returns a bound for site that covers holds, and whether the change is worth its bytes.
// isRenewed is Statement.IsRenewed.
func (s *State) selectCorrection(cluster *model.Cluster, site model.NodeID, holds bounds.Bound, isRenewed bool) (bounds.Bound, bool) {
	bound := s.GetBound(site)
	isCovered := bound.Covers(holds)
	if holds = holds.LimitSteps(bounds.MaxSteps); !isCovered || holds.Covers(bound) {
		return holds, !isCovered
	}
	limits, hasRaises := getTableLimits(cluster), false
	staysExact := isRenewed && countSites(cluster, s.getAllBounds()) <= getRenewalLimit(cluster)
	for _, list := range s.raiseLists {
		// The next list would round the bound up again.
		if !staysExact && countSites(cluster, list.table) > maxExactRaises && !holds.Covers(list.table.GetBound(site)) {
			return holds, false
		}
		hasRaises = hasRaises || !list.table.IsEmpty()
	}
	groupSize := s.base.CountSites(cluster.GetSize(), func(other bounds.Bound) bool { return other == bound })
	switch {
	case groupSize > limits.holders:
		return holds, holds.Kilowatts == 0 && s.mayHaveFewHolders(cluster, s.base, site)
	case groupSize <= 1 || holds.Kilowatts == 0:
		return holds, true
	case hasRaises && groupSize > limits.exactHolders:
		return holds, false
	}
	// A bound that another site has costs no more bytes.
	shared := bound
	for _, group := range s.base.ListGroups() {
		if group.Covers(holds) && shared.Covers(group.Bound) {
			shared = group.Bound
		}
	}
	length := measureTable(s.base, s.slot)
	isFarAbove := shared.Kilowatts/2 >= holds.Kilowatts || shared.Last == Forever && holds.Last != Forever
	// Few holders with several holds each need the reserve to get their own values back.
	needsReserve := isFarAbove || holds.HasLowerSteps() && countSites(cluster, s.base) <= limits.exactHolders
	if length < limits.correctedBytes || needsReserve && length < limits.correctedBytes+reservedTableBytes {
		return holds, true
	}
	return shared, shared != bound && length < limits.correctedBytes+reservedTableBytes
}

// mayHaveFewHolders reports whether a correction of site can help to replace a table that raises all sites by a list
// of holders. Censuses correct the lowest sites first, so those below site show how many holders there are.
func (s *State) mayHaveFewHolders(cluster *model.Cluster, table bounds.Table, site model.NodeID) bool {
	const sitesPerCensus = 400
	lowerSites := table.RemoveSitesFrom(int(site))
	limit := getTableLimits(cluster).holders
	return lowerSites.CountRuns() <= limit && countSites(cluster, lowerSites) <= limit+min(sitesPerCensus, cluster.GetSize()/8) &&
		measureTable(table, s.slot) < maxTableBytes*3/4
}
