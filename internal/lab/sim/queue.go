package sim

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type eventKind uint8

const (
	// eventArrival: packet reference reaches the controller's ingress.
	eventArrival eventKind = iota
	// eventDelivery: packet reference has passed the ingress.
	eventDelivery
	eventWake
	eventSyncDone
	eventLaunch
	eventStatusSample
	// eventProposal: the controller's client proposes reference kilowatts.
	eventProposal
	eventWithdrawal
	// eventTick: the controller does its periodic work.
	eventTick
	// eventDispatch: the controller is first in the run queue of its core.
	eventDispatch
	// eventGateway: the site's equipment or its gateway may have work.
	eventGateway
	// eventRedraw: the site's output has returned to 0, so its loads and equipment faults are drawn again.
	eventRedraw
)

// event holds no pointer, so the garbage collector does not scan the queue.
type event struct {
	at time.Duration
	// sequence orders simultaneous events by their creation.
	sequence   uint64
	reference  uint32
	controller model.NodeID
	kind       eventKind
	// sourceIndex selects the client of eventProposal and eventWithdrawal.
	sourceIndex uint8
}

func (e *event) precedes(other *event) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// eventQueue is a 4-ary min-heap. container/heap would allocate for each event.
type eventQueue struct {
	heap         []event
	lastSequence uint64
}

const heapArity = 4

func (q *eventQueue) push(added event) {
	q.lastSequence++
	added.sequence = q.lastSequence
	index := len(q.heap)
	q.heap = append(q.heap, added)
	for index > 0 {
		parent := (index - 1) / heapArity
		if !added.precedes(&q.heap[parent]) {
			break
		}
		q.heap[index] = q.heap[parent]
		index = parent
	}
	q.heap[index] = added
}

// getNextTime returns model.Never if the queue is empty.
func (q *eventQueue) getNextTime() time.Duration {
	if len(q.heap) == 0 {
		return model.Never
	}
	return q.heap[0].at
}

// pop requires a queue that is not empty.
func (q *eventQueue) pop() event {
	heap, length := q.heap, len(q.heap)-1
	first, moved := heap[0], heap[length]
	index := 0
	for firstChild := 1; firstChild < length; firstChild = index*heapArity + 1 {
		smallest := firstChild
		for child := firstChild + 1; child < min(firstChild+heapArity, length); child++ {
			if heap[child].precedes(&heap[smallest]) {
				smallest = child
			}
		}
		if !heap[smallest].precedes(&moved) {
			break
		}
		heap[index] = heap[smallest]
		index = smallest
	}
	heap[index] = moved
	q.heap = heap[:length]
	return first
}
