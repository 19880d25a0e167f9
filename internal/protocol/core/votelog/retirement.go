package votelog

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// retirePeriodSlots is how often an acceptor drops the votes of decided slots.
	retirePeriodSlots = 16
	// slotsPerRead keeps a read of cached history far below the timeout of model.History.TryRead.
	slotsPerRead = 128
)

// Retirement drops the inactive slots of a log that the history can answer for, that have no vote, or that are past retention.
type Retirement struct {
	step.Timers
	log      *Log
	schedule *schedule.Schedule
	// keptCount is the number of slots that the acceptor held after the last retireVotes.
	keptCount int
}

// NewRetirement returns the retirement of the votes of log.
func NewRetirement(log *Log, slotSchedule *schedule.Schedule) *Retirement {
	return &Retirement{log: log, schedule: slotSchedule}
}

// StartSlot retires at most slotsPerRead slots, because the slot's offers are sent only after it. Recovery adds thousands of
// votes per second. Those are retired at the next quiet time, since each report to a coordinator visits all votes.
func (r *Retirement) StartSlot() {
	if r.log.Acceptor == nil || !r.log.Guard.HasFloor() {
		return
	}
	switch count, isDue := r.log.Acceptor.CountSlots(), r.log.ctx.Slot%retirePeriodSlots == 0; {
	case isDue && count <= slotsPerRead:
		r.retireVotes()
	case isDue || count > r.keptCount+slotsPerRead:
		r.SetTimer(0, 0, r.schedule.GetQuietTime(0))
	}
}

// HandleTimer retires the votes that StartSlot has deferred.
func (r *Retirement) HandleTimer(step.Timer) { r.retireVotes() }

func (r *Retirement) retireVotes() {
	slots := slices.DeleteFunc(r.log.Acceptor.ListSlots(), func(slot model.Slot) bool { return slot >= r.log.ctx.Slot || r.schedule.IsActive(slot) })
	for batch := range slices.Chunk(slots, slotsPerRead) {
		r.log.retireSlots(r.schedule.Decisions, batch)
	}
	r.keptCount = r.log.Acceptor.CountSlots()
}

func (l *Log) retireSlots(table *decisions.Table, slots []model.Slot) {
	history, stored := table.History, make(map[model.Slot]model.Decision, len(slots))
	if !history.TryRead(func() {
		for _, slot := range slots {
			if decision, found := history.GetDecision(slot); found {
				stored[slot] = decision
			}
		}
	}) {
		return
	}
	for _, slot := range slots {
		decision, isStored := stored[slot]
		if isStored {
			// An earlier process can have stored the decision.
			l.DiscardOverruledVote(slot, decision.Proposal)
		}
		if isStored || !l.Acceptor.HasAccepted(slot) {
			l.Acceptor.Retire(slot)
		} else if slot < table.GetRetentionStart() {
			// The retention can rise, or the clock go back.
			l.expiredThrough = max(l.expiredThrough, slot)
			l.Acceptor.Retire(slot)
		}
	}
}
