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
}

// setKilowatts takes firstSlot only for a new rise.
func (u *unappliedRise) setKilowatts(kilowatts uint32, firstSlot model.Slot) {
	if *u = (unappliedRise{kilowatts, cmp.Or(u.firstSlot, firstSlot)}); kilowatts == 0 {
		*u = unappliedRise{}
	}
}

// getExcess returns how far the output is above kilowatts.
func (s *State) getExcess(kilowatts uint32) uint32 { return s.output - min(s.output, kilowatts) }

// AddAppliedOutput states a controller's output in its census of anchor, if anchor is withheld and takes that output for unapplied.
func (c *Census) AddAppliedOutput(anchor *State, output model.Actuation) {
	if !anchor.IsWithheld() || anchor.unapplied.kilowatts == 0 {
		return
	}
	// The controller's last change is lost, and can have been that rise.
	if output.IsOutdated {
		output.Slot, output.Kilowatts = anchor.slot, anchor.output
	}
	if output.Slot >= anchor.unapplied.firstSlot && anchor.getExcess(output.Kilowatts) < anchor.unapplied.kilowatts {
		c.limit, c.appliedKilowatts = max(c.limit, 1), min(output.Kilowatts, anchor.output)
	}
}

// observeProgress tells the restoration policy what equipment has seen.
func (s *State) observeProgress(progress *Progress, evidence *Evidence) {
	if marked := DecodeState(progress.MarkedSlot, progress.MarkedValue); marked.slot != 0 && !marked.IsWithheld() && marked.isShadow == s.isShadow {
		if s.minHold.isPending {
			s.unapplied.setKilowatts(s.getExcess(marked.output), marked.slot+1)
		}
		s.minHold.observeApplied(marked.slot, s.slot)
		s.step.observeApplied(marked.slot, s.slot)
	}
	if !evidence.isUsableIn(s.slot) {
		return
	}
	s.unapplied.setKilowatts(min(s.unapplied.kilowatts, s.getExcess(evidence.Census.appliedKilowatts)), s.slot)
	// Nobody who has acknowledged the anchor has applied the rest, or still can. The output rises again if the demand has it.
	if s.IsWithheld() && evidence.Anchor >= s.withholding.lastMarkSlot {
		s.lowerOutput(s.unapplied.kilowatts)
	}
}
