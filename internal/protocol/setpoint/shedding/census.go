package shedding

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

const (
	// maxUncountedSites bounds Census.uncounted.
	maxUncountedSites = 16
	// The encoding of Census.corrections takes about 32 bytes: 2 for each run of sites, and 6 for each step of a distinct bound.
	maxCorrectionCost, correctionStepCost = 16, 3
)

// noHolds is the correction of a site without holds. The zero bound means that a site has no correction.
var noHolds = bounds.Bound{Last: Forever}

func newCorrection(site model.NodeID, holds bounds.Bound) bounds.Table {
	return bounds.NewSiteTable(cmp.Or(holds, noHolds), site)
}

// truncateCorrections removes the highest sites until table costs at most maxCost.
func truncateCorrections(table bounds.Table, maxCost int) bounds.Table {
	return table.RemoveSitesFrom(table.FindPrefixEnd(maxCost, correctionStepCost))
}

// Census is what a set of sites states about their holds, in their acknowledgements of one slot: the anchor.
// The zero value states that no site has a hold, and takes no bytes. In a certificate it changes nothing.
type Census struct {
	// limit is the number of requests that a merge keeps. It is 0 only in the zero value.
	limit int
	// requests holds the highest hold of each of the highest sites. Every other counted site holds at most the limit-th value.
	requests ranking
	// corrections has the holds, exact or rounded up, of some sites whose bounds in the anchor differ from those.
	corrections bounds.Table
	// allowsLongCorrections doubles their limit in the acknowledgements, if nobody waits for those. The sites of one
	// subtree are scattered, and take far more runs than in the certificate.
	allowsLongCorrections bool
	// uncounted holds the ascending sites that do not know all their holds. They keep their bounds, or correct them.
	uncounted []model.NodeID
	// inherited ranks the bounds that the uncounted sites state, even those beyond uncounted. It is empty if one of them states none.
	inherited ranking
	// omittedKilowatts is the highest hold that a counted site can have without an entry in requests, if that exceeds the limit-th value.
	// Only a certificate has it.
	omittedKilowatts uint32
	// isIncomplete means that uncounted lacks a site. Unless there is inherited, only corrections then lowers bounds.
	isIncomplete bool
	// hasStandingRequest is set if the anchor retains a setpoint, and a site has a hold, even one of 0 kW.
	hasStandingRequest bool
	// isAwaited is set if a site confirms a write only once a decision has applied this census.
	isAwaited bool
	// isOutputShown is set if the anchor is suspended with an output above its setpoint or below its demand,
	// and a site shows that output.
	isOutputShown bool
	// isRiseWithheld is set if the anchor's output is below its demand, and a restarted site keeps a lower one.
	isRiseWithheld bool
	// shownSince is the first slot at whose start all sites had the output of the anchor. It is the slot after the anchor
	// if a site has another output, and 0 unless an outage has interrupted a timer of the anchor.
	shownSince model.Slot
	// highestOutput is the highest output that a site can have shown, in kW. It is 0 unless the anchor has a riseCheck.
	highestOutput uint32
	// disks is zero unless the anchor awaits the disks.
	disks diskCensus
}

// IsPresent reports whether c differs from the zero value.
func (c *Census) IsPresent() bool { return c.limit > 0 }

// HasCorrection reports whether c.corrections has an entry for site.
func (c *Census) HasCorrection(site model.NodeID) bool {
	return c.corrections.GetBound(site) != bounds.Bound{}
}

// Merge adds a census of the same anchor. It is commutative, associative and idempotent.
func (c *Census) Merge(other *Census) {
	if !other.IsPresent() {
		return
	}
	c.limit, c.shownSince = max(c.limit, other.limit), max(c.shownSince, other.shownSince)
	c.highestOutput = max(c.highestOutput, other.highestOutput)
	c.requests.merge(other.requests, c.limit)
	c.disks.mergeCensus(&other.disks, c.limit)
	// Truncating here would make the result depend on the order, because a later census can join two runs.
	c.corrections = c.corrections.Join(other.corrections)
	c.allowsLongCorrections = c.allowsLongCorrections || other.allowsLongCorrections
	if c.hasUnknownBound() || other.hasUnknownBound() {
		c.inherited = nil
	} else {
		c.inherited.merge(other.inherited, c.limit)
	}
	uncounted := mergeSites(c.uncounted, other.uncounted)
	c.uncounted = uncounted[:min(len(uncounted), maxUncountedSites)]
	c.isIncomplete = c.isIncomplete || other.isIncomplete || len(uncounted) > maxUncountedSites
	c.isOutputShown, c.isRiseWithheld = c.isOutputShown || other.isOutputShown, c.isRiseWithheld || other.isRiseWithheld
	c.hasStandingRequest, c.isAwaited = c.hasStandingRequest || other.hasStandingRequest, c.isAwaited || other.isAwaited
}

func (c *Census) limitsCountedSites() bool { return !c.isIncomplete || len(c.inherited) > 0 }

func (c *Census) hasUnknownBound() bool { return len(c.uncounted) > 0 && len(c.inherited) == 0 }

// getLimits returns the highest value that each site can have, if r ranks the highest limit of them.
func (r ranking) getLimits(limit int) bounds.Table {
	limits := bounds.NewUniformTable(bounds.Bound{Kilowatts: r.getConfirmed(limit)})
	for _, request := range r {
		limits = limits.Join(bounds.NewSiteTable(bounds.Bound{Kilowatts: request.Kilowatts}, request.Site))
	}
	return limits
}

