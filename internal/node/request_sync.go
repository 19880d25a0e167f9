package node

import (
	"context"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// requestSyncIdleFactor keeps the syncs of request records to a quarter of the time, so that they cannot saturate a slow disk.
	requestSyncIdleFactor = 3
	// maxRequestSyncIdleTime bounds for how long that delays a record, for which a client can be waiting.
	maxRequestSyncIdleTime = time.Second
	// requestSyncWindowEnd is the offset in a slot from which a sync could delay the next slot's vote.
	requestSyncWindowEnd = 235 * time.Millisecond
)

// getRequestSyncDelay returns the time from unixTime until the first instant from idleTime on that lies between the votes of two slots.
func getRequestSyncDelay(id model.NodeID, unixTime, idleTime time.Duration) time.Duration {
	windowStart := getHistorySyncOffset(id) % model.SlotDuration
	if elapsed := (unixTime + idleTime - windowStart) % model.SlotDuration; elapsed >= requestSyncWindowEnd-windowStart {
		return idleTime + model.SlotDuration - elapsed
	}
	return idleTime
}

// queueRequests hands the request records of output to runRequestSyncs.
func (n *Node) queueRequests(output *protocol.Effects) {
	n.pendingRequests.Merge(output)
	sendSignal(n.requestsQueued)
}

// runRequestSyncs has its own goroutine, and syncs between the votes of two slots, so that no vote waits for it on the disk either.
// It repeats a failed write until it succeeds.
func (n *Node) runRequestSyncs(ctx context.Context) {
	var idleUntil time.Time
	for hasFailed := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-n.requestsQueued:
		}
		if !timeutil.SleepUnlessDone(ctx, getRequestSyncDelay(n.options.ID, timeutil.GetUnixTime(), max(0, time.Until(idleUntil)))) {
			return
		}
		n.mutex.Lock()
		batch := n.pendingRequests
		n.pendingRequests.Records = nil
		n.mutex.Unlock()
		if len(batch.Records) == 0 && !hasFailed {
			continue
		}
		start := time.Now()
		err := n.diskMonitor.observeRequestSync(func() error { return n.store.SaveRequests(batch.Records) })
		idleUntil = time.Now().Add(min(requestSyncIdleFactor*time.Since(start), maxRequestSyncIdleTime))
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
