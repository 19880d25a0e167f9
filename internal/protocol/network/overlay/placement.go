package overlay

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	// minCoreCount is how many of the best links set the standard for the rotating roles.
	minCoreCount = 24
	// minIdleRingSize is the smallest ring that does without acceptors and relays.
	minIdleRingSize = 48
	rotationStride  = 131
)

func (b *builder) getCost(id model.NodeID) time.Duration {
	return max(b.paths[id].getCost(), b.trunkCost)
}

// hashID is injective. Its multiplier is that of Fibonacci hashing.
func hashID(id model.NodeID) uint32 {
	const multiplier = 0x9e3779b1
	hash := uint32(id) * multiplier
	return (hash ^ hash>>15) * multiplier
}

// countEqualLinks returns how many of ids, from the first on, have the cost of the first.
func (b *builder) countEqualLinks(ids []model.NodeID) (count int) {
	for count < len(ids) && b.getCost(ids[0]) == b.getCost(ids[count]) {
		count++
	}
	return count
}

// rotateEqualLinks sorts ids by cost, and rotates each run of equal cost so that its controllers take every rank equally often.
func (b *builder) rotateEqualLinks(ids []model.NodeID) (order []model.NodeID) {
	for ids = sortByDuration(ids, b.getCost); len(ids) > 0; {
		count := b.countEqualLinks(ids)
		start := getRingStart(uint64(b.rotation), rotationStride, count)
		order, ids = append(append(order, ids[start:count]...), ids[:start]...), ids[count:]
	}
	return order
}

// listNonAcceptors returns the core sites outside the committee, with neighbors in different zones.
func (t *Topology) listNonAcceptors() (ids []model.NodeID) {
	for id, isAcceptor := range t.isAcceptor {
		if !isAcceptor && t.Cluster.IsCoreSite(model.NodeID(id)) {
			ids = append(ids, model.NodeID(id))
		}
	}
	return t.scatterIDs(ids)
}

// scatterIDs reorders ids in place, with neighbors in different zones.
func (t *Topology) scatterIDs(ids []model.NodeID) []model.NodeID {
	// Sites whose ids follow a pattern often share a supplier or a power source, so neighbors must not have evenly spaced ids.
	slices.SortFunc(ids, func(first, second model.NodeID) int { return cmp.Compare(hashID(first), hashID(second)) })
	return membership.InterleaveZones(ids, t.Cluster.Zones)
}

// rankControllers orders the core sites by their fitness to relay. Among equal links, acceptors come last.
func (b *builder) rankControllers() []model.NodeID {
	return sortByDuration(append(b.rotateEqualLinks(b.nonAcceptors), b.rotateEqualLinks(b.Committee)...), b.getCost)
}

// moveUnlistedLast partitions ids stably by whether b.links lists them.
func (b *builder) moveUnlistedLast(ids []model.NodeID) []model.NodeID {
	unlisted := slices.DeleteFunc(slices.Clone(ids), b.links.Lists)
	return append(slices.DeleteFunc(ids, b.links.Unlisted.Contains), unlisted...)
}

func countListed(ids []model.NodeID, members *roster.Roster) (listedCount int) {
	for _, id := range ids {
		if members.Lists(id) {
			listedCount++
		}
	}
	return listedCount
}

// getRemainingFaults returns how many further crashes the ring must survive.
func (b *builder) getRemainingFaults() int { return max(0, b.Cluster.MaxFaults-len(b.links.Unlisted)) }

// removeSmallBudgets returns those of ids that have at least budget, unless they are fewer than minCount, or the rotating roles would concentrate on them or on their trunk.
func (b *builder) removeSmallBudgets(ids []model.NodeID, budget, minCount int) []model.NodeID {
	large := slices.DeleteFunc(slices.Clone(ids), func(id model.NodeID) bool { return b.paths[id].Budget < budget })
	if len(large) < max(minCount, min(minCoreCount, len(ids)/2)) || b.overloadsTrunk(large) && !b.overloadsTrunk(ids) {
		return ids
	}
	return large
}

// countUnmeteredCore returns how many of capable precede the first metered link, if their budgets
// carry all roles in an emergency. Otherwise it returns len(capable).
func (b *builder) countUnmeteredCore(capable []model.NodeID) int {
	count, budget := 0, 0
	for ; count < len(capable) && !b.paths[capable[count]].IsMetered; count++ {
		budget += b.paths[capable[count]].Budget
	}
	if budget < peakDatagramsPerMember*b.coreSiteCount {
		return len(capable)
	}
	return count
}

// findCore sets b.core, and returns the controllers whose links are fit for the rotating roles, best first.
func (b *builder) findCore(order []model.NodeID) []model.NodeID {
	capable := slices.DeleteFunc(slices.Clone(order), func(id model.NodeID) bool {
		return b.paths[id].Budget < b.Quorums.Majority+membership.CoordinatorBudgetMargin
	})
	if len(capable) < max(b.PreparedSetSize, consensus.CoordinatorsPerRound) {
		capable = slices.Clone(order)
	}
	capable = b.removeSmallBudgets(capable, minRootBudget, b.PreparedSetSize)
	preferredCount := min(minCoreCount, len(order)/4, b.countUnmeteredCore(capable))
	standard := capable[min(len(capable), max(preferredCount, b.getRemainingFaults()+b.PreparedSetSize))-1]
	maxCost := b.getCost(standard)
	if !b.hasExclusiveCore {
		maxCost += (maxCost - b.paths[standard].getMeteredPenalty()) / 4
	}
	capable = slices.DeleteFunc(capable, func(id model.NodeID) bool { return b.paths[id].getCost() > maxCost })
	capable = b.removeSmallBudgets(capable, ampleBudget, b.getRemainingFaults()+b.PreparedSetSize)
	b.core = b.paths[capable[0]]
	nonAcceptorCount := 0
	for _, id := range capable {
		if b.core = b.core.getWorst(b.paths[id]); !b.isAcceptor[id] && !b.IsConfiguredHub(id) {
			nonAcceptorCount++
		}
	}
	b.hasSmallCore = nonAcceptorCount < 2*minIdleRingSize
	b.Timing.GatherFanOut = min(len(b.Committee), max(b.Quorums.Majority, b.core.Budget*3/4))
	return capable
}

