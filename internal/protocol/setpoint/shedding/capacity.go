package shedding

import (
	"slices"
	"sort"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// Rounding cannot shorten the sets of sites and sources that have a bound. So a raise for which the state has no room waits:
// its write stays in force and unconfirmed, and its site offers it again. The sites whose holds raise the floor have a reserve.

const (
	// maxBoundsBytes bounds the encoding of all tables of a state together.
	maxBoundsBytes = 624
	// groupReserveBytes is the part of model.MaxOutputStateBytes that only the groups use.
	groupReserveBytes = 215
	// maxHoldersBytes bounds the fully rounded join of the base and the raise lists.
	maxHoldersBytes = 400
	// floorReserveBytes is by how much the raises of the sites in Offer.getFloorHolders can exceed a limit.
	floorReserveBytes = 40
	// maxOfferedValueBytes is what values can add to the sets of sites in the raises that a relay passes on.
	maxOfferedValueBytes = 96
)

// getBoundsLimit returns maxBoundsBytes, less what the groups take beyond their reserve. So the number of orders that
// fit does not depend on the holds.
func (s *State) getBoundsLimit() int {
	if s.groups.IsEmpty() {
		return maxBoundsBytes
	}
	return maxBoundsBytes - max(0, len(writeGroups(nil, s))-groupReserveBytes)
}

// selectFittingSites returns table if isFitting holds for it. Otherwise it returns the bounds of the sites in required, and of
// a range of other sites that fits. That range begins at another site in each slot, so that continuous writes starve no site.
func selectFittingSites(cluster *model.Cluster, slot model.Slot, table, required bounds.Table, isFitting func(bounds.Table) bool) bounds.Table {
	if isFitting(table) {
		return table
	}
	size := cluster.GetSize()
	first := getSpareRank(0, model.NodeID(slot%model.MaxControllers), size)
	selectRange := func(siteCount int) bounds.Table {
		mask := bounds.NewTable(bounds.Unlimited, bounds.Run{First: first, End: min(first+siteCount, size)})
		mask = mask.Join(bounds.NewTable(bounds.Unlimited, bounds.Run{End: max(0, first+siteCount-size)}))
		return table.SelectSites(mask.Join(required))
	}
	return selectRange(sort.Search(size, func(siteCount int) bool { return !isFitting(selectRange(siteCount + 1)) }))
}

// measureTables returns the length of all tables of s, after convert has been applied to the base and the raise lists.
func (s *State) measureTables(convert func(bounds.Table) bounds.Table) int {
	length := measureTable(convert(s.base), s.slot) + measureTable(s.deferral.holds, s.slot)
	for _, list := range s.raiseLists {
		length += measureTable(convert(list.table), s.slot)
	}
	return length
}

func keepTable(table bounds.Table) bounds.Table { return table }

// fitsWhenRounded reports whether rounding can bring s within the limits, less marginBytes.
func (s *State) fitsWhenRounded(cluster *model.Cluster, marginBytes int) bool {
	round := func(table bounds.Table) bounds.Table { return roundFully(cluster, table) }
	return s.measureTables(keepTable) <= maxTableBytes || s.measureTables(round) <= s.getBoundsLimit()-marginBytes &&
		measureTable(round(s.getAllBounds()), s.slot) <= maxHoldersBytes+floorReserveBytes-marginBytes
}

// admitRaises returns the raises of offer for which s has room.
func (s *State) admitRaises(cluster *model.Cluster, offer *Offer) bounds.Table {
	isFitting := func(raises bounds.Table, marginBytes int) bool {
		raised := *s
		raised.addRaises(raises)
		return raised.fitsWhenRounded(cluster, marginBytes)
	}
	required := offer.raises.table.SelectSites(offer.getFloorHolders())
	if !isFitting(required, 0) {
		return bounds.Table{}
	}
	return selectFittingSites(cluster, s.slot, s.paceRaises(cluster, offer.raises.table, offer), required, func(raises bounds.Table) bool {
		return isFitting(raises, floorReserveBytes)
	})
}

// hasRoomForCorrection reports whether a census can lengthen the set of holders.
func (s *State) hasRoomForCorrection(cluster *model.Cluster) bool {
	return s.fitsWhenRounded(cluster, floorReserveBytes)
}

// splitsRun reports whether removing the bound of site would divide a run of the base.
func (s *State) splitsRun(site model.NodeID) bool {
	bound := s.base.GetBound(site)
	return site > 0 && s.base.GetBound(site-1) == bound && s.base.GetBound(site+1) == bound
}

// fitBounds follows roundBounds, and brings the tables within getBoundsLimit. previous is s before the slot's census and offer,
// and before a new epoch has cleared the bounds of any site.
func (s *State) fitBounds(cluster *model.Cluster, previous *State) {
	if !s.fitsWhenRounded(cluster, 0) {
		// Removing scattered sites has divided too many runs, which takes thousands of sites. They keep a bound instead.
		highest := bounds.Bound{Kilowatts: s.getAllBounds().GetRankedKilowatts(1, cluster.GetSize())}
		s.base, s.raiseLists = previous.getAllBounds().LimitKilowatts(bounds.NewUniformTable(highest)), nil
		s.discardEarlierCensuses()
		s.base = roundFully(cluster, s.base)
		s.coverAllSitesIfTooLong()
	}
	if s.measureTables(keepTable) <= s.getBoundsLimit() {
		return
	}
	s.raiseLists = slices.Clone(s.raiseLists)
	for index := range s.raiseLists {
		s.raiseLists[index].table = roundFully(cluster, s.raiseLists[index].table)
	}
	if s.measureTables(keepTable) > s.getBoundsLimit() {
		s.base = roundFully(cluster, s.base)
	}
}

// coverAllSitesIfTooLong treats all holds as unknown, as a resume does, if the base is still too long.
// It guards against an overlong state, on which Decide panics. That takes hundreds of scattered
// holders, and then more orders of groups than fit their reserve.
func (s *State) coverAllSitesIfTooLong() {
	if s.measureTables(keepTable) > s.getBoundsLimit() {
		var joined bounds.Bound
		for _, group := range s.base.ListGroups() {
			joined = joined.Join(group.Bound).LimitSteps(2)
		}
		s.base = bounds.NewUniformTable(joined)
	}
}
