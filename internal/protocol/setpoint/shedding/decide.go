package shedding

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/groups"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/policy"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// Base is the newest earlier slot whose value has an output state. The zero value is "none ever".
type Base struct {
	Slot  model.Slot
	Value model.Value
	// HasOtherEpoch is set if the slot to decide has another epoch than Value. Cluster is then that of Value, or nil if the
	// coordinator lacks it or epochs lie between. NextCluster is that of the new epoch, if Decide gets a mix of both.
	HasOtherEpoch        bool
	Cluster, NextCluster *model.Cluster
}

// selectAdmissionCluster returns the configuration under which the relays have admitted the slot's offers.
// It differs from cluster, the argument of Decide, only if that is the mix for an epoch's first slot.
func (b *Base) selectAdmissionCluster(cluster *model.Cluster) *model.Cluster {
	if b.HasOtherEpoch && b.NextCluster != nil && b.NextCluster != cluster {
		return cmp.Or(b.Cluster, cluster)
	}
	return cluster
}

// Evidence is what the coordinator of a slot knows from rosters and certificates. The zero value knows of none.
type Evidence struct {
	// ActionDelay and Stride are those of the slot.
	ActionDelay model.Slot
	Stride      model.Stride
	// IsDueWithinSlot means that the action time of the slot is below model.SlotDuration.
	IsDueWithinSlot bool
	// MarkedSlot is at most the newest marked slot with an output that is due. It is 0 if no mark is recent, due or not.
	MarkedSlot model.Slot
	// Unlisted holds the ascending sites that the newest roster does not list, and InMaintenance those of them in maintenance.
	Unlisted, InMaintenance []model.NodeID

	// Anchor and Census are those of the newest certificate that is due. Excluded holds the ascending sites that it counts out.
	Anchor      model.Slot
	AnchorValue model.Value
	Census      Census
	Excluded    []model.NodeID
	// AnchorActionDelay is Statement.ActionDelay of Census.
	AnchorActionDelay model.Slot
	// Output is the last output that the coordinator has stated as a site.
	Output model.Actuation
	// HasLaterSetpoint is set if a slot after Anchor has a setpoint.
	HasLaterSetpoint bool
	// TotalSkippedSlots is ClockStep.TotalSlots as the coordinator has measured it, or 0. It misses the steps before its start.
	TotalSkippedSlots model.Slot

	// FeederOrder is that of the slot's epoch and roster, or nil without a feeder table. FeederReports belongs to Anchor.
	FeederOrder   *allocation.ListedOrder
	FeederReports allocation.Certificate
	// OutputSinceSlot is that of allocation.Input.
	OutputSinceSlot model.Slot
	// RegisterDrafts are those that were offered for the slot to decide, in the order of preference.
	RegisterDrafts []register.Draft
}

