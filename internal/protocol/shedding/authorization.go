package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// startAuthorization lifts the minimum hold and the wait for a release. The steps still apply.
// The lifted minimum hold restarts, and so dates the authorization. lastCommand cannot, because a block or an unblock replaces it.
func (s *State) startAuthorization() {
	s.isMinHoldLifted, s.isAuthorized, s.minHold.start = true, true, s.slot
}

// getAuthorizationSlot returns the slot of startAuthorization, or of a rise that has suspended it since.
func (s *State) getAuthorizationSlot() model.Slot { return s.minHold.start }

// IsFallAuthorized reports whether a release or an order has allowed a fall that has not ended.
func (s *State) IsFallAuthorized() bool { return s.isAuthorized }

// authorizeFall starts an authorization that depends on no unapplied rise.
func (s *State) authorizeFall() {
	s.startAuthorization()
	s.unapplied.orderKilowatts, s.suspended = 0, suspendedRelease{}
}

// isFallBoundedByOrder reports whether an authorized or suspended fall would end at the order.
func (s *State) isFallBoundedByOrder() bool {
	return s.order.isPresent() && s.order.kilowatts <= s.output-s.unapplied.kilowatts
}

// isOutputOneUnappliedRise reports whether equipment has seen either 0 kW or at least the output. A fall that an order
// within that rise authorizes then needs no bound, because dropping the rise leaves no load to protect.
func (s *State) isOutputOneUnappliedRise() bool {
	return s.output == s.unapplied.kilowatts && s.minHold.start == s.unapplied.firstSlot && s.unapplied.orderKilowatts == 0
}

// replaceOrder takes a new order. One above the applied output is a rise, or part of one. If that
// is dropped, no fall may resume for this order, nor for the previous one, which no longer bounds it.
func (s *State) replaceOrder(policy *model.Policy, next order) {
	if s.isFallBoundedByOrder() {
		s.isAuthorized, s.suspended.wasAuthorized = false, false
	}
	switch s.order, s.retained = next, 0; {
	case next.kilowatts <= s.output-s.unapplied.kilowatts, next.kilowatts <= s.output && !policy.RestoresOnlyOnRelease && s.isOutputOneUnappliedRise():
		s.authorizeFall()
	case next.kilowatts <= s.output:
		s.suspendRelease()
		s.startAuthorization()
		s.unapplied.orderKilowatts = next.kilowatts
	}
}

// extendDeferredOrder keeps an expired order through slot until its fall has ended. Without it, that fall would continue below its value.
func (s *State) extendDeferredOrder(policy *model.Policy, slot model.Slot) (isExtended bool) {
	switch {
	case !s.order.isPresent() || s.order.last == Forever:
	case policy.RestoresOnlyOnRelease || s.isAwaitingRelease && s.isAuthorized && s.isFallBoundedByOrder():
		if isExtended = s.order.last < slot && s.isOrderDeferred(); isExtended {
			s.order.last = slot
		}
	case s.isAwaitingRelease && s.isFallBoundedByOrder():
		// A later policy would restore the waiting load below the order when that expires.
		s.suspended.wasAuthorized = false
	}
	return isExtended
}

// reinstateOrder bounds the fall of an order that has expired within a withheld rise, in the slot that shows that rise as applied.
// kilowatts is the unappliedRise.orderKilowatts of the base. A dropped rise leaves the output below it.
func (s *State) reinstateOrder(policy *model.Policy, kilowatts uint32) {
	isApplied := kilowatts != 0 && s.unapplied.orderKilowatts == 0 && kilowatts <= s.output
	if policy.RestoresOnlyOnRelease && isApplied && s.isAuthorized && !s.order.isPresent() {
		s.order = order{kilowatts: kilowatts, last: s.slot}
	}
}

// isOrderDeferred reports whether the order's fall is in progress, or waits for the drop of a rise.
func (s *State) isOrderDeferred() bool {
	if s.isFallBoundedByOrder() {
		return s.isAuthorized || s.suspended.wasAuthorized
	}
	// An order within a rise must not outlast an outage, or it would be shed afterwards.
	isWithinRise := s.order.kilowatts == s.unapplied.orderKilowatts
	return isWithinRise && s.isAuthorized && (!s.IsWithheld() || s.isAuthorizedAtDemand() && s.step.start < s.getAuthorizationSlot())
}

