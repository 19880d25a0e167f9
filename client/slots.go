package client

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// rateLimitDelay is the wait after a 429 reply, which comes from a proxy.
	rateLimitDelay = time.Second
	// prefetchedPageCount is the number of requests that run while the caller processes a page.
	prefetchedPageCount = 2
)

// HistorySource is a Client, or another reader of one controller's record. It must be safe for concurrent use.
type HistorySource interface {
	GetHistory(ctx context.Context, first, last int64) (*History, error)
}

type historyResult struct {
	history *History
	err     error
}

// IterateHistory yields the slots from first to last, inclusive, in pages of MaxHistorySlots. It skips
// slots past retention, waits when the rate limit is reached, and stops after yielding an error.
func IterateHistory(ctx context.Context, source HistorySource, first, last int64) iter.Seq2[*History, error] {
	return func(yield func(*History, error) bool) {
		var requests sync.WaitGroup
		defer requests.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var pending []chan historyResult
		for next := first; next <= last || len(pending) > 0; pending = pending[1:] {
			for ; next <= last && len(pending) <= prefetchedPageCount; next += MaxHistorySlots {
				result, pageFirst := make(chan historyResult, 1), next
				requests.Go(func() {
					result <- getHistoryWithRetries(ctx, source, pageFirst, min(last, pageFirst+MaxHistorySlots-1))
				})
				pending = append(pending, result)
			}
			if page := <-pending[0]; !HasStatusCode(page.err, http.StatusGone) && (!yield(page.history, page.err) || page.err != nil) {
				return
			}
		}
	}
}

func getHistoryWithRetries(ctx context.Context, source HistorySource, first, last int64) historyResult {
	for ctx.Err() == nil {
		history, err := source.GetHistory(ctx, first, last)
		if !HasStatusCode(err, http.StatusTooManyRequests) {
			return historyResult{history, err}
		}
		timeutil.SleepUnlessDone(ctx, rateLimitDelay)
	}
	return historyResult{err: ctx.Err()}
}

// IterateSlots yields the slots of IterateHistory one by one.
func IterateSlots(ctx context.Context, source HistorySource, first, last int64) iter.Seq2[Slot, error] {
	return func(yield func(Slot, error) bool) {
		for history, err := range IterateHistory(ctx, source, first, last) {
			if err != nil {
				yield(Slot{}, err)
				return
			}
			for slot := range history.IterateSlots() {
				if !yield(slot, nil) {
					return
				}
			}
		}
	}
}

// IterateSlots is the function IterateSlots for this controller.
func (c *Client) IterateSlots(ctx context.Context, first, last int64) iter.Seq2[Slot, error] {
	return IterateSlots(ctx, c, first, last)
}

// HasStatusCode reports whether err is a reply with statusCode.
func HasStatusCode(err error, statusCode int) bool {
	reply, ok := errors.AsType[*Error](err)
	return ok && reply.StatusCode == statusCode
}
