package client

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"time"

	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// rateLimitDelay equals the Retry-After of the server's 429 replies.
const rateLimitDelay = time.Second

// IterateSlots yields the slots from first to last, inclusive, in pages of MaxRangeSlots. It skips
// slots past retention, waits when the rate limit is reached, and stops after yielding an error.
func (c *Client) IterateSlots(ctx context.Context, first, last int64) iter.Seq2[Slot, error] {
	return func(yield func(Slot, error) bool) {
		for next := first; next <= last; {
			pageLast := min(last, next+MaxRangeSlots-1)
			slots, err := c.ListSlots(ctx, next, pageLast)
			if HasStatusCode(err, http.StatusTooManyRequests) {
				if timeutil.SleepUnlessDone(ctx, rateLimitDelay) {
					continue
				}
				err = ctx.Err()
			}
			if err != nil && !HasStatusCode(err, http.StatusGone) {
				yield(Slot{}, err)
				return
			}
			for _, slot := range slots {
				if !yield(slot, nil) {
					return
				}
			}
			next = pageLast + 1
		}
	}
}

// HasStatusCode reports whether err is a reply with statusCode.
func HasStatusCode(err error, statusCode int) bool {
	reply, ok := errors.AsType[*Error](err)
	return ok && reply.StatusCode == statusCode
}
