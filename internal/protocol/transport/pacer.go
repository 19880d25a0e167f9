package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/step"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// maxOfferQueueTime is the queue that the pacer leaves in the link. It exceeds the lateness of a timer, so that the link does not idle.
const maxOfferQueueTime = 2 * time.Millisecond

// pacer gives offers priority on the egress. The link's own queue is first in, first out, and on a narrow link a broadcast of an earlier
// slot would make an offer miss its collection. So datagrams wait here if they would be in that queue when an offer can be sent.
type pacer struct {
	// deferred is in send order. Its first bundle leaves at releaseAt.
	deferred  []step.Bundle
	releaseAt time.Duration
	// chargedSlot is the slot whose budget has admitted all of deferred.
	chargedSlot model.Slot
}

// GetNextRelease returns the protocol time at which Flush must be called again, or model.Never.
func (p *pacer) GetNextRelease() time.Duration {
	if len(p.deferred) == 0 {
		return model.Never
	}
	return p.releaseAt
}

func hasOffer(bundle *step.Bundle) bool {
	return slices.ContainsFunc(bundle.GetMessages(), func(message wire.Message) bool {
		_, isOffer := message.(*wire.Offer)
		return isOffer
	})
}

// requeueDeferred inserts the deferred bundles into the outbox, behind its last offer. It drops those from before a pause or a clock step.
// A link meters a datagram when it leaves, so the budget of a new slot must admit each bundle again.
func (p *pacer) requeueDeferred(ctx *step.Context) {
	if len(p.deferred) == 0 {
		return
	}
	index := len(ctx.Outbox)
	for index > 0 && !hasOffer(&ctx.Outbox[index-1]) {
		index--
	}
	recent := slices.DeleteFunc(p.deferred, func(bundle step.Bundle) bool {
		return bundle.AdmittedSlot < ctx.Slot-1 || bundle.AdmittedSlot > ctx.Slot ||
			p.chargedSlot != ctx.Slot && !ctx.Governor.Admit(budget.Current)
	})
	ctx.Outbox, p.deferred = slices.Insert(ctx.Outbox, index, recent...), p.deferred[:0]
}

// deferBundle keeps bundle for a later Flush if it could delay an offer, and reports whether it has.
func (p *pacer) deferBundle(ctx *step.Context, meter Meter, bundle *step.Bundle) bool {
	if hasOffer(bundle) {
		return false
	}
	admittedSlot := cmp.Or(bundle.AdmittedSlot, ctx.Slot)
	if len(p.deferred) == 0 {
		queueTime, serializationTime := meter.GetEgressTimes()
		switch cutOff := (ctx.Slot + 1).GetStart(); {
		case bundle.CopyIndex > 0:
			// Copies stay behind their original, because link discovery measures the rate with such a burst.
			return false
		case ctx.Now < ctx.OfferDeadline && queueTime > maxOfferQueueTime:
			p.releaseAt = min(ctx.Now+queueTime-maxOfferQueueTime, ctx.OfferDeadline)
		case admittedSlot == ctx.Slot && queueTime+serializationTime > max(cutOff-ctx.Now, maxOfferQueueTime):
			p.releaseAt = cutOff
		default:
			return false
		}
	}
	bundle.AdmittedSlot, p.chargedSlot = admittedSlot, ctx.Slot
	p.deferred = append(p.deferred, *bundle)
	return true
}
