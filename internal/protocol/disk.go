package protocol

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// slowSync is the sync duration from which a controller reports itself weak, for weakDiskDuration.
	slowSync         = 20 * time.Millisecond
	weakDiskDuration = 10 * time.Second
	// stalledSync is the age of an unconfirmed sync at which voting stops. It bounds diskState.held.
	stalledSync = time.Second
	// retirePeriodSlots is how often an acceptor drops the votes of decided slots.
	retirePeriodSlots = 16
)

// heldAction is work that may be done only once a sync is confirmed.
type heldAction struct {
	sequence uint64
	heldAt   time.Duration
	run      func()
}

type diskState struct {
	// horizon is the highest horizon written, whether or not it is synced.
	horizon           model.Slot
	requested, synced uint64
	held              []heldAction
	failure           error
	slowUntil         time.Duration
	// corruptThrough is the newest slot whose decision corruption may have removed from the history.
	corruptThrough model.Slot
}

// persist writes votes and raises the stored horizon. It calls run once they,
// and all earlier writes, are synced.
func (e *Engine) persist(horizon model.Slot, votes []model.Vote, run func()) {
	disk := &e.disk
	if horizon > disk.horizon || len(votes) > 0 {
		disk.horizon = max(disk.horizon, horizon)
		disk.requested++
		e.output.SyncSequence, e.output.Horizon = disk.requested, disk.horizon
		e.output.Votes = append(e.output.Votes, votes...)
	}
	if disk.synced == disk.requested {
		run()
	} else {
		disk.held = append(disk.held, heldAction{disk.requested, e.instant.Monotonic, run})
	}
}

// HandleSync confirms the writes up to an Output.SyncSequence.
func (e *Engine) HandleSync(now model.Instant, sequence uint64, output *Effects) {
	e.beginCall(now, output)
	disk := &e.disk
	disk.synced = max(disk.synced, sequence)
	for len(disk.held) > 0 && disk.held[0].sequence <= disk.synced {
		action := disk.held[0]
		disk.held = slices.Delete(disk.held, 0, 1)
		if now.Monotonic-action.heldAt >= slowSync {
			disk.slowUntil = now.Monotonic + weakDiskDuration
		}
		action.run()
	}
	e.deliverLoopback()
}

// HandleDiskFailure stops voting until the next start.
func (e *Engine) HandleDiskFailure(now model.Instant, cause error, output *Effects) {
	e.beginCall(now, output)
	if e.disk.failure == nil {
		e.disk.failure, e.disk.held = cause, nil
	}
}

// HandleDiskRecovery resumes voting after HandleDiskFailure, once the vote log can be written again.
func (e *Engine) HandleDiskRecovery(now model.Instant, output *Effects) {
	e.beginCall(now, output)
	e.disk.failure, e.disk.synced = nil, e.disk.requested
	e.guard.ExcludeThrough(e.slot + 1)
	e.HandleCorruption()
}

// HandleCorruption reports that synced history was found corrupt. The engine refills it from peers.
func (e *Engine) HandleCorruption() {
	e.disk.corruptThrough = e.slot
	e.catchUp.needsRescan = true
}

func (d *diskState) isStalled(monotonic time.Duration) bool {
	return len(d.held) > 0 && monotonic-d.held[0].heldAt >= stalledSync
}

func (d *diskState) isUsable(monotonic time.Duration) bool {
	return d.failure == nil && !d.isStalled(monotonic)
}

// retireVotes drops the votes of inactive slots that the history can answer for, or that are past retention.
func (e *Engine) retireVotes() {
	if e.acceptor == nil || e.slot%retirePeriodSlots != 0 || !e.guard.HasFloor() {
		return
	}
	for _, slot := range e.acceptor.ListSlots() {
		if slot >= e.slot-e.timing.ActiveSlots {
			return
		}
		if e.hasStoredDecision(slot) || slot < e.getRetentionStart() {
			e.acceptor.Retire(slot)
		}
	}
}
