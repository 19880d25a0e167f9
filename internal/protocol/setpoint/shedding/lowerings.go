package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// A census follows its slot, and a disarmed cluster takes none. If only a site's memory recorded that a hold has ended,
// a restart or a failure of that site would keep its load shed. So the site states its remaining holds in its offers.

// lowerings is a census of single sites that offers carry. The zero value has none.
type lowerings struct {
	// anchor is the oldest of the decided slots that the sites had last observed.
	anchor model.Slot
	// table is as Census.corrections. Only the result of getTruncated is encoded and applied.
	table bounds.Table
}

func (l *lowerings) merge(other lowerings) (hasChanged bool) {
	if other.table.IsEmpty() {
		return false
	}
	previous := *l
	if previous.table.IsEmpty() || other.anchor < l.anchor {
		l.anchor = other.anchor
	}
	// Truncating here would make the result depend on the order, because a later offer can join two runs.
	l.table = l.table.Join(other.table)
	return l.anchor != previous.anchor || !l.getTruncated().Equal(previous.getTruncated())
}

func (l *lowerings) getTruncated() bounds.Table {
	return truncateCorrections(l.table, maxCorrectionCost)
}

// needsLowering reports whether a lower bound for site is worth an offer. hasLowered means that one of its own holds has ended.
func (s *State) needsLowering(cluster *model.Cluster, site model.NodeID, hasLowered bool) bool {
	if hasLowered && (!s.isRoundingRaises(cluster) || s.IsSuspended() && countSites(cluster, s.getAllBounds()) <= getTableLimits(cluster).holders) {
		return true
	}
	// A deferred rise that nobody offers has probably ended.
	keepsRise := s.deferral.armedFloor > s.policy.Output || s.deferral.holds.GetBound(site).Kilowatts > 0
	return keepsRise && s.floor > max(s.policy.Output, s.getStandingSetpoint())
}

// AddLowering states that holds covers all holds of site in the offer's slot. anchor is a decided state. It reports false, and adds
// nothing, unless the bound is higher and State.needsLowering holds.
func (o *Offer) AddLowering(cluster *model.Cluster, anchor *State, site model.NodeID, holds bounds.Bound, hasLowered bool) bool {
	holds = holds.LimitSteps(bounds.MaxSteps)
	if holds.Covers(anchor.GetBound(site)) || !anchor.needsLowering(cluster, site, hasLowered) {
		return false
	}
	return o.lowerings.merge(lowerings{anchor: anchor.slot, table: newCorrection(site, holds)})
}

// isRoundingRaises reports whether so many sites write that a bound which a lowering sets apart would be rounded up again.
func (s *State) isRoundingRaises(cluster *model.Cluster) bool {
	hasManyRaises := slices.ContainsFunc(s.raiseLists, func(list raiseList) bool { return countSites(cluster, list.table) > maxExactRaises })
	return hasManyRaises && countSites(cluster, s.getAllBounds()) > getTableLimits(cluster).exactHolders
}

// updateKeptFloor is updateFloor, but through floorKeptThrough the floor falls only as far as a census shows.
// That excludes a deferred rise, which would raise the output for a hold that has ended.
func (s *State) updateKeptFloor(cluster *model.Cluster, offer *Offer, evidence *Evidence) {
	kept := *s
	if s.updateFloor(cluster, offer); s.slot > s.floorKeptThrough || s.floor >= kept.floor {
		return
	}
	if before, after := countFloor(cluster, evidence); after < before {
		kept.lowerFloor(func(int) uint32 { return after })
	}
	if s.IsSuspended() {
		armedFloor := kept.deferral.armedFloor
		kept.lowerFloor(func(int) uint32 { return armedFloor })
	}
	if kept.floor > s.floor {
		s.floor, s.floorCount, s.earlierFloors, s.deferral.armedFloor = kept.floor, kept.floorCount, kept.earlierFloors, kept.floor
	}
}

// applyArmedLowerings follows the floor of the slot. The floor falls only once the census of the slot is due,
// because that also states the holds whose offers were lost.
func (s *State) applyArmedLowerings(cluster *model.Cluster, offer *Offer, evidence *Evidence) {
	if offer.lowerings.table.IsEmpty() || s.isRoundingRaises(cluster) {
		return
	}
	if s.applyLowerings(&offer.lowerings, true); s.IsFloorAboveBounds() {
		s.floorKeptThrough = s.slot + evidence.ActionDelay - 1
	}
	if s.IsSuspended() {
		s.updateKeptFloor(cluster, offer, evidence)
	}
}

// IsFloorAboveBounds reports whether the floor has yet to follow a lowering.
func (s *State) IsFloorAboveBounds() bool {
	return s.getAllBounds().GetRankedKilowatts(max(1, s.floorCount), bounds.EndSite) < s.floor
}

// applyLowerings precedes the raises of the slot unless isArmed. Like a census, it spares each table that can protect
// a write after its anchor. If the anchor is the previous slot, the lowerings cover all such writes.
func (s *State) applyLowerings(stated *lowerings, isArmed bool) {
	if stated.table.IsEmpty() || stated.anchor < s.countedAnchor || stated.anchor == s.countedAnchor && !s.hasCensus {
		return
	}
	truncated := stated.getTruncated()
	lowerTable := func(table bounds.Table) bounds.Table {
		return table.Combine(truncated, func(own, holds bounds.Bound) bounds.Bound {
			if holds == (bounds.Bound{}) {
				return own
			}
			return widenUnnamedSteps(own).Intersect(holds)
		})
	}
	s.base, s.raiseLists = lowerTable(s.base), slices.Clone(s.raiseLists)
	for index, list := range s.raiseLists {
		if lowered := lowerTable(list.table); list.last <= stated.anchor || stated.anchor == s.slot-1 {
			s.raiseLists[index].table = lowered
		} else if index == 1 && !isArmed && !lowered.Equal(list.table) {
			// Continuous raises would keep the second list newer than every anchor. The first list takes no raises.
			first := &s.raiseLists[0]
			first.last, first.table, first.isStale = list.last, first.table.Join(list.table), first.isStale || list.isStale
			first.isRenewal, s.raiseLists = false, s.raiseLists[:1]
		}
	}
}
