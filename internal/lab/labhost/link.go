package labhost

import (
	"bytes"
	"net/netip"
	"slices"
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
// The receiver takes a datagram over when an idle ingress would have finished serializing it, and holds it further
// only if its ingress is busy. The result equals linkmodel's. Until then, the datagram waits in one of two places:
//
//   - If the receiver has a labcontrol.Inbox, in its socket or in underway. That costs one wake-up.
//   - Otherwise in the sender's egress. That costs two, but no timestamp crosses hosts.
//
// A trunk is shared, so it must be offered each datagram when that reaches it. A datagram between
// zones therefore also waits in departures, is taken over when it reaches the receiver's trunk, and waits in trunkExits.
type emulatedLink struct {
	id        model.NodeID
	zones     []int
	addresses []netip.AddrPort
	network   *labcontrol.Network
	access    *linkmodel.AccessLink
	recorder  *recorder

	// The due times of underway are Unix times, and the others are monotonic.
	departures, egress, underway, trunkExits, ingress delayQueue
	// sendBuffer holds the payload of the last result of takeOutgoing, if that has an inbox.
	sendBuffer []byte
	// hasOutsidePeer is set after any exchange with a peer that does not use the inboxes.
	hasOutsidePeer bool
}

// newEmulatedLink takes the address and the zone of each controller.
func newEmulatedLink(id model.NodeID, addresses []netip.AddrPort, zones []int, settings *labcontrol.Settings, recorder *recorder) *emulatedLink {
	link := &emulatedLink{id: id, zones: zones, addresses: addresses, network: settings.Network, recorder: recorder}
	link.access = linkmodel.NewAccessLinkFunc(id, settings.Network.GetSharedProfile, settings.Seed)
	link.access.Zones = zones
	return link
}

// findController takes constant time if the ports are consecutive, as those of a launcher are.
func (l *emulatedLink) findController(address netip.AddrPort) (id model.NodeID, found bool) {
	index := int(address.Port() - l.addresses[0].Port())
	if index >= len(l.addresses) || l.addresses[index] != address {
		index = slices.Index(l.addresses, address)
	}
	return model.NodeID(index), index >= 0
}

func (l *emulatedLink) usesTrunks(peer model.NodeID) bool {
	return l.network.GetTrunkRate() > 0 && l.zones[peer] != l.zones[l.id]
}

// getNextSendTime returns when takeOutgoing is due next, or model.Never.
func (l *emulatedLink) getNextSendTime() time.Duration {
	return min(l.departures.getNextDue(), l.egress.getNextDue())
}

// getNextDeliveryTime returns when takeIncoming is due next, or model.Never. It ignores underway, which the inbox times.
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
	size, to := len(datagram.Payload), datagram.To
	// A site that was added after the launch has no emulated link, so only the sender's applies.
	if int(to) >= len(l.addresses) {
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
		if held.isPeerEmulated && address == l.addresses[to] {
			held.inbox = l.network.FindInbox(to)
		}
		l.hasOutsidePeer = l.hasOutsidePeer || held.inbox == nil
		if l.usesTrunks(to) {
			held.due, held.delay = transmission.Departure, arrival-transmission.Departure
			l.enqueueDatagram(&l.departures, held, linkmodel.FateForwarded)
		} else {
			held.due = arrival + l.getSerializationTime(to, size)
			l.enqueueOutgoing(now, held, transmission.Departure, linkmodel.FateForwarded)
		}
	}
}

// enqueueOutgoing takes a datagram that leaves the egress at departure, and that the receiver takes over when it is due.
func (l *emulatedLink) enqueueOutgoing(now model.Instant, held heldDatagram, departure time.Duration, fate linkmodel.Fate) {
	if wallOffset := now.Wall - now.Monotonic; held.inbox != nil {
		held.times, held.due = pathTimes{now.Wall, departure + wallOffset, held.due + wallOffset}, now.Monotonic
	}
	l.enqueueDatagram(&l.egress, held, fate)
}