// lowerToRequests lowers each bound of table to the highest value that c.requests allows its site.
func (c *Census) lowerToRequests(table bounds.Table) bounds.Table {
	if !c.limitsCountedSites() || table.IsEmpty() {
		return table
	}
	uncountedLimits := bounds.NewMask(c.uncounted...)
	if c.isIncomplete {
		uncountedLimits = c.inherited.getLimits(c.limit)
	}
	omitted := bounds.NewUniformTable(bounds.Bound{Kilowatts: c.omittedKilowatts})
	return table.LimitKilowatts(c.requests.getLimits(c.limit).Join(omitted).Join(uncountedLimits))
}

// LimitsBound reports whether bound, that of site, is as low as the requests of c make the bound of a counted site.
func (c *Census) LimitsBound(site model.NodeID, bound bounds.Bound) bool {
	return c.IsPresent() && c.limitsCountedSites() && c.lowerToRequests(bounds.NewSiteTable(bound, site)).GetBound(site) == bound
}

// joinRaiseLists moves the raise lists that end by anchor into the base, and reports whether there were any.
func (s *State) joinRaiseLists(anchor model.Slot) (hasChanged bool) {
	for len(s.raiseLists) > 0 && s.raiseLists[0].last <= anchor {
		s.base, s.raiseLists, hasChanged = s.base.Join(s.raiseLists[0].table), s.raiseLists[1:], true
	}
	return hasChanged
}

// applyCensus lowers the bounds of the sites that census counts, and reports whether that has changed the state.
// Without an effect it leaves countedAnchor too, so that a coordinator that lacks the census proposes the same value.
func (s *State) applyCensus(cluster *model.Cluster, anchor model.Slot, census *Census, excluded []model.NodeID) (hasChanged bool) {
	previous := *s
	hasChanged = s.joinRaiseLists(anchor)
	withSources := removeFunc(excluded, func(site model.NodeID) bool { return cluster.GetSiteSources(site) == 0 })
	absent := bounds.NewMask(withSources...)
	uncounted := absent.Join(bounds.NewMask(census.uncounted...))
	corrected := census.corrections.LimitKilowatts(census.corrections)
	// selectCorrection can round a correction up to another site's bound, so census.requests limits the corrections too.
	stated := census.lowerToRequests(s.base.RemoveSites(census.corrections).Join(corrected))
	s.base = stated.RemoveSites(absent).Join(s.base.SelectSites(absent)).RemoveExpired(anchor)

	// A counted site has deleted the requests that its block has ended.
	s.unblocked = removeFunc(s.unblocked, func(u unblock) bool {
		return anchor >= u.through+minUnblockAge && !census.isIncomplete && uncounted.GetBound(u.site) == bounds.Bound{}
	})
	hasChanged = len(census.requests) > 0 && s.recordActivity() || hasChanged
	hasChanged = s.applyStoredHolds(cluster, &census.disks, excluded) || hasChanged
	if hasChanged || census.isAwaited || s.floor != previous.floor || !s.base.Equal(previous.base) || len(s.unblocked) != len(previous.unblocked) {
		s.countedAnchor, s.hasCensus = anchor, true
		return true
	}
	return false
}

// CertifyCensus returns the census for a certificate of anchor that counts out excluded, given the merged statements.
// A census that cannot change the state only names the holds in the status. It is omitted if there is no floor,
// or if it names the same as recent, which every site has received.
func CertifyCensus(cluster *model.Cluster, anchor *State, merged Census, excluded []model.NodeID, recent *Census) Census {
	if anchor.defersPartialRelease(&merged) {
		return Census{}
	}
	merged.limit = max(merged.limit, cluster.GetConfirmationCount())
	// Sites omit the holds below a standing setpoint. The sites that confirm it can be counted out.
	if merged.requests.getConfirmed(merged.limit) < anchor.getStandingSetpoint() {
		merged.omittedKilowatts = anchor.getStandingSetpoint()
	}
	if !merged.isIncomplete {
		merged.inherited = nil
	}
	merged.corrections = truncateCorrections(merged.corrections, maxCorrectionCost)
	merged.allowsLongCorrections = false
	joined, applied := *anchor, *anchor
	joined.joinRaiseLists(anchor.slot)
	merged.corrections = merged.corrections.RemoveFunc(merged.lowerToRequests(joined.base), func(correction, implied bounds.Bound) bool {
		return correction == implied || correction == noHolds && implied.Last < anchor.slot
	})
	hasEffect := applied.applyCensus(cluster, anchor.slot, &merged, excluded) || anchor.pendingSlot != 0 || anchor.IsUnverified() ||
		anchor.riseCheck.first != 0 || merged.shownSince != 0 || merged.isOutputShown || merged.isRiseWithheld ||
		anchor.isRetainingSetpoint() && applied.hasAnyHold(&merged)
	isRepetition := recent.IsPresent() && slices.Equal(merged.requests, recent.requests) && slices.Equal(merged.uncounted, recent.uncounted)
	// Rounding spares the uncounted sites, which cannot tell a rounded bound from their own.
	limitsRounding := len(merged.uncounted) > 0 && countSites(cluster, joined.base) > getTableLimits(cluster).exactHolders
	if !hasEffect && !limitsRounding && (anchor.floor == 0 || isRepetition) {
		return Census{}
	}
	return merged
}

func (s *State) isRetainingSetpoint() bool { return !s.setpoint.Present && s.retained > 0 }
