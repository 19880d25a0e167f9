package overlay

import (
	"container/heap"
	"slices"
	"time"
)

// timedIndex packs a non-negative duration above an index, so that integer order sorts by both. A controller builds
// a tree before it forwards a decision with new slowdowns, and comparison functions were most of that time.
type timedIndex uint64

const indexBits = 16

func newTimedIndex(duration time.Duration, index int) timedIndex {
	return timedIndex(duration)<<indexBits | timedIndex(index)
}

func (t timedIndex) getDuration() time.Duration { return time.Duration(t >> indexBits) }
func (t timedIndex) getIndex() int              { return int(t & (1<<indexBits - 1)) }

// sortByDuration returns items in stable ascending order of getDuration.
func sortByDuration[T any](items []T, getDuration func(T) time.Duration) []T {
	keys, sorted := make([]timedIndex, len(items)), make([]T, len(items))
	for index, item := range items {
		keys[index] = newTimedIndex(getDuration(item), index)
	}
	slices.Sort(keys)
	for rank, key := range keys {
		sorted[rank] = items[key.getIndex()]
	}
	return sorted
}

// senderQueue is a heap of senders by the arrival of their next send.
type senderQueue []timedIndex

func (q *senderQueue) Len() int           { return len(*q) }
func (q *senderQueue) Less(i, j int) bool { return (*q)[i] < (*q)[j] }
func (q *senderQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *senderQueue) Push(key any)       { *q = append(*q, key.(timedIndex)) }

func (q *senderQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

// addSender is heap.Push without its allocation.
func (q *senderQueue) addSender(nextArrival time.Duration, index int) {
	*q = append(*q, newTimedIndex(nextArrival, index))
	heap.Fix(q, len(*q)-1)
}

// advanceFirst gives the first sender its nextArrival, or removes it if it isFull.
func (q *senderQueue) advanceFirst(nextArrival time.Duration, isFull bool) {
	if isFull {
		heap.Pop(q)
	} else {
		(*q)[0] = newTimedIndex(nextArrival, (*q)[0].getIndex())
		heap.Fix(q, 0)
	}
}
