package overlay

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A roster can list controllers that are down or have never run, and they can be the whole ring. A majority of the committee must run in
// any case. So under a roster with roster.Name.HasCommitteeRoles, the acceptors precede the ring.

// listCommitteeCandidates returns the acceptors whose budget suffices to coordinate. With a majority running, some three consecutive ones
// include two that run. The start index is a hash of slot, because the slots that gather in a stall are periodic too.
func (t *Topology) listCommitteeCandidates(slot model.Slot) []model.NodeID {
	start := hashID(model.NodeID(slot)) >> 16 % uint32(len(t.Committee))
	return slices.DeleteFunc(slices.Concat(t.Committee[start:], t.Committee[:start]), func(id model.NodeID) bool {
		return t.Cluster.GetLink(id).BudgetPerSlot < t.Quorums.Majority+membership.CoordinatorBudgetMargin
	})
}

// RotatesOverCommittee reports whether the ring includes every acceptor of committee that the roster lists.
func (l *Layout) RotatesOverCommittee(committee []model.NodeID) bool {
	return !slices.ContainsFunc(committee, func(id model.NodeID) bool { return l.Roster.Lists(id) && !slices.Contains(l.ring, id) })
}
