package node

import (
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/storage"
)

// coldReadTimeout is how long the event loop waits for a read of old history. A slower read fills the page cache for the next attempt.
const coldReadTimeout = 20 * time.Millisecond

// engineHistory keeps a stalled disk from blocking the event loop.
type engineHistory struct {
	*storage.Store
	isReading atomic.Bool
}

// TryRead implements model.History.
func (h *engineHistory) TryRead(read func()) bool {
	if h.isReading.Swap(true) {
		return false
	}
	done := make(chan struct{})
	go func() {
		read()
		h.isReading.Store(false)
		close(done)
	}()
	select {
	case <-done:
		return true
	case <-time.After(coldReadTimeout):
		return false
	}
}
