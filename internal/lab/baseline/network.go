// Package baseline simulates three textbook protocols on the lab's link model,
// and compares them with the engine. The protocols share no code with the engine.
package baseline

import (
	"container/heap"
	"context"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Payloads have the engine's envelope, and the smallest body that the protocol needs.
const (
	// valuePayloadBytes holds a slot, a round with flags, and a setpoint, as varints.
	valuePayloadBytes = wire.MinDatagramBytes + 5
	// levelPayloadBytes holds a slot and a level with flags.
	levelPayloadBytes = wire.MinDatagramBytes + 2
)

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h eventHeap) Less(a, b int) bool {
	return h[a].at < h[b].at || h[a].at == h[b].at && h[a].sequence < h[b].sequence
}
func (h *eventHeap) Push(added any) { *h = append(*h, added.(event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// network is a discrete-event simulation of controllers on their access links. Time 0 is the start of slot 0.
type network struct {
	now          time.Duration
	events       eventHeap
	lastSequence uint64
	links        []*linkmodel.AccessLink
	// resumeTimes holds the end of each controller's pause, or model.Never after its crash.
	resumeTimes []time.Duration

	datagramCount, byteCount, busiestLink int
}

func newNetwork(controllerCount int, link model.Link, seed uint64) *network {
	profiles := make([]linkmodel.Profile, controllerCount)
	n := &network{resumeTimes: make([]time.Duration, controllerCount)}
	for id := range profiles {
		profiles[id].Link = link
		n.links = append(n.links, linkmodel.NewAccessLink(model.NodeID(id), profiles, seed))
	}
	return n
}

func (n *network) scheduleEvent(at time.Duration, run func()) {
	n.lastSequence++
	heap.Push(&n.events, event{at, n.lastSequence, run})
}

// scheduleHandler runs handle on controller id: after its pause if it is paused, and never if it has crashed.
func (n *network) scheduleHandler(id int, at time.Duration, handle func()) {
	n.scheduleEvent(at, func() {
		if resumeAt := n.resumeTimes[id]; resumeAt <= n.now {
			handle()
		} else if resumeAt != model.Never {
			n.scheduleHandler(id, resumeAt, handle)
		}
	})
}

// sendDatagram runs handle on the receiver, unless a link drops the datagram.
func (n *network) sendDatagram(from, to, payloadBytes int, handle func()) {
	n.datagramCount++
	n.byteCount += payloadBytes + model.HeaderOverheadBytes
	transmission := n.links[from].Send(n.now, model.GetSlot(n.now), model.NodeID(to), payloadBytes)
	n.observeLink(from)
	for _, arrival := range transmission.Arrivals[:transmission.CopyCount] {
		n.scheduleEvent(arrival, func() {
			delivery, fate := n.links[to].Receive(n.now, model.GetSlot(n.now), model.NodeID(from), payloadBytes)
			n.observeLink(to)
			if fate == linkmodel.FateForwarded {
				n.scheduleHandler(to, delivery, handle)
			}
		})
	}
}

func (n *network) observeLink(id int) {
	egress, ingress := n.links[id].GetOfferedCounts(model.GetSlot(n.now))
	n.busiestLink = max(n.busiestLink, egress, ingress)
}

// runEvents returns when no event is left, or ctx is cancelled.
func (n *network) runEvents(ctx context.Context) {
	for len(n.events) > 0 && ctx.Err() == nil {
		next := heap.Pop(&n.events).(event)
		n.now = next.at
		next.run()
	}
}
