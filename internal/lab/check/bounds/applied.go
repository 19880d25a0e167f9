package bounds

import (
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// interruptionSlots is the distance from the last applied slot at which the controllers can be disarmed.
	interruptionSlots = 5
	// censusWaitSlots is the least time for which a rise waits for a census, once marks have resumed.
	censusWaitSlots = 12
	// maxMarkDelaySlots is how long after its due slot a slot's own certificate can mark it.
	maxMarkDelaySlots = 2
)

// appliedOutput follows what equipment sees at the controller that is the first to apply each slot.
type appliedOutput struct {
	// kilowatts is the output of slot, the newest applied one.
	kilowatts uint32
	slot      model.Slot
	// riseSlot and fallSlot are the earliest slots in which the last rise and the last fall can have been applied, or 0.
	riseSlot, fallSlot model.Slot

	// The other fields cover the slots since. lowestAllowed is the lowest output that the restoration policy has allowed.
	lowestAllowed, lowestDecided uint32
	firstMarkedSlot              model.Slot
	// unsteppedKilowatts is the fall that a policy without steps has decided. Applying it starts no step interval.
	unsteppedKilowatts uint32
}

func (a *appliedOutput) isInterrupted(slot model.Slot) bool { return slot-a.slot >= interruptionSlots }

// mayHaveElapsed reports whether duration can have passed from the slot start, which may be 0, until seen is applied.
func mayHaveElapsed(start model.Slot, duration time.Duration, seen *Observation) bool {
	delay := model.Slot(seen.ActionDelay)
	if delay <= 0 {
		delay = maxActionDelay
	}
	return start == 0 || duration == 0 || seen.Slot+delay >= start+countSlots(duration)
}

func (a *appliedOutput) advanceSlot(seen *Observation, output Range, isMarked bool) {
	if seen.ActionDelay == 0 || !seen.Decision.HasOutput {
		if isMarked && a.firstMarkedSlot == 0 {
			a.firstMarkedSlot = seen.Slot
		}
		a.lowestDecided = min(a.lowestDecided, output.Low)
		return
	}
	appliedSlot, kilowatts := seen.Slot+model.Slot(seen.ActionDelay), seen.Decision.OutputKilowatts
	// A late decision takes a mark that has only just arrived for one from the start of its slot.
	if seen.MayHaveLateMark {
		appliedSlot = max(seen.Slot+1, appliedSlot-maxMarkDelaySlots)
	}
	riseSlot, fallSlot := min(a.riseSlot, appliedSlot), min(a.fallSlot, appliedSlot)
	if kilowatts > a.kilowatts {
		riseSlot = appliedSlot
	} else if kilowatts < a.kilowatts-a.unsteppedKilowatts {
		fallSlot = appliedSlot
	}
	*a = appliedOutput{kilowatts: kilowatts, slot: seen.Slot, riseSlot: riseSlot, fallSlot: fallSlot, lowestAllowed: kilowatts, lowestDecided: kilowatts}
}

// getRiseLimit returns the highest output that may be applied in seen: requests that have long ended must not raise it.
func (m *Model) getRiseLimit(seen *Observation) uint32 {
	applied := &m.restoration.applied
	hasWaitExpired := applied.firstMarkedSlot != 0 && seen.Slot-applied.firstMarkedSlot > censusWaitSlots
	if seen.ActionDelay == 0 || !applied.isInterrupted(seen.Slot) || hasWaitExpired {
		return math.MaxUint32
	}
	limit := applied.kilowatts
	for _, earlier := range m.recent[max(0, len(m.recent)-2*m.getResponseSlots()):] {
		limit = max(limit, earlier.possible, earlier.proposed, earlier.highestWithoutHold)
	}
	return limit
}
