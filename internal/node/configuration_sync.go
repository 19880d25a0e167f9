package node

import (
	"context"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// configurationBatch holds the records that are not synced yet, and the sequence number of the last.
type configurationBatch struct {
	sequence uint64
	records  []model.ConfigurationRecord
}

func (n *Node) queueConfigurations(output *protocol.Effects) {
	n.pendingConfigurations = configurationBatch{output.ConfigurationSequence, append(n.pendingConfigurations.records, output.Configurations...)}
	sendSignal(n.configurationsQueued)
}

// runConfigurationSyncs repeats a failed write until it succeeds, because an acceptor does not vote in a new committee before that.
func (n *Node) runConfigurationSyncs(ctx context.Context) {
	for hasFailed := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-n.configurationsQueued:
		}
		// No vote may wait for this sync on the disk.
		if !timeutil.SleepUnlessDone(ctx, getSyncDelay(n.options.ID, timeutil.GetUnixTime())) {
			return
		}
		err := n.syncConfigurations()
		if err != nil && !hasFailed {
			n.logger.Warn("cannot save the configuration; trying again", "data_directory", n.options.DataDirectory, "error", err)
		}
		if hasFailed = err != nil; !hasFailed {
			n.readNeighborTable()
		} else if timeutil.SleepUnlessDone(ctx, diskRecoveryInterval) {
			sendSignal(n.configurationsQueued)
		}
	}
}

// syncConfigurations must be called without the mutex, and not concurrently.
func (n *Node) syncConfigurations() error {
	n.mutex.Lock()
	batch := n.pendingConfigurations
	n.mutex.Unlock()
	for _, record := range batch.records {
		if err := n.diskMonitor.observeOperation(func() error { return n.store.SaveConfiguration(record) }); err != nil {
			return err
		}
	}
	// The only error of callEngine is errStopped.
	_ = n.callEngine(func(now model.Instant) {
		n.pendingConfigurations.records = n.pendingConfigurations.records[len(batch.records):]
		if committed := n.findNewestCommitted(batch.records); committed != nil && committed.Epoch >= n.epochs.stored.Epoch {
			n.epochs.stored = committed
			n.journalEpochStorage(now.Wall)
		}
		n.engine.HandleConfigurationSync(now, batch.sequence, &n.output)
	})
	return nil
}

// findNewestCommitted returns the newest committed configuration among records, or nil. It parses none of them again.
func (n *Node) findNewestCommitted(records []model.ConfigurationRecord) *model.Configuration {
	for _, held := range slices.Backward(n.epochs.committed) {
		if slices.ContainsFunc(records, func(record model.ConfigurationRecord) bool {
			return record.Epoch == held.Record.Epoch && catalog.IsCommittedRecord(record.Encoded)
		}) {
			return held.Record
		}
	}
	return nil
}

// syncWindowEnd is the offset in a slot from which a sync could delay the next slot's vote.
const syncWindowEnd = 235 * time.Millisecond

// getSyncDelay returns the time from unixTime until the first instant that lies between the votes of two slots.
func getSyncDelay(id model.NodeID, unixTime time.Duration) time.Duration {
	windowStart := getHistorySyncOffset(id) % model.SlotDuration
	if elapsed := (unixTime - windowStart) % model.SlotDuration; elapsed >= syncWindowEnd-windowStart {
		return model.SlotDuration - elapsed
	}
	return 0
}
