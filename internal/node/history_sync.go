package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// historySyncInterval is the period of syncs of the output journal, which exists nowhere else.
	historySyncInterval = 5 * time.Second
	// syncsPerFullSync spares flash storage: only every sixth sync includes the slots, which peers and vote logs also hold.
	syncsPerFullSync = 6
)

// getSyncOffset returns when a controller syncs within interval, which must be a multiple of a slot.
// A sync can block the next history write and delay vote syncs, so it
// starts in the part of a slot that has neither. IDs spread the load on a shared disk.
func getSyncOffset(id model.NodeID, interval time.Duration) time.Duration {
	const windowStart, step, stepCount = 125 * time.Millisecond, time.Millisecond, 50
	const historySlotCount = historySyncInterval / model.SlotDuration
	index := time.Duration(id)
	return index*model.SlotDuration%interval + windowStart + index/historySlotCount%stepCount*step
}

// getHistorySyncOffset returns when a controller syncs within historySyncInterval.
func getHistorySyncOffset(id model.NodeID) time.Duration {
	return getSyncOffset(id, historySyncInterval)
}

// getPeriodicDelay returns the time until the next getSyncOffset.
func getPeriodicDelay(id model.NodeID, interval time.Duration) time.Duration {
	return interval - (timeutil.GetUnixTime()-getSyncOffset(id, interval))%interval
}

func (n *Node) runHistorySyncs(ctx context.Context) {
	defer n.bufferFinalRecords()
	usageSavedAt := time.Now()
	var overflowError error
	// The first check opens the handles from which lost files are restored. The next one reports any loss again.
	_ = n.store.CheckFiles()
	for count := int(n.options.ID); timeutil.SleepUnlessDone(ctx, getPeriodicDelay(n.options.ID, historySyncInterval)); count++ {
		n.journalHeartbeat()
		sync := n.store.SyncOutputs
		if count%syncsPerFullSync == 0 {
			sync = n.store.SyncHistory
		}
		err := cmp.Or(n.store.CheckFiles(), n.diskMonitor.observeBufferedWrite(sync))
		if isDue := overflowError == nil || count%syncsPerFullSync == 0; isDue && err == nil && !n.diskMonitor.isOutOfSpace.Load() {
			// The controller works without those files, and tries again less often.
			overflowError = n.diskMonitor.observeOperation(func() error { return errors.Join(n.store.AllocateOverflow(), n.store.AllocateReserve()) })
		}
		n.reportStoredConflicts()
		if time.Since(usageSavedAt) >= usageSaveInterval && !n.hasDiskFailed.Load() {
			usageSavedAt = time.Now()
			n.saveUsage()
		}
		if err == nil && !n.store.HasCorruption() {
			continue
		}
		_ = n.callEngine(func(now model.Instant) {
			// Inside the engine call, so that the engine never sees the corruption vanish unreported.
			if corruptCount, corruption := n.store.TakeCorruption(); corruptCount > 0 {
				n.handleCorruption(fmt.Errorf("%d history records, the first: %w", corruptCount, corruption))
			}
			if err != nil {
				n.handleDiskFailure(now, err)
			}
		})
	}
}

// bufferFinalRecords passes the newest marks and counts to the last sync.
func (n *Node) bufferFinalRecords() {
	n.stopLoop()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.failure = errors.Join(n.failure, n.store.BufferRecords(n.engine.ListUnstoredRecords()))
}
