package bounds

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// timerLimit bounds how long a minimum hold or a step interval may delay a fall. It runs once the coordinators have seen its change applied.
type timerLimit struct {
	// changeSlot is the newest slot that can have made the change. A fall must be decided within the duration from latestStart, unless isPending.
	changeSlot, latestStart model.Slot
	isPending               bool
	// dueSlot is the slot whose decision must start the timer for latestStart to hold. It is 0 if all controllers have applied the change.
	dueSlot model.Slot
}

func (t *timerLimit) hasElapsed(duration time.Duration, slot model.Slot) bool {
	return t.changeSlot == 0 || !t.isPending && slot >= t.latestStart+max(1, countSlots(duration))
}

// restoration follows the state of the restoration policy. It is exact while the demand is known and each slot is applied at the next boundary.
type restoration struct {
	// demand covers the newest slot with an output, and all later ones.
	output, demand Range
	applied        appliedOutput
	minHold, step  timerLimit
	// markedKilowatts is the part of the output that certainly awaits no mark.
	markedKilowatts uint32
	// A release or an order authorizes a fall until the output has reached the demand, and lifts the minimum hold until the next rise.
	mayBeAuthorized, isAuthorized, mayBeLifted, isLifted bool
	// mayAwaitRelease is set while load can wait for the release that an earlier policy required.
	mayAwaitRelease bool
	// mayKeepWait is set if that wait can have begun in an earlier slot. No demand ends it then.
	mayKeepWait bool
	suspended   suspendedRelease
}

// suspendedRelease holds what a rise above kilowatts has ended, until the next applied slot shows whether the rise was dropped.
type suspendedRelease struct {
	kilowatts                    uint32
	mayBeAuthorized, mayBeLifted bool
}

// countSlots rounds up.
func countSlots(duration time.Duration) model.Slot {
	return model.GetSlot(duration + model.SlotDuration - 1)
}

func delaysFalls(policy *model.Policy) bool {
	return policy.MinHold > 0 || policy.RestoreStepKilowatts > 0 || policy.RestoresOnlyOnRelease
}

// authorizeFall takes a release or an order that the present slot can have applied, or certainly has.
func (r *restoration) authorizeFall(isCertain bool) {
	if r.mayBeLifted, r.mayBeAuthorized = true, true; isCertain {
		r.isLifted, r.isAuthorized = true, true
	}
}

// allowRise takes a rise that slot can have made.
func (r *restoration) allowRise(slot model.Slot) {
	r.minHold, r.isLifted = timerLimit{changeSlot: slot, isPending: true}, false
}

// allowHiddenRise takes a rise that an undecided slot before slot can have made.
func (r *restoration) allowHiddenRise(slot model.Slot) {
	r.allowRise(slot)
	r.step, r.isAuthorized = r.minHold, false
}

// changePolicy takes the first slot of another restoration policy.
func (r *restoration) changePolicy(previous *model.Policy, slot model.Slot) {
	r.mayAwaitRelease = r.mayAwaitRelease || previous.RestoresOnlyOnRelease
	r.applied.lowestAllowed = min(r.applied.lowestAllowed, r.applied.lowestDecided)
	// The time of a rise is not kept without a policy, nor that of a step once the load is restored.
	if !delaysFalls(previous) {
		r.allowRise(slot)
	}
	if previous.RestoreStepKilowatts == 0 || r.applied.kilowatts == 0 || r.applied.riseSlot > r.applied.fallSlot {
		r.applied.fallSlot = 0
	}
	if previous.RestoreStepKilowatts == 0 {
		r.applied.unsteppedKilowatts = r.applied.kilowatts - min(r.applied.kilowatts, r.output.Low)
	}
}

// getOutputRange takes the lower bound from what equipment has seen, and the upper one from the decided slots.
func (r *restoration) getOutputRange(policy *model.Policy, seen *Observation, demand Range) Range {
	getLimit := func(output uint32, mayFall bool) uint32 {
		switch {
		case !mayFall:
			return output
		case policy.RestoreStepKilowatts == 0:
			return 0
		}
		return output - min(output, policy.RestoreStepKilowatts)
	}
	applied, hasSteps := &r.applied, policy.RestoreStepKilowatts > 0
	mayBeLifted := r.mayBeLifted || r.suspended.mayBeLifted && applied.isInterrupted(seen.Slot)
	mayBeAuthorized := r.mayBeAuthorized || r.suspended.mayBeAuthorized && applied.isInterrupted(seen.Slot)
	mayFall := (mayBeLifted || mayHaveElapsed(applied.riseSlot, policy.MinHold, seen)) &&
		(!hasSteps || mayHaveElapsed(applied.fallSlot, policy.RestoreInterval, seen)) && (mayBeAuthorized || !policy.RestoresOnlyOnRelease)
	mustFall := (r.isLifted || policy.MinHold == 0 || r.minHold.hasElapsed(policy.MinHold, seen.Slot)) &&
		(!hasSteps || r.step.hasElapsed(policy.RestoreInterval, seen.Slot)) && (r.isAuthorized || !policy.RestoresOnlyOnRelease && !r.mayAwaitRelease)
	// A fall that an unapplied slot was allowed stays so, under the policy and the commands of that slot.
	if seen.ActionDelay != 0 || r.mayBeLifted || r.mayBeAuthorized {
		applied.lowestAllowed = min(applied.lowestAllowed, getLimit(applied.kilowatts, mayFall))
	}
	lowest := getLimit(r.output.Low, mayFall && (r.mayBeLifted || policy.MinHold == 0 || r.output.Low <= applied.kilowatts))
	if applied.isInterrupted(seen.Slot) {
		// The policy does not protect a rise that was never applied.
		lowest = min(lowest, applied.lowestDecided, getLimit(applied.kilowatts, mayFall))
	}
	if seen.ActionDelay != 0 {
		lowest = max(lowest, applied.lowestAllowed)
	}
	return Range{max(demand.Low, lowest), max(demand.High, getLimit(r.output.High, mustFall))}
}

