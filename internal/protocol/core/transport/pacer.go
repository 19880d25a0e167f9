package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A link's own queue is first in, first out, and nothing can be taken back from it. So datagrams wait in the outbox
// instead, where they leave by priority, share headers, and are replaced by newer ones. See journal/send-queue.md.

const (
	// maxOfferQueueTime is the queue that the pacer leaves in the link while an offer can be due.
	maxOfferQueueTime = 2 * time.Millisecond
	// maxNarrowQueueTime is that queue at other times, if a datagram takes at least half as long.
	// That half exceeds the lateness of a timer, so the link does not idle.
	maxNarrowQueueTime = 4 * time.Millisecond
	// maxQueueTime is that queue on a faster link. It exceeds every scheduled burst, so those need no timers.
	maxQueueTime = model.SlotDuration / 4
)

// GetNextRelease returns the protocol time at which Flush must be called again, or model.Never.
func (t *Transport) GetNextRelease() time.Duration { return t.nextRelease }

// getReleaseTime returns the protocol time from which the link has room for bundle.
func getReleaseTime(ctx *step.Context, meter Meter, bundle *step.Bundle, offerDeadline time.Duration) time.Duration {
	if bundle.Priority == step.PriorityOffer {
		return ctx.Now
	}
	queueTime, serializationTime := meter.GetEgressTimes()
	freeAt, cutOff := ctx.Now+queueTime, (ctx.Slot + 1).GetStart()
	hasCrossedCutOff := bundle.QueuedSlot != 0 && bundle.QueuedSlot < ctx.Slot
	limit := maxQueueTime
	if serializationTime >= maxNarrowQueueTime/2 {
		limit = maxNarrowQueueTime
	}
	switch {
	case ctx.Now < offerDeadline && queueTime > maxOfferQueueTime:
		return min(freeAt-maxOfferQueueTime, offerDeadline)
	case !hasCrossedCutOff && queueTime+serializationTime > max(cutOff-ctx.Now, maxOfferQueueTime):
		return cutOff
	case queueTime > limit:
		return freeAt - limit/2
	default:
		return ctx.Now
	}
}

// Flush seals the bundles of the outbox into the effects, as far as the link and its budget have room for them.
// Until the protocol time offerDeadline, it keeps the link free for offers.
func (t *Transport) Flush(ctx *step.Context, meter Meter, offerDeadline time.Duration) {
	if t.nextRelease, t.sendDelay = model.Never, 0; len(ctx.Outbox) == 0 {
		return
	}
	slices.SortStableFunc(ctx.Outbox, func(a, b step.Bundle) int {
		return cmp.Compare(a.GetQueuePriority(ctx.Slot), b.GetQueuePriority(ctx.Slot))
	})
	waitingCount, releaseAt := 0, ctx.Now
	for index := 0; index < len(ctx.Outbox); index++ {
		bundle := &ctx.Outbox[index]
		// Copies stay directly behind their original, because link discovery measures the rate with such a burst.
		if releaseAt <= ctx.Now && bundle.CopyIndex == 0 {
			releaseAt = getReleaseTime(ctx, meter, bundle, offerDeadline)
		}
		switch {
		case releaseAt > ctx.Now:
			t.nextRelease = min(t.nextRelease, releaseAt)
		case !ctx.ChargeBundle(bundle):
			t.nextRelease = (ctx.Slot + 1).GetStart()
		default:
			t.sendBundle(ctx, meter, index)
			continue
		}
		bundle.QueuedSlot = cmp.Or(bundle.QueuedSlot, ctx.Slot)
		ctx.Outbox[waitingCount] = *bundle
		waitingCount++
	}
	ctx.Outbox = slices.Delete(ctx.Outbox, waitingCount, len(ctx.Outbox))
}
