package votelog

import (
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The log owns the restart guard. Other components read it through Log.Guard, and report what they observe with the methods of this file.

// GuardReader is the read access to a consensus.Guard.
type GuardReader interface {
	HasFloor() bool
	GetFloor() model.Slot
	IsAboveFloor(slot model.Slot) bool
	Permits(slot model.Slot) bool
}

// CompleteHorizonRead sets the floor, unless an earlier read has. The floor is the highest of three bounds on the slots in which
// an earlier process can have acted: the horizon of a quorum, that of this disk, and startSlot, which follows from the clock.
func (l *Log) CompleteHorizonRead(quorumHorizon, startSlot model.Slot) {
	if !l.guard.HasFloor() {
		l.startFloor = max(quorumHorizon, l.Terms.GetCurrent().GetInheritedHorizon(), l.Horizon, startSlot)
		l.guard.SetFloor(l.startFloor)
		l.lostThrough = min(l.lostThrough, max(l.startFloor, l.minLostThrough))
		l.updateDiskState()
		l.suspendWithoutSlack()
	}
}

// GetLastVoteSlot returns a slot after which neither this acceptor nor an earlier committee has voted. The floor covers the votes of
// earlier processes, so an old disk hides none. The result is 0 without a floor, or if a later committee can have voted.
func (l *Log) GetLastVoteSlot() model.Slot {
	term := l.Terms.GetCurrent()
	if !l.guard.HasFloor() || l.GetSeal().IsPresent() || term != l.Terms.GetNewest() || l.Terms.IsOutdated() {
		return 0
	}
	return max(l.lastVoteSlot, l.guard.GetFloor(), term.FirstSlot-1)
}

// suspendWithoutSlack keeps a controller outside the committee from coordinating if its horizon read can have ended with a bare majority,
// from which one lost disk can hide a horizon. Its floor still serves for leases, which assume clocks that do not go back.
func (l *Log) suspendWithoutSlack() {
	term := l.Terms.GetCurrent()
	if term.IsAcceptor(l.ctx.ID) || term.Quorums.GetSlack() > 0 || term.Quorums.MaxFaults == 0 {
		return
	}
	l.guard.SuspendThrough(math.MaxInt64)
	if newest := l.Terms.GetNewest(); newest != term {
		l.guard.LimitSuspension(newest.FirstSlot - 1)
	}
}

// NeedsFloorConfirmation reports whether the controller does not coordinate until ConfirmFloor.
func (l *Log) NeedsFloorConfirmation() bool { return l.guard.IsSuspended(math.MaxInt64) }

// ConfirmFloor takes the highest horizon of more than a majority of the current committee.
func (l *Log) ConfirmFloor(horizon model.Slot) { l.guard.LimitSuspension(horizon) }

// ObserveHorizon takes proof that a quorum has stored horizon.
func (l *Log) ObserveHorizon(horizon model.Slot) { l.guard.RaiseHorizon(horizon) }

// ExcludeThrough keeps the controller from acting again in the slots up to slot, whose state it has dropped or may have lost.
func (l *Log) ExcludeThrough(slot model.Slot) { l.guard.ExcludeThrough(slot) }

// RaiseFloor keeps the controller from acting in the slots up to decidedSlot, which a resume has found.
func (l *Log) RaiseFloor(decidedSlot model.Slot) { l.guard.RaiseFloor(decidedSlot) }
