// Package votelog holds an acceptor's votes and the restart guard, and withholds each message until the writes behind it are synced.
package votelog

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
)

const (
	// slowSync is the sync duration from which the disk counts as slow, for slowDiskDuration.
	slowSync         = 20 * time.Millisecond
	slowDiskDuration = 10 * time.Second
	// maxSlowScore is how many fast syncs in a row make any disk count as fast again.
	maxSlowScore = 8
	// StalledSync is the age of an unconfirmed sync at which voting stops. It bounds Log.held.
	StalledSync = time.Second
)

// heldAction is work that may be done only once a sync is confirmed.
type heldAction struct {
	sequence uint64
	heldAt   time.Duration
	run      func()
}

// Log belongs to one controller.
type Log struct {
	Guard GuardReader
	// Acceptor is nil unless the controller is in the committee of some term.
	Acceptor *consensus.Acceptor
	// Horizon is the highest horizon written, whether or not it is synced.
	Horizon model.Slot
	// Failure is why the disk cannot be written, or nil.
	Failure error

	termState
	guard consensus.Guard
	// startFloor is the floor that the horizon read gave.
	startFloor model.Slot
	// lastVoteSlot is the newest slot in which this process has voted.
	lastVoteSlot model.Slot
	disk         model.DiskStatus
	// newestState is the newest output state that this process knows to be decided, or has got while it caught up.
	newestState consensus.Predecessor
	// waivedUntil is the monotonic time until which a horizon read needs only a majority of current disks.
	waivedUntil    time.Duration
	hasTokenQuorum bool
	// hasLostPeer is set once another controller has reported model.DiskLost.
	hasLostPeer bool
	// promisesDeferredUntil is a monotonic time.
	promisesDeferredUntil time.Duration
	// lostThrough is that of model.RecoveryState. expiredThrough is the newest open slot whose vote this process has dropped as past retention.
	lostThrough, expiredThrough model.Slot
	// minLostThrough is the highest argument of ExtendLoss. A floor that is set later does not lower lostThrough below it.
	minLostThrough model.Slot
	// writtenRecoveryState is the last one that was passed to the disk.
	writtenRecoveryState model.RecoveryState
	ctx                  *step.Context
	requested, synced    uint64
	held                 []heldAction
	// syncedAt is the monotonic time at which the last sync was confirmed. The next one cannot have started sooner.
	syncedAt time.Duration
	// slowScore rises by 2 with each slow sync, and falls by 1 with each fast one.
	slowScore    int
	slowDuration time.Duration
	slowUntil    time.Duration
}

// New returns a log that continues from a stored horizon. acceptor is nil outside the committee.
func New(ctx *step.Context, termTable *terms.Table, acceptor *consensus.Acceptor, horizon model.Slot, disk model.DiskStatus) *Log {
	l := &Log{ctx: ctx, Acceptor: acceptor, Horizon: horizon, disk: disk}
	l.Guard, l.Terms = &l.guard, termTable
	return l
}

// CanVote reports whether the controller is an acceptor with a floor, a vote log and a working disk.
func (l *Log) CanVote() bool {
	return l.Acceptor != nil && l.Guard.HasFloor() && l.disk.State.HasVoteLog() && l.Failure == nil && !l.IsStalled(l.ctx.Instant.Monotonic)
}

// Persist writes votes and the recovery state, and raises the stored horizon. It calls run once they, and all earlier writes, are synced.
func (l *Log) Persist(horizon model.Slot, votes []model.Vote, run func()) {
	l.assertWritable(votes)
	for _, vote := range votes {
		if vote.Accepted != 0 {
			l.lastVoteSlot = max(l.lastVoteSlot, vote.Slot)
		}
	}
	if horizon > l.Horizon || len(votes) > 0 || l.getRecoveryState() != l.writtenRecoveryState {
		l.Horizon = max(l.Horizon, horizon)
		l.disk.HasData = l.disk.HasData || len(votes) > 0
		l.requestSync(votes)
	}
	if l.synced == l.requested {
		run()
	} else {
		l.held = append(l.held, heldAction{l.requested, l.ctx.Instant.Monotonic, run})
	}
}

func (l *Log) requestSync(votes []model.Vote) {
	l.requested++
	effects := l.ctx.Effects
	effects.SyncSequence, effects.Horizon, effects.Votes = l.requested, l.Horizon, append(effects.Votes, votes...)
	l.writtenRecoveryState = l.getRecoveryState()
	effects.RecoveryState = l.writtenRecoveryState
}

func (l *Log) assertWritable(votes []model.Vote) {
	// Any write creates a vote log, with which the acceptor would count for quorums after its next start.
	if l.Acceptor == nil || !l.disk.State.HasVoteLog() {
		panic(fmt.Sprintf("votelog: controller=%d writes with disk state=%d, expected an acceptor that has caught up", l.ctx.ID, l.disk.State))
	}
	for _, vote := range votes {
		if isRoundVote := vote.Accepted != 0 && !vote.IsAdopted && consensus.IsRoundBallot(vote.Promised); isRoundVote && !l.guard.Permits(vote.Slot) {
			panic(fmt.Sprintf("votelog: controller=%d casts vote=%+v, expected a slot that guard=%+v permits", l.ctx.ID, vote, l.guard))
		}
	}
}

// HandleSync confirms the writes up to an Effects.SyncSequence.
func (l *Log) HandleSync(sequence uint64) {
	if sequence > l.requested {
		panic(fmt.Sprintf("votelog: sync sequence=%d, expected at most the requested %d", sequence, l.requested))
	}
	monotonic := l.ctx.Instant.Monotonic
	l.syncedAt = monotonic
	// The oldest action has waited for the whole sync.
	if l.synced = max(l.synced, sequence); len(l.held) > 0 && l.held[0].sequence <= l.synced {
		if duration := monotonic - l.held[0].heldAt; duration >= slowSync {
			l.slowDuration, l.slowUntil, l.slowScore = duration, monotonic+slowDiskDuration, min(l.slowScore+2, maxSlowScore)
		} else {
			l.slowScore = max(l.slowScore-1, 0)
		}
	}
	for len(l.held) > 0 && l.held[0].sequence <= l.synced {
		action := l.held[0]
		l.held = slices.Delete(l.held, 0, 1)
		action.run()
	}
}

// HandleFailure stops voting until HandleRecovery.
func (l *Log) HandleFailure(cause error) {
	if l.Failure == nil {
		l.Failure, l.held = cause, nil
	}
}

// HandleRecovery resumes voting. The unconfirmed writes may be lost, so their slots are treated as after a restart.
func (l *Log) HandleRecovery() {
	l.Failure, l.held, l.synced = nil, nil, l.requested
	l.ExcludeThrough(l.ctx.Slot + 1)
	// The stored horizon can lag too. The next report waits for this write.
	if l.Acceptor != nil && l.disk.State.HasVoteLog() {
		l.Horizon--
		l.Persist(l.Horizon+1, nil, func() {})
	}
}

// IsStalled reports whether a sync has been running for StalledSync.
func (l *Log) IsStalled(monotonic time.Duration) bool {
	return len(l.held) > 0 && monotonic-max(l.held[0].heldAt, l.syncedAt) >= StalledSync
}

// GetSlowSync returns the duration of a recent or running slow sync, or 0.
func (l *Log) GetSlowSync(monotonic time.Duration) time.Duration {
	switch {
	case l.IsStalled(monotonic):
		return monotonic - l.held[0].heldAt
	case monotonic < l.slowUntil && l.slowScore > 0:
		return l.slowDuration
	default:
		return 0
	}
}
