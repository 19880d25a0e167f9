package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// A disarmed cluster decides raises, but has no census to lower them. If only a site's memory recorded that a hold has
// ended, a restart or a failure of that site would shed its load afterwards. So the site then states its holds in its offers.

// lowerings is a census of single sites that offers carry. The zero value has none.
type lowerings struct {
	// anchor is the oldest decided slot for which one of the sites has stated its holds.
	anchor model.Slot
	// table is as Census.corrections. omittedCount is how many of the highest sites a merge has had no room for.
	table        bounds.Table
	omittedCount int
}

func (l *lowerings) merge(other lowerings) (hasChanged bool) {
	if other.table.IsEmpty() {
		return false
	}
	previous := *l
	if previous.table.IsEmpty() || other.anchor < l.anchor {
		l.anchor = other.anchor
	}
	l.table, l.omittedCount = truncateCorrections(l.table.Join(other.table), maxCorrectionCost, max(l.omittedCount, other.omittedCount))
	return l.anchor != previous.anchor || !l.table.Equal(previous.table)
}

// needsLowering reports whether a lower bound for site is worth an offer. hasLowered means that one of its own holds has ended.
func (s *State) needsLowering(cluster *model.Cluster, site model.NodeID, hasLowered bool) bool {
	table := s.getAllBounds()
	if hasLowered && countSites(cluster, table) <= getTableLimits(cluster).holders {
		return true
	}
	// A deferred rise that nobody offers has probably ended, but any rounded bound keeps it. The lowest sites offer first.
	return s.floor > max(s.policy.Output, s.getStandingSetpoint()) && s.mayHaveFewHolders(cluster, table, site)
}

// AddLowering states that holds covers all holds of site in anchor, a decided state. It reports false, and adds
// nothing, unless the bound is higher and State.needsLowering holds.
func (o *Offer) AddLowering(cluster *model.Cluster, anchor *State, site model.NodeID, holds bounds.Bound, hasLowered bool) bool {
	holds = holds.LimitSteps(bounds.MaxSteps)
	if holds.Covers(anchor.GetBound(site)) || !anchor.needsLowering(cluster, site, hasLowered) {
		return false
	}
	return o.lowerings.merge(lowerings{anchor: anchor.slot, table: newCorrection(site, holds)})
}

// applyLowerings precedes the raises of the slot. Like a census, it spares each table that can protect a write after its anchor.
func (s *State) applyLowerings(stated *lowerings) {
	if stated.table.IsEmpty() || stated.anchor <= s.countedAnchor {
		return
	}
	lowerTable := func(table bounds.Table) bounds.Table {
		return table.Combine(stated.table, func(own, holds bounds.Bound) bounds.Bound {
			if holds == (bounds.Bound{}) {
				return own
			}
			return own.Intersect(holds)
		})
	}
	s.base, s.raiseLists = lowerTable(s.base), slices.Clone(s.raiseLists)
	for index, list := range s.raiseLists {
		if lowered := lowerTable(list.table); list.last <= stated.anchor {
			s.raiseLists[index].table = lowered
		} else if index == 1 && !lowered.Equal(list.table) {
			// Continuous raises would keep the second list newer than every anchor. The first list takes no raises.
			first := &s.raiseLists[0]
			first.last, first.table, first.isStale = list.last, first.table.Join(list.table), first.isStale || list.isStale
			first.isRenewal, s.raiseLists = false, s.raiseLists[:1]
		}
	}
}
