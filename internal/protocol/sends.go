package protocol

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// A driver whose sends take time encloses each in BeginSend and EndSend or CancelSend, before its next engine call. All times are monotonic.

// maxSendDuration exceeds the duration of a send on a host that does not deschedule the process.
const maxSendDuration = 100 * time.Microsecond

// GetSendDelay returns how long to wait from now, so that a send does not span a slot boundary.
func (e *Engine) GetSendDelay(now time.Duration) time.Duration {
	protocolTime := e.ctx.ConvertToProtocolTime(now)
	return max(0, model.GetSlot(protocolTime+maxSendDuration).GetStart()-protocolTime)
}

// BeginSend moves datagram to the counts and the budget of the slot of now, and corrects its timestamp.
func (e *Engine) BeginSend(now time.Duration, datagram *Datagram) {
	e.transport.BeginSend(&e.ctx, now, datagram)
	e.linkMeter.PostponeEgress(e.transport.CorrectTimestamp(&e.ctx, now, datagram))
}

// EndSend makes the controller uncounted if the slot has changed since BeginSend.
func (e *Engine) EndSend(now time.Duration, datagram *Datagram) {
	e.transport.EndSend(&e.ctx, now, datagram)
}

// CancelSend removes a datagram that the host has not sent from the counts.
func (e *Engine) CancelSend(datagram *Datagram) { e.transport.CancelSend(datagram) }

// dropObsolete removes the waiting messages that only serve to decide a slot whose decision has arrived since.
func (e *Engine) dropObsolete() {
	e.ctx.DropWaitingMessages(func(message wire.Message) bool {
		switch typed := message.(type) {
		case *wire.Propose, *wire.Report, *wire.PairVote:
		case *wire.Pull:
			if typed.Item != wire.ItemDecision || !typed.Subscribes {
				return false
			}
		default:
			return false
		}
		slot, _ := wire.GetSlot(message)
		return e.decisions.FindDecided(slot) != nil
	})
}
