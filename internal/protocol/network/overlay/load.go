package overlay

import (
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A load is the number of datagrams that a controller receives in a slot without faults. No sender can know the sum, so the
// schedule must keep it within the budget. In a small cluster one controller has several roles. See journal/overlapping-roles.md.

const (
	// leafLoad is the decision, the verdict, and three datagrams for copies, repairs and clock probes.
	leafLoad = 5
	// childOfferLoad is a child's offer and one backup offer from another group. childLoad adds the child's acknowledgement.
	childOfferLoad = 2
	childLoad      = childOfferLoad + 1
	// minRootBudget covers a leaf's load and any two rotating roles in the smallest cluster.
	minRootBudget = 24
	// occasionalLoad is what a head receives in only some slots: copies of a new roster, late totals and background requests.
	occasionalLoad = 6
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

// getRelayFanOutLimit allows for childLoad and repairs, and for the relay's rotating roles where the budgets have little room for them.
func (b *builder) getRelayFanOutLimit(id model.NodeID) int {
	const budgetPerChild, sharedBudgetPerChild = 5, 7
	budget := min(b.paths[id].Budget, b.maxRelayBudget)
	if b.hasSmallCore && b.core.HasTightBudget() {
		return max(2, budget/sharedBudgetPerChild)
	}
	return budget / budgetPerChild
}

// getMaxRelayBudget returns the largest budget for which a relay's position is sized. A spare takes over all children of a
// failed relay, so that is the median of ids. A core above the median has no limit, because more relays would use up its spares.
func (b *builder) getMaxRelayBudget(ids []model.NodeID) int {
	budgets := make([]int, len(ids))
	for index, id := range ids {
		budgets[index] = b.paths[id].Budget
	}
	slices.Sort(budgets)
	if median := budgets[len(budgets)/2]; median >= b.core.Budget {
		return median
	}
	return math.MaxInt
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

// countAcks returns how many acknowledgements the position at index receives from its children.
func (t *Tree) countAcks(index int) (count int) {
	for _, child := range t.Positions[index].Children {
		count += 1 + t.Positions[child].AckCopies
	}
	return count
}

// getUnassignedBudget returns what the position of id and its role as an acceptor leave of its budget.
func (t *Topology) getUnassignedBudget(source *Layout, id model.NodeID) int {
	load := leafLoad + childOfferLoad*len(source.GetPosition(id).Children) + source.countAcks(source.GetIndex(id))
	if t.isAcceptor[id] {
		load += t.PreparedSetSize
	}
	// Each edge site can send its standby hub a backup offer.
	load += source.CountStandbyEdges(id)
	return source.budgets[id] - load
}

// getGroupLoad returns the reports, acknowledgements and certificates that the head of group receives for its slot.
func (t *Tree) getGroupLoad(group int) int {
	reportCount := t.Timing.ProposeFanOut
	if t.Timing.AlwaysGathers {
		reportCount = t.Timing.GatherFanOut
	}
	return reportCount + t.countAcks(t.Heads[group]) + CertifierCount
}

// listRoleLoads returns the load of each coordinator of round 1, each head and each certifier, in that order.
func (t *Topology) listRoleLoads(source *Layout) []int {
	// A coordinator gets two offers from each collector, and a draft from each certifier.
	coordinatorLoad := 2*len(source.Collectors) + CertifierCount
	if source.Timing.AlwaysGathers {
		coordinatorLoad += len(t.Committee)
	}
	loads := append(slices.Repeat([]int{coordinatorLoad}, t.PreparedSetSize), make([]int, len(source.Heads))...)
	// If the votes arrive after the slot, only getPreviousHeadLoad counts them.
	for group := 0; group < len(source.Heads) && source.Timing.Announce-source.Timing.Hop/2 < model.SlotDuration; group++ {
		loads[t.PreparedSetSize+group] = source.getGroupLoad(group)
	}
	return append(loads, slices.Repeat([]int{len(source.Heads)}, CertifierCount)...)
}

// getPreviousHeadLoad returns the load of the previous slot's head or collector of group, with this slot's offers.
func (t *Topology) getPreviousHeadLoad(source *Layout, group int) int {
	load := 0
	if group < len(source.Collectors) {
		load = childOfferLoad * len(source.Collectors[group].Children)
	}
	// On slow links, the datagrams of its own slot arrive in this slot too.
	if group < len(source.Heads) && source.Timing.Announce+source.Timing.RoundTrip > model.SlotDuration {
		load += source.getGroupLoad(group)
	}
	return load
}

// GetSpareBudget returns what all duties of id in the slot leave of its budget. It can be negative. previous holds the roles of the slot before.
func (r *Roles) GetSpareBudget(id model.NodeID, previous *Roles) int {
	// A role of an earlier slot can belong to a member of another epoch.
	if !r.Source.HasPosition(id) {
		return 0
	}
	if r.Source.roleLoads == nil {
		r.Source.roleLoads = r.topology.listRoleLoads(r.Source)
	}
	spare := r.topology.getUnassignedBudget(r.Source, id)
	for rank, holder := range slices.Concat(r.Coordinators, r.Heads, r.certifiers) {
		if holder == id {
			spare -= r.Source.roleLoads[rank]
		}
	}
	if group := max(slices.Index(previous.Heads, id), slices.Index(previous.Collectors, id)); group >= 0 {
		spare -= r.topology.getPreviousHeadLoad(r.Source, group)
	}
	return spare
}
