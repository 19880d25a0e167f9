package schedule

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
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

// HasTightBudget reports whether one gather takes most of a coordinator's slot.
func (s *Schedule) HasTightBudget() bool {
	return s.timing.HasTightBudget || s.IsStalledOnNarrowLinks()
}

// IsStalledOnNarrowLinks reports whether a stall omits the low rate of the trunks, of this controller, or of a quarter of
// the committee, from the timing. Acceptors on fast links must hold back too, or their promises make the others' votes late.
func (s *Schedule) IsStalledOnNarrowLinks() bool {
	if !s.IsStalled() {
		return false
	}
	if s.Topology.DoGathersOverloadTrunks() {
		return true
	}
	narrowCount := 0
	for _, id := range s.Topology.Committee {
		if s.isNarrow(id, s.newest.GetSlowdown(id)) || s.narrowReporters[id] {
			narrowCount++
		}
	}
	return 4*narrowCount > len(s.Topology.Committee) || s.isNarrow(s.ctx.ID, s.measured)
}

func (s *Schedule) isNarrow(id model.NodeID, slowdown roster.Slowdown) bool {
	return slowdown.Serialization > 0 && s.Topology.GetPath(id, slowdown).HasTightRate()
}

// ObserveReportedSlowdown takes the slowdown in a report of id. In a stall, no roster can record it.
func (s *Schedule) ObserveReportedSlowdown(id model.NodeID, slowdown roster.Slowdown) {
	if s.Topology.IsAcceptor(id) && s.isNarrow(id, slowdown) {
		s.narrowReporters[id] = true
	} else {
		delete(s.narrowReporters, id)
	}
}

// MayGather reports whether the acceptors may open a round of slot now. Under tight budgets, the gathers of several slots would drop each other's
// datagrams and keep every slot open. So only the first open slot gathers, and prepared ballots follow it.
func (s *Schedule) MayGather(slot model.Slot) bool {
	switch newest := s.Decisions.NewestDecided; {
	case !s.HasTightBudget():
		return true
	case s.IsStalled():
		return slot == s.getStallGatherSlot(s.ctx.Slot)
	case slot < newest:
		return s.Backoff.GetLevel() == 0
	default:
		return slot <= s.Decisions.GetNextInstance(newest) || s.timing.AlwaysGathers
	}
}

// phaseSlots is the period of the slots that gather in a stall.
const phaseSlots = timeconst.StaleSlots*timeconst.StaleSlots + 1

// getStallGatherSlot returns the newest of the slots that gather in a stall, one in timeconst.StaleSlots. Under the committee's
// roles, these are instances of every stride, because some acceptors can have missed the decision that has changed it. Under
// those of a ring the phase shifts, or a ring whose size is a multiple of that would start at only a few of its members.
func (s *Schedule) getStallGatherSlot(current model.Slot) model.Slot {
	if s.Decisions.GetStride(current) > model.Stride1 || s.Overload.HasCommitteeRoles(current) {
		return model.MaxStride.RoundDown(current)
	}
	offset := current % phaseSlots
	return current - offset + min(offset/timeconst.StaleSlots, timeconst.StaleSlots-1)*timeconst.StaleSlots
}

// IsInGatherChain reports whether slot is the one that MayGather selects under tight budgets, or waits for that one.
func (s *Schedule) IsInGatherChain(slot model.Slot) bool {
	if !s.HasTightBudget() {
		return false
	}
	if s.IsStalled() {
		return slot >= s.getStallGatherSlot(s.ctx.Slot)
	}
	return slot > s.Decisions.NewestDecided && !s.timing.AlwaysGathers
}

// getMaxDecisionSlots limits the part of the action delay that postpones a stall. Under tight budgets, a chain of
// prepared ballots gains almost nothing on the schedule, so the gather of a stall returns to it sooner.
func getMaxDecisionSlots(timing *overlay.Timing) model.Slot {
	if !timing.HasTightBudget {
		return roster.MaxActionDelay
	}
	return max(1, model.GetSlot(timing.Announce+timing.Spread))
}

// hasRoomForRounds reports whether slot may run rounds beside openCount later open slots, if one attempt spans attemptSlots.
// In a small cluster, the rounds of several slots can exceed the sum of all budgets. The drops then keep every new slot open too.
func (s *Schedule) hasRoomForRounds(slot, openCount, attemptSlots model.Slot) bool {
	// A round is a report and a proposal between each coordinator and each acceptor. The rounds may use half of the budgets.
	roundLoad, totalBudget := 2*consensus.CoordinatorsPerRound*len(s.Topology.Committee), s.Topology.Cluster.CountMembers()*s.timing.Core.Budget
	limit := attemptSlots + 1
	if s.Backoff.GetLevel() > 0 {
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
