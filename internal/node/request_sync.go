package node

import (
	"context"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// queueRequests hands the request records of output to runRequestSyncs.
func (n *Node) queueRequests(output *protocol.Effects) {
	n.pendingRequests.Merge(output)
	sendSignal(n.requestsQueued)
}

// runRequestSyncs has its own goroutine, so that no vote waits for a sync of request records. It repeats a failed write until it succeeds.
func (n *Node) runRequestSyncs(ctx context.Context) {
	for hasFailed := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-n.requestsQueued:
		}
		n.mutex.Lock()
		batch := n.pendingRequests
		n.pendingRequests.Records = nil
		n.mutex.Unlock()
		if len(batch.Records) == 0 && !hasFailed {
			continue
		}
		err := n.diskMonitor.observeOperation(func() error { return n.store.SaveRequests(batch.Records) })
		if err != nil && !hasFailed {
			n.logger.Warn("cannot save the request records; trying again", "data_directory", n.options.DataDirectory, "error", err)
		}
		if hasFailed = err != nil; !hasFailed {
			// The only error of callEngine is errStopped.
			_ = n.callEngine(func(now model.Instant) { n.engine.HandleRequestSync(now, batch.Sequence, &n.output) })
		} else if timeutil.SleepUnlessDone(ctx, diskRecoveryInterval) {
			sendSignal(n.requestsQueued)
		}
	}
}
