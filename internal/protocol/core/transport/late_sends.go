package transport

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Flush counts a datagram in the slot of its engine call. A real host can be descheduled after that, and send it in a later slot.

func getSendSlot(ctx *step.Context, monotonic time.Duration) model.Slot {
	return max(ctx.Slot, model.GetSlot(ctx.ConvertToProtocolTime(monotonic)))
}

// BeginSend counts and charges datagram in the slot of the monotonic time startedAt.
func (t *Transport) BeginSend(ctx *step.Context, startedAt time.Duration, datagram *step.Datagram) {
	if slot := getSendSlot(ctx, startedAt); slot != datagram.Slot {
		t.countDatagram(datagram, -1)
		datagram.Slot = slot
		t.countDatagram(datagram, 1)
		ctx.Governor.ChargeNextSlot()
	}
}

// EndSend invalidates the counts, and charges both slots, if the send has spanned a slot boundary, because the datagram can have left on either side.
func (t *Transport) EndSend(ctx *step.Context, endedAt time.Duration, datagram *step.Datagram) {
	if slot := getSendSlot(ctx, endedAt); slot != datagram.Slot {
		t.InvalidateCounts(datagram.Slot, slot)
		ctx.Governor.ChargeNextSlot()
	}
}

// CancelSend removes datagram from the counts. It stays charged, so that the budget also limits sends that fail.
func (t *Transport) CancelSend(datagram *step.Datagram) {
	t.countDatagram(datagram, -1)
	t.counters.SentDatagrams--
	t.counters.SentBytes -= uint64(len(datagram.Payload) + model.HeaderOverheadBytes)
}
