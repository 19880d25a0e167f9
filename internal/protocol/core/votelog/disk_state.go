package votelog

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// waiverDuration is for how long an operator's resume command lowers the quorum of a horizon read. It covers the retries of all other controllers.
const waiverDuration = time.Minute

// GetDiskStatus returns what the controller states about its disk.
func (l *Log) GetDiskStatus() model.DiskStatus { return l.disk }

// ObserveData records that another controller has data, which excludes a first start.
func (l *Log) ObserveData() { l.disk.HasData = true }

// ObservePeerDisk takes what another controller states about its disk.
func (l *Log) ObservePeerDisk(peer model.DiskStatus) {
	l.disk.HasData = l.disk.HasData || peer.HasData
	l.hasLostPeer = l.hasLostPeer || peer.State == model.DiskLost
}

// SetNewerPeer sets model.DiskStatus.NewerPeer.
func (l *Log) SetNewerPeer(peer model.NewerPeer) { l.disk.NewerPeer = peer }

// AwaitsNewerPeer reports whether the controller is an acceptor that only the data of a newer peer can make count.
func (l *Log) AwaitsNewerPeer() bool {
	return l.disk.NewerPeer.IsPresent() && !l.disk.State.HasVoteLog() && l.IsAcceptor()
}

// HasClusterRun reports whether this disk or that of a peer shows that the cluster has had its first start.
func (l *Log) HasClusterRun() bool {
	return l.disk.HasData || l.disk.State == model.DiskLost || l.hasLostPeer
}

// ObserveTokenQuorum records that consensus.DiskTally.ShowsFirstStart has held.
func (l *Log) ObserveTokenQuorum() { l.hasTokenQuorum = true }

// MayBeFirstStart reports whether the tokens show a first start that no data has refuted.
func (l *Log) MayBeFirstStart() bool {
	return l.hasTokenQuorum && l.disk.State == model.DiskUnused && !l.disk.HasData
}

// ObserveState takes a value that was decided, or an output that was applied. A value from the floor on derives from
// every output for which an earlier process has voted, so it makes the disk current, even an empty one.
func (l *Log) ObserveState(state consensus.Predecessor) {
	if state.Value.Output.Present || state.Applied.Slot != 0 {
		l.syncDecision(state)
		l.disk.HasData = true
		l.newestState.Merge(state)
		l.updateDiskState()
	}
}

// syncDecision starts a sync for a new decision, because votes alone may not restore it after a power cut. A slow disk logs it with the next vote.
func (l *Log) syncDecision(decided consensus.Predecessor) {
	if decided.Slot > l.newestState.Slot && l.CanVote() && l.Acceptor.HasAccepted(decided.Slot) && l.GetSlowSync(l.ctx.Instant.Monotonic) == 0 {
		l.requestSync(nil)
	}
}

// DeferPromises keeps the acceptor out of the gathers until a monotonic time, while a newer state can arrive.
func (l *Log) DeferPromises(until time.Duration) { l.promisesDeferredUntil = until }

// DefersPromises reports whether the acceptor still waits for a newer state.
func (l *Log) DefersPromises() bool {
	return l.disk.State != model.DiskCurrent && l.ctx.Instant.Monotonic < l.promisesDeferredUntil
}

func (l *Log) updateDiskState() {
	if l.disk.State != model.DiskCurrent && l.guard.HasFloor() && l.newestState.Slot >= l.startFloor {
		l.FinishCatchUp(l.newestState, model.DiskCurrent)
	}
}

// FinishCatchUp lets the acceptor count for quorums as one with diskState, and makes it report newest or a newer state.
// An acceptor without a vote log stores newest, so that it need not catch up again after a restart.
func (l *Log) FinishCatchUp(newest consensus.Predecessor, diskState model.DiskState) {
	hadVoteLog := l.disk.State.HasVoteLog()
	l.newestState.Merge(newest)
	if l.disk.State, l.disk.HasData = diskState, l.disk.HasData || newest != (consensus.Predecessor{}); hadVoteLog {
		return
	}
	// A change that this controller misses can make it an acceptor. Without a vote log, its intact disk would then count as lost.
	if l.Acceptor == nil {
		l.ctx.Effects.EmptyVoteLog = l.startFloor
		return
	}
	var votes []model.Vote
	if vote, isAdopted := l.Acceptor.Adopt(newest, false); isAdopted {
		votes = append(votes, vote)
	}
	// The horizon rises in any case, because only a write creates the vote log.
	l.Persist(max(l.Horizon+1, l.startFloor), votes, func() {})
}

// HasSyncedCatchUp reports whether the disk counts for quorums, and the first write of this process, if any, is synced.
func (l *Log) HasSyncedCatchUp() bool {
	return l.disk.State.HasVoteLog() && (l.requested == 0 || l.synced > 0)
}

// MayBeUnsynced reports whether state can be a round's vote that a crash would remove from this log.
func (l *Log) MayBeUnsynced(state consensus.Predecessor) bool {
	return l.synced < l.requested && l.Acceptor != nil && l.disk.State.HasVoteLog() &&
		consensus.IsRoundBallot(state.Ballot) && l.Acceptor.HasAccepted(state.Slot)
}

// GetPredecessor returns the newest state before slot that the controller has voted for, or has got while it caught up.
func (l *Log) GetPredecessor(slot model.Slot) (newest consensus.Predecessor) {
	if l.Acceptor != nil {
		newest = l.Acceptor.GetPredecessor(slot)
	}
	if max(l.newestState.Slot, l.newestState.Applied.Slot) < slot {
		newest.Merge(l.newestState)
	}
	return newest
}

// DiscardOverruledVote stops reporting a vote of slot whose setpoint is not the decided one.
func (l *Log) DiscardOverruledVote(slot model.Slot, decided model.Proposal) {
	if l.Acceptor == nil {
		return
	}
	if l.newestState.IsOverruled(slot, decided) {
		l.newestState = consensus.Predecessor{}
	}
	// The write makes the vote log retain the acceptor's earlier output state instead of this one.
	if vote, hasChanged := l.Acceptor.DiscardOverruledVote(slot, decided); hasChanged && l.disk.State.HasVoteLog() && l.Failure == nil {
		l.Persist(0, []model.Vote{vote}, func() {})
	}
}

// IsUninformed reports whether an old disk may have lost a newer vote than predecessor.
func (l *Log) IsUninformed(predecessor consensus.Predecessor) bool {
	// After a first start or a resume command, the disk is current without a state from the floor on.
	return predecessor.Slot < l.startFloor && (l.disk.State != model.DiskCurrent || predecessor.Slot < l.newestState.Slot)
}

// WaiveHorizonQuorum applies an operator's resume command to the horizon reads.
func (l *Log) WaiveHorizonQuorum() { l.waivedUntil = l.ctx.Instant.Monotonic + waiverDuration }

// IsQuorumWaived reports whether an operator's resume command is in effect.
func (l *Log) IsQuorumWaived() bool { return l.ctx.Instant.Monotonic < l.waivedUntil }

// IsHorizonReadComplete reports whether the answers in tally show every horizon that a majority has stored.
func (l *Log) IsHorizonReadComplete(quorums consensus.Quorums, tally *consensus.DiskTally) bool {
	hasQuorum := tally.CountAnswers() >= quorums.GetHorizonQuorum() || l.IsQuorumWaived()
	return hasQuorum && tally.CoversEveryMajority(quorums) || tally.ShowsFirstStart(quorums)
}
