package protocol

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// A controller that has restarted or was absent can lack the state against which a message is a delta.
// It keeps the message, and asks the sender for that state.

const (
	// maxDeferredDeltas covers the votes of a large committee. The oldest message is dropped first.
	maxDeferredDeltas = 256
	// maxDeferredSlots covers the round trip on the slowest link.
	maxDeferredSlots = 4
	// maxReferenceRequests bounds the requests for one state in one slot.
	maxReferenceRequests = 2
)

type deferredDelta struct {
	*wire.UnresolvedDelta
	from         model.NodeID
	receivedSlot model.Slot
}

func (e *Engine) deferDelta(from model.NodeID, delta *wire.UnresolvedDelta) {
	requestCount := 0
	for _, earlier := range e.deferredDeltas {
		if earlier.ReferenceSlot == delta.ReferenceSlot && earlier.receivedSlot == e.ctx.Slot {
			requestCount++
		}
	}
	if requestCount < maxReferenceRequests {
		e.ctx.Send(from, budget.Current, &wire.Reference{StateReference: wire.StateReference{Slot: delta.ReferenceSlot}})
	}
	kept := e.deferredDeltas[max(0, len(e.deferredDeltas)+1-maxDeferredDeltas):]
	e.deferredDeltas = append(kept, deferredDelta{delta, from, e.ctx.Slot})
}

func (e *Engine) handleReference(from model.NodeID, message *wire.Reference) {
	if !message.IsReply {
		if value, isKnown := e.decisions.FindValue(message.Slot); isKnown {
			reference := wire.StateReference{Slot: message.Slot, Value: value}
			e.ctx.Reply(from, budget.Reply, &wire.Reference{StateReference: reference, IsReply: true})
		}
		return
	}
	needsState := func(delta deferredDelta) bool { return delta.ReferenceSlot == message.Slot }
	deferred := slices.Clone(e.deferredDeltas)
	if e.deferredDeltas = slices.DeleteFunc(e.deferredDeltas, needsState); len(e.deferredDeltas) < len(deferred) {
		e.decisions.RememberState(message.StateReference)
	}
	for _, delta := range deferred {
		if !needsState(delta) || delta.receivedSlot < e.ctx.Slot-maxDeferredSlots {
			continue
		}
		if resolved, ok := delta.Resolve(); ok {
			e.dispatchMessage(delta.from, resolved)
		}
	}
}