// Decide returns the setpoint of slot, which is absent for a refused slot, and the output state,
// which is always present. It is deterministic. base.Slot must be less than slot.
func Decide(cluster *model.Cluster, slot model.Slot, base Base, offer Offer, evidence *Evidence) (model.Proposal, model.OutputState) {
	s := DecodeState(base.Slot, base.Value)
	wasFloorOffered := s.floor > 0 && s.getStandingSetpoint() >= s.floor
	previousAllocation := s.GetAllocation()
	s.applyClockStep(slot, evidence.TotalSkippedSlots)
	s.advanceTo(slot)
	s.hasRecoveredSteps = s.hasRecoveredSteps && s.GetUsedSources()&bounds.UnnamedSource != 0
	offer.RemoveInadmissible(base.selectAdmissionCluster(cluster), &s)
	withoutHolds := s.adoptConfiguration(cluster, &base, evidence.Unlisted)
	hasEndedProposal := false
	if base.HasOtherEpoch {
		next := cmp.Or(base.NextCluster, cluster)
		hasEndedProposal = slices.ContainsFunc(offer.candidates, func(r Request) bool { return r.IsStanding && next.GetSiteSources(r.Site) == 0 })
		s.renumberSources(base.Cluster, next, &offer)
		offer.limitEndedProposals(next)
	}
	offer.raises.setTable(offer.raises.table.RemoveSites(withoutHolds))
	offer.removeRequests(func(r Request) bool { return r.IsStanding && withoutHolds.GetBound(r.Site) != bounds.Bound{} })
	commandKind := s.applyOldestCommand(cluster, offer.commands, evidence.MarkedSlot)
	s.advanceGroups(cluster, &offer, evidence.MarkedSlot)
	if s.releaseSlot == slot {
		offer.removePositiveRequests()
	}

	previous := s
	hasCensus := evidence.Census.IsPresent() && evidence.Anchor > s.countedAnchor
	ended := bounds.NewMask(s.blocked...)
	if hasCensus {
		s.applyCensus(cluster, evidence.Anchor, &evidence.Census, evidence.Excluded)
		ended = ended.Join(s.completePartialRelease(evidence))
	}
	offer.removeSites(ended)
	s.clearBounds(ended.Join(withoutHolds))

	s.selectSetpoint(cluster, &offer)
	s.updateBounds(cluster, &offer, evidence)
	s.updateKeptFloor(cluster, &offer, evidence)
	if evidence.MarkedSlot != 0 {
		s.applyArmedLowerings(cluster, &offer, evidence)
	}
	s.verifyOutput(cluster, evidence, hasCensus)
	if s.hasBounds() {
		if evidence.MarkedSlot == 0 || s.IsSuspended() || s.IsUnverified() {
			s.addDeferredHolds(cluster, &offer)
		}
		s.roundBounds(cluster, mergeSites(evidence.Unlisted, evidence.Excluded, evidence.Census.uncounted, s.blocked), offer.raises.includesAllHolders)
		s.fitBounds(cluster, &previous)
	}
	// The hold behind the floor has probably ended, and only a census can show that.
	if wasFloorOffered && s.getStandingSetpoint() < s.floor {
		s.addRaises(bounds.Table{})
	}
	s.updateOwners(offer.owners)
	s.updateRetained(evidence, hasCensus, hasEndedProposal || commandKind == model.CommandOrder && !cluster.Policy.IsOrderAdditive)
	s.followOrderCensus(cluster, &offer, evidence, commandKind)
	s.advancePolicy(cluster, evidence, commandKind)
	s.runPartialReleaseTimers(cluster, &offer, evidence)
	s.selectFeeders(cluster, previousAllocation, evidence)
	s.selectRegister(&base, evidence)
	return s.setpoint, s.encode()
}

// advanceTo makes s the state of a later, refused slot.
func (s *State) advanceTo(slot model.Slot) {
	s.slot, s.setpoint, s.isStanding = slot, model.Proposal{}, false
	if s.order.Last < slot {
		s.order = Order{}
	}
	if slot >= s.lastCommand.issued+receiptLifetimeSlots {
		s.lastCommand, s.commandSlot = command{}, 0
	}
	if s.orderCensus.slot <= slot-MaxCensusAge {
		s.orderCensus = orderCensus{}
	}
	if s.countedAnchor <= slot-MaxCensusAge {
		s.countedAnchor, s.hasCensus = slot-MaxCensusAge, false
	}
	// A bound normally expires by a census, which would state a renewal whose offer was lost. This is for outages.
	s.mapTables(func(table bounds.Table) bounds.Table { return table.RemoveExpired(slot - MaxCensusAge) })
}

// discardEarlierCensuses lets only a census of this slot or a later one apply.
func (s *State) discardEarlierCensuses() { s.countedAnchor, s.hasCensus = s.slot-1, false }

