package specification

import (
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// timer bounds a minimum hold or a step interval. It may run from when equipment saw its change, and must run once
// the coordinators have had the mark of that change.
type timer struct {
	// shownAt is the earliest time at which equipment can have seen the change, or 0.
	shownAt time.Duration
	// changeSlot is the newest slot that can have made a change, or 0. latestStart applies unless isPending.
	changeSlot, latestStart model.Slot
	isPending               bool
}

// countSlots rounds up.
func countSlots(duration time.Duration) model.Slot {
	return model.GetSlot(duration + model.SlotDuration - 1)
}

func (t *timer) allowChange(slot model.Slot) { t.changeSlot, t.isPending = slot, true }

// mayHaveElapsed reports whether duration can have passed by the time at which seen is applied.
func (t *timer) mayHaveElapsed(duration time.Duration, seen *Observation) bool {
	delay := model.Slot(seen.ActionDelay)
	if delay <= 0 {
		delay = 1 + maxMarkDelaySlots
	}
	return t.shownAt == 0 || duration == 0 || (seen.Slot+delay).GetStart()-seen.Advance >= t.shownAt+duration
}

func (t *timer) hasElapsed(duration time.Duration, slot model.Slot) bool {
	return t.changeSlot == 0 || !t.isPending && slot >= t.latestStart+max(1, countSlots(duration))
}

// restoration follows the restoration policy. Low ends derive from what equipment has seen, and high ends from the
// decided slots. It is exact while the demand is known and each slot is applied at the next boundary.
type restoration struct {
	// output covers the newest slot with an output, and all later ones.
	output Range
	// latch is the level below which the minimum hold, or the wait for a command, prevents a fall.
	latch                        Range
	mayNeedCommand, needsCommand bool
	// lastManualSlot is the last slot with RestoresOnlyOnRelease.
	lastManualSlot model.Slot
	minHold, step  timer
	// isDueWithinSlot means that the newest slot with a known due time was due before its end.
	isDueWithinSlot bool
	// shownKilowatts is the output of the newest applied slot. The next step starts from stepKilowatts, which is lower
	// after a later slot without steps.
	shownKilowatts, stepKilowatts uint32
	// If hasCommand, a command since the newest applied slot can have allowed a fall to commandKilowatts.
	hasCommand       bool
	commandKilowatts uint32
}

// allowCommand takes an order, or a release with 0 kW, that the slot can have applied.
func (r *restoration) allowCommand(kilowatts uint32) {
	if !r.hasCommand {
		r.commandKilowatts = math.MaxUint32
	}
	r.latch.Low, r.commandKilowatts, r.hasCommand = min(r.latch.Low, kilowatts), min(r.commandKilowatts, kilowatts), true
	r.needsCommand = r.needsCommand && r.latch.Low > 0
}

func (r *restoration) completeCommand(c *command) {
	kilowatts := c.request.Decision.Kilowatts
	r.latch.High = min(r.latch.High, max(kilowatts, c.laterDemand))
	r.mayNeedCommand = r.mayNeedCommand && (kilowatts > 0 || c.applied.earliest <= r.lastManualSlot)
}

// allowHiddenRise takes a rise that an undecided slot before slot can have made.
func (r *restoration) allowHiddenRise(kilowatts uint32, slot model.Slot) {
	r.latch.High = max(r.latch.High, kilowatts)
	r.minHold.allowChange(slot)
	r.step.allowChange(slot)
}

// changePolicy moves the order into or out of the latch if the order mode changes, so that the output stays.
func (r *restoration) changePolicy(previous, next *model.Policy, order Range, slot model.Slot) {
	if next.RestoresOnlyOnRelease && !previous.RestoresOnlyOnRelease {
		r.latch.High = r.output.High
	}
	// A step of the previous size can reach equipment with a slot of the next policy, if that is due no later.
	if step := next.RestoreStepKilowatts; step < previous.RestoreStepKilowatts && subtractKilowatts(r.stepKilowatts, step) > r.output.Low {
		r.stepKilowatts = r.output.Low + step
	}
	if previous.MinHold != next.MinHold {
		r.latch.High = r.output.High
		r.minHold.allowChange(slot)
	}
	switch {
	case next.IsOrderAdditive && !previous.IsOrderAdditive:
		r.latch = Range{subtractKilowatts(r.latch.Low, order.High), subtractKilowatts(r.latch.High, order.Low)}
	case previous.IsOrderAdditive && !next.IsOrderAdditive:
		r.latch = Range{min(r.output.Low, r.latch.Low+order.Low), min(r.output.High, r.latch.High+order.High)}
		// An unapplied rise can be that of the order, which has started no minimum hold.
		if r.hasCommand, r.commandKilowatts = true, 0; !r.needsCommand && r.output.High > r.shownKilowatts {
			r.latch.Low = 0
		}
		r.minHold.allowChange(slot)
	}
}

// applyOrder returns what the requests and the order ask for together. The maximum limits only a rise above output.
func (m *Model) applyOrder(requested, order, output uint32) uint32 {
	if !m.cluster.Policy.IsOrderAdditive {
		return max(requested, order)
	}
	limit := max(m.admission.MaxSetpointKilowatts, output)
	return max(requested, order, uint32(min(uint64(requested)+uint64(order), uint64(limit))))
}

// getOutputRange takes the demand without the order, and the highest setpoint that the slot's proposals allow.
func (m *Model) getOutputRange(seen *Observation, demand, order Range, proposedKilowatts uint32) Range {
	r, policy := &m.restoration, &m.cluster.Policy
	if seen.DueAt != 0 {
		r.isDueWithinSlot = seen.DueAt < (seen.Slot + 1).GetStart()
	}
	// An outage can end with the withdrawal of a rise that no equipment has seen.
	mayWithdrawRise := m.mayFollowSuspension && r.output.High > r.shownKilowatts
	if mayWithdrawRise {
		r.latch.Low = min(r.latch.Low, r.shownKilowatts)
	}
	if policy.RestoresOnlyOnRelease || r.needsCommand || !r.minHold.mayHaveElapsed(policy.MinHold, seen) {
		demand.Low = max(demand.Low, r.latch.Low)
	}
	if policy.RestoresOnlyOnRelease || r.mayNeedCommand || m.mayBeInMinHold() {
		demand.High = max(demand.High, r.latch.High)
	}
	output := Range{m.applyOrder(demand.Low, order.Low, r.output.Low), m.applyOrder(demand.High, order.High, r.output.High)}
	if policy.RestoreStepKilowatts > 0 {
		stepped := r.output
		if mayWithdrawRise {
			stepped.Low = min(stepped.Low, r.shownKilowatts)
		}
		if seen.isApplied() {
			stepped.Low = max(stepped.Low, r.stepKilowatts)
		}
		if r.step.mayHaveElapsed(policy.RestoreInterval, seen) {
			stepped.Low = subtractKilowatts(stepped.Low, policy.RestoreStepKilowatts)
		}
		if r.step.hasElapsed(policy.RestoreInterval, m.getTimerSlot()) {
			stepped.High = subtractKilowatts(stepped.High, policy.RestoreStepKilowatts)
		}
		output = output.getMaximum(stepped)
	}
	switch {
	case m.isSuspended:
		return r.output
	case m.mayBeSuspended && seen.RaisesOutput:
		// A suspended slot may shed less than the demand, but no further load for a request that has ended.
		// One that is proposed for this slot has not ended, even if its offer was lost.
		keptLimit := max(r.shownKilowatts, m.applyOrder(proposedKilowatts, order.High, r.output.High))
		return Range{min(output.Low, r.output.Low), max(output.High, min(r.output.High, keptLimit))}
	case m.mayBeSuspended && seen.isApplied():
		return output.getUnion(r.output.getMaximum(Range{Low: r.shownKilowatts}))
	case m.mayBeSuspended:
		return output.getUnion(r.output)
	}
	return output
}

// getTimerSlot returns the last slot that has certainly ended when the present one is due. Timers count only whole slots.
func (m *Model) getTimerSlot() model.Slot {
	if m.restoration.isDueWithinSlot {
		return m.slot - 1
	}
	return m.slot
}

func (m *Model) mayBeInMinHold() bool {
	return m.cluster.Policy.MinHold > 0 && !m.restoration.minHold.hasElapsed(m.cluster.Policy.MinHold, m.getTimerSlot())
}

// advanceRestoration takes the slot's output, which is a range only if the decision has none.
func (m *Model) advanceRestoration(seen *Observation, demand, order, output Range) {
	r, policy := &m.restoration, &m.cluster.Policy
	if policy.RestoresOnlyOnRelease {
		r.lastManualSlot = m.slot
	}
	r.needsCommand = policy.RestoresOnlyOnRelease || r.needsCommand && r.latch.Low > 0
	r.mayNeedCommand = policy.RestoresOnlyOnRelease || r.mayNeedCommand && r.latch.High > 0
	// An additive order is not latched, and starts no minimum hold.
	mayRise, hasRisen := demand.High > r.latch.Low, demand.Low > r.latch.High && !m.mayBeSuspended
	riseKilowatts := demand.Low
	if !policy.IsOrderAdditive {
		demand = demand.getMaximum(order)
		mayRise, hasRisen, riseKilowatts = output.High > r.output.Low, output.Low > r.shownKilowatts, output.Low
	}
	if mayRise && !m.isSuspended {
		r.minHold.allowChange(m.slot)
	}
	if output.Low < r.output.High {
		r.step.allowChange(m.slot)
	}
	m.advanceLatch(seen, demand, mayRise)
	r.output, r.latch.High = output, min(r.latch.High, output.High)
	if policy.RestoreStepKilowatts == 0 {
		r.stepKilowatts, r.step.shownAt = min(r.stepKilowatts, output.Low), 0
	}
	m.startTimer(&r.minHold, seen)
	m.startTimer(&r.step, seen)
	if seen.isApplied() {
		r.showOutput(seen, hasRisen, riseKilowatts)
	}
}

func (m *Model) advanceLatch(seen *Observation, demand Range, mayRise bool) {
	r, isEffective := &m.restoration, seen.Decision.HasOutput && !m.mayBeSuspended
	switch {
	case m.isSuspended:
	case r.mayNeedCommand || mayRise && m.mayBeInMinHold():
		r.latch.High = max(r.latch.High, demand.High)
	case isEffective && !m.mayBeInMinHold():
		r.latch.High = demand.High
	case mayRise:
		r.latch.High = max(r.latch.High, demand.High)
	}
	if r.needsCommand && isEffective {
		r.latch.Low = max(r.latch.Low, demand.Low)
	} else if !r.needsCommand && r.minHold.mayHaveElapsed(m.cluster.Policy.MinHold, seen) {
		r.latch.Low = min(r.latch.Low, demand.Low)
	}
}

// startTimer sets the latest start of a pending timer. An outage directly after the start can restart it.
func (m *Model) startTimer(t *timer, seen *Observation) {
	switch {
	case !t.isPending:
		// An outage that prevents a slot's output can have begun in the slot before, after a controller has marked that.
		outageSlot := m.slot
		if !seen.Decision.HasOutput {
			outageSlot--
		}
		t.isPending = m.markedRun == 0 && outageSlot <= t.latestStart+1+armedSlots
	case !seen.isApplied():
	case !seen.MayHaveLateMark && !m.mayBeSuspended:
		t.latestStart, t.isPending = m.slot+model.Slot(seen.ActionDelay)-1, false
	case m.markedRun >= 2*m.responseSlots && int(m.slot-t.changeSlot) >= m.responseSlots:
		t.latestStart, t.isPending = m.slot, false
	}
}

// showOutput takes an applied slot. If hasRisen, the policy must now protect riseKilowatts.
func (r *restoration) showOutput(seen *Observation, hasRisen bool, riseKilowatts uint32) {
	shownAt, kilowatts := (seen.Slot+model.Slot(seen.ActionDelay)).GetStart()-seen.Advance, seen.Decision.OutputKilowatts
	// A late decision takes a mark that has only just arrived for one from the start of its slot.
	if seen.MayHaveLateMark {
		shownAt = max((seen.Slot+1).GetStart()-seen.Advance, shownAt-maxMarkDelaySlots*model.SlotDuration)
	}
	r.minHold.shownAt, r.step.shownAt = min(r.minHold.shownAt, shownAt), min(r.step.shownAt, shownAt)
	if r.hasCommand {
		riseKilowatts = min(riseKilowatts, r.commandKilowatts)
	}
	if hasRisen {
		r.latch.Low, r.minHold.shownAt = max(r.latch.Low, riseKilowatts), shownAt
	}
	if kilowatts < r.stepKilowatts {
		r.step.shownAt = shownAt
	}
	r.shownKilowatts, r.stepKilowatts, r.hasCommand = kilowatts, kilowatts, false
}
