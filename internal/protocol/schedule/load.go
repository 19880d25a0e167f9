package schedule

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// serverSpareDatagrams is the spare budget from which a controller has room for the background requests of several peers.
const serverSpareDatagrams = 6

// GetSpareBudget returns how many datagrams id can receive besides those of its duties, in this slot and in the next, in which a reply can arrive.
func (s *Schedule) GetSpareBudget(id model.NodeID) int {
	slot := s.ctx.Slot
	roles := s.GetRoles(slot)
	return min(roles.GetSpareBudget(id, s.GetRoles(slot-1)), s.GetRoles(slot+1).GetSpareBudget(id, roles))
}

// HasSpareBudget reports whether the duties of id leave room for background requests.
func (s *Schedule) HasSpareBudget(id model.NodeID) bool {
	return s.GetSpareBudget(id) >= serverSpareDatagrams
}

// hasRoomForRounds reports whether slot may run rounds beside openCount later open slots, if one attempt spans attemptSlots.
// In a small cluster, the rounds of several slots can exceed the sum of all budgets. The drops then keep every new slot open too.
func (s *Schedule) hasRoomForRounds(slot, openCount, attemptSlots model.Slot) bool {
	// A round is a report and a proposal between each coordinator and each acceptor. The rounds may use half of the budgets.
	roundLoad, totalBudget := 2*consensus.CoordinatorsPerRound*len(s.Topology.Committee), s.Topology.Cluster.CountMembers()*s.timing.Core.Budget
	limit := attemptSlots + 1
	if s.ctx.Backoff.GetLevel() > 0 {
		capacity := model.GetSlot(s.timing.Round * time.Duration(totalBudget) / time.Duration(2*roundLoad))
		limit = min(limit, max(0, attemptSlots-2, capacity-1))
	}
	// Where one round is a large share of the budgets, a stale slot that can get no output is left to recovery, which is paced.
	isObsolete := slot < s.Decisions.NewestTimely && slot < s.ctx.Slot-s.GetStaleAge()
	isRoundCheap := roundLoad <= totalBudget/10 || 2*len(s.Topology.Committee) <= s.Topology.Cluster.GetLink(s.ctx.ID).BudgetPerSlot
	return openCount <= limit && (!isObsolete || isRoundCheap)
}

// HasRoomForReport reports whether this acceptor may send id a report of an old slot. The first acceptors of
// the current slot share the spare budget of id, but a quorum and a third of a budget are always allowed.
func (s *Schedule) HasRoomForReport(id model.NodeID) bool {
	reportCount := max(s.Topology.Quorums.Majority, s.timing.Core.Budget/3, s.GetSpareBudget(id)-serverSpareDatagrams)
	return !s.IsBusyRoot(id) && slices.Index(s.GetRoles(s.ctx.Slot).GetAcceptors(), s.ctx.ID) < reportCount
}
