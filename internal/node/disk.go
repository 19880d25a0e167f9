package node

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	historySyncInterval = 5 * time.Second
	// maxPendingVotes bounds the votes that wait behind a stalled sync. Exceeding it is a disk failure.
	maxPendingVotes = 1 << 16
)

// voteBatch merges the vote writes that the engine requested since the last sync began.
type voteBatch struct {
	sequence uint64
	horizon  model.Slot
	votes    []model.Vote
}

func (n *Node) queueVotes(output *protocol.Output) error {
	batch := &n.pendingVotes
	if n.diskFailed {
		return nil
	}
	if len(batch.votes)+len(output.Votes) > maxPendingVotes {
		return fmt.Errorf("more than %d votes wait for a stalled sync", maxPendingVotes)
	}
	*batch = voteBatch{output.SyncSequence, max(batch.horizon, output.Horizon), append(batch.votes, output.Votes...)}
	sendSignal(n.votesQueued)
	return nil
}

// runSync returns the duration of sync, without the delay that lab mode injects.
func (n *Node) runSync(ctx context.Context, sync func() error) (duration time.Duration, err error) {
	err = n.disk.observeOperation(func() error {
		n.waitForInjectedSyncDelay(ctx)
		start := time.Now()
		err := sync()
		duration = time.Since(start)
		return err
	})
	return duration, err
}

func (n *Node) runVoteSyncs(ctx context.Context) {
	var batch voteBatch
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.votesQueued:
		}
		n.mutex.Lock()
		batch, n.pendingVotes = n.pendingVotes, voteBatch{votes: batch.votes[:0]}
		n.mutex.Unlock()
		if batch.sequence == 0 {
			continue
		}
		duration, err := n.runSync(ctx, func() error { return n.store.AppendVotes(batch.horizon, batch.votes) })
		// The only error of callEngine is errStopped, and ctx then ends.
		_ = n.callEngine(func(now model.Instant) {
			if n.lab != nil {
				n.lab.observeHostDelay(now, duration)
			}
			if err != nil {
				n.handleDiskFailure(now, err)
			} else {
				n.engine.HandleSync(now, batch.sequence, &n.output)
			}
		})
	}
}

// getHistorySyncOffset returns when a controller syncs within historySyncInterval.
// A sync can block the event loop's next history write and delay vote syncs, so it
// starts in the part of a slot that has neither. IDs spread the load on a shared disk.
func getHistorySyncOffset(id model.NodeID) time.Duration {
	const windowStart, step, stepCount = 125 * time.Millisecond, time.Millisecond, 50
	const slotCount = historySyncInterval / model.SlotDuration
	index := time.Duration(id)
	return index%slotCount*model.SlotDuration + windowStart + index/slotCount%stepCount*step
}

func (n *Node) runHistorySyncs(ctx context.Context) {
	offset := getHistorySyncOffset(n.options.ID)
	for timeutil.SleepUnlessDone(ctx, historySyncInterval-(timeutil.GetUnixTime()-offset)%historySyncInterval) {
		_, err := n.runSync(ctx, n.store.SyncHistory)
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

func (n *Node) reportRecovery(recovered storage.Recovered) {
	if recovered.TornTail {
		n.log.addEntry(slog.LevelInfo, "discarded an interrupted write at the end of the vote log", "data_directory", n.options.DataDirectory)
	}
	if recovered.Corruption != nil {
		n.handleCorruption(recovered.Corruption)
	}
	if recovered.WriteFailure != nil {
		now := n.readClock()
		n.handleDiskFailure(now, recovered.WriteFailure)
		n.applyOutput(now)
	}
}

func (n *Node) handleCorruption(cause error) {
	n.log.addEntry(slog.LevelWarn, "stored data is corrupt; repairing from peers", "data_directory", n.options.DataDirectory, "error", cause)
	n.engine.HandleCorruption()
}

// handleDiskFailure passes the first failure to the engine. The caller applies the output.
func (n *Node) handleDiskFailure(now model.Instant, cause error) {
	if n.diskFailed {
		return
	}
	n.diskFailed = true
	n.log.addEntry(slog.LevelError, "disk failed; not voting until restart", "data_directory", n.options.DataDirectory, "error", cause)
	n.engine.HandleDiskFailure(now, cause, &n.output)
}
