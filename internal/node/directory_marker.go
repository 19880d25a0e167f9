package node

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// markingUrgency says how soon a marking is due. Each one costs a rename and two syncs of metadata.
type markingUrgency uint8

const (
	markNever markingUrgency = iota
	// markPeriodically is within markingInterval, and markSoon within promptMarkingInterval.
	markPeriodically
	markSoon
	markAtOnce
)

const (
	// markingInterval bounds what a backup can lack, if its restore in place after a crash is not recognized.
	markingInterval = 10 * time.Second
	// promptMarkingInterval divides markingInterval, so that a higher urgency never postpones a marking.
	promptMarkingInterval = time.Second
)

// directoryMarker calls storage.MarkOriginalDirectory in its own goroutine, so that no vote waits for it.
type directoryMarker struct {
	fs            storage.FS
	directory     string
	id            model.NodeID
	logger        *slog.Logger
	syncedHorizon atomic.Int64
	hasFailed     bool
	// recorded is the highest urgency of the changes that wait for the catch-up. Node.mutex guards it.
	recorded markingUrgency

	// mutex guards requested, the urgency for which timer is set.
	mutex     sync.Mutex
	requested markingUrgency
	timer     *time.Timer
}

func newDirectoryMarker(fs storage.FS, directory string, id model.NodeID, logger *slog.Logger) *directoryMarker {
	return &directoryMarker{fs: fs, directory: directory, id: id, logger: logger, timer: time.NewTimer(math.MaxInt64)}
}

// recordAppend follows each synced append to the vote log, which shows that the acceptor has caught up. It does no I/O.
func (m *directoryMarker) recordAppend(horizon model.Slot) {
	previous := m.syncedHorizon.Load()
	m.syncedHorizon.Store(max(previous, int64(horizon)))
	if previous == 0 {
		m.requestMarking(markAtOnce)
	} else {
		m.requestMarking(markPeriodically)
	}
}

// hasVoteLog reports whether this process has appended to the vote log.
func (m *directoryMarker) hasVoteLog() bool { return m.syncedHorizon.Load() != 0 }

// recordChange takes a new checkpoint or output, which an earlier backup lacks.
func (m *directoryMarker) recordChange(urgency markingUrgency) { m.recorded = max(m.recorded, urgency) }

// markChanges requests the marking for the recorded changes. The controller must have caught up, because a marking
// erases the evidence of a copy.
func (m *directoryMarker) markChanges() {
	m.requestMarking(m.recorded)
	m.recorded = markNever
}

func (m *directoryMarker) requestMarking(urgency markingUrgency) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if urgency <= m.requested {
		return
	}
	m.requested = urgency
	switch urgency {
	case markPeriodically:
		m.timer.Reset(getPeriodicDelay(m.id, markingInterval))
	case markSoon:
		m.timer.Reset(getPeriodicDelay(m.id, promptMarkingInterval))
	default:
		m.timer.Reset(0)
	}
}

// takeRequest reports whether a marking is requested, and clears that.
func (m *directoryMarker) takeRequest() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isRequested := m.requested != markNever
	m.requested = markNever
	return isRequested
}

// runMarkings serves a request when it is due, or when ctx is done.
func (m *directoryMarker) runMarkings(ctx context.Context) {
	for isDone := false; !isDone; {
		select {
		case <-ctx.Done():
			isDone = true
		case <-m.timer.C:
		}
		if m.takeRequest() {
			m.markDirectory()
		}
	}
}

func (m *directoryMarker) markDirectory() {
	err := storage.MarkOriginalDirectory(m.fs, m.directory, model.Slot(m.syncedHorizon.Load()))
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
