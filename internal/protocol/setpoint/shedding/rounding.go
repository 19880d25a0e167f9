package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// This file trades exact bounds against the length of the messages. No hold depends on it, because it only raises bounds.
// A byte that differs from the last certified state delays a decision by about 1 ms on the reference link, and after an
// outage every byte does. So bounds are rounded up while many sites write, and censuses correct them once the writes pause.
// Only values and expiries are rounded. The sites and sources that have a bound stay exact: see capacity.go.

const (
	// maxTableBytes is the length of the base or of a raise list from which its values are rounded.
	maxTableBytes = 208
	// minValueBytes is what distinct values can add to the sets of sites of a table, even beyond maxTableBytes.
	minValueBytes = 64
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

// tableLimits depend on the links.
type tableLimits struct {
	// holders is how many sites can share a bound and still ask for values of their own.
	holders int
	// raisedSites is how many sites the raises of one offer or list name under mayPaceRaises, before they apply to all holders.
	raisedSites int
	// unpacedSites is the size of a cluster up to which any set of sites is short enough for one slot. See pacing.go.
	unpacedSites int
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
		return tableLimits{holders: 32, raisedSites: 16, unpacedSites: 64, exactHolders: 8, correctedBytes: 48}
	}
	return tableLimits{holders: 112, raisedSites: 48, unpacedSites: 384, exactHolders: 16, correctedBytes: 96}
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

// roundBounds runs after the floor has followed the exact bounds. absent is ascending, and includes the sites that inherit
// a bound. If rounding gave such a bound to the others, each restart would pass on a value that no client holds any more.
func (s *State) roundBounds(cluster *model.Cluster, absent []model.NodeID, raisesAllHolders bool) {
	s.raiseLists = slices.Clone(s.raiseLists)
	if last := len(s.raiseLists) - 1; last >= 0 && s.raiseLists[last].last == s.slot && !s.raiseLists[last].table.IsEmpty() {
		renewals := s.selectRenewals(cluster, s.raiseLists[last].table)
		raises := s.roundValues(cluster, s.raiseLists[last].table.RemoveSites(renewals))
		base := s.base
		for _, rounded := range []bounds.Table{s.extendNewRaises(cluster, raises, absent, raisesAllHolders), raises} {
			s.base, s.raiseLists[last].table = base, rounded.Join(renewals)
			if s.roundBaseDuringWrites(cluster, rounded, absent); s.fitsWhenRounded(cluster, 0) {
				break
			}
		}
	}
	// A table with a default bound lists the sites without it. Once censuses add to those, listing the others is shorter.
	if s.base.GetDefault().Kilowatts > 0 {
		if explicit := s.base.RemoveSitesFrom(cluster.GetSize()); measureTable(explicit, s.slot) < measureTable(s.base, s.slot) {
			s.base = explicit
		}
	}
	s.mapBounds(func(table bounds.Table) bounds.Table { return s.roundToMaxBytes(cluster, table, absent) })
}

// roundToMaxBytes rounds table up until its encoding takes at most maxTableBytes, or minValueBytes more than its sets of sites.
func (s *State) roundToMaxBytes(cluster *model.Cluster, table bounds.Table, absent []model.NodeID) bounds.Table {
	if table = table.LimitSteps(bounds.MaxSteps); measureTable(table, s.slot) <= maxTableBytes {
		return table
	}
	limit := max(maxTableBytes, measureTable(roundFully(cluster, table), s.slot)+minValueBytes)
	if measureTable(table, s.slot) <= limit {
		return table
	}
	// RoundTable keeps up to k bounds apart, which fit with two steps each.
	isShortEnough := func(table bounds.Table) bool { return measureTable(table.LimitSteps(2), s.slot) <= limit }
	return newRounding(cluster, absent).RoundTable(table, isShortEnough).LimitSteps(2)
}

// roundFully returns the shortest table that rounding can make of table.
func roundFully(cluster *model.Cluster, table bounds.Table) bounds.Table {
	return newRounding(cluster, nil).MergeAllValues(table).LimitSteps(2)
}

// extendNewRaises applies the raises of many sites to all holders of their sources.
func (s *State) extendNewRaises(cluster *model.Cluster, raises bounds.Table, absent []model.NodeID, raisesAllHolders bool) bounds.Table {
	others := s.getAllBounds().RemoveSites(bounds.NewMask(absent...)).RemoveSites(raises)
	switch {
	case raisesAllHolders || hasMassRaise(cluster, raises):
		// One value for all holders keeps one set of sites from slot to slot. It is also the same for coordinators that lack some offers.
		return s.roundToSetpoint(cluster, raises).ExtendToHolders(others)
	case raises.CountRuns() > maxChangingRuns && others.CountRuns() > maxSilentRuns:
		// If all holders but a few raise, those few have probably just failed, and could never lower their bounds again.
		return raises.ExtendToHolders(others)
	default:
		return raises
	}
}

// roundToSetpoint gives the standing setpoint to the sites of table that have at most that value.
// The floor would not do: the result would keep it up after its holds have ended.
func (s *State) roundToSetpoint(cluster *model.Cluster, table bounds.Table) bounds.Table {
	kilowatts := s.getStandingSetpoint()
	raised := table.RemoveSites(table.SelectAbove(kilowatts)).MapBounds(func(bound bounds.Bound) bounds.Bound {
		return bound.MapSteps(func(step bounds.Step) bounds.Step {
			return bounds.Step{Kilowatts: kilowatts, Sources: step.Sources, Last: step.Last}
		})
	})
	return table.Join(bounds.Rounding{Rank: 1, SiteCount: cluster.GetSize()}.MergeAllValues(raised))
}

// roundBaseDuringWrites leaves the bounds of the absent sites as they are. raises is the table of the newest list.
func (s *State) roundBaseDuringWrites(cluster *model.Cluster, raises bounds.Table, absent []model.NodeID) {
	mask, limits, hasManyRaises := bounds.NewMask(absent...), getTableLimits(cluster), countSites(cluster, raises) > maxExactRaises
	present := s.base.RemoveSites(mask)
	if countSites(cluster, present) > limits.exactHolders || hasManyRaises && cluster.GetConfirmationCount() > maxOutlierValues+1 {
		present = s.roundValues(cluster, present)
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
		return holds, !isCovered && s.hasRoomForCorrection(cluster)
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
	case groupSize <= 1:
		return holds, true
	case holds.Kilowatts == 0:
		return holds, s.hasRoomForCorrection(cluster) || !s.splitsRun(site)
	case groupSize > limits.holders || hasRaises && groupSize > limits.exactHolders:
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
