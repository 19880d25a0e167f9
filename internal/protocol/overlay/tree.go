package overlay

import (
	"cmp"
	"slices"
	"time"
)

// RootPosition is the parent of the top level. No controller has it: the
// coordinators and the certifiers act as the root.
const RootPosition = -1

// Position is one node of the relay tree. Positions are numbered in preorder,
// so the subtree of index p is the range [p, End).
type Position struct {
	Parent int
	End    int
	// Top is the top-level ancestor, or the position itself.
	Top int
	// Children are in send order.
	Children []int
	// Arrival is the latest time after the root's first send at which a message arrives without loss.
	Arrival time.Duration
	// OfferDeadline is the offset from the slot start at which the position forwards its highest proposal.
	OfferDeadline time.Duration
	// AckTimeout is how long after a decision's arrival the position waits for its subtree.
	AckTimeout time.Duration
	// Serializations is the longest sequence of transmissions that takes a message through the subtree.
	Serializations int
	// Height is the most hops from the position to a leaf of its subtree.
	Height int
}

// GetAckTimeout returns AckTimeout for a decision whose transmission takes extraTime longer than a typical datagram's.
func (p *Position) GetAckTimeout(extraTime time.Duration) time.Duration {
	return p.AckTimeout + time.Duration(p.Serializations)*extraTime
}

// Tree is the shape of the relay tree. It is the same in every slot.
type Tree struct {
	Root      Position
	Positions []Position
	// relays and leaves hold position indexes in order of arrival.
	relays, leaves []int
}

type treeShape struct {
	// gap is the time between two sends of one controller, and hop the time from a send to its handling.
	gap, hop                time.Duration
	rootFanOut, fanOutLimit int
}

type sender struct {
	arrival  time.Duration
	children []*sender
}

// buildTree returns the fastest broadcast tree in the postal model (Bar-Noy and
// Kipnis), within the fan-out limits: each position goes to the informed
// controller whose next send arrives first.
func buildTree(size int, shape treeShape) Tree {
	root := &sender{}
	getNextArrival := func(s *sender) time.Duration {
		return s.arrival + shape.hop + time.Duration(len(s.children))*shape.gap
	}
	queue := []*sender{root}
	enqueue := func(s *sender) {
		index, _ := slices.BinarySearchFunc(queue, getNextArrival(s)+1, func(other *sender, arrival time.Duration) int {
			return cmp.Compare(getNextArrival(other), arrival)
		})
		queue = slices.Insert(queue, index, s)
	}
	for range size {
		parent := queue[0]
		queue = queue[1:]
		child := &sender{arrival: getNextArrival(parent)}
		parent.children = append(parent.children, child)
		if count := len(parent.children); count < shape.fanOutLimit && (parent != root || count < shape.rootFanOut) {
			enqueue(parent)
		}
		enqueue(child)
	}
	tree := Tree{Positions: make([]Position, 0, size)}
	tree.Root = tree.appendChildren(root, Position{}, RootPosition, shape)
	for index := range tree.Positions {
		if !tree.IsLeaf(index) {
			tree.relays = append(tree.relays, index)
		} else {
			tree.leaves = append(tree.leaves, index)
		}
	}
	compareArrival := func(a, b int) int { return cmp.Compare(tree.Positions[a].Arrival, tree.Positions[b].Arrival) }
	slices.SortStableFunc(tree.relays, compareArrival)
	slices.SortStableFunc(tree.leaves, compareArrival)
	return tree
}

// appendChildren numbers the subtrees of source, and completes its position.
func (t *Tree) appendChildren(source *sender, position Position, index int, shape treeShape) Position {
	var offerDeadlines []time.Duration
	for _, child := range source.children {
		childIndex, top := len(t.Positions), position.Top
		if index == RootPosition {
			top = childIndex
		}
		t.Positions = append(t.Positions, Position{})
		completed := t.appendChildren(child, Position{Parent: index, Top: top, Arrival: child.arrival}, childIndex, shape)
		t.Positions[childIndex] = completed
		position.Children = append(position.Children, childIndex)
		position.AckTimeout = max(position.AckTimeout, child.arrival-source.arrival+completed.AckTimeout+shape.hop)
		position.Serializations = max(position.Serializations, len(position.Children)+1+completed.Serializations)
		position.Height = max(position.Height, completed.Height+1)
		offerDeadlines = append(offerDeadlines, max(completed.OfferDeadline, handlingAllowance))
	}
	// The offers queue on the ingress. Relays also receive backup offers.
	offerGap := shape.gap
	if index != RootPosition {
		offerGap += shape.gap / 2
	}
	slices.Sort(offerDeadlines)
	for _, deadline := range offerDeadlines {
		position.OfferDeadline = max(position.OfferDeadline+offerGap, deadline+shape.hop)
	}
	position.End = len(t.Positions)
	return position
}

// IsLeaf reports whether a position has no children.
func (t *Tree) IsLeaf(index int) bool { return len(t.Positions[index].Children) == 0 }

// GetBackupParent returns a position under another top-level relay, so that a
// second copy of an offer shares no relay with the first. It returns false for
// a top-level position, which sends to every coordinator.
func (t *Tree) GetBackupParent(index int) (int, bool) {
	own, size := &t.Positions[index], len(t.Positions)
	if own.Parent == RootPosition {
		return 0, false
	}
	other := (index + size/2) % size
	if t.Positions[other].Top == own.Top {
		other = t.Positions[own.Top].End % size
	}
	if parent := t.Positions[other].Parent; parent != RootPosition {
		return parent, true
	}
	return other, true
}
