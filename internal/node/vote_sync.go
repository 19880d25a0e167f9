package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// maxPendingVotes bounds the votes that wait behind a stalled sync. Exceeding it is a disk failure, which stops further votes.
	maxPendingVotes = 1 << 16
	// diskRecoveryInterval is the time between two attempts to write to a failed disk.
	diskRecoveryInterval = 2 * time.Second
)

// voteBatch merges the vote writes that the engine requested since the last sync began.
type voteBatch struct {
	sequence uint64
	horizon  model.Slot
	votes    []model.Vote
}

// queueVotes keeps the votes also after a failure. The engine holds them in memory, and takes them for durable after a recovery.
func (n *Node) queueVotes(output *protocol.Effects) error {
	n.store.BufferSeal(output.Seal)
	n.store.BufferRecoveryState(output.RecoveryState)
	batch := &n.pendingVotes
	*batch = voteBatch{output.SyncSequence, max(batch.horizon, output.Horizon), append(batch.votes, output.Votes...)}
	sendSignal(n.votesQueued)
	if len(batch.votes) > maxPendingVotes {
		return fmt.Errorf("more than %d votes wait for a stalled sync", maxPendingVotes)
	}
	return nil
}

// runVoteSyncs also recovers from disk failures, so that no append overlaps a recovery.
func (n *Node) runVoteSyncs(ctx context.Context) {
	stopMarkings := n.marker.startMarkings()
	defer stopMarkings()
	var batch voteBatch
	for {
		if !n.hasDiskFailed.Load() {
			select {
			case <-ctx.Done():
				return
			case <-n.votesQueued:
			}
			n.syncPendingVotes(&batch)
		} else if timeutil.SleepUnlessDone(ctx, diskRecoveryInterval) {
			n.recoverDisk(&batch)
		} else {
			return
		}
	}
}

// syncPendingVotes uses batch as its buffer. It returns false if the append failed.
func (n *Node) syncPendingVotes(batch *voteBatch) (isSynced bool) {
	n.mutex.Lock()
	*batch, n.pendingVotes = n.pendingVotes, voteBatch{votes: batch.votes[:0]}
	n.mutex.Unlock()
	if batch.sequence == 0 {
		return true
	}
	start := time.Now()
	err := n.diskMonitor.observeOperation(func() error {
		return errors.Join(n.removeFirstStartToken(), n.store.AppendVotes(batch.horizon, batch.votes))
	})
	duration := time.Since(start)
	// The only error of callEngine is errStopped.
	_ = n.callEngine(func(now model.Instant) {
		n.options.Host.Observer.ObserveVoteSync(now, duration)
		if err != nil {
			n.handleDiskFailure(now, err)
		} else if !n.hasDiskFailed.Load() {
			n.engine.HandleSync(now, batch.sequence, &n.output)
		}
	})
	if err == nil {
		n.marker.recordAppend(batch.horizon)
	}
	return err == nil
}

func (n *Node) removeFirstStartToken() error {
	if n.firstStartToken == "" {
		return nil
	}
	err := n.firstStartToken.RemoveFile()
	if err == nil {
		n.firstStartToken = ""
	}
	return err
}

// recoverDisk lets the engine vote again if every write that it has requested is durable.
func (n *Node) recoverDisk(batch *voteBatch) {
	if n.diskMonitor.observeBufferedWrite(n.store.Recover) != nil || !n.syncPendingVotes(batch) {
		return
	}
	_ = n.callEngine(func(now model.Instant) {
		if n.pendingVotes.sequence == 0 {
			n.hasDiskFailed.Store(false)
			n.logger.Info("disk recovered", "data_directory", n.options.DataDirectory)
			n.engine.HandleDiskRecovery(now, &n.output)
		}
	})
}