// adoptConfiguration converts the state if cluster differs from the configuration under which it was decided.
// It returns the mask of the sites that can have no hold in a new epoch's first slot.
func (s *State) adoptConfiguration(cluster *model.Cluster, base *Base, unlisted []model.NodeID) (withoutHolds bounds.Table) {
	// Equipment has seen 0 kW, and the requests and orders so far were tests.
	if s.isShadow && !cluster.Policy.IsShadow {
		s.endAllRequests()
		s.policy, s.groups = policy.State{}, groups.NewReleasedState(cluster, s.slot)
	}
	s.isShadow = cluster.Policy.IsShadow
	s.policy.SetOrderMode(cluster.Policy.IsOrderAdditive, s.order.Kilowatts)
	previous := cluster
	if base.HasOtherEpoch {
		previous = base.Cluster
	}
	if s.hasUnknownBounds {
		s.coverUnknownHolds(cluster, previous)
	}
	if base.HasOtherEpoch {
		withoutHolds = s.adoptEpoch(cmp.Or(base.NextCluster, cluster), previous, unlisted)
	}
	s.hasUnknownBounds, s.omitsHoldsAboveFloor, s.unknownSources, s.isCheckpoint = false, false, 0, false
	return withoutHolds
}

// adoptEpoch runs in the first slot of an epoch. previous is nil if the earlier configuration is unknown.
func (s *State) adoptEpoch(cluster, previous *model.Cluster, unlisted []model.NodeID) bounds.Table {
	var withoutHolds []model.NodeID
	for site := range model.NodeID(cluster.GetSize()) {
		hasSources := cluster.GetSiteSources(site) != 0
		hasFirstSources := hasSources && previous != nil && !s.hasUnknownBounds && previous.GetSiteSources(site) == 0
		if !hasSources || hasFirstSources {
			withoutHolds = append(withoutHolds, site)
		}
		if !hasSources || previous == nil || !previous.IsMember(site) || !containsSite(unlisted, site) || s.IsBlocked(site) ||
			len(s.blocked)+len(s.unblocked) >= MaxBlockedControllers/2 {
			continue
		}
		// An absent site goes on offering the proposal of a removed source, also if it misses all epochs without that source.
		if hasFirstSources {
			s.setUnblock(unblock{site: site, through: s.slot - 1})
		} else if hasRemovedSource(site, previous, cluster) && s.GetBlockedThrough(site) == 0 {
			s.setUnblock(unblock{site: site, through: s.slot, keepsHolds: true})
		}
	}
	s.discardEarlierCensuses()
	s.orderCensus, s.floorKeptThrough = orderCensus{}, 0
	// A policy without a minimum hold keeps no timer, so the first minimum hold counts from this slot.
	if cluster.Policy.MinHold > 0 && s.policy.HoldTimer == (policy.Timer{}) && s.policy.Output > 0 {
		s.policy.HoldTimer = policy.Timer{Start: s.slot, IsPending: true}
	}
	// A new rule also stops a fall that proceeds in steps, unless a command under RestoresOnlyOnRelease has begun it.
	if next := &cluster.Policy; previous != nil && !previous.Policy.RestoresOnlyOnRelease &&
		(next.RestoresOnlyOnRelease || next.MinHold > 0 && previous.Policy.MinHold == 0) {
		s.policy.LatchOutput(s.order.Kilowatts)
	}
	return bounds.NewMask(withoutHolds...)
}

func hasRemovedSource(site model.NodeID, previous, next *model.Cluster) bool {
	return slices.ContainsFunc(previous.GetSourceNames(), func(name string) bool {
		return previous.GetSiteSources(site)&previous.FindSource(name) != 0 && next.GetSiteSources(site)&next.FindSource(name) == 0
	})
}

