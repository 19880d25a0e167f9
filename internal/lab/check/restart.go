package check

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

const (
	// minVotingDelay is how long after its first lease a process counts as down, at least.
	minVotingDelay = time.Second
	// maxActionDelay is the longest action delay that a roster can state.
	maxActionDelay = 31
)

// restartState is the progress of a controller's present process toward its full part in the rounds.
type restartState struct {
	// floor bounds the last slot in which the process may not vote. It is 0 before the first lease.
	floor model.Slot
	// recoveredAt is when the process stops counting as down.
	recoveredAt time.Duration
	// isCatchingUp is set from a restart until the process has decided an output in a slot from floor on.
	isCatchingUp bool
}

func newRestartState(isRestart bool) restartState {
	return restartState{recoveredAt: model.Never, isCatchingUp: isRestart}
}

// observeLease sets the floor at the first lease. The horizon read precedes that, and a stored horizon is actionDelay+1 slots ahead.
func (s *restartState) observeLease(at time.Duration, actionDelay model.Slot) {
	if s.floor == 0 {
		s.floor = model.GetSlot(at) + min(actionDelay, maxActionDelay) + 1
		s.recoveredAt = max(at+minVotingDelay, (s.floor + 1).GetStart())
	}
}

func (s *restartState) observeDecision(record *history.Record) {
	if s.floor != 0 && record.Slot >= s.floor && record.Decision.HasOutput {
		s.isCatchingUp = false
	}
}

// lacksInformedQuorum reports whether the acceptors that are not down are a bare majority, of which one is catching up.
// Its disk can be old, so its promise needs that of one more acceptor. This takes a committee without slack, and t acceptors that are down.
func (c *Checker) lacksInformedQuorum(state *slotState, down *bitset.BitSet) bool {
	if down.IsSuperSet(state.rounds.catchingUp) {
		return false
	}
	committee := membership.GetCommittee(c.epochs.GetDecidingEpoch(state.slot).Cluster)
	upCount, isCatchingUp := 0, false
	for _, id := range committee {
		if !down.Test(uint(id)) {
			upCount++
			isCatchingUp = isCatchingUp || state.rounds.catchingUp.Test(uint(id))
		}
	}
	return isCatchingUp && upCount == len(committee)/2+1
}
