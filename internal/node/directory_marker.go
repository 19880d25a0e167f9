package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// markingInterval bounds the votes and falls that a backup can lack, if its restore in place after a crash is not
// recognized. Each marking costs two syncs of metadata.
const markingInterval = 10 * time.Second

// directoryMarker calls storage.MarkOriginalDirectory in its own goroutine, so that no vote waits for it.
type directoryMarker struct {
	directory string
	logger    *slog.Logger
	// A signal on urgent ends the markingInterval.
	requested, urgent chan struct{}
	syncedHorizon     atomic.Int64
	hasFailed         bool
	// hasChange and hasUrgentChange are set until the controller has caught up. Node.mutex guards them.
	hasChange, hasUrgentChange bool
}

func newDirectoryMarker(directory string, logger *slog.Logger) *directoryMarker {
	return &directoryMarker{directory: directory, logger: logger, requested: make(chan struct{}, 1), urgent: make(chan struct{}, 1)}
}

// recordAppend follows each synced append to the vote log, which shows that the acceptor has caught up. It does no I/O.
func (m *directoryMarker) recordAppend(horizon model.Slot) {
	previous := m.syncedHorizon.Load()
	m.syncedHorizon.Store(max(previous, int64(horizon)))
	m.requestMarking(previous == 0)
}

// recordChange takes a new checkpoint or output, which an earlier backup lacks.
func (m *directoryMarker) recordChange(isUrgent bool) {
	m.hasChange, m.hasUrgentChange = true, m.hasUrgentChange || isUrgent
}

// markChanges requests the marking for the recorded changes. The controller must have caught up, because a marking
// erases the evidence of a copy.
func (m *directoryMarker) markChanges() {
	if m.hasChange {
		m.requestMarking(m.hasUrgentChange)
		m.hasChange, m.hasUrgentChange = false, false
	}
}

func (m *directoryMarker) requestMarking(isUrgent bool) {
	if isUrgent {
		sendSignal(m.urgent)
	} else {
		sendSignal(m.requested)
	}
}

// runMarkings serves an urgent request at once, and the others once per markingInterval and when ctx is done.
func (m *directoryMarker) runMarkings(ctx context.Context) {
	// requested is nil during an interval.
	requested := m.requested
	interval := time.NewTimer(markingInterval)
	defer interval.Stop()
	for {
		select {
		case <-ctx.Done():
			if len(m.requested)+len(m.urgent) > 0 {
				m.markDirectory()
			}
			return
		case <-interval.C:
			requested = m.requested
			continue
		case <-requested:
		case <-m.urgent:
		}
		m.markDirectory()
		requested = nil
		interval.Reset(markingInterval)
	}
}

func (m *directoryMarker) markDirectory() {
	err := storage.MarkOriginalDirectory(m.directory, model.Slot(m.syncedHorizon.Load()))
	if err != nil && !m.hasFailed {
		m.logger.Warn("the data directory may not be distinguished from a restored copy", "error", err)
	}
	m.hasFailed = err != nil
}

// startMarkings returns a function that ends runMarkings, and waits for it.
func (m *directoryMarker) startMarkings() (stopMarkings func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		m.runMarkings(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}
