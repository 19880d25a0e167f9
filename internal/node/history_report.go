package node

import (
	"context"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// reportSyncTimeout is the age of a sync from which reports no longer wait for it. The acceptors' disks hold the decisions meanwhile.
const reportSyncTimeout = 2 * model.SlotDuration

// reportSync is one sync of the history for which reports wait.
type reportSync struct {
	deadline time.Time
	done     chan struct{}
}

// reportSyncs lets concurrent reports share a sync.
type reportSyncs struct {
	mutex   sync.Mutex
	running *reportSync
}

// waitUntilSynced precedes each report of a decision to a client, so that a power cut does not make it pending again.
// A sync of every slot would wear out the flash storage of controllers that nobody reads.
func (n *Node) waitUntilSynced(ctx context.Context, slot model.Slot) {
	// The first sync can have begun before the decision arrived.
	for range 2 {
		if !n.store.HasUnsyncedDecision(slot) || n.hasDiskFailed.Load() || n.diskMonitor.isOutOfSpace.Load() {
			return
		}
		running := n.joinReportSync()
		select {
		case <-running.done:
		case <-time.After(time.Until(running.deadline)):
			return
		case <-ctx.Done():
			return
		}
	}
}

func (n *Node) joinReportSync() *reportSync {
	syncs := &n.reportSyncs
	syncs.mutex.Lock()
	defer syncs.mutex.Unlock()
	if syncs.running == nil {
		syncs.running = &reportSync{deadline: time.Now().Add(reportSyncTimeout), done: make(chan struct{})}
		go func() {
			// The store keeps a failure, and runHistorySyncs reports it.
			_ = n.diskMonitor.observeOperation(n.store.SyncHistory)
			syncs.mutex.Lock()
			defer syncs.mutex.Unlock()
			close(syncs.running.done)
			syncs.running = nil
		}()
	}
	return syncs.running
}
