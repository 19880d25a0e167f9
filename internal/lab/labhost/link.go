package labhost

import (
	"bytes"
	"net/netip"

	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// emulatedLink applies the link model to real datagrams. It does no I/O, and its times have no injected step.
//
// The sender holds a datagram until an idle receiver would have finished
// serializing it, and then sends it. The receiver holds it further only if its
// ingress is busy. The result equals linkmodel's, no timestamp crosses hosts,
// and most datagrams cost one timer instead of two.
type emulatedLink struct {
	id              model.NodeID
	access          *linkmodel.AccessLink
	profiles        []linkmodel.Profile
	idsByAddress    map[netip.AddrPort]model.NodeID
	egress, ingress delayQueue
	recorder        *recorder
}

func newEmulatedLink(id model.NodeID, addresses []netip.AddrPort, settings *labcontrol.Settings, recorder *recorder) *emulatedLink {
	link := &emulatedLink{
		id: id, access: linkmodel.NewAccessLink(id, settings.Profiles, settings.Seed), profiles: settings.Profiles,
		idsByAddress: make(map[netip.AddrPort]model.NodeID, len(addresses)), recorder: recorder,
	}
	for peer, address := range addresses {
		link.idsByAddress[address] = model.NodeID(peer)
	}
	return link
}

// holdDatagram offers a datagram to the egress.
func (l *emulatedLink) holdDatagram(now model.Instant, address netip.AddrPort, datagram *protocol.Datagram) {
	size := len(datagram.Payload)
	traffic := l.recorder.getTraffic(datagram.Slot)
	traffic.SentDatagrams++
	traffic.SentBytes += uint32(size + model.HeaderOverheadBytes)
	transmission := l.access.Send(now.Monotonic, datagram.Slot, datagram.To, size)
	if transmission.Fate != linkmodel.FateForwarded {
		traffic.LostDatagrams++
	}
	serialization := l.profiles[datagram.To].GetSerializationTime(size)
	for _, arrival := range transmission.Arrivals[:transmission.CopyCount] {
		if !l.egress.insertDatagram(heldDatagram{arrival + serialization, address, datagram.Payload}) {
			traffic.LostDatagrams++
		}
	}
}

// interceptPacket offers packet to the ingress, and returns false if the engine is to get it now.
// It uses the kernel's receive time, so that a paused or late process does not change what its link did.
func (l *emulatedLink) interceptPacket(now model.Instant, packet *hostio.Packet) bool {
	from, isController := l.idsByAddress[packet.From]
	if !isController {
		return false
	}
	age := max(0, now.Wall-packet.ReceivedAt)
	l.recorder.observeHostDelay(now, age)
	slot, size := model.GetSlot(packet.ReceivedAt), len(packet.Payload)
	arrival := now.Monotonic - age - l.profiles[l.id].GetSerializationTime(size)
	delivery, fate := l.access.Receive(arrival, slot, from, size)
	traffic := l.recorder.getTraffic(slot)
	traffic.IngressDatagrams++
	traffic.IngressBytes += uint32(size + model.HeaderOverheadBytes)
	if fate == linkmodel.FateForwarded && delivery <= now.Monotonic && l.ingress.getNextDue() == model.Never {
		return false
	}
	if fate != linkmodel.FateForwarded || !l.ingress.insertDatagram(heldDatagram{delivery, packet.From, bytes.Clone(packet.Payload)}) {
		traffic.LostDatagrams++
	}
	return true
}

// removeDue removes the first datagram of queue, which is the egress or the ingress, if it is due.
func (l *emulatedLink) removeDue(now model.Instant, queue *delayQueue) (datagram heldDatagram, isDue bool) {
	if now.Monotonic < queue.getNextDue() {
		return datagram, false
	}
	datagram = queue.removeFirst()
	l.recorder.observeHostDelay(now, now.Monotonic-datagram.due)
	return datagram, true
}
