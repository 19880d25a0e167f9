package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// suspendedRelease is a release or an order that a rise has interrupted. It ends once
// any of the rise is applied, and resumes if the rise is dropped. The zero value is "none".
type suspendedRelease struct {
	// riseSlot is the slot of the first rise after the command.
	riseSlot      model.Slot
	wasAuthorized bool
}

// suspendRelease makes the whole restoration policy apply to a rise in the slot of s.
func (s *State) suspendRelease() {
	if s.isMinHoldLifted || s.isAuthorized {
		s.suspended = suspendedRelease{s.slot, s.isAuthorized}
	}
	s.isMinHoldLifted, s.isAuthorized = false, false
}

// resumeRelease accompanies the drop of the unapplied rise.
func (s *State) resumeRelease() {
	if s.suspended.riseSlot != 0 {
		s.isMinHoldLifted, s.isAuthorized, s.suspended = true, s.isAuthorized || s.suspended.wasAuthorized, suspendedRelease{}
	}
}
