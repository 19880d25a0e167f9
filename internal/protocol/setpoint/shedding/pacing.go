package shedding

import (
	"sort"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// A long set of sites in an offer or a delta delays the decision, and with it a rise. So the raises of many scattered sites wait
// while the floor rises, and then take several slots. Only their replies are later: the floor needs just the highest holds.

// getSiteSetLimit returns how many bytes the sets of the sites can take that get their first bound in one slot.
func getSiteSetLimit(cluster *model.Cluster) int {
	const minBytes, sitesPerByte = 24, 32
	return max(minBytes, cluster.GetSize()/sitesPerByte)
}

func mayPaceRaises(cluster *model.Cluster) bool {
	return cluster.GetSize() > getTableLimits(cluster).unpacedSites
}

// hasShortSiteSets reports whether table is within getSiteSetLimit, apart from its values and expiries.
func hasShortSiteSets(cluster *model.Cluster, table bounds.Table) bool {
	limit := getSiteSetLimit(cluster)
	return table.CountRuns() <= maxExactRaises || limit >= measureTable(table.MapBounds(func(bound bounds.Bound) bounds.Bound {
		return bounds.Bound{Kilowatts: 1, Last: Forever}.SelectSources(bound.GetSources())
	}), 0)
}

// selectNewHolders returns the part of raises whose sites have no bound for one of its sources yet.
func (s *State) selectNewHolders(raises bounds.Table) bounds.Table {
	return raises.RemoveFunc(s.getAllBounds(), func(raised, own bounds.Bound) bool { return own.IncludesClassOf(raised) })
}

// hasMassRaise reports whether naming all holders is shorter than naming the sites of raises.
func hasMassRaise(cluster *model.Cluster, raises bounds.Table) bool {
	return mayPaceRaises(cluster) && countSites(cluster, raises) > getTableLimits(cluster).raisedSites
}

// paceRaises returns the part of raises, which belong to offer, that need not wait for a later slot.
// The lowest new holders come first, so that a delta only appends to their set.
func (s *State) paceRaises(cluster *model.Cluster, raises bounds.Table, offer *Offer) bounds.Table {
	if !mayPaceRaises(cluster) {
		return raises
	}
	newHolders := s.selectNewHolders(raises).RemoveSites(offer.getFloorHolders())
	if hasShortSiteSets(cluster, newHolders) {
		return raises
	}
	end := 0
	if offer.holds.getConfirmed(cluster.GetConfirmationCount()) <= s.floor {
		// A nearly complete set is shorter than a bitmap. That shortens the delta instead of admitting more sites.
		const sitesPerByte = 6
		end = sort.Search(cluster.GetSize(), func(last int) bool {
			admitted := newHolders.RemoveSitesFrom(last + 1)
			return !hasShortSiteSets(cluster, admitted) || countSites(cluster, admitted) > sitesPerByte*getSiteSetLimit(cluster)
		})
	}
	return raises.RemoveSites(newHolders.RemoveSites(newHolders.RemoveSitesFrom(end)))
}

// shortenRaises sets the raises of o to a part of table that is short enough for a relay.
// Of many sites that have a bound already it names one for each value, and asks for that raise at all holders.
func (o *Offer) shortenRaises(cluster *model.Cluster, state *State, table bounds.Table) {
	floorHolders := o.getFloorHolders()
	if table = state.paceRaises(cluster, table, o); !state.IsSuspended() && (o.raises.includesAllHolders || hasMassRaise(cluster, table)) {
		holders := table.RemoveSites(state.selectNewHolders(table)).RemoveSites(floorHolders)
		if o.raises.includesAllHolders || hasMassRaise(cluster, holders) {
			o.raises.includesAllHolders, table = true, table.RemoveSites(holders).Join(selectFirstSites(holders))
		}
	}
	o.raises.setTable(selectFittingSites(cluster, state.slot, table, floorHolders, func(table bounds.Table) bool {
		return measureTable(table, state.slot) <= 2*getSiteSetLimit(cluster)+maxOfferedValueBytes
	}))
}

// selectFirstSites keeps only the lowest site of each bound.
func selectFirstSites(table bounds.Table) (selected bounds.Table) {
	for _, group := range table.ListGroups() {
		selected = selected.Join(bounds.NewSiteTable(group.Bound, model.NodeID(group.Runs[0].First)))
	}
	return selected
}