// awaitReleaseBelowOrder follows a slot through which the order of previous was extended. The load below
// that order already waits for a release, so it keeps waiting if a later policy lets the fall go on.
func (s *State) awaitReleaseBelowOrder(previous *State) {
	isOnlyDemand := max(s.floor, s.setpoint.Kilowatts) <= s.order.kilowatts
	if previous.isAuthorized && s.order.kilowatts > 0 && s.isFallBoundedByOrder() && (isOnlyDemand || previous.isAwaitingRelease) {
		s.isAwaitingRelease = true
	}
}

// isAuthorizedAtDemand reports whether the output has reached the demand, and advanceRestoration has kept the authorization.
func (s *State) isAuthorizedAtDemand() bool {
	return s.isAuthorized && !s.isPinned && s.output == s.getDemand()
}

// isOrderAwaitingCensus reports whether only the floor keeps the demand above the order, and its holds can have ended before the
// order: the census of the order's slot is still to come, or shows less than the floor, as all later ones have.
func (s *State) isOrderAwaitingCensus(progress *Progress, evidence *Evidence) bool {
	if !s.order.isPresent() || s.floor <= max(s.order.kilowatts, s.setpoint.Kilowatts, s.retained) {
		return false
	}
	if orderSlot := s.getAuthorizationSlot(); evidence.Anchor < orderSlot {
		return s.slot < orderSlot+progress.ActionDelay+maxMarkDelaySlots
	}
	boundedKilowatts, blockers := s.boundNewestCensus(evidence)
	hasLastingBlocker := slices.ContainsFunc(blockers, func(site model.NodeID) bool { return !slices.Contains(evidence.TimingOut, site) })
	return evidence.isUsableIn(s.slot) && !hasLastingBlocker && max(s.getCertifiedDemand(evidence), boundedKilowatts, s.getOwnerlessKilowatts()) < s.floor
}

// advanceRestoration advances the output. Under RestoresOnlyOnRelease, reaching the demand ends the authorization
// of a command, unless that demand can be obsolete. previous is the state of the base.
func (s *State) advanceRestoration(policy *model.Policy, progress *Progress, evidence *Evidence, previous *State, hasNewOrder bool) {
	// A rise ends the wait for a census. If it only suspended the wait, a hold that ends before the rise is dropped would count as obsolete.
	if s.getDemand() > s.output && previous.isAuthorizedAtDemand() && previous.output == previous.floor && s.isAuthorized && s.getAuthorizationSlot() < s.slot {
		s.isAuthorized = false
		s.suspendReleaseAtDemand()
	}
	previousOutput, wasAuthorized := s.output, s.isAuthorized
	mayBeStale := s.mayDemandBeStale(progress, evidence)
	hasCurrentCertificate := progress.MarkedSlot != 0 && evidence.isUsableIn(s.slot)
	s.advanceOutput(policy, mayBeStale && !hasCurrentCertificate)
	switch {
	case !wasAuthorized || s.isAuthorized || !policy.RestoresOnlyOnRelease && !previous.isAwaitingRelease:
	case hasNewOrder && s.order.kilowatts <= previousOutput && s.setpoint.Kilowatts > max(s.floor, s.order.kilowatts):
		// The order ends this setpoint, so its fall is in the next slot. A rise to it keeps its minimum hold.
		s.isAuthorized, s.isMinHoldLifted = true, s.isMinHoldLifted || policy.MinHold == 0
	case !policy.RestoresOnlyOnRelease:
	case s.output <= previousOutput && s.isOrderAwaitingCensus(progress, evidence):
		s.isAuthorized = true
	case mayBeStale && policy.RestoreStepKilowatts > 0:
		// A census will either show the demand that the last step has reached, or lower it.
		s.isAuthorized = s.output < previousOutput || previous.isAuthorizedAtDemand() && s.output == previousOutput && s.step.start >= s.getAuthorizationSlot()
	}
	if policy.RestoresOnlyOnRelease && wasAuthorized && !s.isAuthorized && s.output <= previousOutput {
		s.suspendReleaseAtDemand()
	}
	// An order whose fall is suspended has not ended the wait yet.
	s.isAwaitingRelease = s.isAwaitingRelease || previous.isAwaitingRelease && s.suspended.wasAuthorized && s.isFallBoundedByOrder()
}
