package node

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A new checkpoint is written at once, which survives a kill. It survives a power cut after a sync, and the restore of
// an earlier backup over it is recognized after a marking. Both also run periodically, so this file selects only
// the changes that cannot wait for that. See journal/syncs-per-change.md.

// burstChangeCount is how many changes in quick succession count as isolated ones.
const burstChangeCount = 4

// changeBurst distinguishes isolated changes from those of a state that keeps changing. It is a token bucket that
// gains one token per historySyncInterval without a change. One that refilled during the changes would add
// syncs to the periodic ones, in the same slot at every controller.
type changeBurst struct {
	usedCount int
	// changedAt is the monotonic time of the last change.
	changedAt time.Duration
}

// addChange reports whether the change at the monotonic time now is an isolated one.
func (b *changeBurst) addChange(now time.Duration) (isIsolated bool) {
	b.usedCount = max(b.usedCount-int((now-b.changedAt)/historySyncInterval), 0)
	b.changedAt = now
	isIsolated = b.usedCount < burstChangeCount
	if isIsolated {
		b.usedCount++
	}
	return isIsolated
}

// selectMarkingUrgency protects every hold at the acceptors, because the cluster continues from their disks.
func selectMarkingUrgency(change model.CheckpointChange, isIsolated, isAcceptor bool) markingUrgency {
	switch {
	case change == model.ChangeCommand, isAcceptor && (isIsolated || change == model.ChangeHold):
		return markAtOnce
	case isIsolated:
		return markSoon
	default:
		return markPeriodically
	}
}

// scheduleCheckpointSync follows the buffering of a checkpoint.
func (n *Node) scheduleCheckpointSync(now model.Instant, change model.CheckpointChange) {
	isIsolated := change == model.ChangeCommand || n.checkpointBurst.addChange(now.Monotonic)
	if isIsolated || change == model.ChangeHold {
		sendSignal(n.checkpointSyncRequested)
	}
	n.marker.recordChange(selectMarkingUrgency(change, isIsolated, n.marker.hasVoteLog()))
}
