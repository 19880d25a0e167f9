package bounds

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// restoration follows the state of the restoration policy. It is exact while the demand is known and each slot has an output.
type restoration struct {
	// demand covers the newest slot with an output, and all later ones.
	output, demand Range
	// minHoldEnd and stepEnd are the first slots in which the minimum hold and the step interval allow a fall.
	minHoldEnd, stepEnd slotRange
	// A release or an order authorizes a fall until the output has reached the demand.
	mayBeAuthorized, isAuthorized bool
}

// countSlots rounds up.
func countSlots(duration time.Duration) model.Slot {
	return model.GetSlot(duration + model.SlotDuration - 1)
}

// authorizeFall takes a release or an order that the present slot can have applied, or certainly has.
func (r *restoration) authorizeFall(isCertain bool) {
	if r.minHoldEnd.earliest, r.mayBeAuthorized = 0, true; isCertain {
		r.minHoldEnd.latest, r.isAuthorized = 0, true
	}
}

// allowHiddenRise takes a rise that an undecided slot before slot can have made.
func (r *restoration) allowHiddenRise(policy *model.Policy, slot model.Slot) {
	r.minHoldEnd.latest, r.stepEnd.latest, r.isAuthorized = slot+countSlots(policy.MinHold), slot+countSlots(policy.RestoreInterval), false
}

// limitTimers shortens the timers that an earlier policy has started to the durations of policy. Only a slot with an output is certain to do that.
func (r *restoration) limitTimers(policy *model.Policy, slot model.Slot, hasOutput bool) {
	limitTimer := func(end *slotRange, duration time.Duration) {
		if end.earliest = min(end.earliest, slot+countSlots(duration)); hasOutput {
			end.latest = min(end.latest, slot+countSlots(duration))
		}
	}
	limitTimer(&r.minHoldEnd, policy.MinHold)
	limitTimer(&r.stepEnd, policy.RestoreInterval)
}

func (r *restoration) getOutputRange(policy *model.Policy, slot model.Slot, demand Range) Range {
	getLimit := func(output uint32, mayFall bool) uint32 {
		switch {
		case !mayFall:
			return output
		case policy.RestoreStepKilowatts == 0:
			return 0
		}
		return output - min(output, policy.RestoreStepKilowatts)
	}
	mayFall := slot >= max(r.minHoldEnd.earliest, r.stepEnd.earliest) && (r.mayBeAuthorized || !policy.RestoresOnlyOnRelease)
	mustFall := slot >= max(r.minHoldEnd.latest, r.stepEnd.latest) && (r.isAuthorized || !policy.RestoresOnlyOnRelease)
	return Range{max(demand.Low, getLimit(r.output.Low, mayFall)), max(demand.High, getLimit(r.output.High, mustFall))}
}

// advanceSlot takes the slot's output, which is a range only if the decision has none.
func (r *restoration) advanceSlot(policy *model.Policy, slot model.Slot, demand, output Range) {
	startTimer := func(end *slotRange, duration time.Duration, isPossible, isCertain bool) {
		if isPossible {
			end.latest = slot + countSlots(duration)
		}
		if isCertain {
			end.earliest = end.latest
		}
	}
	startTimer(&r.minHoldEnd, policy.MinHold, output.High > r.output.Low, output.Low > r.output.High)
	startTimer(&r.stepEnd, policy.RestoreInterval, output.Low < r.output.High, output.High < r.output.Low)
	if output.Low > demand.High && output.Low > r.output.High {
		// An undecided slot has made the rise, at an unknown time.
		r.minHoldEnd.earliest = 0
	}
	r.output, r.mayBeAuthorized, r.isAuthorized = output, r.mayBeAuthorized && output.High > demand.Low, r.isAuthorized && output.Low > demand.High
}
