package overlay

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// maxFanOut bounds the children of a position, unless more children save the level of the relays.
const maxFanOut = 48

// sender is a position while the tree grows.
type sender struct {
	id model.NodeID
	// cell is nil unless the sender is its hub. The edge sites are not among its children.
	cell     *model.Cell
	children []*sender
	// arrival is when it has the decision, firstArrival when its first send arrives, and gap the time between its sends.
	arrival, firstArrival, gap time.Duration
	// fanOutLimit bounds its children, and sendLimit its children and copies together.
	fanOutLimit, sendLimit, depth int
}

// getNextArrival returns the key of s in a senderQueue.
func (s *sender) getNextArrival() time.Duration {
	if len(s.children) == 0 {
		return s.firstArrival + timeconst.RelayPenalty
	}
	return s.firstArrival + time.Duration(len(s.children))*s.gap
}

// forest is a candidate for the tree.
type forest struct {
	heads   []*sender
	senders []sender
	// depth is the most hops below a head. duration is the time of one collection and one broadcast.
	depth    int
	duration time.Duration
}

// newSender returns the position of id, which has path and gets the decision at arrival.
func (b *builder) newSender(id model.NodeID, path Path, arrival time.Duration, depth, fanOutLimit int) sender {
	latency := max(path.GetLatency(b.core)-path.Jitter/2, timeconst.MinHop/3)
	latency += max(0, path.getMeteredPenalty()-b.core.getMeteredPenalty())
	return sender{
		id: id, arrival: arrival, firstArrival: arrival + latency, gap: path.SerializationDelay,
		fanOutLimit: fanOutLimit, sendLimit: path.getDecisionLimit(), depth: depth,
	}
}

// addSender requires spare capacity in f.senders, so that the earlier results stay valid.
func (f *forest) addSender(added sender) *sender {
	f.senders, f.depth, f.duration = append(f.senders, added), max(f.depth, added.depth), max(f.duration, added.arrival)
	return &f.senders[len(f.senders)-1]
}

// growForest builds the fastest broadcast forest in the postal model (Bar-Noy and Kipnis), within the budgets and maxDepth: each
// controller in order goes to the informed position whose next send arrives first. If they do not fit, the duration is model.Never.
// The hubs relay only to their cells, so they count as leaves. They go first, as far as that leaves positions for relays.
func (b *builder) growForest(order []model.NodeID, headCount, maxDepth int) (grown forest) {
	if b.followsZones() {
		// With small budgets, a zone can lack relays at any depth.
		if grown = b.growZoneForest(order, headCount, maxDepth); grown.duration != model.Never || maxDepth != math.MaxInt {
			return grown
		}
	}
	queue := make(senderQueue, 0, len(order)+headCount)
	grown.senders = make([]sender, 0, len(order)+headCount)
	vacancyCount := 0
	addSender := func(id model.NodeID, path Path, arrival time.Duration, depth, fanOutLimit int) *sender {
		if maxDepth > 1 {
			fanOutLimit = min(fanOutLimit, maxFanOut)
		}
		added := grown.addSender(b.newSender(id, path, arrival, depth, fanOutLimit))
		if depth < maxDepth && fanOutLimit > 0 {
			vacancyCount += fanOutLimit
			queue.addSender(added.getNextArrival(), len(grown.senders)-1)
		}
		return added
	}
	headFanOutLimit := b.getHeadFanOutLimit()
	// Each head of a flat forest also sends the copies for its neighbors, so their groups must be equal.
	if maxDepth == 1 && headCount > maxBaseHeadCount {
		headFanOutLimit = min(headFanOutLimit, (len(order)+headCount-1)/headCount)
	}
	cells, others := b.cells, b.listNonHubs(order)
	// An acceptor votes to the heads one after another.
	for group := range headCount {
		grown.heads = append(grown.heads, addSender(0, b.core, b.core.getBurst(group), 0, headFanOutLimit))
	}
	headFanOutLimit = max(grown.heads[0].fanOutLimit, b.getMinHeadFanOut(others, headCount))
	for _, head := range grown.heads {
		vacancyCount += headFanOutLimit - head.fanOutLimit
		head.fanOutLimit = headFanOutLimit
	}
	addHub := func(parent *sender, arrival time.Duration) {
		hub := addSender(cells[0].Hubs[0], b.paths[cells[0].Hubs[0]], arrival, parent.depth+1, 0)
		hub.cell, cells, parent.children = &cells[0], cells[1:], append(parent.children, hub)
	}
	// The heads share the first hubs equally, because a head's crash delays all its cells.
	minVacancyCount := max(1, headCount*headFanOutLimit/4)
	if directCount := min(len(cells), headCount*(headFanOutLimit*3/4)); directCount > 0 {
		queue, vacancyCount = queue[:0], vacancyCount-directCount
		for rank := range directCount {
			head := grown.heads[rank%headCount]
			addHub(head, head.firstArrival+time.Duration(len(head.children))*head.gap)
		}
		for group, head := range grown.heads {
			queue.addSender(head.getNextArrival(), group)
		}
	}
	for len(cells)+len(others) > 0 {
		if len(queue) == 0 {
			return forest{duration: model.Never}
		}
		parent, arrival := &grown.senders[queue[0].getIndex()], queue[0].getDuration()
		if len(parent.children) == 0 {
			arrival -= timeconst.RelayPenalty
		}
		queue.advanceFirst(arrival+parent.gap, len(parent.children)+1 >= parent.fanOutLimit)
		vacancyCount--
		if len(others) == 0 || len(cells) > 0 && vacancyCount >= minVacancyCount {
			addHub(parent, arrival)
			continue
		}
		id := others[0]
		parent.children = append(parent.children, addSender(id, b.paths[id], arrival, parent.depth+1, b.getRelayFanOutLimit(id)))
		others = others[1:]
	}
	grown.duration += time.Duration(grown.depth) * b.core.GetLatency(b.core)
	return grown
}

