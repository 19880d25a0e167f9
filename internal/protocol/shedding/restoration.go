package shedding

import (
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// restoration is the state of the restoration policy, which delays each fall of the output.
type restoration struct {
	// minHoldEnd and stepEnd are the first slots in which the minimum hold and the step interval allow a fall.
	minHoldEnd, stepEnd model.Slot
	// isAuthorized means that a release or an order has allowed the fall that is under way.
	isAuthorized bool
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

// authorize lifts the minimum hold and the wait for a release. The steps still apply.
func (r *restoration) authorize() { r.minHoldEnd, r.isAuthorized = 0, true }

// advanceOutput returns the output of slot. It rises to demand at once, and falls as policy allows.
// After a gap in the slots it still falls by one step only.
func (r *restoration) advanceOutput(policy *model.Policy, slot model.Slot, output, demand uint32) uint32 {
	minHoldEnd, stepEnd := slot+countSlots(policy.MinHold), slot+countSlots(policy.RestoreInterval)
	// The policy can have changed since the timers were started.
	r.minHoldEnd, r.stepEnd = min(r.minHoldEnd, minHoldEnd), min(r.stepEnd, stepEnd)
	mayFall := slot >= r.minHoldEnd && slot >= r.stepEnd && (r.isAuthorized || !policy.RestoresOnlyOnRelease)
	switch {
	case demand > output:
		output, r.minHoldEnd = demand, minHoldEnd
	case demand < output && mayFall && policy.RestoreStepKilowatts == 0:
		output = demand
	case demand < output && mayFall:
		output, r.stepEnd = output-min(output-demand, policy.RestoreStepKilowatts), stepEnd
	}
	r.isAuthorized = r.isAuthorized && output > demand
	return output
}
