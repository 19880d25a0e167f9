package overlay

import (
	"sort"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// maxFanOut bounds the children of a position, unless more children save the level of the relays.
const maxFanOut = 48

// sender is a position while the tree grows.
type sender struct {
	id       model.NodeID
	children []*sender
	// firstArrival is when its first send arrives, and gap is the time between its sends.
	firstArrival, gap time.Duration
	// fanOutLimit bounds its children, and sendLimit its children and copies together.
	fanOutLimit, sendLimit, depth int
}

// forest is a candidate for the tree.
type forest struct {
	heads   []*sender
	senders []sender
	// depth is the most hops below a head. duration is the time of one collection and one broadcast.
	depth    int
	duration time.Duration
}

// growForest builds the fastest broadcast forest in the postal model (Bar-Noy and Kipnis), within the budgets and maxDepth: each
// controller in order goes to the informed position whose next send arrives first. If they do not fit, the duration is model.Never.
func (b *builder) growForest(order []model.NodeID, headCount, maxDepth int) (grown forest) {
	queue := make(senderQueue, 0, len(order)+headCount)
	senders := make([]sender, 0, len(order)+headCount)
	addSender := func(id model.NodeID, path Path, arrival time.Duration, depth, fanOutLimit int) *sender {
		latency := max(path.GetLatency(b.core)-path.Jitter/2, timeconst.MinHop/3)
		if maxDepth > 1 {
			fanOutLimit = min(fanOutLimit, maxFanOut)
		}
		latency += max(0, path.getMeteredPenalty()-b.core.getMeteredPenalty())
		senders = append(senders, sender{
			id: id, firstArrival: arrival + latency, gap: path.SerializationDelay,
			fanOutLimit: fanOutLimit, sendLimit: path.getDecisionLimit(), depth: depth,
		})
		if grown.depth, grown.duration = max(grown.depth, depth), max(grown.duration, arrival); depth < maxDepth {
			queue.addSender(arrival+latency+timeconst.RelayPenalty, len(senders)-1)
		}
		return &senders[len(senders)-1]
	}
	headFanOutLimit := min(b.getHeadFanOutLimit(), b.getTrunkFanOutLimit(headCount))
	// Each head of a flat forest also sends the copies for its neighbors, so their groups must be equal.
	if maxDepth == 1 && headCount > maxBaseHeadCount {
		headFanOutLimit = min(headFanOutLimit, (len(order)+headCount-1)/headCount)
	}
	// An acceptor votes to the heads one after another.
	for group := range headCount {
		grown.heads = append(grown.heads, addSender(0, b.core, b.core.getBurst(group), 0, headFanOutLimit))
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
	grown.senders = senders
	return grown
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
	positionCount := len(order) + len(best.heads)
	b.Positions, b.occupants = allocatePositions(positionCount), make([]model.NodeID, 0, positionCount)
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
	*b.Positions[index] = Position{Parent: parent, End: len(b.occupants), Group: group, Children: children}
	return index
}
