package decisions

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// SkipsAckRound reports whether the slot has no acknowledgement round. It is false for a nil entry.
func (e *Entry) SkipsAckRound() bool { return e != nil && e.skipsAckRound }

// isAckRoundDue reports whether the steady slot with value has an acknowledgement round. Censuses correct the bounds
// in parts, and each stage of a change of the configuration waits for a round. So the period is 2 while such work is in progress.
func (t *Table) isAckRoundDue(slot model.Slot, value *model.Value) bool {
	return slot%timeconst.SteadyAckPeriod == 0 ||
		slot%2 == 0 && (value.Epoch.Stage != model.StageStable || t.hasStateChanged(slot, value))
}

// hasStateChanged reports whether anything but renewals has changed the output state in the period up to slot.
func (t *Table) hasStateChanged(slot model.Slot, value *model.Value) bool {
	earlier := t.FindDecided(slot - timeconst.SteadyAckPeriod)
	if earlier == nil || !earlier.HasValue() || earlier.Value.Output == value.Output {
		return false
	}
	before, after := shedding.DecodeState(earlier.GetSlot(), earlier.Value), t.States.DecodeState(slot, *value)
	return before.EncodeWithoutRenewals() != after.EncodeWithoutRenewals()
}

// GetMarkAgeOrigin returns the slot from which the age of the mark of anchor counts. Every limit on that age allows for one slot
// without an acknowledgement round. Further such slots are no sign of a failure, and so do not count.
func (t *Table) GetMarkAgeOrigin(anchor model.Slot) model.Slot {
	nextRound := anchor + 1
	for t.FindDecided(nextRound).SkipsAckRound() {
		nextRound++
	}
	return max(anchor, nextRound-2)
}

// GetArmingOrigin is GetMarkAgeOrigin for the armed flag. It omits at most one slot, and none while the action delay
// exceeds that of anchor. So an outage that begins directly after a round disarms the controllers within 7 slots at an
// action delay of 1, although the failed round raises that to 2.
func (t *Table) GetArmingOrigin(anchor model.Slot) model.Slot {
	if entry := t.FindDecided(anchor); entry != nil && entry.HasValue() && t.GetActionDelay() > entry.GetDueSlot()-anchor {
		return anchor
	}
	return min(t.GetMarkAgeOrigin(anchor), anchor+1)
}

// isMarkOverdue reports whether no mark has its GetMarkAgeOrigin at slot or later.
func (t *Table) isMarkOverdue(slot model.Slot) bool {
	for anchor := slot; anchor > slot-timeconst.SteadyAckPeriod; anchor-- {
		if entry := t.FindDecided(anchor); entry != nil && entry.Level > 0 {
			return t.GetMarkAgeOrigin(anchor) < slot
		}
	}
	return true
}

// HasSteadyOutput reports whether the slots before slot have long had output, and are being marked.
func (t *Table) HasSteadyOutput(slot model.Slot, output model.Output) bool {
	// The certificates of steady slots do not wait for the action delay. If one is missing at this age, that of slot still keeps the outputs armed.
	const maxUnmarkedAge = 4
	// Depth 2 of a slot shows that every controller has marked it, so the outputs before it no longer matter.
	oldest, isMarkedByAll := slot-2-t.GetActionDelay(), false
	for earlier := slot - 1; earlier >= oldest; earlier-- {
		entry := t.FindDecided(earlier)
		if entry == nil || !entry.Record.HasOutput || !t.HasOutput(entry, output) && !isMarkedByAll {
			return false
		}
		isMarkedByAll = isMarkedByAll || entry.Level > 1
		// A new epoch changes the shares. The first roster of a scheduled one needs the rounds of the slots before it.
		epoch := entry.Value.Epoch
		if epoch.Stage == model.StageStarting && epoch.Since > oldest || epoch.Stage == model.StageScheduled && epoch.Since-slot <= 2*(slot-oldest) {
			return false
		}
	}
	return !t.isMarkOverdue(max(oldest, slot-maxUnmarkedAge))
}
