package check

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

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

// compareValidSpan requires that two valid outputs are equal, except within their controllers' clock errors of a slot boundary in the committee's time.
func (c *Checker) compareValidSpan(span validSpan) {
	state := c.findSlot(model.GetSlot(span.start))
	if state == nil {
		return
	}
	clockError, step := c.getClockError(span.controller, span.start), c.committee.step
	for slot := model.GetSlot(span.start + step); slot.GetStart()-step < span.end; slot++ {
		inner := span
		inner.start, inner.end = max(span.start, slot.GetStart()-step+clockError), min(span.end, (slot+1).GetStart()-step-clockError)
		if inner.start < inner.end && !state.hasOutputMismatch {
			c.addValidSpan(state, inner)
		}
	}
}

func (c *Checker) addValidSpan(state *slotState, span validSpan) {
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
