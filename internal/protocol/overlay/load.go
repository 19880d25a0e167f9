package overlay

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A load is the number of datagrams that a controller receives in a slot without faults. No sender can know the sum, so the
// schedule must keep it within the budget. In a small cluster one controller has several roles. See journal/overlapping-roles.md.

const (
	// leafLoad is the decision, the verdict, and one datagram from each other member of the replica group.
	leafLoad = 2 + membership.ReplicaGroupSize - 1
	// childOfferLoad is a child's offer and one backup offer from another group. childLoad adds the child's acknowledgement.
	childOfferLoad = 2
	childLoad      = childOfferLoad + 1
	// minRootBudget covers a leaf's load and any two rotating roles in the smallest cluster.
	minRootBudget = 24
)

// getHeadLoad returns the load of a head without the reports: fixedLoad, and perChildLoad for each child.
func (b *builder) getHeadLoad() (fixedLoad, perChildLoad int) {
	switch fixedLoad = leafLoad + CertifierCount; {
	case b.hasSmallCore:
		// The head can be an acceptor, and a head of the previous slot too.
		return fixedLoad + b.PreparedSetSize, childLoad
	case b.hasSlowCore():
		// The reports and the acknowledgements arrive in the next slot, with its offers.
		return fixedLoad, childLoad
	default:
		return fixedLoad, childOfferLoad
	}
}

// hasSlowCore predicts Timing.AlwaysGathers before the tree exists: a proposal, a vote and a decision take about a slot.
func (b *builder) hasSlowCore() bool {
	return 3*b.core.GetLatency(b.core) > model.SlotDuration*9/10
}

// getHeadFanOutLimit returns how many children fit into a head's budget beside the fewest reports.
func (b *builder) getHeadFanOutLimit() int {
	reportCount := b.getMinFanOut()
	if b.hasSlowCore() {
		reportCount = b.Timing.GatherFanOut
	}
	fixedLoad, perChildLoad := b.getHeadLoad()
	return max(2, min(b.core.Budget/5, (b.core.Budget-reportCount-fixedLoad)/perChildLoad))
}

// getReportLimit returns how many reports fit into the budget of the head with the most children.
func (b *builder) getReportLimit() int {
	fixedLoad, perChildLoad := b.getHeadLoad()
	childCount := 0
	for _, head := range b.Heads {
		childCount = max(childCount, len(b.Positions[head].Children))
	}
	return b.core.Budget - fixedLoad - perChildLoad*childCount
}

// balancer reorders a slot's candidates so that each rotating role goes to a controller whose budget has room for it.
type balancer struct {
	candidates []model.NodeID
	// spareBudgets holds what each candidate's other duties leave of its budget, and roleLoads the load of the roles at each rank.
	spareBudgets, roleLoads []int
	// isFixed marks the ranks whose candidate is final.
	isFixed []bool
}

// newBalancer returns the preferred members of the ring from ringStart on, with the heads fixed.
func (t *Topology) newBalancer(source *Layout, ringStart int) *balancer {
	b := &balancer{}
	for _, id := range slices.Concat(source.ring[ringStart:], source.ring[:ringStart]) {
		if source.Roster.IsPreferred(id) {
			load := leafLoad + childLoad*len(source.GetPosition(id).Children)
			if t.isAcceptor[id] {
				load += t.PreparedSetSize
			}
			b.candidates, b.spareBudgets = append(b.candidates, id), append(b.spareBudgets, source.budgets[id]-load)
		}
	}
	if len(b.candidates) == 0 {
		return b
	}
	b.roleLoads, b.isFixed = make([]int, len(b.candidates)), make([]bool, len(b.candidates))
	for rank, load := range t.listRoleLoads(source) {
		b.roleLoads[rank%len(b.candidates)] += load
	}
	b.fixRanks(t.PreparedSetSize, len(source.Heads))
	return b
}

// listRoleLoads returns the load of each coordinator of round 1, each head and each certifier, in that order.
func (t *Topology) listRoleLoads(source *Layout) []int {
	// A coordinator gets two offers from each head, and a draft from each certifier.
	coordinatorLoad, reportCount := 2*len(source.Heads)+CertifierCount, source.Timing.ProposeFanOut
	if source.Timing.AlwaysGathers {
		coordinatorLoad, reportCount = coordinatorLoad+len(t.Committee), source.Timing.GatherFanOut
	}
	loads := slices.Repeat([]int{coordinatorLoad}, t.PreparedSetSize)
	for _, head := range source.Heads {
		loads = append(loads, reportCount+len(source.Positions[head].Children)+CertifierCount)
	}
	return append(loads, slices.Repeat([]int{len(source.Heads)}, CertifierCount)...)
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
	current := t.newBalancer(source, getRingStart(uint64(slot), t.stride, len(source.ring)))
	if len(current.candidates) == 0 {
		return nil
	}
	previous, roleLoads := t.newBalancer(source, getRingStart(uint64(slot-1), t.stride, len(source.ring))), t.listRoleLoads(source)
	for group, head := range source.Heads {
		// A head of the previous slot collects this slot's offers. On slow links it gets its own slot's datagrams now too.
		rank, load := t.PreparedSetSize+group, childOfferLoad*len(source.Positions[head].Children)
		if source.Timing.Announce+source.Timing.RoundTrip > model.SlotDuration {
			load += roleLoads[rank]
		}
		current.spareBudgets[slices.Index(current.candidates, previous.candidates[rank%len(previous.candidates)])] -= load
	}
	current.fixRanks(0, len(roleLoads))
	return current.candidates
}
