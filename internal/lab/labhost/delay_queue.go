package labhost

import (
	"net/netip"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxHeldDatagrams bounds a delayQueue. The link's budget and queue limit normally keep it far below.
const maxHeldDatagrams = 1 << 14

type heldDatagram struct {
	due time.Duration
	// delay is the time from the sender's trunk to the receiver's.
	delay time.Duration
	// slot is the slot whose traffic record counts a loss of the datagram.
	slot    model.Slot
	peer    netip.AddrPort
	payload []byte
	// isPeerEmulated is set for an outgoing datagram whose receiver removes the trailer of appendLateness.
	isPeerEmulated bool
	// inbox is that of the receiver of an outgoing datagram, or nil. times is set for a datagram to any inbox.
	inbox *labcontrol.Inbox
	times pathTimes
	// from has sent an incoming datagram.
	from model.NodeID
	// lateness is that of the process that has sent an incoming datagram.
	lateness time.Duration
}

// getArrivalTime returns the Unix time at which a real link would have delivered an incoming datagram.
func (d *heldDatagram) getArrivalTime(now model.Instant) time.Duration {
	return now.Wall - (now.Monotonic - d.due) - d.lateness
}

// delayQueue holds datagrams in order of due time, and of insertion among equal times.
// Insertions are near the end and the queue is short, so a sorted slice beats a heap.
type delayQueue struct {
	datagrams []heldDatagram
}

// insertDatagram returns false if the queue is full.
func (q *delayQueue) insertDatagram(datagram heldDatagram) bool {
	index := len(q.datagrams)
	if index == maxHeldDatagrams {
		return false
	}
	for index > 0 && q.datagrams[index-1].due > datagram.due {
		index--
	}
	q.datagrams = slices.Insert(q.datagrams, index, datagram)
	return true
}

func (q *delayQueue) getNextDue() time.Duration {
	if len(q.datagrams) == 0 {
		return model.Never
	}
	return q.datagrams[0].due
}

func (q *delayQueue) removeFirst() heldDatagram {
	first := q.datagrams[0]
	q.datagrams = slices.Delete(q.datagrams, 0, 1)
	return first
}
