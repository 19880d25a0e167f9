package shedding

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/policy"
)

// A partial release, model.CommandReleaseAbsent, sets State.pendingSlot. In the census of an anchor with that field,
// a restarted site states only the holds that it knows. The first such census completes the release: the sites that
// its certificate counts out get the zero bound. No site confirms a hold meanwhile, because it could be one of them.

// idleResolutionSlots is how often State.idleSince follows a lasting request, so that few states differ in it.
const idleResolutionSlots = 8

// GetPartialReleaseSlots returns for how many slots a partial release waits for its census.
func GetPartialReleaseSlots(actionDelay model.Slot) model.Slot { return 2*actionDelay + 10 }

// maxDeferralSlots is for how many slots a partial release waits for a site that has just started.
const maxDeferralSlots = 8

// defersPartialRelease reports whether census, whose anchor is s, has a site that would keep its inherited bound after the release.
func (s *State) defersPartialRelease(census *Census) bool {
	return s.pendingSlot != 0 && len(census.uncounted) > 0 && s.slot < s.pendingSlot+maxDeferralSlots
}

// completePartialRelease follows the census of evidence. It returns the mask of the sites whose holds end in this slot.
func (s *State) completePartialRelease(evidence *Evidence) bounds.Table {
	if s.pendingSlot == 0 || evidence.Anchor < s.pendingSlot {
		return bounds.Table{}
	}
	// Refused slots must not keep the last setpoint of a hold that ends.
	if !evidence.HasLaterSetpoint && s.retained <= s.floor {
		s.retained = 0
	}
	s.completedPendingSlot = s.pendingSlot
	s.releaseSlot, s.isReleasePartial, s.pendingSlot, s.idleSince = s.slot, true, 0, 0
	s.mapTables(func(table bounds.Table) bounds.Table { return table.SelectSources(^model.MigratedSource) })
	s.discardEarlierCensuses()
	return bounds.NewMask(evidence.Excluded...)
}

// recordActivity restarts model.Policy.AbsentHoldTimeout, and reports whether that has changed the state.
func (s *State) recordActivity() (hasChanged bool) {
	if hasChanged = s.idleSince != 0 && s.slot-s.idleSince >= idleResolutionSlots; hasChanged {
		s.idleSince = s.slot
	}
	return hasChanged
}

// runPartialReleaseTimers abandons a partial release that gets no census, and starts one after
// model.Policy.AbsentHoldTimeout without an outage, a positive request of a running site, or a hold of a site in maintenance.
func (s *State) runPartialReleaseTimers(cluster *model.Cluster, offer *Offer, evidence *Evidence) {
	if s.pendingSlot != 0 && s.slot-s.pendingSlot >= GetPartialReleaseSlots(evidence.ActionDelay) {
		// The censuses in flight omit the inherited holds.
		s.pendingSlot = 0
		s.discardEarlierCensuses()
	}
	switch timeout := policy.CountSlots(cluster.Policy.AbsentHoldTimeout); {
	case timeout == 0 || s.getAllBounds().IsEmpty():
		s.idleSince = 0
	case s.idleSince == 0:
		s.idleSince = s.slot
	case s.IsSuspended() || offer.GetHighest().Kilowatts > 0 || !offer.raises.table.IsEmpty() ||
		!s.getAllBounds().SelectSites(bounds.NewMask(evidence.InMaintenance...)).IsEmpty():
		s.recordActivity()
	case s.pendingSlot == 0 && evidence.Anchor-s.idleSince >= timeout+idleResolutionSlots:
		s.pendingSlot = s.slot
	}
}
