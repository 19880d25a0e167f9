package shedding

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Base is the newest earlier slot whose value has an output state. The zero value is "none ever".
type Base struct {
	Slot  model.Slot
	Value model.Value
	// Progress says how far the marks have followed the decisions.
	Progress Progress
	// MayHaveOtherPolicy states that the policy can have changed since Slot.
	MayHaveOtherPolicy bool
	// ConfirmationCount is the lowest one from the epoch of Value on, or 0 if it is that of the slot to decide.
	ConfirmationCount int
	// OwnConfirmationCount is that of the epoch of Value, which gives omitted holders their meaning, or 0 if it is that of the slot to decide.
	OwnConfirmationCount int
	// RestoresOnlyOnRelease is that of the epoch of Value, or false if that is unknown.
	RestoresOnlyOnRelease bool
}

// Decide returns the setpoint of slot, which is absent for a refused slot, and the output state,
// which is always present. It is deterministic. base.Slot must be less than slot.
func Decide(cluster *model.Cluster, slot model.Slot, base Base, offer Offer, evidence *Evidence) (model.Proposal, model.OutputState) {
	s, confirmationCount := DecodeState(base.Slot, base.Value), cluster.GetConfirmationCount()
	if !base.Value.Output.Present || s.hasImpliedHolders(cmp.Or(base.OwnConfirmationCount, confirmationCount)) {
		s.holders = Holders{}
	}
	// See recoverFloor.
	if s.confirmationCount == model.MaxConfirmationCount {
		s.confirmationCount = cmp.Or(base.ConfirmationCount, confirmationCount)
	}
	// A state of bdbd3e2 has no timer with a start, and only its policy shows that its excess waits for a release.
	if base.RestoresOnlyOnRelease && base.MayHaveOtherPolicy && s.minHold.start == 0 && s.output > s.getDemand() && !s.isAuthorized {
		s.isAwaitingRelease = true
	}
	previous := s
	isOrderExtended := s.extendDeferredOrder(&cluster.Policy, slot)
	s.adoptConfiguration(cluster, slot)
	s.advanceTo(slot)
	if base.MayHaveOtherPolicy {
		s.startTrackingAppliedOutput(&cluster.Policy, &base.Progress, &previous)
	}
	s.startMissingTimers(&cluster.Policy, base.MayHaveOtherPolicy)
	s.observeProgress(&base.Progress, evidence)
	s.reinstateOrder(&cluster.Policy, previous.unapplied.orderKilowatts)
	hasNewOrder := s.applyOldestCommand(cluster, offer.commands, evidence)
	s.deleteNamedRequests(func(r Request) bool {
		return s.HasEnded(r) || evidence.isUsableIn(slot) && slices.Contains(evidence.Adopted, r)
	})

	named, previousHolders := slices.Clone(s.unreplicated), s.holders
	offer.RemoveInadmissible(cluster, &s)
	// A proposal for this slot alone can precede the release too, and refused slots would retain it.
	if s.releasedThrough == slot {
		offer.candidates = offer.candidates.removeFunc(func(r Request) bool { return r.Kilowatts > 0 })
	}
	confirming := offer.candidates[:min(len(offer.candidates), confirmationCount)]
	if len(confirming) == confirmationCount {
		s.setpoint = confirming[confirmationCount-1].GetProposal()
		// The proposals can precede the order, which ends the last setpoint.
		if s.isPinned = false; !hasNewOrder {
			s.retained = s.setpoint.Kilowatts
		}
		s.isStanding = !slices.ContainsFunc(confirming, func(r Request) bool { return !r.IsStanding() })
		s.hasSpares = s.isStanding && offer.hasEnoughSpares(cluster)
	}
	if evidence.isUsableIn(slot) {
		s.applyEvidence(evidence, offer.holders, confirmationCount)
	}
	s.raiseFloor(offer.overdue, confirmationCount)
	if s.isStanding {
		s.raiseFloor(confirming, confirmationCount)
		s.peak = max(s.peak, s.setpoint.Kilowatts)
	}
	if s.setpoint.Present {
		s.protectRequests(confirming)
	}
	s.updateHolders(&offer, evidence)
	s.registerDisplacedRequests(named, base.Progress.ActionDelay)
	s.updateExemptSites(&previousHolders, &offer.holders, evidence)
	s.waiveOmittedSites(&previousHolders, slices.Concat(confirming, offer.overdue, evidence.Census.requests), evidence.Absent)
	s.keepLoneHolders(base.MayHaveOtherPolicy && base.OwnConfirmationCount > 1)
	// The next configuration can have a higher confirmation count.
	if !base.Value.Epoch.Stage.IsPending() {
		s.omitImpliedHolders(confirmationCount)
	}
	s.advanceRestoration(&cluster.Policy, &base.Progress, evidence, &previous, hasNewOrder)
	s.suspendReleaseAtEqualRequest(&cluster.Policy, &base.Progress, &previous)
	if isOrderExtended && !hasNewOrder {
		s.awaitReleaseBelowOrder(&previous)
	}
	s.updateWithholding(&cluster.Policy, &base.Progress, evidence)
	return s.setpoint, s.encode()
}

