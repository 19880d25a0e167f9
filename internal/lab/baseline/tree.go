package baseline

import "math"

const (
	treeDepth = 3
	// rootPosition is the sender of a broadcast, which also has a position of its own.
	rootPosition = -1
)

// broadcastTree is a complete tree in heap order, of at most treeDepth levels below the root. The lowest IDs are its leaves.
type broadcastTree struct{ size, fanOut int }

func newBroadcastTree(size int) broadcastTree {
	return broadcastTree{size: size, fanOut: int(math.Ceil(math.Pow(float64(size), 1.0/treeDepth)))}
}

func (t broadcastTree) getChildRange(position int) (first, end int) {
	first = (position + 1) * t.fanOut
	return first, min(first+t.fanOut, t.size)
}

func (t broadcastTree) getOccupant(position int) int { return t.size - 1 - position }

func (t broadcastTree) getLeafCount() int { return t.size - (t.size-1)/t.fanOut }