func (r *restoration) updateSuspendedRelease(seen *Observation, output Range) {
	if output.High > r.output.High && (r.mayBeAuthorized || r.mayBeLifted) {
		r.suspended = suspendedRelease{r.output.High, r.mayBeAuthorized || r.suspended.mayBeAuthorized, true}
	}
	if seen.ActionDelay == 0 || !seen.Decision.HasOutput {
		return
	}
	if output.Low <= r.suspended.kilowatts {
		r.mayBeAuthorized, r.mayBeLifted = r.mayBeAuthorized || r.suspended.mayBeAuthorized, r.mayBeLifted || r.suspended.mayBeLifted
	}
	r.suspended = suspendedRelease{}
}

// getRiseMarkSlot returns the latest slot for a timely mark of the last rise.
func (m *Model) getRiseMarkSlot() model.Slot {
	return m.restoration.minHold.changeSlot + model.Slot(m.getActionDelay()) + maxMarkDelaySlots
}

// advanceRestoration takes the slot's output, which is a range only if the decision has none.
func (m *Model) advanceRestoration(seen *Observation, demand, output Range) {
	r, slot := &m.restoration, seen.Slot
	isExact := !seen.MayHaveLateMark && seen.ActionDelay > 0 && !r.applied.isInterrupted(slot) && (!r.minHold.isPending || r.minHold.changeSlot > r.applied.slot)
	// A rise that waits for its application is made again in each slot.
	if output.High > r.output.Low || output.High > r.applied.lowestDecided && r.applied.isInterrupted(slot) {
		r.allowRise(slot)
	}
	if output.Low < r.output.High {
		r.step = timerLimit{changeSlot: slot, isPending: true}
	}
	r.updateSuspendedRelease(seen, output)
	// If the output exceeds the demand, an undecided slot has made the rise, at an unknown time.
	if output.Low > r.output.High && output.Low <= demand.High {
		r.mayBeLifted = false
	}
	responseSlots := m.getResponseSlots()
	for _, limit := range []*timerLimit{&r.minHold, &r.step} {
		// Controllers that an outage stops before the due slot apply the change only afterwards.
		limit.isPending = limit.isPending || slot == limit.dueSlot && !seen.Decision.HasOutput
		if limit.isPending && isExact {
			limit.latestStart, limit.isPending = slot+model.Slot(seen.ActionDelay)-1, false
			if !seen.IsAppliedByAll {
				limit.dueSlot = limit.latestStart + 1
			}
		} else if limit.isPending && seen.ActionDelay > 0 && m.markedRun >= 2*responseSlots && int(slot-limit.changeSlot) >= responseSlots {
			limit.latestStart, limit.isPending = slot, false
		}
	}
	// An applied fall shows that the wait has ended, even if the slot of its release is uncertain.
	if seen.ActionDelay != 0 && !r.applied.isInterrupted(slot) && output.High < min(r.output.Low, r.applied.kilowatts) {
		r.mayAwaitRelease = false
	}
	mayRestore := output.High > demand.Low || m.mayBePinned
	// An order within an unapplied rise is part of it, and leaves no fall to resume.
	staysAtRise := output.High > r.applied.kilowatts && output.Low <= r.output.High && m.commands.getOrder(slot).Low <= r.applied.kilowatts
	hasUnappliedChange := seen.ActionDelay == 0 && (m.policy.RestoreStepKilowatts > 0 && output.Low < r.applied.kilowatts || staysAtRise)
	// A rise ends the wait only with its mark, one action delay after its slot.
	mayRiseBeUnapplied := output.High > r.applied.kilowatts || r.minHold.isPending || slot <= r.minHold.latestStart
	r.mayKeepWait = !r.isAuthorized && (mayRestore || r.mayKeepWait && output.High > 0 && (r.mayAwaitRelease || mayRiseBeUnapplied))
	r.mayBeAuthorized, r.mayAwaitRelease = r.mayBeAuthorized && (mayRestore || hasUnappliedChange), r.mayAwaitRelease && (mayRestore || r.mayKeepWait)
	r.isAuthorized = r.isAuthorized && (output.Low > demand.High || m.isPinned && output.High <= r.output.Low)
	if output.Low < r.markedKilowatts || !r.minHold.isPending && slot > m.getRiseMarkSlot() {
		r.markedKilowatts = output.Low
	}
	r.output = output
	r.applied.advanceSlot(seen, output, m.markedRun > 0)
}
