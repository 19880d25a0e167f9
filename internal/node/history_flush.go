package node

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// flushTimeout is how long the report of a decision waits for its history write. A
// written decision survives SIGKILL on this controller too. Promise 2 does not depend
// on that, because the votes of a quorum are synced. See journal/write-buffer.md.
const flushTimeout = 20 * time.Millisecond

// flushHandoff passes flush requests from the holder of the node's mutex to the flushing goroutine.
type flushHandoff struct {
	requested, completed           chan struct{}
	requestedCount, completedCount atomic.Uint64
	timer                          *time.Timer
}

func newFlushHandoff() *flushHandoff {
	return &flushHandoff{requested: make(chan struct{}, 1), completed: make(chan struct{}, 1), timer: time.NewTimer(flushTimeout)}
}

// requestFlush reports whether the flush completed within flushTimeout.
// It does not wait while an earlier flush is overdue.
func (f *flushHandoff) requestFlush() bool {
	count := f.requestedCount.Add(1)
	isOverdue := f.completedCount.Load() < count-1
	sendSignal(f.requested)
	if isOverdue {
		return false
	}
	f.timer.Reset(flushTimeout)
	// A stopped timer can stay in the runtime's heap, and then wakes two threads at its deadline. An expired one is removed.
	defer f.timer.Reset(0)
	for f.completedCount.Load() < count {
		select {
		case <-f.completed:
		case <-f.timer.C:
			return f.completedCount.Load() == count
		}
	}
	return true
}

// serveRequests calls flush for the pending requests until ctx ends. It calls handleFailure
// after it has completed the request, because that can wait for a caller of requestFlush.
func (f *flushHandoff) serveRequests(ctx context.Context, flush func() error, handleFailure func(error)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.requested:
		}
		count := f.requestedCount.Load()
		err := flush()
		f.completedCount.Store(count)
		sendSignal(f.completed)
		if err != nil {
			handleFailure(err)
		}
	}
}

// sendSignal wakes the receiver of a channel of capacity 1, unless a signal is already pending.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// storeRecords buffers the records of output, and flushes them if they include a new decision or an applied slot, or
// if hasNewKilowatts: after a crash, an older output would make equipment restore load.
// Marks and counts wait for the next decision or sync, which halves the flushes.
func (n *Node) storeRecords(now model.Instant, output *protocol.Effects, hasNewKilowatts bool) error {
	err := n.store.BufferRecords(output.Records)
	change := model.ChangeNone
	for index := range output.Records {
		change = max(change, output.Records[index].CheckpointChange)
	}
	if change != model.ChangeNone {
		n.scheduleCheckpointSync(now, change)
	} else if hasNewKilowatts {
		n.marker.recordChange(markPeriodically)
	}
	if !hasNewKilowatts && !slices.ContainsFunc(output.Events, func(event model.Event) bool {
		return event.Kind == model.EventDecided || event.Kind == model.EventApplied
	}) {
		return err
	}
	if n.engine.HasCaughtUp() {
		// A backup from after the marking must have the change.
		defer n.marker.markChanges()
	}
	if n.options.InlineWrites && !n.hasDiskFailed.Load() && n.diskMonitor.isResponsive() {
		return errors.Join(err, n.files.RunRaw(n.flushRecords))
	}
	if !n.flushes.requestFlush() {
		if hasNewKilowatts {
			// A kill can follow as soon as the output is shown, so the removal must be in the kernel by then.
			n.bootInvalidations.requestFlush()
		}
		n.log.stalledWrite.Do(func() {
			n.logger.Warn("history write is stalled; buffering records in memory", "data_directory", n.options.DataDirectory, "timeout", flushTimeout)
		})
	}
	return err
}

func (n *Node) flushRecords() error { return n.diskMonitor.observeBufferedWrite(n.store.FlushRecords) }

func (n *Node) runHistoryFlushes(ctx context.Context) {
	n.flushes.serveRequests(ctx, n.flushRecords, func(err error) {
		if !n.hasDiskFailed.Load() {
			_ = n.callEngine(func(now model.Instant) { n.handleDiskFailure(now, err) })
		}
	})
}
