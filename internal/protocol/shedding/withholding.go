package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// Offers raise the floor without a certificate, but only a census lowers it. So after a time without certificates, the output
// can stem from requests that have long ended, and that no controller has applied. Such a state is withheld: it changes no
// controller's output. The output is not lowered instead, because a certificate that the coordinators have missed can have applied it.
// spec/restoration.pml models these rules together with those of restoration.go.

const (
	// ArmedSlots is for how many slots after its anchor is due a certificate keeps a controller armed.
	ArmedSlots = 4
	// maxMarkDelaySlots is how long after its due slot a slot's own certificate can mark it.
	maxMarkDelaySlots = 2
	// verificationSlots allows restarted controllers to verify their copies before a census.
	verificationSlots = 8
)

// Progress is what the coordinator of a slot knows about the application of the earlier ones. The zero value knows of none.
type Progress struct {
	// ActionDelay is that of the slot.
	ActionDelay model.Slot
	// MarkedSlot is the newest slot with an output whose mark is in force, or 0 if that is too old to keep a controller armed.
	MarkedSlot  model.Slot
	MarkedValue model.Value
}

// withholding describes an unbroken run of withheld states. The zero value is "not withheld".
type withholding struct {
	// lastMarkSlot is the last slot in which the mark of a state from before the run can come into force.
	lastMarkSlot model.Slot
	// disarmedSlot is the newest slot that was decided without a recent mark.
	disarmedSlot model.Slot
	// requestedKilowatts is the highest value that a setpoint or a census has shown since.
	requestedKilowatts uint32
}

// IsWithheld reports whether a controller with another output must not apply the state.
func (s *State) IsWithheld() bool { return s.withholding != withholding{} }

// IsWithheldFrom reports whether a controller with output must not apply the state. An equal output from before
// the unapplied change must not either, because its census would then state that change as applied.
func (s *State) IsWithheldFrom(output model.Actuation) bool {
	return s.IsWithheld() && (output.Kilowatts != s.output || output.Slot < s.getFirstUnappliedSlot())
}

// updateWithholding runs once the output is known. A state is withheld from the first slot without a recent mark, until current requests
// account for its output. An absent replica group can prevent that, so the run also ends after the time of two censuses.
func (s *State) updateWithholding(policy *model.Policy, progress *Progress, evidence *Evidence) {
	run := &s.withholding
	if progress.MarkedSlot == 0 {
		if !s.IsWithheld() {
			run.lastMarkSlot = s.slot - 1 + progress.ActionDelay + maxMarkDelaySlots
		}
		run.disarmedSlot, run.requestedKilowatts = s.slot, 0
	} else {
		run.requestedKilowatts = max(run.requestedKilowatts, s.setpoint.Kilowatts, s.getCertifiedDemand(evidence))
	}
	isRequested := s.output <= max(run.requestedKilowatts, s.setpoint.Kilowatts, s.order.kilowatts)
	// Without a restoration policy, the state does not follow which outputs were applied.
	isApplied := s.delaysFalls(policy) && s.unapplied.kilowatts == 0 && (!policy.RestoresOnlyOnRelease || !s.suspended.wasAuthorized)
	if isApplied || isRequested || s.slot-run.disarmedSlot > 2*progress.ActionDelay+2+verificationSlots {
		*run = withholding{}
	}
}

// mayDemandBeStale reports whether the requests behind the demand can end, or have ended, before the slot is applied: the cluster is disarmed, or a census that can show that is yet to come.
func (s *State) mayDemandBeStale(progress *Progress, evidence *Evidence) bool {
	isShown := s.getDemand() <= max(s.setpoint.Kilowatts, s.getCertifiedDemand(evidence))
	return s.getDemand() > s.order.kilowatts && (progress.MarkedSlot == 0 || !isShown && (s.IsAwaitingCensus() || !evidence.isUsableIn(s.slot)))
}

// getCertifiedDemand returns the value that the holds in the census of evidence confirm, or the last setpoint if that is
// higher and the census has not ended it. A certificate omits only a census that confirms its anchor's floor.
func (s *State) getCertifiedDemand(evidence *Evidence) uint32 {
	switch {
	case !evidence.isUsableIn(s.slot):
		return 0
	case !evidence.Census.IsPresent():
		return max(s.retained, evidence.AnchorFloor)
	default:
		return max(s.retained, evidence.Census.requests.getConfirmed(s.confirmationCount))
	}
}
