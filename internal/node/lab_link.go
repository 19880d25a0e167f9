package node

import (
	"bytes"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Link emulation. The sender holds a datagram until an idle receiver would have
// finished serializing it, and then sends it. The receiver holds it further only
// if its ingress is busy. The result equals linkmodel's, no timestamp crosses
// hosts, and most datagrams cost one timer instead of two.

// holdDatagrams offers the datagrams of output to the emulated egress.
func (l *labState) holdDatagrams(now model.Instant, output *protocol.Effects) {
	datagrams := output.Datagrams
	if l.firedChain = l.findFiredChain(output.Turns); l.firedChain != nil {
		datagrams = datagrams[:(len(datagrams)+3)/4]
	}
	for _, datagram := range datagrams {
		size := len(datagram.Payload)
		traffic := l.getTraffic(datagram.Slot)
		traffic.SentDatagrams++
		traffic.SentBytes += uint32(size + model.HeaderOverheadBytes)
		transmission := l.link.Send(now.Monotonic, datagram.Slot, datagram.To, size)
		if transmission.Fate != linkmodel.FateForwarded {
			traffic.LostDatagrams++
		}
		serialization := l.server.Settings.Profiles[datagram.To].GetSerializationTime(size)
		for _, arrival := range transmission.Arrivals[:transmission.CopyCount] {
			if !l.egress.insertDatagram(heldDatagram{arrival + serialization, datagram.To, datagram.Payload}) {
				traffic.LostDatagrams++
			}
		}
	}
}

// interceptPacket offers packet to the emulated ingress, and returns false if the engine is to get it now.
// It uses the kernel's receive time, so that a paused or late process does not change what its link did.
func (l *labState) interceptPacket(now model.Instant, packet *hostio.Packet) bool {
	from, isController := l.idsByAddress[packet.From]
	if !isController {
		return false
	}
	age := max(0, l.getTrueInstant(now).Wall-packet.ReceivedAt)
	l.observeHostDelay(now, age)
	slot, size := model.GetSlot(packet.ReceivedAt), len(packet.Payload)
	arrival := now.Monotonic - age - l.server.Settings.Profiles[l.id].GetSerializationTime(size)
	delivery, fate := l.link.Receive(arrival, slot, from, size)
	traffic := l.getTraffic(slot)
	traffic.IngressDatagrams++
	if fate == linkmodel.FateForwarded && delivery <= now.Monotonic && l.ingress.getNextDue() == model.Never {
		return false
	}
	if fate != linkmodel.FateForwarded || !l.ingress.insertDatagram(heldDatagram{delivery, from, bytes.Clone(packet.Payload)}) {
		traffic.LostDatagrams++
	}
	return true
}

// releaseDueDatagrams removes each due datagram from queue and passes it to release.
func (n *Node) releaseDueDatagrams(queue *delayQueue, release func(model.Instant, heldDatagram)) {
	for queue.getNextDue() != model.Never {
		now := n.readClock()
		if now.Monotonic < queue.getNextDue() {
			return
		}
		datagram := queue.removeFirst()
		n.lab.observeHostDelay(now, now.Monotonic-datagram.due)
		release(now, datagram)
	}
}

func (n *Node) deliverDueDatagrams() {
	n.releaseDueDatagrams(&n.lab.ingress, func(now model.Instant, datagram heldDatagram) { n.deliverDatagram(now, datagram.payload) })
}

func (n *Node) sendDueDatagrams() {
	n.releaseDueDatagrams(&n.lab.egress, func(_ model.Instant, datagram heldDatagram) { n.sendDatagram(datagram.peer, datagram.payload) })
}

// drainEgress blocks until every held datagram is sent.
func (n *Node) drainEgress() {
	for n.lab.egress.getNextDue() != model.Never {
		time.Sleep(n.lab.egress.getNextDue() - n.readClock().Monotonic)
		n.sendDueDatagrams()
	}
}