// reserveCore returns the order in which the controllers enter the tree. If a few among many can take the rotating roles, and
// need their budgets for those, they come last.
func (b *builder) reserveCore(order, capable []model.NodeID) []model.NodeID {
	if 4*len(capable) > len(order) || b.sumCoreBudgets(capable) >= minCoreCount*ampleBudget/2 {
		return order
	}
	others := slices.DeleteFunc(slices.Clone(order), func(id model.NodeID) bool { return slices.Contains(capable, id) })
	return append(others, capable...)
}

// chooseRing gives the rotating roles to controllers without another role, as far as there are enough.
func (b *builder) chooseRing(order, capable []model.NodeID) {
	positions, isTaken := b.indexPositions(b.occupants), make([]bool, len(b.paths))
	isLeaf := func(id model.NodeID) bool { return b.Positions[positions[id]].IsLeaf() }
	take := func(list *[]model.NodeID, candidates []model.NodeID, isEligible func(model.NodeID) bool) {
		for _, id := range candidates {
			if !isTaken[id] && isEligible(id) {
				*list, isTaken[id] = append(*list, id), true
			}
		}
	}
	isAny := func(model.NodeID) bool { return true }
	take(&b.ring, capable, func(id model.NodeID) bool { return isLeaf(id) && !b.isAcceptor[id] && !b.IsConfiguredHub(id) })
	minSize := b.Cluster.MaxFaults + minCoreCount/2
	if len(b.ring) < max(minIdleRingSize, minSize) {
		take(&b.ring, capable, isLeaf)
	}
	// Many heads span a large part of a short ring, so acceptors that vote in sequence, and can fail together, must not be adjacent.
	if b.hasSmallCore && len(b.Heads) > maxBaseHeadCount {
		b.scatterIDs(b.ring)
	}
	b.idleSpareCount, b.isRingIdle = len(b.ring), len(b.ring) >= max(minIdleRingSize, minSize)
	b.spares = slices.Concat(b.ring, slices.DeleteFunc(slices.Clone(order), func(id model.NodeID) bool { return isTaken[id] || !isLeaf(id) }))
	if len(b.ring) < max(minCoreCount, minSize) {
		take(&b.ring, capable, isAny)
	}
	take(&b.reserve, order, func(id model.NodeID) bool {
		return b.paths[id].Budget >= b.Quorums.Majority+membership.CoordinatorBudgetMargin
	})
	b.isInReserve = make([]bool, len(b.paths))
	for _, id := range b.reserve {
		b.isInReserve[id] = true
	}
}

// replaceRing chooses the core and the ring again, among the controllers that b.links lists. The relays keep their spares.
func (b *builder) replaceRing() {
	spares, idleSpareCount := b.spares, b.idleSpareCount
	order := b.moveUnlistedLast(b.rankControllers())
	b.ring, b.reserve = nil, nil
	b.chooseRing(order, b.findCore(order[:countListed(order, &b.links)]))
	b.spares, b.idleSpareCount = spares, idleSpareCount
}

// placeLeaves gives the earliest sends to the slowest leaves. Among equal links, a leaf goes to a relay of its own zone.
func (b *builder) placeLeaves() {
	leaves, maxCost := make([]int, 0, len(b.Positions)), time.Duration(0)
	sendTimes := make([]time.Duration, len(b.Positions))
	for index := range b.Positions {
		position, path := b.Positions[index], b.getPathAt(index)
		for rank, child := range position.Children {
			sendTimes[child] = sendTimes[index] + path.getBurst(rank) + path.GetLatency(b.core)
		}
		if position.IsLeaf() && !position.IsEdge {
			leaves, maxCost = append(leaves, index), max(maxCost, path.getCost())
		}
	}
	for _, set := range b.listLeafSets(leaves) {
		ids := make([]model.NodeID, len(set))
		for rank, index := range set {
			ids[rank] = b.occupants[index]
		}
		set = sortByDuration(set, func(index int) time.Duration { return sendTimes[index] })
		ids = sortByDuration(ids, func(id model.NodeID) time.Duration { return maxCost - b.getCost(id) })
		for len(ids) > 0 {
			count := b.countEqualLinks(ids)
			b.assignByZone(set[:count], ids[:count])
			set, ids = set[count:], ids[count:]
		}
	}
}

func (b *builder) assignByZone(leaves []int, ids []model.NodeID) {
	zones, vacancies := b.Cluster.Zones, map[int][]int{}
	var remote []int
	for _, leaf := range leaves {
		if parent := b.Positions[leaf].Parent; !b.Positions[parent].IsHead() {
			zone := zones[b.occupants[parent]]
			vacancies[zone] = append(vacancies[zone], leaf)
		}
	}
	isFilled := make([]bool, len(b.Positions))
	for rank, id := range ids {
		if local := vacancies[zones[id]]; len(local) > 0 {
			b.occupants[local[0]], isFilled[local[0]], vacancies[zones[id]] = id, true, local[1:]
		} else {
			remote = append(remote, rank)
		}
	}
	for _, leaf := range leaves {
		if !isFilled[leaf] {
			b.occupants[leaf], remote = ids[remote[0]], remote[1:]
		}
	}
}