// listNonHubs returns order without the first hubs. The other configured hubs come last, so that they become leaves.
func (b *builder) listNonHubs(order []model.NodeID) []model.NodeID {
	if len(b.cells) == 0 {
		return order
	}
	isFirstHub := make([]bool, len(b.paths))
	for _, cell := range b.cells {
		isFirstHub[cell.Hubs[0]] = true
	}
	standbys := slices.DeleteFunc(slices.Clone(order), func(id model.NodeID) bool {
		return !b.isConfiguredHub[id] || isFirstHub[id]
	})
	return append(slices.DeleteFunc(slices.Clone(order), b.IsConfiguredHub), standbys...)
}

// getMinHeadFanOut returns the fan-out that headCount heads need to reach all hubs, if only others can relay to those.
func (b *builder) getMinHeadFanOut(others []model.NodeID, headCount int) int {
	hubCount := len(b.cells)
	for index := 0; index < len(others) && hubCount > 0; index++ {
		hubCount -= min(b.getRelayFanOutLimit(others[index]), maxFanOut) - 1
	}
	return (hubCount + headCount - 1) / headCount
}

// getSendEnd returns when the senders of the forest can have delivered sendCount datagrams, or limit if that is earlier.
func (f *forest) getSendEnd(sendCount int, limit time.Duration) time.Duration {
	const resolution = 100 * time.Microsecond
	return resolution * time.Duration(sort.Search(int(limit/resolution), func(stepCount int) bool {
		end, count := resolution*time.Duration(stepCount), 0
		for index := range f.senders {
			if source := &f.senders[index]; source.firstArrival <= end {
				count += int(min(time.Duration(source.sendLimit), 1+(end-source.firstArrival)/max(1, source.gap)))
			}
		}
		return count >= sendCount
	}))
}

// numberPositions sets the positions and the relays to those of best, which has grown from order.
func (b *builder) numberPositions(best forest, order []model.NodeID) {
	positionCount := b.Cluster.CountMembers() + len(best.heads)
	b.Positions, b.occupants = allocatePositions(positionCount), make([]model.NodeID, 0, positionCount)
	b.hubPositions = make([]int, len(b.cells))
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
	index := len(b.occupants)
	b.occupants = append(b.occupants, source.id)
	children := make([]int, len(source.children))
	for rank, child := range source.children {
		children[rank] = b.appendPosition(child, index, group)
	}
	if source.cell != nil {
		children = b.appendEdges(source.cell, index, group)
	}
	*b.Positions[index] = Position{Parent: parent, End: len(b.occupants), Group: group, Children: children, IsHub: source.cell != nil}
	return index
}

// appendEdges numbers the edge sites of cell, which has the position parent, and returns their indexes.
func (b *builder) appendEdges(cell *model.Cell, parent, group int) (children []int) {
	b.hubPositions[b.GetCellIndex(cell.Edges[0])] = parent
	for _, id := range cell.Edges {
		index := len(b.occupants)
		b.occupants, children = append(b.occupants, id), append(children, index)
		*b.Positions[index] = Position{Parent: parent, End: index + 1, Group: group, IsEdge: true}
	}
	return children
}
