package node

import (
	"context"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// reportSyncTimeout is the age of a sync from which reads fail instead of waiting for it. Two such waits fit in the timeout of the client.
const reportSyncTimeout = 4 * time.Second

// reportSync is one sync of the history for which reports wait.
type reportSync struct {
	deadline time.Time
	done     chan struct{}
	// err is set before done is closed.
	err error
}

// reportSyncs lets concurrent reports share a sync.
type reportSyncs struct {
	mutex   sync.Mutex
	running *reportSync
}

// waitUntilSynced precedes each report of a decision to a client, so that a power cut does not make it pending again.
// A sync of every slot would wear out the flash storage of controllers that nobody reads.
func (n *Node) waitUntilSynced(ctx context.Context, slot model.Slot) error {
	hasFailed := false
	// The first sync can have begun before the decision arrived.
	for range 2 {
		if !n.store.HasUnsyncedDecision(slot) {
			return nil
		}
		if n.hasDiskFailed.Load() {
			return backend.ErrUnstored
		}
		running := n.joinReportSync()
		select {
		case <-running.done:
			hasFailed = running.err != nil
		case <-time.After(time.Until(running.deadline)):
			return backend.ErrUnsynced
		case <-ctx.Done():
			return backend.ErrUnsynced
		}
	}
	if hasFailed && n.store.HasUnsyncedDecision(slot) {
		return backend.ErrUnstored
	}
	return nil
}

func (n *Node) joinReportSync() *reportSync {
	syncs := &n.reportSyncs
	syncs.mutex.Lock()
	defer syncs.mutex.Unlock()
	if syncs.running == nil {
		syncs.running = &reportSync{deadline: time.Now().Add(reportSyncTimeout), done: make(chan struct{})}
		go func() {
			// The store keeps a failure, and runHistorySyncs reports it.
			err := n.diskMonitor.observeOperation(n.store.SyncHistory)
			syncs.mutex.Lock()
			defer syncs.mutex.Unlock()
			syncs.running.err = err
			close(syncs.running.done)
			syncs.running = nil
		}()
	}
	return syncs.running
}
