package labhost

import (
	"bytes"
	"net/netip"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxTrunkLag bounds how far in the past a late or paused process offers a datagram
// to a trunk. The other processes have moved that queue on, and it would look full.
const maxTrunkLag = 10 * time.Millisecond

// emulatedLink applies the link model to real datagrams. It does no I/O, and its times have no injected step.
//
// The sender holds a datagram until an idle receiver would have finished
// serializing it, and then sends it. The receiver holds it further only if its
// ingress is busy. The result equals linkmodel's, no timestamp crosses hosts,
// and most datagrams cost one timer instead of two.
//
// A trunk is shared, so it must be offered each datagram when that reaches it. A datagram between
// zones therefore also waits in departures, is sent when it reaches the receiver's trunk, and waits in trunkExits.
type emulatedLink struct {
	id           model.NodeID
	zones        []int
	idsByAddress map[netip.AddrPort]model.NodeID
	network      *labcontrol.Network
	// profiles is the copy of the network's links at changeCount. access shares it.
	profiles    []linkmodel.Profile
	changeCount uint64
	access      *linkmodel.AccessLink
	recorder    *recorder

	departures, egress, trunkExits, ingress delayQueue
}

// newEmulatedLink takes the address and the zone of each controller.
func newEmulatedLink(id model.NodeID, addresses []netip.AddrPort, zones []int, settings *labcontrol.Settings, recorder *recorder) *emulatedLink {
	link := &emulatedLink{
		id: id, zones: zones, idsByAddress: make(map[netip.AddrPort]model.NodeID, len(addresses)),
		network: settings.Network, profiles: make([]linkmodel.Profile, len(addresses)), recorder: recorder,
	}
	link.access = linkmodel.NewAccessLink(id, link.profiles, settings.Seed)
	link.access.Zones = zones
	for peer, address := range addresses {
		link.idsByAddress[address] = model.NodeID(peer)
	}
	return link
}

func (l *emulatedLink) refreshProfiles() {
	if changeCount := l.network.GetChangeCount(); changeCount != l.changeCount {
		l.changeCount = changeCount
		for id := range model.NodeID(len(l.profiles)) {
			l.access.SetProfile(id, l.network.GetProfile(id))
		}
	}
}

func (l *emulatedLink) usesTrunks(peer model.NodeID) bool {
	return l.network.GetTrunkRate() > 0 && l.zones[peer] != l.zones[l.id]
}

// getNextSendTime returns when takeOutgoing is due next, or model.Never.
func (l *emulatedLink) getNextSendTime() time.Duration {
	return min(l.departures.getNextDue(), l.egress.getNextDue())
}

// getNextDeliveryTime returns when takeIncoming is due next, or model.Never.
func (l *emulatedLink) getNextDeliveryTime() time.Duration {
	return min(l.trunkExits.getNextDue(), l.ingress.getNextDue())
}

// enqueueDatagram counts the datagram as lost in its slot if fate or a full queue says so.
func (l *emulatedLink) enqueueDatagram(queue *delayQueue, datagram heldDatagram, fate linkmodel.Fate) {
	if fate != linkmodel.FateForwarded || !queue.insertDatagram(datagram) {
		l.recorder.getTraffic(datagram.slot).LostDatagrams++
	}
}

// passTrunk returns how long after reachedAt the datagram leaves the trunk.
func (l *emulatedLink) passTrunk(now model.Instant, trunk *linkmodel.TrunkQueue, reachedAt time.Duration, payloadBytes int) (time.Duration, linkmodel.Fate) {
	reachedAt = max(reachedAt, now.Monotonic-maxTrunkLag)
	exit, fate := trunk.Enqueue(l.network.GetTrunkRate(), reachedAt, payloadBytes)
	return exit - reachedAt, fate
}

// holdDatagram offers a datagram to the egress.
func (l *emulatedLink) holdDatagram(now model.Instant, address netip.AddrPort, datagram *protocol.Datagram) {
	l.refreshProfiles()
	size, to := len(datagram.Payload), datagram.To
	// A site that was added after the launch has no emulated link, so only the sender's applies.
	if int(to) >= len(l.profiles) {
		to = l.id
	}
	traffic := l.recorder.getTraffic(datagram.Slot)
	traffic.AddSent(datagram.Payload)
	transmission := l.access.Send(now.Monotonic, datagram.Slot, to, size)
	traffic.QueueDelay = max(traffic.QueueDelay, transmission.Departure-now.Monotonic)
	if transmission.Fate != linkmodel.FateForwarded {
		traffic.LostDatagrams++
	}
	for _, arrival := range transmission.Arrivals[:transmission.CopyCount] {
		held := heldDatagram{slot: datagram.Slot, peer: address, payload: datagram.Payload, isPeerEmulated: to == datagram.To}
		if l.usesTrunks(to) {
			held.due, held.delay = transmission.Departure, arrival-transmission.Departure
			l.enqueueDatagram(&l.departures, held, linkmodel.FateForwarded)
		} else {
			held.due = arrival + l.profiles[to].GetSerializationTime(size)
			l.enqueueDatagram(&l.egress, held, linkmodel.FateForwarded)
		}
	}
}

// takeOutgoing returns a datagram that is to be given to the socket now.
func (l *emulatedLink) takeOutgoing(now model.Instant) (datagram heldDatagram, isDue bool) {
	for l.departures.getNextDue() <= now.Monotonic {
		held := l.departures.removeFirst()
		outbound, _ := l.network.GetTrunks(l.zones[l.id])
		wait, fate := l.passTrunk(now, outbound, held.due, len(held.payload))
		held.due += wait + held.delay
		l.enqueueDatagram(&l.egress, held, fate)
	}
	if datagram, isDue = l.removeDue(now, &l.egress); datagram.isPeerEmulated {
		datagram.payload = appendLateness(datagram.payload, now.Monotonic-datagram.due)
	}
	return datagram, isDue
}

// interceptPacket takes a packet from the socket, and returns false if the engine is to get it now, with the time at which it left the ingress.
// It uses the kernel's receive time, so that a paused or late process does not change what its link did.
func (l *emulatedLink) interceptPacket(now model.Instant, packet *hostio.Packet) bool {
	var lateness time.Duration
	packet.Payload, lateness = cutLateness(packet.Payload)
	from, isController := l.idsByAddress[packet.From]
	if !isController {
		return false
	}
	l.refreshProfiles()
	age := max(0, now.Wall-packet.ReceivedAt)
	l.recorder.observeHostDelay(now, age)
	held := heldDatagram{
		due: now.Monotonic - age, slot: model.GetSlot(packet.ReceivedAt),
		peer: packet.From, payload: packet.Payload, lateness: lateness,
	}
	var fate linkmodel.Fate
	queue := &l.ingress
	if l.usesTrunks(from) {
		_, inbound := l.network.GetTrunks(l.zones[l.id])
		var wait time.Duration
		wait, fate = l.passTrunk(now, inbound, held.due, len(held.payload))
		queue, held.due = &l.trunkExits, held.due+wait+l.profiles[l.id].GetSerializationTime(len(held.payload))
	} else {
		l.advanceTrunkExits(now, held.due)
		if fate = l.passIngress(now, &held); fate == linkmodel.FateForwarded && held.due <= now.Monotonic && l.ingress.getNextDue() == model.Never {
			packet.ReceivedAt = held.getArrivalTime(now)
			return false
		}
	}
	held.payload = bytes.Clone(held.payload)
	l.enqueueDatagram(queue, held, fate)
	return true
}

// passIngress takes a datagram that an idle ingress would deliver at its due time, and sets that to its real delivery time.
func (l *emulatedLink) passIngress(now model.Instant, held *heldDatagram) (fate linkmodel.Fate) {
	size := len(held.payload)
	held.slot = model.GetSlot(now.Wall - now.Monotonic + held.due)
	traffic := l.recorder.getTraffic(held.slot)
	traffic.IngressDatagrams++
	traffic.IngressBytes += uint32(size + model.HeaderOverheadBytes)
	arrivedAt := held.due - l.profiles[l.id].GetSerializationTime(size)
	held.due, fate = l.access.Receive(arrivedAt, held.slot, l.idsByAddress[held.peer], size)
	traffic.QueueDelay = max(traffic.QueueDelay, held.due-arrivedAt)
	return fate
}

// advanceTrunkExits offers the ingress what is due from the trunk by the monotonic time until.
func (l *emulatedLink) advanceTrunkExits(now model.Instant, until time.Duration) {
	for l.trunkExits.getNextDue() <= until {
		held := l.trunkExits.removeFirst()
		fate := l.passIngress(now, &held)
		l.enqueueDatagram(&l.ingress, held, fate)
	}
}

// takeIncoming returns a held datagram that the engine is to get now.
func (l *emulatedLink) takeIncoming(now model.Instant) (datagram heldDatagram, isDue bool) {
	l.advanceTrunkExits(now, now.Monotonic)
	return l.removeDue(now, &l.ingress)
}

func (l *emulatedLink) removeDue(now model.Instant, queue *delayQueue) (datagram heldDatagram, isDue bool) {
	if now.Monotonic < queue.getNextDue() {
		return datagram, false
	}
	datagram = queue.removeFirst()
	l.recorder.observeHostDelay(now, now.Monotonic-datagram.due)
	return datagram, true
}
