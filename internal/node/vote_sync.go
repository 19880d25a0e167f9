package node

import (
	"context"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxPendingVotes bounds the votes that wait behind a stalled sync. Exceeding it is a disk failure.
const maxPendingVotes = 1 << 16

// voteBatch merges the vote writes that the engine requested since the last sync began.
type voteBatch struct {
	sequence uint64
	horizon  model.Slot
	votes    []model.Vote
}

func (n *Node) queueVotes(output *protocol.Effects) error {
	batch := &n.pendingVotes
	if n.hasDiskFailed {
		return nil
	}
	if len(batch.votes)+len(output.Votes) > maxPendingVotes {
		return fmt.Errorf("more than %d votes wait for a stalled sync", maxPendingVotes)
	}
	*batch = voteBatch{output.SyncSequence, max(batch.horizon, output.Horizon), append(batch.votes, output.Votes...)}
	sendSignal(n.votesQueued)
	return nil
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
		start := time.Now()
		err := n.diskMonitor.observeOperation(func() error { return n.store.AppendVotes(batch.horizon, batch.votes) })
		duration := time.Since(start)
		// The only error of callEngine is errStopped, and ctx then ends.
		_ = n.callEngine(func(now model.Instant) {
			n.options.Host.Observer.ObserveVoteSync(now, duration)
			if err != nil {
				n.handleDiskFailure(now, err)
			} else {
				n.engine.HandleSync(now, batch.sequence, &n.output)
			}
		})
	}
}
