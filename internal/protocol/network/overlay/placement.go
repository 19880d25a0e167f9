package overlay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	maxHeadCount = 8
	maxFanOut    = 48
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

// listNonAcceptors returns the controllers outside the committee, with neighbors in different zones.
func (t *Topology) listNonAcceptors() (ids []model.NodeID) {
	for id, isAcceptor := range t.isAcceptor {
		if !isAcceptor && t.Cluster.IsMember(model.NodeID(id)) {
			ids = append(ids, model.NodeID(id))
		}
	}
	// Sites whose ids follow a pattern often share a supplier or a power source, so neighbors must not have evenly spaced ids.
	slices.SortFunc(ids, func(first, second model.NodeID) int { return cmp.Compare(hashID(first), hashID(second)) })
	return membership.InterleaveZones(ids, t.Cluster.Zones)
}

// rankControllers orders the controllers by their fitness to relay. Among equal links, acceptors come last.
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

// findCore sets b.core, and returns the controllers whose links are fit for the rotating roles, best first.
func (b *builder) findCore(order []model.NodeID) []model.NodeID {
	capable := slices.DeleteFunc(slices.Clone(order), func(id model.NodeID) bool {
		return b.paths[id].Budget < b.Quorums.Majority+membership.CoordinatorBudgetMargin
	})
	if len(capable) < max(b.PreparedSetSize, consensus.CoordinatorsPerRound) {
		capable = slices.Clone(order)
	}
	capable = b.removeSmallBudgets(capable, minRootBudget, b.PreparedSetSize)
	standard := capable[min(len(capable), max(min(minCoreCount, len(order)/4), b.getRemainingFaults()+b.PreparedSetSize))-1]
	maxCost := b.getCost(standard) + (b.getCost(standard)-b.paths[standard].getMeteredPenalty())/4
	capable = slices.DeleteFunc(capable, func(id model.NodeID) bool { return b.paths[id].getCost() > maxCost })
	capable = b.removeSmallBudgets(capable, ampleBudget, b.getRemainingFaults()+b.PreparedSetSize)
	b.core = b.paths[capable[0]]
	nonAcceptorCount := 0
	for _, id := range capable {
		if b.core = b.core.getWorst(b.paths[id]); !b.isAcceptor[id] {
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

// sender is a position while the tree grows.
type sender struct {
	id       model.NodeID
	children []*sender
	// gap is the time between its sends.
	gap                time.Duration
	fanOutLimit, depth int
}

// forest is a candidate for the tree.
type forest struct {
	heads []*sender
	// depth is the most hops below a head. duration is the time of one collection and one broadcast.
	depth    int
	duration time.Duration
}

// growForest builds the fastest broadcast forest in the postal model (Bar-Noy and Kipnis), within the budgets and maxDepth: each
// controller in order goes to the informed position whose next send arrives first. If they do not fit, the duration is model.Never.
func (b *builder) growForest(order []model.NodeID, maxDepth int) (grown forest) {
	queue := make(senderQueue, 0, len(order)+maxHeadCount)
	senders := make([]sender, 0, len(order)+maxHeadCount)
	addSender := func(id model.NodeID, path Path, arrival time.Duration, depth, fanOutLimit int) *sender {
		latency := max(path.GetLatency(b.core)-path.Jitter/2, timeconst.MinHop/3)
		senders = append(senders, sender{id: id, gap: path.SerializationDelay, fanOutLimit: min(fanOutLimit, maxFanOut), depth: depth})
		if grown.depth, grown.duration = max(grown.depth, depth), max(grown.duration, arrival); depth < maxDepth {
			penalty := timeconst.RelayPenalty + max(0, path.getMeteredPenalty()-b.core.getMeteredPenalty())
			queue.addSender(arrival+latency+penalty, len(senders)-1)
		}
		return &senders[len(senders)-1]
	}
	acceptorBudget := math.MaxInt
	for _, id := range b.Committee {
		acceptorBudget = min(acceptorBudget, b.paths[id].Budget)
	}
	// An acceptor votes to the heads one after another.
	for group := range max(consensus.CoordinatorsPerRound, min(int(math.Round(math.Sqrt(float64(len(order)))/4)), maxHeadCount, acceptorBudget/4)) {
		grown.heads = append(grown.heads, addSender(0, b.core, b.core.getBurst(group), 0, b.getHeadFanOutLimit()))
	}
	for _, id := range order {
		if len(queue) == 0 {
			return forest{duration: model.Never}
		}
		parent, arrival := &senders[queue[0].getIndex()], queue[0].getDuration()
		if len(parent.children) == 0 {
			arrival -= timeconst.RelayPenalty
		}
		queue.advanceFirst(arrival+parent.gap, len(parent.children)+1 >= parent.fanOutLimit)
		parent.children = append(parent.children, addSender(id, b.paths[id], arrival, parent.depth+1, b.getRelayFanOutLimit(id)))
	}
	grown.duration += time.Duration(grown.depth) * b.core.GetLatency(b.core)
	return grown
}

// growTree removes levels from the fastest broadcast forest as long as the collection gains more than the broadcast loses.
func (b *builder) growTree(order []model.NodeID) {
	best := b.growForest(order, math.MaxInt)
	for {
		flatter := b.growForest(order, best.depth-1)
		if flatter.duration >= best.duration {
			break
		}
		best = flatter
	}
	positionCount := len(order) + len(best.heads)
	b.Positions, b.occupants = make([]Position, 0, positionCount), make([]model.NodeID, 0, positionCount)
	for group, head := range best.heads {
		b.Heads = append(b.Heads, b.appendPosition(head, NoParent, group))
	}
	positions := b.indexPositions(b.occupants)
	for _, id := range order {
		if index := int(positions[id]); !b.Positions[index].IsLeaf() {
			b.relays = append(b.relays, index)
		}
	}
}

// appendPosition numbers the subtree of source, and returns its index.
func (b *builder) appendPosition(source *sender, parent, group int) int {
	index := len(b.Positions)
	b.Positions, b.occupants = append(b.Positions, Position{Parent: parent, Group: group}), append(b.occupants, source.id)
	children := make([]int, len(source.children))
	for rank, child := range source.children {
		children[rank] = b.appendPosition(child, index, group)
	}
	b.Positions[index].Children, b.Positions[index].End = children, len(b.Positions)
	return index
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
	take(&b.ring, capable, func(id model.NodeID) bool { return isLeaf(id) && !b.isAcceptor[id] })
	minSize := b.Cluster.MaxFaults + minCoreCount/2
	if len(b.ring) < max(minIdleRingSize, minSize) {
		take(&b.ring, capable, isLeaf)
	}
	b.idleSpareCount, b.isRingIdle = len(b.ring), len(b.ring) >= max(minIdleRingSize, minSize)
	b.spares = slices.Concat(b.ring, slices.DeleteFunc(slices.Clone(order), func(id model.NodeID) bool { return isTaken[id] || !isLeaf(id) }))
	if len(b.ring) < max(minCoreCount, minSize) {
		take(&b.ring, capable, isAny)
	}
	take(&b.reserve, order, func(id model.NodeID) bool {
		return b.paths[id].Budget >= b.Quorums.Majority+membership.CoordinatorBudgetMargin
	})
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
	leaves, ids, maxCost := make([]int, 0, len(b.Positions)), make([]model.NodeID, 0, len(b.Positions)), time.Duration(0)
	sendTimes := make([]time.Duration, len(b.Positions))
	for index := range b.Positions {
		position, path := &b.Positions[index], b.getPathAt(index)
		for rank, child := range position.Children {
			sendTimes[child] = sendTimes[index] + path.getBurst(rank) + path.GetLatency(b.core)
		}
		if position.IsLeaf() {
			leaves, ids, maxCost = append(leaves, index), append(ids, b.occupants[index]), max(maxCost, path.getCost())
		}
	}
	leaves = sortByDuration(leaves, func(index int) time.Duration { return sendTimes[index] })
	ids = sortByDuration(ids, func(id model.NodeID) time.Duration { return maxCost - b.getCost(id) })
	for len(ids) > 0 {
		count := b.countEqualLinks(ids)
		b.assignByZone(leaves[:count], ids[:count])
		leaves, ids = leaves[count:], ids[count:]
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