// takeOutgoing returns a datagram that is to be given to the socket now.
func (l *emulatedLink) takeOutgoing(now model.Instant) (datagram heldDatagram, isDue bool) {
	for l.departures.getNextDue() <= now.Monotonic {
		held := l.departures.removeFirst()
		outbound, _ := l.network.GetTrunks(l.zones[l.id])
		wait, fate := l.passTrunk(now, outbound, held.due, len(held.payload))
		held.due += wait + held.delay
		l.enqueueOutgoing(now, held, now.Monotonic, fate)
	}
	if datagram, isDue = l.removeDue(now, &l.egress); datagram.inbox != nil {
		l.sendBuffer = appendPathTimes(append(l.sendBuffer[:0], datagram.payload...), datagram.times)
		datagram.payload = l.sendBuffer
	} else if datagram.isPeerEmulated {
		datagram.payload = appendLateness(datagram.payload, now.Monotonic-datagram.due)
	}
	return datagram, isDue
}

// interceptPacket takes a packet from the socket, and returns false if the engine is to get it now, with the time at which it left the ingress.
// It uses the kernel's receive time, so that a paused or late process does not change what its link did.
func (l *emulatedLink) interceptPacket(now model.Instant, packet *hostio.Packet) bool {
	var isEarly, isController bool
	held := heldDatagram{peer: packet.From}
	if packet.Payload, held.times, isEarly = cutPathTimes(packet.Payload); !isEarly {
		packet.Payload, held.lateness = cutLateness(packet.Payload)
		l.hasOutsidePeer = true
	}
	if held.from, isController = l.findController(packet.From); !isController {
		return false
	}
	queue, fate := &l.underway, linkmodel.FateForwarded
	if held.payload = packet.Payload; isEarly {
		// A sender that was descheduled before its system call can have missed the due time.
		held.due = max(held.times.due, packet.ReceivedAt)
		held.lateness = held.due - held.times.due
	} else {
		held.due = now.Monotonic - max(0, now.Wall-packet.ReceivedAt)
		queue, fate = l.takeOverDatagram(now, &held)
		if queue == &l.ingress && fate == linkmodel.FateForwarded && held.due <= now.Monotonic && queue.getNextDue() == model.Never {
			packet.ReceivedAt = held.getArrivalTime(now)
			return false
		}
	}
	held.payload = bytes.Clone(held.payload)
	l.enqueueDatagram(queue, held, fate)
	return true
}

// takeOverDatagram offers a datagram that is due to the inbound trunk or the ingress, and returns its next queue.
func (l *emulatedLink) takeOverDatagram(now model.Instant, held *heldDatagram) (*delayQueue, linkmodel.Fate) {
	age := now.Monotonic - held.due
	l.recorder.observeHostDelay(now, age)
	if !l.usesTrunks(held.from) {
		l.advanceTrunkExits(now, held.due)
		return &l.ingress, l.passIngress(now, held)
	}
	_, inbound := l.network.GetTrunks(l.zones[l.id])
	wait, fate := l.passTrunk(now, inbound, held.due, len(held.payload))
	held.slot, held.due = model.GetSlot(now.Wall-age), held.due+wait+l.getSerializationTime(l.id, len(held.payload))
	return &l.trunkExits, fate
}

func (l *emulatedLink) getSerializationTime(id model.NodeID, payloadBytes int) time.Duration {
	return l.network.GetSharedProfile(id).GetSerializationTime(payloadBytes)
}

// passIngress takes a datagram that an idle ingress would deliver at its due time, and sets that to its real delivery time.
func (l *emulatedLink) passIngress(now model.Instant, held *heldDatagram) (fate linkmodel.Fate) {
	size := len(held.payload)
	held.slot = model.GetSlot(now.Wall - now.Monotonic + held.due)
	traffic := l.recorder.getTraffic(held.slot)
	traffic.IngressDatagrams++
	traffic.IngressBytes += uint32(size + model.HeaderOverheadBytes)
	arrivedAt := held.due - l.getSerializationTime(l.id, size)
	held.due, fate = l.access.Receive(arrivedAt, held.slot, held.from, size)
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
	for l.underway.getNextDue() <= now.Wall {
		held := l.underway.removeFirst()
		held.due += now.Monotonic - now.Wall
		if !l.network.FindInbox(held.from).WasKilledBetween(held.times.queuedAt, held.times.departure) {
			queue, fate := l.takeOverDatagram(now, &held)
			l.enqueueDatagram(queue, held, fate)
		}
	}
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
