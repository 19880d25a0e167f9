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

const (
	// flushTimeout is how long a new output or checkpoint waits for its write, after which it survives SIGKILL.
	// See journal/write-buffer.md.
	flushTimeout = 20 * time.Millisecond
	// decisionsPerFlush decisions share one write of the history. Those that a kill loses are fetched again,
	// and no client has seen them, because a report waits for a sync.
	decisionsPerFlush = 4
)

// flushPolicy decides when buffered data is written.
type flushPolicy struct {
	decisionCount int
	// hasPendingChange is set while a checkpoint or a change of the output's flags waits for the next decision.
	hasPendingChange bool
	// isHistoryDue makes the next flush include the history. Node.mutex guards only the other fields.
	isHistoryDue atomic.Bool
}

// observeEffects reports whether the history is due, and whether the events of output must wait for a flush.
func (p *flushPolicy) observeEffects(output *protocol.Effects, hasNewKilowatts bool) (isHistoryDue, isUrgent bool) {
	hasCheckpoint := func(record model.SlotRecord) bool { return record.CheckpointValue != nil }
	isUrgent, p.hasPendingChange = hasNewKilowatts, p.hasPendingChange || slices.ContainsFunc(output.Records, hasCheckpoint)
	if slices.ContainsFunc(output.Events, func(event model.Event) bool { return event.Kind == model.EventDecided }) {
		p.decisionCount = (p.decisionCount + 1) % decisionsPerFlush
		isHistoryDue = p.decisionCount == 0
		isUrgent = isUrgent || p.hasPendingChange
	}
	if p.hasPendingChange = p.hasPendingChange && !isUrgent; isHistoryDue {
		p.isHistoryDue.Store(true)
	}
	return isHistoryDue, isUrgent
}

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

// storeRecords buffers the records of output. It waits for the write of a new checkpoint, and for that
// of the journal if hasNewKilowatts: after a crash, an older output would make equipment restore load.
func (n *Node) storeRecords(output *protocol.Effects, hasNewKilowatts bool) error {
	err := n.store.BufferRecords(output.Records)
	if slices.ContainsFunc(output.Records, func(record model.SlotRecord) bool { return record.NeedsCheckpointSync }) {
		sendSignal(n.outputSyncRequested)
	}
	isHistoryDue, isUrgent := n.flushPolicy.observeEffects(output, hasNewKilowatts)
	if !isHistoryDue && !isUrgent {
		return err
	}
	if n.options.InlineWrites && !n.hasDiskFailed.Load() && n.diskMonitor.isResponsive() {
		return errors.Join(err, n.files.RunRaw(n.flushRecords))
	}
	if !isUrgent {
		sendSignal(n.flushes.requested)
	} else if !n.flushes.requestFlush() {
		n.log.stalledWrite.Do(func() {
			n.logger.Warn("history write is stalled; buffering records in memory", "data_directory", n.options.DataDirectory, "timeout", flushTimeout)
		})
	}
	return err
}

func (n *Node) flushRecords() error {
	// Only a write of the history shows that a full disk has space again.
	if n.flushPolicy.isHistoryDue.Swap(false) || n.diskMonitor.isOutOfSpace.Load() {
		return n.diskMonitor.observeBufferedWrite(n.store.FlushRecords)
	}
	return n.diskMonitor.observeBufferedWrite(n.store.FlushOutputs)
}

func (n *Node) runHistoryFlushes(ctx context.Context) {
	n.flushes.serveRequests(ctx, n.flushRecords, func(err error) {
		if !n.hasDiskFailed.Load() {
			_ = n.callEngine(func(now model.Instant) { n.handleDiskFailure(now, err) })
		}
	})
}
