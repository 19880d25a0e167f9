package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// A census takes several slots to reach the coordinators, and lacks the writes made meanwhile. So offers do not raise
// State.base, which censuses lower. They raise a list, which joins the base once a census has its last slot as anchor
// or a later one. The first of the two lists takes no further raises: otherwise continuous writes would prevent every fall.

// raiseList holds the raises of the slots from first through last. An empty table only asks for a census.
type raiseList struct {
	first, last model.Slot
	table       bounds.Table
	// isStale means that the list existed during an outage, so that its requests can have ended long ago.
	isStale bool
	// isRenewal means that the list only extends the expiry of bounds, so that nobody waits for its census.
	isRenewal bool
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
	// A verification can lower the base to the highest raise.
	isCounted := s.countedAnchor >= first && !s.IsUnverified()
	return isCounted && s.GetBound(site).Covers(hold) || slices.ContainsFunc(s.raiseLists, func(list raiseList) bool {
		return list.last >= first && list.table.GetBound(site).Covers(hold)
	})
}

// HasRaiseThrough reports whether a raise list that began by slot has a bound for site that hold does not cover.
func (s *State) HasRaiseThrough(site model.NodeID, hold bounds.Bound, slot model.Slot) bool {
	return slices.ContainsFunc(s.raiseLists, func(list raiseList) bool {
		return list.first <= slot && !hold.Covers(list.table.GetBound(site))
	})
}

// HasRaiseAbove reports whether a raise list that began by slot gives any site a bound above kilowatts.
func (s *State) HasRaiseAbove(kilowatts uint32, slot model.Slot) bool {
	return slices.ContainsFunc(s.raiseLists, func(list raiseList) bool {
		return list.first <= slot && list.table.GetRankedKilowatts(1, bounds.EndSite) > kilowatts
	})
}

// mapTables replaces the base, the table of each raise list and the deferred holds by the result of convert.
func (s *State) mapTables(convert func(bounds.Table) bounds.Table) {
	s.deferral.holds = convert(s.deferral.holds)
	s.mapBounds(convert)
}

// mapBounds is mapTables without the deferred holds.
func (s *State) mapBounds(convert func(bounds.Table) bounds.Table) {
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
func (s *State) addRaises(raises bounds.Table) {
	list, earlier := raiseList{first: s.slot, isRenewal: true}, s.raiseLists
	if last := len(earlier) - 1; last == 1 || last == 0 && earlier[0].last == s.slot {
		list, earlier = earlier[last], earlier[:last]
	}
	list.isRenewal = list.isRenewal && s.isRenewal(raises)
	list.last, list.table = s.slot, list.table.Join(raises)
	s.raiseLists = append(slices.Clone(earlier), list)
}

// isRenewal reports whether raises is not empty, and gives no site a higher value than its bound has.
func (s *State) isRenewal(raises bounds.Table) bool {
	return !raises.IsEmpty() && raises.RemoveFunc(s.getAllBounds().RemoveExpired(s.slot), func(raised, own bounds.Bound) bool {
		return raised.Kilowatts <= own.Kilowatts && raised.Last != Forever
	}).IsEmpty()
}

// EncodeWithoutRenewals returns an encoding of s that neither a renewal nor a census without an effect changes.
// It is only for comparisons.
func (s *State) EncodeWithoutRenewals() model.OutputState {
	reduced := *s
	reduced.raiseLists, reduced.countedAnchor, reduced.idleSince = nil, 0, 0
	reduced.base = s.getAllBounds().MapBounds(func(bound bounds.Bound) bounds.Bound {
		return bound.MapSteps(func(step bounds.Step) bounds.Step {
			step.Last = Forever
			return step
		})
	})
	return reduced.encode()
}

// mergeSites returns the ascending union of lists.
func mergeSites(lists ...[]model.NodeID) []model.NodeID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
