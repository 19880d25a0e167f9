package overlay

import (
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

// addSender and advanceFirst are heap.Push and heap.Fix, which take twice as long through their interface.
func (q *senderQueue) addSender(nextArrival time.Duration, index int) {
	added, hole := newTimedIndex(nextArrival, index), len(*q)
	*q = append(*q, added)
	for ; hole > 0 && added < (*q)[(hole-1)/2]; hole = (hole - 1) / 2 {
		(*q)[hole] = (*q)[(hole-1)/2]
	}
	(*q)[hole] = added
}

// advanceFirst gives the first sender its nextArrival, or removes it if it isFull.
func (q *senderQueue) advanceFirst(nextArrival time.Duration, isFull bool) {
	keys, moved, hole := *q, newTimedIndex(nextArrival, (*q)[0].getIndex()), 0
	if isFull {
		moved, *q = keys[len(keys)-1], keys[:len(keys)-1]
	}
	for child, count := 1, len(*q); child < count; child = 2*hole + 1 {
		if child+1 < count && keys[child+1] < keys[child] {
			child++
		}
		if moved <= keys[child] {
			break
		}
		keys[hole], hole = keys[child], child
	}
	keys[hole] = moved
}
