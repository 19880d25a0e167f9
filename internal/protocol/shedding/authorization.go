package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// authorizeOrder takes a new order. One above the applied output is a rise, or part of one. If that is dropped, the order must leave no fall to resume.
func (s *State) authorizeOrder() {
	switch kilowatts := s.order.kilowatts; {
	case kilowatts <= s.output-s.unapplied.kilowatts:
		s.authorizeFall()
	case kilowatts <= s.output:
		s.suspendRelease()
		s.isMinHoldLifted, s.isAuthorized, s.unapplied.orderKilowatts = true, true, kilowatts
	}
}

// isAuthorizedAtDemand reports whether the output has reached the demand, and advanceRestoration has kept the authorization.
func (s *State) isAuthorizedAtDemand() bool {
	return s.isAuthorized && !s.isPinned && s.output == s.getDemand()
}

// isOrderAwaitingCensus reports whether only the floor keeps the demand above the order, and its holds can have ended before the last
// command: the census of that command's slot is still to come, or shows less than the floor, as all later ones have.
func (s *State) isOrderAwaitingCensus(progress *Progress, evidence *Evidence) bool {
	if !s.order.isPresent() || s.floor <= max(s.order.kilowatts, s.setpoint.Kilowatts, s.retained) {
		return false
	}
	if commandSlot := s.getCommandApplySlot(); evidence.Anchor < commandSlot {
		return s.slot < commandSlot+progress.ActionDelay+maxMarkDelaySlots
	}
	hasLastingBlocker := slices.ContainsFunc(s.listBlockers(evidence), func(site model.NodeID) bool { return !slices.Contains(evidence.TimingOut, site) })
	return evidence.isUsableIn(s.slot) && !hasLastingBlocker && max(s.getCertifiedDemand(evidence), s.getOwnerlessKilowatts()) < s.floor
}

// advanceRestoration advances the output. Under RestoresOnlyOnRelease, reaching the demand ends the authorization
// of a command, unless that demand can be obsolete. wasAuthorizedAtDemand is isAuthorizedAtDemand of the previous state.
func (s *State) advanceRestoration(policy *model.Policy, progress *Progress, evidence *Evidence, hasNewOrder, wasAuthorizedAtDemand bool) {
	previousOutput, wasAuthorized := s.output, s.isAuthorized
	mayBeStale := s.mayDemandBeStale(progress, evidence)
	areCensusesComplete := progress.MarkedSlot != 0 && evidence.isUsableIn(s.slot) && len(s.listBlockers(evidence)) == 0
	s.advanceOutput(policy, mayBeStale && !areCensusesComplete)
	switch {
	case !policy.RestoresOnlyOnRelease || !wasAuthorized || s.isAuthorized:
	case hasNewOrder && s.order.kilowatts <= previousOutput && s.setpoint.Kilowatts > max(s.floor, s.order.kilowatts):
		// The order ends this setpoint, so its fall is in the next slot. An order for one slot must still bound that fall.
		s.isAuthorized, s.order.last = true, max(s.order.last, s.slot+1)
	case s.output <= previousOutput && s.isOrderAwaitingCensus(progress, evidence):
		s.isAuthorized, s.order.last = true, max(s.order.last, s.slot+1)
	case mayBeStale && policy.RestoreStepKilowatts > 0:
		// A census will either show the demand that the last step has reached, or lower it.
		s.isAuthorized = s.output < previousOutput || wasAuthorizedAtDemand && s.output == previousOutput && s.step.start >= s.getCommandApplySlot()
	}
	if policy.RestoresOnlyOnRelease && wasAuthorized && !s.isAuthorized && s.output <= previousOutput {
		s.suspendReleaseAtDemand(policy)
	}
}
