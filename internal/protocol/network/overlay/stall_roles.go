package overlay

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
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

// assignCommitteeCertifiers takes the certifiers from the listed committee candidates, from firstRank on. It wraps
// around, because the coordinators and the heads can use up a small committee, and only a certifier can replace the roster.
func (r *Roles) assignCommitteeCertifiers(firstRank int) {
	acceptors := slices.DeleteFunc(slices.Clone(r.balanced), r.Source.Roster.Unlisted.Contains)
	for index := range min(CertifierCount, len(acceptors)) {
		r.certifiers[index] = acceptors[(firstRank+index)%len(acceptors)]
	}
}
