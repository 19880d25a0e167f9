package votelog

import (
	"cmp"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// RestoreRecoveryState takes the stored state. An empty, corrupt or copied disk can have lost the votes of all slots up to the coming floor.
func (l *Log) RestoreRecoveryState(stored model.RecoveryState) {
	if l.lostThrough = stored.LostThrough; !l.disk.State.HasVoteLog() && l.disk.State != model.DiskUnused {
		l.lostThrough = model.UnknownSlot
	}
	if l.writtenRecoveryState = stored; l.Acceptor != nil {
		l.Acceptor.RaiseRecoveryPromise(stored.Promise)
	}
}

func (l *Log) getRecoveryState() model.RecoveryState {
	return model.RecoveryState{Promise: l.Acceptor.GetRecoveryPromise(), LostThrough: l.lostThrough}
}

// DescribeVotes states how far the votes for the slots from first to last can be incomplete.
func (l *Log) DescribeVotes(first, last model.Slot) consensus.Reply {
	reply := consensus.Reply{Restarted: !l.guard.IsAboveFloor(first)}
	if lostThrough := max(l.lostThrough, l.expiredThrough); lostThrough >= first {
		reply.LostThrough = min(lostThrough, last)
	}
	return reply
}

// HasNoVotes reports whether the controller lacks a vote log that counts.
func (l *Log) HasNoVotes() bool { return l.Acceptor == nil || !l.disk.State.HasVoteLog() }

// DistrustToken counts a disk with a first-start token as lost. A cluster that resumes from data has had its first start.
func (l *Log) DistrustToken() {
	if l.disk.State == model.DiskUnused {
		l.lostThrough = max(l.lostThrough, cmp.Or(l.startFloor, model.UnknownSlot))
	}
}

// ExtendLoss counts the votes up to decidedSlot as lost, if the vote log is. After a resume under clocks that have gone back, the floor is below such a slot.
func (l *Log) ExtendLoss(decidedSlot model.Slot) {
	if l.HasNoVotes() {
		l.lostThrough, l.minLostThrough = max(l.lostThrough, decidedSlot), max(l.minLostThrough, decidedSlot)
	}
}
