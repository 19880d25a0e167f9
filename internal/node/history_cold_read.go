package node

import (
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/storage"
)

// coldReadTimeout is how long the event loop waits for a read of old history. A slower read fills the page cache for the next attempt.
// A slow processor needs longer even for cached data, so the duration of the previous read is added, up to maxColdReadTimeout.
const coldReadTimeout, maxColdReadTimeout = 20 * time.Millisecond, 100 * time.Millisecond

// engineHistory keeps a stalled disk from blocking the event loop.
type engineHistory struct {
	*storage.Store
	isReading atomic.Bool
	// previousDuration belongs to whoever has set isReading.
	previousDuration time.Duration
}

// TryRead implements model.History.
func (h *engineHistory) TryRead(read func()) bool {
	if h.isReading.Swap(true) {
		return false
	}
	done, timeout := make(chan struct{}), min(coldReadTimeout+h.previousDuration, maxColdReadTimeout)
	go func() {
		start := time.Now()
		read()
		h.previousDuration = time.Since(start)
		h.isReading.Store(false)
		close(done)
	}()
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}
