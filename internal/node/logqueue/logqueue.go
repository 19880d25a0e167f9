// Package logqueue keeps a blocked log destination from blocking its writers.
package logqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	// Capacity is the number of entries that can wait for the destination.
	Capacity = 128
	// flushTimeout is how long Flush waits for the destination.
	flushTimeout = 500 * time.Millisecond
)

// entry is a log line, or a request to close flushed.
type entry struct {
	line    []byte
	flushed chan struct{}
}

// Writer queues each Write as one entry, and drops and counts entries when the
// queue is full. It is safe for concurrent use, and lives as long as the process.
type Writer struct {
	entries      chan entry
	droppedCount atomic.Int64
}

// NewWriter returns a queue for destination. After a loss, it calls
// reportDropped on the goroutine that writes to destination.
func NewWriter(destination io.Writer, reportDropped func(count int64)) *Writer {
	writer := &Writer{entries: make(chan entry, Capacity)}
	go func() {
		for next := range writer.entries {
			if count := writer.droppedCount.Swap(0); count > 0 {
				reportDropped(count)
			}
			if next.flushed != nil {
				close(next.flushed)
			} else {
				// A failure to log has nowhere to be reported.
				_, _ = destination.Write(next.line)
			}
		}
	}()
	return writer
}

// Write never blocks and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	select {
	case w.entries <- entry{line: bytes.Clone(line)}:
	default:
		w.droppedCount.Add(1)
	}
	return len(line), nil
}

// Flush returns when the queued entries are written, or after flushTimeout.
func (w *Writer) Flush() {
	flushed, timeout := make(chan struct{}), time.After(flushTimeout)
	select {
	case w.entries <- entry{flushed: flushed}:
	case <-timeout:
		return
	}
	select {
	case <-flushed:
	case <-timeout:
	}
}
