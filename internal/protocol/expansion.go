package protocol

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// maxParkedMessages holds the votes of one committee, twice.
const maxParkedMessages = 128

// parkedMessage waits for the value of slot, from which its own derives.
type parkedMessage struct {
	from    model.NodeID
	message wire.Message
	slot    model.Slot
}

// expandValue completes a value that a message states by its derivation, and reports whether the message
// can be handled now. If not, it asks the sender for the whole of the missing decision.
func (e *Engine) expandValue(from model.NodeID, message wire.Message) bool {
	slot, value, derivation := wire.GetDerivedValue(message)
	if derivation == nil || value.Output.Present || e.decisions.Expand(slot, value, derivation) {
		return true
	}
	if _, isDecide := message.(*wire.Decide); !isDecide {
		slot--
		e.parked = slices.DeleteFunc(e.parked, func(other parkedMessage) bool { return !e.schedule.IsActive(other.slot) })
		waitingCount := len(slices.DeleteFunc(slices.Clone(e.parked), func(other parkedMessage) bool { return other.slot != slot }))
		if len(e.parked) < maxParkedMessages {
			e.parked = append(e.parked, parkedMessage{from, message, slot})
		}
		if waitingCount > 1 {
			return false
		}
	}
	if !e.decisions.IsInWindow(slot) || !e.decisions.Load(slot).HasValue() {
		e.ctx.Send(from, e.schedule.GetClass(e.ctx.Slot), &wire.Pull{Slot: slot, Item: wire.ItemDecision})
	}
	return false
}

// resumeParked dispatches the messages that waited for the value of slot.
func (e *Engine) resumeParked(slot model.Slot) {
	parked := e.parked
	e.parked = slices.DeleteFunc(slices.Clone(parked), func(other parkedMessage) bool { return other.slot == slot })
	for _, waiting := range parked {
		if waiting.slot == slot {
			e.dispatch(waiting.from, waiting.message)
		}
	}
}
