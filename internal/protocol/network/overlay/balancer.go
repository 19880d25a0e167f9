package overlay

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// balancer reorders a slot's candidates so that each rotating role goes to a controller whose budget has room for it.
type balancer struct {
	candidates []model.NodeID
	// spareBudgets holds what each candidate's other duties leave of its budget, and roleLoads the load of the roles at each rank.
	spareBudgets, roleLoads []int
	// isFixed marks the ranks whose candidate is final.
	isFixed []bool
}

// newBalancer returns the preferred members of the ring in the order of slot, with the heads fixed.
// A head whose ring index and slot differ in parity needs room for occasionalLoad too. Where budgets lack
// that room, the heads thus alternate, instead of being the same few least loaded controllers in every slot.
// If every slot gathers, the coordinators have as much load. The heads then alternate only if the votes of two slots,
// which a draining backlog delivers together, exceed a budget.
func (t *Topology) newBalancer(source *Layout, slot model.Slot) *balancer {
	b, ringStart := &balancer{}, t.getTurnStart(slot, source.Tree)
	var unassignedBudgets []int
	alternatesHeads := !source.Timing.AlwaysGathers || 2*source.Timing.GatherFanOut > source.Timing.Core.Budget
	for offset := range source.ring {
		index := (ringStart + offset) % len(source.ring)
		if id := source.ring[index]; source.IsFit(source.Roster, id) {
			budget := t.getUnassignedBudget(source, id)
			if unassignedBudgets = append(unassignedBudgets, budget); alternatesHeads && (slot+model.Slot(index))%2 != 0 {
				budget -= occasionalLoad
			}
			b.candidates, b.spareBudgets = append(b.candidates, id), append(b.spareBudgets, budget)
		}
	}
	if len(b.candidates) == 0 {
		return b
	}
	b.roleLoads, b.isFixed = make([]int, len(b.candidates)), make([]bool, len(b.candidates))
	roleLoads := t.listRoleLoads(source)
	// A head needs room for the offers too, in case it was a head of the previous slot.
	paddedLoads := slices.Clone(roleLoads)
	for group, head := range source.Heads {
		paddedLoads[t.PreparedSetSize+group] = source.getGroupLoad(group) + childOfferLoad*len(source.Positions[head].Children) + t.getFailureLoad(source)
	}
	b.setRoleLoads(paddedLoads)
	b.fixRanks(t.PreparedSetSize, len(source.Heads))
	b.spareBudgets = unassignedBudgets
	b.setRoleLoads(roleLoads)
	return b
}

// setRoleLoads wraps around if there are more roles than candidates.
func (b *balancer) setRoleLoads(loads []int) {
	clear(b.roleLoads)
	for rank, load := range loads {
		b.roleLoads[rank%len(b.candidates)] += load
	}
}

// getExcess returns by how much the candidate at index would exceed its budget with the roles at rank.
func (b *balancer) getExcess(index, rank int) int {
	return max(0, b.roleLoads[rank]-b.spareBudgets[index])
}

// fixRanks finalizes count ranks from first on. An overloaded candidate swaps with the next one that minimizes the larger excess of the two.
func (b *balancer) fixRanks(first, count int) {
	size := len(b.candidates)
	for offset := range count {
		rank := (first + offset) % size
		best, bestGain := rank, 0
		for distance := 1; distance < size && !b.isFixed[rank] && bestGain < b.getExcess(rank, rank); distance++ {
			other := (rank + distance) % size
			excess := b.getExcess(other, rank)
			if b.roleLoads[other] > 0 {
				excess = max(excess, b.getExcess(rank, other))
			}
			if gain := b.getExcess(rank, rank) - excess; gain > bestGain && !b.isFixed[other] {
				best, bestGain = other, gain
			}
		}
		b.candidates[rank], b.candidates[best] = b.candidates[best], b.candidates[rank]
		b.spareBudgets[rank], b.spareBudgets[best] = b.spareBudgets[best], b.spareBudgets[rank]
		b.isFixed[rank] = true
	}
}

// balanceCandidates returns the preferred members of the ring in the order in which they take the roles of slot.
// The heads do not depend on the previous slot's roles, so that the computation needs no recursion.
func (t *Topology) balanceCandidates(slot model.Slot, source *Layout) []model.NodeID {
	current := t.newBalancer(source, slot)
	if len(current.candidates) == 0 {
		return nil
	}
	previous := t.newBalancer(source, slot-1).candidates
	for group := range source.Heads {
		head := previous[(t.PreparedSetSize+group)%len(previous)]
		current.spareBudgets[slices.Index(current.candidates, head)] -= t.getPreviousHeadLoad(source, group)
	}
	certifierRank := t.PreparedSetSize + len(source.Heads)
	if failureLoad := t.getFailureLoad(source); failureLoad > 0 && certifierRank+CertifierCount <= len(current.candidates) {
		current.fixRanks(0, certifierRank)
		// The certifiers of the previous slot receive its acknowledgements when its heads do.
		for group := range source.Heads {
			current.spareBudgets[slices.Index(current.candidates, previous[t.PreparedSetSize+group])] -= source.getGroupLoad(group)
		}
		for index := range CertifierCount {
			current.roleLoads[certifierRank+index] += 3 * failureLoad
		}
	}
	current.fixRanks(0, certifierRank+CertifierCount)
	return current.candidates
}

// getFailureLoad returns what a head receives beyond its scheduled load while relays have failed: bypasses, and the reports
// of a reproposal. It is 0 unless the ring serves at least four times as many controllers, and is large enough to keep heads and certifiers apart.
func (t *Topology) getFailureLoad(source *Layout) int {
	roleCount := t.PreparedSetSize + len(source.Heads) + CertifierCount
	if len(source.ring) < 3*roleCount || 4*len(source.ring) > t.Cluster.CountMembers() || source.Timing.HasTightBudget {
		return 0
	}
	return source.Timing.Core.Budget / 4
}
