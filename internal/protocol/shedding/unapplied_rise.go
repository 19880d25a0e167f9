package shedding

import (
	"cmp"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// unappliedRise is the part of the output that no controller is known to have applied. The restoration policy must not
// keep it up once its request has ended, or it would be shed only then. The zero value is "none".
type unappliedRise struct {
	kilowatts uint32
	// firstSlot is the earliest slot that can have made it.
	firstSlot model.Slot
	// minHoldStart is the start of the minimum hold of the load below the rise, or 0 if that is unknown.
	minHoldStart model.Slot
	// orderKilowatts is the value of an order that is at most the output only if this rise is applied, or 0.
	// Until then the output does not fall below it, and dropping the rise revokes the order's authorization.
	orderKilowatts uint32
}

// setKilowatts takes firstSlot only for a new rise.
func (u *unappliedRise) setKilowatts(kilowatts uint32, firstSlot model.Slot) {
	if *u = (unappliedRise{kilowatts, cmp.Or(u.firstSlot, firstSlot), u.minHoldStart, u.orderKilowatts}); kilowatts == 0 {
		*u = unappliedRise{}
	}
}

// setExcess takes how far the output is above one that has been applied. An applied part of the rise restarts the minimum hold below the rest.
func (s *State) setExcess(kilowatts uint32, firstSlot model.Slot) {
	if s.unapplied.minHoldStart != 0 && kilowatts < s.unapplied.kilowatts {
		s.unapplied.minHoldStart = s.slot
	}
	if s.unapplied.orderKilowatts != 0 && s.unapplied.orderKilowatts <= s.output-kilowatts {
		s.unapplied.orderKilowatts, s.isAwaitingRelease = 0, false
	}
	s.unapplied.setKilowatts(kilowatts, firstSlot)
}

// getExcess returns how far the output is above kilowatts.
func (s *State) getExcess(kilowatts uint32) uint32 { return s.output - min(s.output, kilowatts) }

// getFirstUnappliedSlot returns the first slot of the unapplied rise, or else that of a step that has suspended a release, or 0.
func (s *State) getFirstUnappliedSlot() model.Slot {
	return cmp.Or(s.unapplied.firstSlot, s.suspended.riseSlot)
}

// Downtime bounds the slots in which a controller did not run, since it applied its last output.
type Downtime struct {
	// LastSlotBefore is 0 if it is unknown.
	LastSlotBefore, FirstSlotAfter model.Slot
}

// OverlapsRise reports whether other controllers can have applied the unapplied rise of anchor, a withheld state, during d.
func (d Downtime) OverlapsRise(anchor *State) bool {
	return d.LastSlotBefore <= anchor.withholding.lastMarkSlot && d.FirstSlotAfter > anchor.getFirstUnappliedSlot()
}

// AddAppliedOutput states a controller's output in its census of anchor, if anchor is withheld and takes that output for unapplied.
func (c *Census) AddAppliedOutput(anchor *State, output model.Actuation, mayHaveBeenDown bool) {
	if !anchor.IsWithheld() || anchor.getFirstUnappliedSlot() == 0 {
		return
	}
	// A controller that can have been down during the rise does not know whether the others have applied it.
	c.limit, c.hasKnownOutput = max(c.limit, 1), !output.IsOutdated && (!mayHaveBeenDown || output.Slot >= anchor.getFirstUnappliedSlot())
	// The controller's last change is lost, and can have been that rise. Merge prefers any output that is known.
	if output.IsOutdated {
		output.Slot, output.Kilowatts = anchor.slot, anchor.output
	}
	hasEndedRelease := anchor.suspended.riseSlot != 0 && output.Slot >= anchor.suspended.riseSlot
	if hasEndedRelease || output.Slot >= anchor.unapplied.firstSlot && anchor.getExcess(output.Kilowatts) < anchor.unapplied.kilowatts {
		c.appliedKilowatts = min(output.Kilowatts, anchor.output)
	}
}

// AddMarkedRise states rise, which was marked before it was due, as applied. The controllers that have applied it can be absent, or have empty disks.
// A later output of the controller supersedes it.
func (c *Census) AddMarkedRise(anchor *State, rise, output model.Actuation) {
	var stated Census
	if stated.AddAppliedOutput(anchor, rise, false); rise.Slot > output.Slot && stated.appliedKilowatts > c.appliedKilowatts {
		c.Merge(&stated)
	}
}

// startTrackingAppliedOutput takes the whole output for unapplied in the first slot of a restoration policy, because a state
// without one does not show what was applied. The mark in progress corrects that at once, and otherwise a census from this slot on.
func (s *State) startTrackingAppliedOutput(policy *model.Policy, progress *Progress, previous *State) {
	// A pin, or the policy of a state of bdbd3e2, keeps an output that was applied. No request would restore it if the census failed to state it.
	isKept := previous.isPinned || previous.output > previous.getDemand()
	if s.minHold != (timer{}) || !s.delaysFalls(policy) || isKept && !s.IsWithheld() && progress.MarkedSlot == 0 {
		return
	}
	if s.unapplied.setKilowatts(s.output, 1); s.IsWithheld() {
		s.withholding.lastMarkSlot = max(s.withholding.lastMarkSlot, s.slot)
	}
}

// observeProgress tells the restoration policy what equipment has seen.
func (s *State) observeProgress(progress *Progress, evidence *Evidence) {
	if marked := DecodeState(progress.MarkedSlot, progress.MarkedValue); marked.slot != 0 && !marked.IsWithheld() && marked.isShadow == s.isShadow {
		if marked.slot >= s.suspended.riseSlot {
			s.suspended = suspendedRelease{}
		}
		// No mark has shown the rise that preceded this order, so the order itself has raised the applied output.
		if marked.output == marked.order.kilowatts && marked.slot >= s.getAuthorizationSlot() && s.getExcess(marked.output) < s.unapplied.kilowatts {
			s.isMinHoldLifted = false
		}
		// A mark from before the rise covers none of it, because a fall can lie between them.
		if excess := s.getExcess(marked.output); s.minHold.isPending && (marked.slot >= s.unapplied.firstSlot || excess > s.unapplied.kilowatts) {
			s.setExcess(excess, marked.slot+1)
		}
		minHoldStart := s.slot
		if s.isAuthorized && s.isMinHoldLifted {
			minHoldStart = s.getAuthorizationSlot()
		}
		s.minHold.observeApplied(marked.slot, minHoldStart)
		s.step.observeApplied(marked.slot, s.slot)
	}
	if !evidence.isUsableIn(s.slot) {
		return
	}
	if excess := s.getExcess(evidence.Census.appliedKilowatts); excess < s.unapplied.kilowatts {
		s.setExcess(excess, s.slot)
		s.suspended = suspendedRelease{}
	} else if evidence.Census.appliedKilowatts > 0 && evidence.Anchor >= s.suspended.riseSlot {
		s.suspended = suspendedRelease{}
	}
	// Nobody who has acknowledged the anchor has applied the rest, or still can. The output rises again if the demand has it.
	if s.IsWithheld() && evidence.Anchor >= s.withholding.lastMarkSlot {
		if s.resumeRelease(); s.unapplied.minHoldStart != 0 {
			s.minHold = timer{start: s.unapplied.minHoldStart}
		}
		if s.lowerOutput(s.unapplied.kilowatts); s.isPinned && s.retained > s.output {
			s.retained, s.isPinned = s.output, s.output > 0
		}
	}
}
