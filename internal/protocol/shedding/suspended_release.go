package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// suspendedRelease is a release or an order that a rise has interrupted, or whose last step has reached a request. It ends once
// any of that change is applied, and resumes once a census shows that none of it was. The zero value is "none".
type suspendedRelease struct {
	// riseSlot is the slot of the first rise after the command, of that step, or of a request that has reached the output.
	riseSlot      model.Slot
	wasAuthorized bool
}

// suspendRelease makes the whole restoration policy apply to a rise in the slot of s.
func (s *State) suspendRelease() {
	if (s.isMinHoldLifted && !s.suspended.wasAuthorized || s.isAuthorized) && s.unapplied.orderKilowatts == 0 {
		s.suspended = suspendedRelease{s.slot, s.isAuthorized}
	}
	s.isMinHoldLifted, s.isAuthorized = false, false
}

// suspendReleaseAtDemand follows the end of an authorization without a rise. The request that the output has reached can
// end before the rise to it, or the step, is applied.
func (s *State) suspendReleaseAtDemand() {
	switch {
	case s.output <= s.order.kilowatts || s.unapplied.orderKilowatts != 0:
	case s.unapplied.kilowatts > 0:
		s.suspended = suspendedRelease{s.unapplied.firstSlot, true}
	case s.step.isPending && s.step.start >= s.getAuthorizationSlot():
		s.suspended = suspendedRelease{s.step.start, true}
	}
}

// suspendReleaseAtEqualRequest follows a demand that has risen to exactly the output while the cluster is disarmed. previous is the state of the base.
func (s *State) suspendReleaseAtEqualRequest(policy *model.Policy, progress *Progress, previous *State) {
	hasReachedOutput := previous.output > previous.getDemand() && s.output == previous.output && s.output == s.getDemand() && s.output > s.order.kilowatts
	hasEndedAuthorization := previous.isAuthorized && !s.isAuthorized && s.isMinHoldLifted && s.unapplied.kilowatts == 0
	if policy.RestoresOnlyOnRelease && progress.MarkedSlot == 0 && hasReachedOutput && hasEndedAuthorization && s.suspended.riseSlot == 0 {
		s.suspended = suspendedRelease{s.slot, true}
	}
}

// resumeRelease accompanies the drop of the unapplied rise.
func (s *State) resumeRelease() {
	if s.unapplied.orderKilowatts != 0 {
		s.isMinHoldLifted, s.isAuthorized = false, false
	}
	if s.suspended.riseSlot != 0 {
		s.isMinHoldLifted, s.isAuthorized, s.suspended = true, s.isAuthorized || s.suspended.wasAuthorized, suspendedRelease{}
	}
}
