package check

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// dueTimeRetention exceeds a slot plus the largest clock error.
const dueTimeRetention = 2 * time.Second

// maxAdvance is how long before the boundary of its action delay a slot can be due.
const maxAdvance = 255 * time.Millisecond

// validSpan is a time within one slot in which each read of a controller's output returns one value, flagged valid.
type validSpan struct {
	start, end time.Duration
	kilowatts  uint32
	controller model.NodeID
}

func (s *validSpan) contains(other *validSpan) bool {
	return s.kilowatts == other.kilowatts && s.start <= other.start && s.end >= other.end
}

// accumulateValidTime accounts for a controller's valid output until now.
func (c *Checker) accumulateValidTime(id model.NodeID, now time.Duration) {
	controller := &c.controllers[id]
	start, end := controller.output.TakeValidInterval(now)
	switch span := &controller.validSpan; {
	case start == end:
	case span.end == start && span.kilowatts == controller.output.Kilowatts:
		span.end = end
	default:
		c.compareValidSpan(*span)
		*span = validSpan{start, end, controller.output.Kilowatts, id}
	}
}

// flushValidTime must run at each slot boundary, so that no span crosses one.
func (c *Checker) flushValidTime(id model.NodeID, now time.Duration) {
	c.accumulateValidTime(id, now)
	c.compareValidSpan(c.controllers[id].validSpan)
	c.controllers[id].validSpan = validSpan{}
}

// compareValidSpan requires that two valid outputs are equal, except within their controllers' clock errors of one of dueTimes in the committee's time.
func (c *Checker) compareValidSpan(span validSpan) {
	state := c.findSlot(model.GetSlot(span.start))
	if state == nil {
		return
	}
	clockError, step := c.getClockError(span.controller, span.start), c.committee.step
	dueTimes, inner := c.dueTimes, span
	// In a history without due times, each slot is due at a boundary.
	if slot := model.GetSlot(span.start + step); len(dueTimes) == 0 {
		dueTimes = []time.Duration{slot.GetStart(), (slot + 1).GetStart(), (slot + 2).GetStart()}
	}
	for _, dueAt := range dueTimes {
		inner.end = min(span.end, dueAt-step-clockError)
		c.addValidSpan(state, inner)
		inner.start = max(inner.start, dueAt-step+clockError)
	}
	inner.end = span.end
	c.addValidSpan(state, inner)
}

// observeDueTime requires that all decided and applied records of a slot that state a due time state the same.
func (c *Checker) observeDueTime(state *slotState, record *history.Record) {
	switch seen := &state.observation; {
	case record.Until == 0 || record.Until == seen.DueAt:
	case seen.DueAt == 0:
		seen.DueAt = record.Until
		c.dueTimes = slices.DeleteFunc(c.dueTimes, func(dueAt time.Duration) bool { return dueAt < c.now+c.committee.step-dueTimeRetention })
		c.dueTimes = append(c.dueTimes, seen.DueAt, model.GetSlot(seen.DueAt+model.SlotDuration-1).GetStart(),
			model.GetSlot(seen.DueAt+maxAdvance).GetStart())
		slices.Sort(c.dueTimes)
		c.dueTimes = slices.Compact(c.dueTimes)
	default:
		c.addViolation(newViolation(PromiseAgreement, state.slot, listIDs(record.Controller),
			"controller %d has the slot due at %s, and another at %s",
			record.Controller, formatOffset(record.Until, state.slot), formatOffset(seen.DueAt, state.slot)))
	}
}

func (c *Checker) addValidSpan(state *slotState, span validSpan) {
	if span.start >= span.end || state.hasOutputMismatch {
		return
	}
	for index := range state.validSpans {
		other := &state.validSpans[index]
		if other.contains(&span) {
			return
		}
		if start, end := max(span.start, other.start), min(span.end, other.end); start < end && other.kilowatts != span.kilowatts {
			state.hasOutputMismatch = true
			c.addViolation(newViolation(PromiseAgreement, state.slot, listIDs(other.controller, span.controller),
				"from %s to %s, controller %d had the valid output %d kW, but controller %d had the valid output %d kW",
				formatOffset(start, state.slot), formatOffset(end, state.slot), other.controller, other.kilowatts, span.controller, span.kilowatts))
			return
		}
	}
	state.validSpans = append(slices.DeleteFunc(state.validSpans, func(other validSpan) bool { return span.contains(&other) }), span)
}