// selectSetpoint takes the k-th highest proposal.
func (s *State) selectSetpoint(cluster *model.Cluster, offer *Offer) {
	previousBucketCount := s.spareBucketCount
	if s.spareBucketCount = 0; !offer.HasSetpoint(cluster) {
		return
	}
	confirming := offer.candidates[:cluster.GetConfirmationCount()]
	s.setpoint = confirming[len(confirming)-1].GetProposal()
	s.isStanding = !slices.ContainsFunc(confirming, func(r Request) bool { return !r.IsStanding })
	if s.isStanding {
		s.spareBucketCount = offer.selectSpareBuckets(cluster, previousBucketCount)
	}
}

func (s *State) updateBounds(cluster *model.Cluster, offer *Offer, evidence *Evidence) {
	if evidence.MarkedSlot == 0 {
		s.applyLowerings(&offer.lowerings, false)
		s.floorKeptThrough = 0
	}
	s.lowerDeferredHolds()
	if offer.awaitsCensus || !offer.raises.table.IsEmpty() {
		s.addRaises(s.admitRaises(cluster, offer))
	}
	// A site that has missed a release or a block takes a rewrite for covered, and offers it without a raise, unless the hold expires.
	for _, hold := range offer.holds {
		if s.slot-s.getMinCheckedSlot(hold.Site) < MaxCensusAge && s.GetBound(hold.Site).Kilowatts == 0 {
			// An offer names no source. Only the site's checkpoint can tell which one a restart inherits.
			bound := bounds.NewBound(bounds.Step{Kilowatts: hold.Kilowatts, Sources: bounds.UnnamedSource, Last: Forever})
			s.addRaises(bounds.NewSiteTable(bound, hold.Site))
		}
	}
}

// updateRetained sets what refused slots keep. The floor keeps a standing setpoint instead, until its holds end.
// isSuperseded means that the slot's proposals can precede a new order, or the removal of their site.
func (s *State) updateRetained(evidence *Evidence, hasCensus, isSuperseded bool) {
	switch {
	case isSuperseded || s.isStanding:
		s.retained = 0
	case s.setpoint.Present && (evidence.MarkedSlot == 0 || s.IsUnverified()):
		// A proposal that ends during an outage must not be shed afterwards.
		s.retained = min(s.retained, s.setpoint.Kilowatts)
	case s.setpoint.Present:
		s.retained = s.setpoint.Kilowatts
	case hasCensus && !evidence.HasLaterSetpoint && s.hasAnyHold(&evidence.Census):
		s.retained = 0
	}
}

// hasAnyHold reports whether a site can have a hold, even one of 0 kW. s must reflect census.
func (s *State) hasAnyHold(census *Census) bool {
	return census.hasStandingRequest || !s.base.IsEmpty()
}

func (s *State) advancePolicy(cluster *model.Cluster, evidence *Evidence, commandKind model.CommandKind) {
	input := policy.Input{
		Slot: s.slot, Demand: s.getDemand(), Order: s.order.Kilowatts, IsDueWithinSlot: evidence.IsDueWithinSlot,
		HasRelease: commandKind == model.CommandRelease, HasNewOrder: commandKind == model.CommandOrder,
		MarkedSlot: evidence.MarkedSlot, ArmedSlots: ArmedSlots + evidence.Stride.CountSlots() - 1,
	}
	if s.IsUnverified() {
		input.MarkedSlot = 0
	}
	if shownSince := evidence.Census.shownSince; shownSince <= evidence.Anchor && shownSince >= s.clockStep.Slot {
		input.ShownSince = shownSince
	}
	if s.clockStep.Slot == s.slot {
		input.SkippedSlots = s.clockStep.SkippedSlots
	}
	s.raiseLists = slices.Clone(s.raiseLists)
	for index := range s.raiseLists {
		list := &s.raiseLists[index]
		list.isStale = list.isStale || input.MarkedSlot == 0
		input.IsDemandStale = input.IsDemandStale || list.isStale && s.floor > s.setpoint.Kilowatts
	}
	if s.checkRise(cluster, evidence) {
		input.MarkedSlot = 0
	}
	s.policy = policy.Advance(s.policy, cluster, input)
}
