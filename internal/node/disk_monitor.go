package node

import (
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/storage"
)

const (
	// slowOperationThreshold is the duration from which a write or sync shows a slow disk.
	// It is the time between a typical decision and the deadline.
	slowOperationThreshold = 50 * time.Millisecond
	// slowDiskHoldTime is how long a disk then counts as slow. It spans many writes and two syncs of the history, which test it again.
	slowDiskHoldTime = 2 * syncsPerFullSync * historySyncInterval
)

// diskMonitor predicts whether a write into the page cache can block. Such a
// write waits for the file system's journal, as a sync does. It is safe for concurrent use.
type diskMonitor struct {
	runningCount atomic.Int32
	// isOutOfSpace is set while the last write of buffered data has found the disk full.
	isOutOfSpace atomic.Bool
	// lastSlowEnd is when the last slow operation ended, or nil.
	lastSlowEnd atomic.Pointer[time.Time]
}

// observeOperation runs a write or a sync, and records whether it was slow.
func (m *diskMonitor) observeOperation(operation func() error) error {
	m.runningCount.Add(1)
	defer m.runningCount.Add(-1)
	start := time.Now()
	err := operation()
	if time.Since(start) >= slowOperationThreshold {
		m.lastSlowEnd.Store(new(time.Now()))
	}
	return err
}

// observeBufferedWrite is observeOperation for data that can wait in memory, for which a full disk is no failure.
func (m *diskMonitor) observeBufferedWrite(operation func() error) error {
	err := m.observeOperation(operation)
	isOutOfSpace := storage.IsOutOfSpace(err)
	if m.isOutOfSpace.Store(isOutOfSpace); isOutOfSpace {
		return nil
	}
	return err
}

// isResponsive reports whether no operation is running, and none was slow within slowDiskHoldTime.
func (m *diskMonitor) isResponsive() bool {
	// An operation stores lastSlowEnd before it decrements runningCount, so the loads have the opposite order.
	if m.runningCount.Load() > 0 {
		return false
	}
	lastSlowEnd := m.lastSlowEnd.Load()
	return lastSlowEnd == nil || time.Since(*lastSlowEnd) >= slowDiskHoldTime
}
