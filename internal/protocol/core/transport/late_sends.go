package transport

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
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

// CorrectTimestamp makes the timestamp of datagram allow for its send at the monotonic time startedAt, so that the
// receiver does not take this host's CPU time or pause for link delay. The later datagrams of the engine call queue
// behind it. It returns by how much that queue has been postponed since the last call.
func (t *Transport) CorrectTimestamp(ctx *step.Context, startedAt time.Duration, datagram *step.Datagram) time.Duration {
	postponement := max(0, startedAt-ctx.Instant.Monotonic-datagram.QueueTime-t.sendDelay).Truncate(wire.TimestampUnit)
	if t.sendDelay += postponement; t.sendDelay > 0 {
		t.endpoint.AdvanceTimestamp(datagram.To, datagram.Payload, ctx.Now, t.sendDelay)
	}
	return postponement
}

// EndSend invalidates the counts, and charges both slots, if the send has spanned a slot boundary, because the datagram can have left on either side.
func (t *Transport) EndSend(ctx *step.Context, endedAt time.Duration, datagram *step.Datagram) {
	if slot := getSendSlot(ctx, endedAt); slot != datagram.Slot {
		// Earlier slots stay exact, because a late acknowledgement has yet to report them.
		for spanned := max(datagram.Slot, slot+1-countedSlots); spanned <= slot; spanned++ {
			t.counts[uint64(spanned)%countedSlots] = slotCounts{slot: spanned, isInexact: true}
		}
		ctx.Governor.ChargeNextSlot()
	}
}

// CancelSend removes datagram from the counts. It stays charged, so that the budget also limits sends that fail.
func (t *Transport) CancelSend(datagram *step.Datagram) {
	t.countDatagram(datagram, -1)
	t.counters.SentDatagrams--
	t.counters.SentBytes -= uint64(len(datagram.Payload) + model.HeaderOverheadBytes)
}
