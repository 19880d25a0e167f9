package broadcast

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Under tight budgets and on saturated hosts, each slot waits for the previous decision, so one late decision makes many late.
// If every controller pulled each of those on schedule, the pulls would keep the slots from catching up.
// So a pull follows the previous decision's arrival.

// getFirstPullTime returns the time before which the decision of slot probably does not exist, or 0.
func (b *Broadcast) getFirstPullTime(slot model.Slot) time.Duration {
	previousSlot := b.decisions.GetPreviousInstance(slot)
	timing, previous := b.schedule.GetTiming(), b.decisions.FindDecided(previousSlot)
	switch state := b.slots.Find(previousSlot); {
	case !b.schedule.LacksSpareCapacity() || timing.AlwaysGathers || slot <= b.decisions.NewestDecided || b.slots.Get(slot).verdict != nil:
		return 0
	case previous == nil && slot%timeconst.StaleSlots == 0:
		// The previous slot may never be decided.
		return (slot + b.decisions.GetActionDelay() - 1).GetStart()
	case previous == nil:
		return model.Never
	case state != nil && state.wasDecidedLate:
		return previous.Record.DecidedAt + model.SlotDuration + timing.Spread
	default:
		return 0
	}
}

// resumeWaitingPulls follows each new decision, which can bring the results of getFirstPullTime forward.
func (b *Broadcast) resumeWaitingPulls() {
	if !b.slots.ContainsFunc(func(state *slotState) bool { return state.isPullWaiting }) {
		return
	}
	for slot := b.ctx.Slot; b.schedule.IsActive(slot); slot-- {
		if state := b.slots.Find(slot); state != nil && state.isPullWaiting && !b.decisions.Load(slot).HasValue() {
			b.SetTimer(step.TimerKind(wire.ItemDecision), slot, b.ctx.Now)
		}
	}
}
