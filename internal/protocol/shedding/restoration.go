package shedding

import (
	"fmt"
	"hash/crc32"
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// timer measures the time for which equipment has seen a change of the output. The zero value knows of no change.
type timer struct {
	// start is the slot that decided the change while isPending, and then the slot in which it was applied.
	start     model.Slot
	isPending bool
	// legacyEnd is the first slot that may fall, in a state of data format 2 or 3. Those have no start.
	legacyEnd model.Slot
}

// observeApplied takes appliedSlot, whose output has been applied by slot.
func (t *timer) observeApplied(appliedSlot, slot model.Slot) {
	if t.isPending && appliedSlot >= t.start {
		*t = timer{start: slot}
	}
}

// hasElapsed reports whether the change is at least duration old in dueSlot.
func (t *timer) hasElapsed(duration time.Duration, dueSlot model.Slot) bool {
	return duration <= 0 || t.start == 0 || !t.isPending && dueSlot >= t.start+countSlots(duration)
}

// convertLegacyEnd gives the timer the start from which it elapses at legacyEnd.
func (t *timer) convertLegacyEnd(duration time.Duration, slot model.Slot) {
	if t.legacyEnd != 0 {
		*t = timer{start: min(slot, t.legacyEnd+1-countSlots(duration))}
	}
}

// restoration is the state of the restoration policy, which delays each fall of the output. It has no timer unless the policy delays falls.
type restoration struct {
	// minHold starts at the last rise or at the command that has lifted it, and step at the last step. Their durations are those of the policy in force.
	minHold, step timer
	// isMinHoldLifted means that a release or an order has followed the last rise.
	isMinHoldLifted bool
	unapplied       unappliedRise
	suspended       suspendedRelease
	// isAwaitingRelease means that the output is above the demand, and falls only after a release or an order.
	// An unapplied rise, or a demand that can be stale, does not end the wait. Nor does any demand under a later policy that would not start the wait again.
	isAwaitingRelease bool
	// isAuthorized means that a release or an order has allowed the fall that is under way.
	isAuthorized bool
	// policyChecksum identifies the policy under which the output is above the demand. It is 0 otherwise, or if the policy is unknown.
	policyChecksum uint16
}

// computePolicyChecksum returns a checksum, never 0, of the settings that delay a fall.
func computePolicyChecksum(policy *model.Policy) uint16 {
	settings := fmt.Append(nil, int64(policy.MinHold), policy.RestoreStepKilowatts, int64(policy.RestoreInterval), policy.RestoresOnlyOnRelease)
	return uint16(crc32.ChecksumIEEE(settings)%math.MaxUint16) + 1
}

// maxTimerSlots bounds the minimum hold and the step interval, at 34 years.
const maxTimerSlots = math.MaxUint32

// countSlots rounds duration up to whole slots.
func countSlots(duration time.Duration) model.Slot {
	if duration <= 0 {
		return 0
	}
	return min(model.Slot((duration-1)/model.SlotDuration)+1, maxTimerSlots)
}

func (r *restoration) delaysFalls(policy *model.Policy) bool {
	return policy.MinHold > 0 || policy.RestoreStepKilowatts > 0 || policy.RestoresOnlyOnRelease || r.isAwaitingRelease
}

// startMissingTimers completes a state that was decided without a restoration policy, or has an earlier format.
// mayHaveNewPolicy states that the policy can differ from that of the previous state.
func (s *State) startMissingTimers(policy *model.Policy, mayHaveNewPolicy bool) {
	switch {
	case s.minHold != timer{} || s.output == 0:
	case mayHaveNewPolicy:
		// The last rise can be of any earlier slot.
		s.minHold = timer{start: s.slot, isPending: true}
	default:
		s.minHold.legacyEnd = s.slot
	}
	s.minHold.convertLegacyEnd(policy.MinHold, s.slot)
	s.step.convertLegacyEnd(policy.RestoreInterval, s.slot)
}

// advanceOutput raises the output to the demand at once, and lowers it as policy allows.
// The timers must have elapsed by the next slot: if the action delay falls, a later slot applies the fall before this one is due.
// After a gap in the slots or in the marks it still falls by one step only.
// If mayDemandBeStale is set, the step that would reach the demand, and so end a release, waits.
func (s *State) advanceOutput(policy *model.Policy, mayDemandBeStale bool) {
	demand, dueSlot, change := s.getDemand(), s.slot+1, timer{start: s.slot, isPending: true}
	needsRelease := (policy.RestoresOnlyOnRelease || s.isAwaitingRelease) && !s.isAuthorized
	excess := s.getExcess(max(demand, s.unapplied.orderKilowatts))
	mayFall := excess > 0 && !needsRelease && (s.isMinHoldLifted || s.minHold.hasElapsed(policy.MinHold, dueSlot))
	switch {
	case demand > s.output:
		if s.unapplied.kilowatts == 0 && policy.MinHold > 0 && !s.minHold.isPending {
			s.unapplied.minHoldStart = s.minHold.start
		}
		s.unapplied.setKilowatts(s.unapplied.kilowatts+demand-s.output, s.slot)
		s.output, s.minHold = demand, change
		s.suspendRelease()
	case mayFall && policy.RestoreStepKilowatts == 0:
		s.lowerOutput(excess)
	case mayDemandBeStale && policy.RestoresOnlyOnRelease && excess <= policy.RestoreStepKilowatts:
	case mayFall && !s.step.isPending && s.step.hasElapsed(policy.RestoreInterval, dueSlot):
		s.lowerOutput(min(excess, policy.RestoreStepKilowatts))
		s.step = change
	}
	// A pinned output only equals the demand until the fall resumes.
	isRestoring := s.output > demand || s.isPinned
	keepsWaiting := s.isAwaitingRelease && s.output > 0 && (!policy.RestoresOnlyOnRelease || s.unapplied.kilowatts > 0 || mayDemandBeStale)
	s.isAuthorized, s.isAwaitingRelease = s.isAuthorized && isRestoring, needsRelease && (isRestoring || keepsWaiting) || keepsWaiting && s.unapplied.orderKilowatts != 0
	s.deleteUnusedTimers(policy, dueSlot)
}

// lowerOutput restores kilowatts, the unapplied ones first.
func (s *State) lowerOutput(kilowatts uint32) {
	s.output -= kilowatts
	s.unapplied.setKilowatts(s.unapplied.kilowatts-min(s.unapplied.kilowatts, kilowatts), s.slot)
}

// deleteUnusedTimers keeps the value small, and independent of the marks unless policy needs them.
func (s *State) deleteUnusedTimers(policy *model.Policy, dueSlot model.Slot) {
	// A pin must fall with a dropped rise under any policy.
	if !s.delaysFalls(policy) && (!s.isPinned || s.unapplied.kilowatts == 0) || s.output == 0 {
		s.minHold, s.isMinHoldLifted, s.unapplied, s.suspended = timer{}, false, unappliedRise{}, suspendedRelease{}
	}
	if policy.RestoreStepKilowatts == 0 || s.output == 0 && s.step.hasElapsed(policy.RestoreInterval, dueSlot) {
		s.step = timer{}
	}
}
