package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// markingInterval bounds the votes that a backup can lack, if its restore in place after a crash is not recognized.
// Each marking costs two syncs of metadata.
const markingInterval = 10 * time.Second

// directoryMarker calls storage.MarkOriginalDirectory in its own goroutine, so that no vote waits for it.
type directoryMarker struct {
	directory     string
	logger        *slog.Logger
	votesSynced   chan struct{}
	syncedHorizon atomic.Int64
	hasFailed     bool
}

func newDirectoryMarker(directory string, logger *slog.Logger) *directoryMarker {
	return &directoryMarker{directory: directory, logger: logger, votesSynced: make(chan struct{}, 1)}
}

// recordAppend follows each synced append to the vote log, which shows that the acceptor has caught up. It does no I/O.
func (m *directoryMarker) recordAppend(horizon model.Slot) {
	m.syncedHorizon.Store(max(m.syncedHorizon.Load(), int64(horizon)))
	sendSignal(m.votesSynced)
}

// runMarkings marks the directory after the first append. Later appends cause one marking per markingInterval, and a
// last one when ctx is done.
func (m *directoryMarker) runMarkings(ctx context.Context) {
	for ctx.Err() == nil || len(m.votesSynced) > 0 {
		select {
		case <-ctx.Done():
		case <-m.votesSynced:
			m.markDirectory()
			timeutil.SleepUnlessDone(ctx, markingInterval)
		}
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