// adoptConfiguration keeps a configuration that differs from that of the state from moving the output that equipment sees.
func (s *State) adoptConfiguration(cluster *model.Cluster, slot model.Slot) {
	// Equipment has seen 0 kW, and the requests and orders so far were tests. So are those for slot, the first outside shadow mode.
	if s.isShadow && !cluster.Policy.IsShadow {
		s.slot = slot
		s.endAllRequests()
		s.output, s.restoration, s.isPinned = 0, restoration{}, false
	}
	checksum := computePolicyChecksum(&cluster.Policy)
	if s.policyChecksum != 0 && s.policyChecksum != checksum {
		// Any routine proposal ends the pin, so load that waits for a release keeps waiting for it.
		s.retained, s.isPinned, s.isPinRecovered = s.output, true, false
	}
	s.isShadow, s.policyChecksum = cluster.Policy.IsShadow, checksum
	// A floor needs no more sites than confirmed it.
	s.confirmationCount = min(s.confirmationCount, cluster.GetConfirmationCount())
	s.confirmInherited()
	if s.earlierFloor.confirmationCount >= s.confirmationCount {
		s.earlierFloor = earlierFloor{}
	}
}

// advanceTo makes s the state of a later, refused slot.
func (s *State) advanceTo(slot model.Slot) {
	s.slot, s.setpoint, s.isStanding, s.hasSpares = slot, model.Proposal{}, false, false
	if s.order.last < slot {
		// A later policy would take the authorization for that of a release.
		s.isAuthorized = s.isAuthorized && !s.isFallBoundedByOrder()
		s.order = order{}
	}
	if slot >= s.lastCommand.issued+receiptLifetimeSlots {
		s.lastCommand, s.lastCommandDelay = receipt{}, 0
	}
	s.deleteNamedRequests(func(r Request) bool { return r.Last < slot })
	s.unblocked = slices.DeleteFunc(s.unblocked, func(u unblock) bool { return slot-u.through >= maxUnblockAge })
}

// raiseFloor raises the floor to what requests confirm. They must be standing, and have been active in one slot.
func (s *State) raiseFloor(requests ranking, confirmationCount int) {
	if confirmed := requests.getConfirmed(confirmationCount); confirmed > s.floor {
		s.replaceFloor(confirmed, confirmationCount)
		s.discardEarlierCensuses()
		s.protectRequests(requests[:confirmationCount])
	}
}

// replaceFloor sets a higher floor. The previous one becomes the earlierFloor if fewer sites have confirmed it.
func (s *State) replaceFloor(kilowatts uint32, confirmationCount int) {
	if s.floor > 0 && s.confirmationCount < confirmationCount {
		s.earlierFloor = earlierFloor{s.floor, cmp.Or(s.earlierFloor.confirmationCount, s.confirmationCount)}
	}
	s.floor, s.confirmationCount = kilowatts, confirmationCount
}

// lowerFloor lowers the floor to what requests confirm. They must be the highest of a census that states every site.
func (s *State) lowerFloor(requests ranking) {
	earlier := &s.earlierFloor
	if earlier.kilowatts > 0 {
		earlier.kilowatts = min(earlier.kilowatts, max(requests.getConfirmed(earlier.confirmationCount), s.peak))
	}
	// A census without an effect leaves the state as it is, so that a coordinator that lacks it proposes the same value.
	if confirmed := max(requests.getConfirmed(s.confirmationCount), earlier.kilowatts, s.peak, s.getOwnerlessKilowatts()); confirmed < s.floor || s.peak > s.getStandingSetpoint() {
		s.floor = min(s.floor, confirmed)
		s.discardEarlierCensuses()
	}
	switch earlier.kilowatts {
	case 0:
		*earlier = earlierFloor{}
	case s.floor:
		s.confirmationCount, *earlier = earlier.confirmationCount, earlierFloor{}
	}
}

// discardEarlierCensuses lets only a census of this slot or a later one lower the floor.
func (s *State) discardEarlierCensuses() { s.censusFrom, s.peak = s.slot, 0 }

// protectRequests names those of the confirming requests that have a source. They displace the lowest earlier
// ones, so that the value does not grow while slots go without certificates, but not those of a higher floor.
// A request of 0 kW is named because it ends its source's hold. It displaces no positive one, whose loss would restore load.
func (s *State) protectRequests(confirming ranking) {
	var added []Request
	confirmed, limit := confirming.getConfirmed(len(confirming)), len(s.unreplicated)
	for _, request := range confirming {
		s.registerHolders(NewHolder([]Request{request}, true))
		// The release that waived the site has not ended this request.
		if confirmed > 0 && request.IsStanding() {
			s.waived = slices.DeleteFunc(s.waived, func(site model.NodeID) bool { return site == request.Site })
		}
		if !request.HasSource() || request.Last < s.slot || s.HasEnded(request) {
			continue
		}
		if index := slices.IndexFunc(s.unreplicated, request.hasSameSource); index < 0 || request.supersedes(s.unreplicated[index]) {
			added, s.unreplicated = append(added, request), slices.DeleteFunc(s.unreplicated, request.hasSameSource)
		}
	}
	if limit = max(limit, len(confirming)); confirmed < s.floor {
		limit = min(max(limit, 2*len(confirming)), model.MaxConfirmationCount)
	}
	named := slices.Concat(added, s.unreplicated)
	slices.SortStableFunc(named, func(a, b Request) int { return cmp.Compare(min(b.Kilowatts, 1), min(a.Kilowatts, 1)) })
	s.unreplicated = named[:min(len(named), limit)]
	slices.SortFunc(s.unreplicated, CompareRequests)
}
