package sim

import (
	"net/netip"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// socketQueueLength is about what Linux's default receive buffer holds of small datagrams.
const socketQueueLength = 256

type packet struct {
	payload []byte
	// senderExit points to the time at which the sending process ended.
	senderExit        *time.Duration
	sentAt, departure time.Duration
	// socketWait is for how long the receiving process was not scheduled.
	socketWait time.Duration
	// queuedAt is when the packet entered a socket queue.
	queuedAt time.Duration
	// delay is the time between the two trunks.
	delay    time.Duration
	from, to model.NodeID
	// sourcePort and targetPort are the external ports of an edge link, or 0.
	sourcePort, targetPort uint16
}

// simulatedHost is the IP address of every source. The engine identifies a sender by its key.
var simulatedHost = netip.AddrFrom4([4]byte{192, 0, 2, 1})

// arrival is a packet on its way to the receiver's shard.
type arrival struct {
	at     time.Duration
	packet packet
}

// packetPool holds the datagrams in flight. Events refer to them by index.
type packetPool struct {
	packets     []packet
	freeIndexes []uint32
}

func (p *packetPool) add(added packet) uint32 {
	if last := len(p.freeIndexes) - 1; last >= 0 {
		index := p.freeIndexes[last]
		p.freeIndexes = p.freeIndexes[:last]
		p.packets[index] = added
		return index
	}
	p.packets = append(p.packets, added)
	return uint32(len(p.packets) - 1)
}

func (p *packetPool) remove(index uint32) packet {
	removed := p.packets[index]
	p.packets[index] = packet{}
	p.freeIndexes = append(p.freeIndexes, index)
	return removed
}

// sendDatagrams offers datagrams to the egress. Those still queued at *senderExit are lost.
func (s *shard) sendDatagrams(sender *controller, datagrams []protocol.Datagram, senderExit *time.Duration) {
	if len(datagrams) == 0 {
		return
	}
	slot := s.advanceTraffic(sender)
	for _, datagram := range datagrams {
		sentAt := s.chargeCPUTime(sender, model.SendCPUTime)
		if sentAt > s.now {
			sender.process.engine.BeginSend(sender.clock.getInstant(sentAt).Monotonic, &datagram)
		}
		if datagram.Slot < slot-1 || datagram.Slot > model.GetSlot(sentAt)+1 {
			// The sender's clock is far off. The link and the record follow the true time.
			datagram.Slot = slot
		}
		if datagram.Slot == slot {
			sender.traffic.AddSent(datagram.Payload)
		} else {
			record := history.Record{Kind: history.KindTraffic, Controller: sender.id, Slot: datagram.Slot}
			record.Traffic.AddSent(datagram.Payload)
			s.addRecord(record)
		}
		transmission := sender.link.Send(sentAt, datagram.Slot, datagram.To, len(datagram.Payload))
		sent := packet{payload: datagram.Payload, senderExit: senderExit, sentAt: sentAt, departure: transmission.Departure, from: sender.id, to: datagram.To}
		sent.sourcePort, sent.targetPort = transmission.SourcePort, datagram.Address.Port()
		if s.options.DropDatagram != nil && s.options.DropDatagram(s.describePacket(s.now, &sent, "")) {
			transmission = linkmodel.Transmission{Fate: linkmodel.FateLost}
		}
		sender.traffic.QueueDelay = max(sender.traffic.QueueDelay, sent.departure-sentAt)
		if transmission.Fate != linkmodel.FateForwarded {
			sender.traffic.LostDatagrams++
			s.tracePacket(&sent, Fate(transmission.Fate.String()))
		}
		for _, at := range transmission.Arrivals[:transmission.CopyCount] {
			if s.options.GetExtraDelay != nil {
				at += s.options.GetExtraDelay(sender.id, datagram.To)
			}
			s.outbox = append(s.outbox, arrival{at, sent})
		}
	}
}

func (s *shard) handleArrival(receiver *controller, index uint32) {
	arrived := &s.packets.packets[index]
	var fate Fate
	switch {
	case *arrived.senderExit < arrived.departure:
		fate = FateSenderDead
	case receiver.process == nil:
		fate = FateReceiverDead
	case !receiver.link.AdmitsPort(s.now, arrived.from, arrived.targetPort):
		s.advanceTraffic(receiver)
		receiver.traffic.LostDatagrams++
		fate = Fate(linkmodel.FateFiltered.String())
	default:
		slot := s.advanceTraffic(receiver)
		receiver.traffic.IngressDatagrams++
		receiver.traffic.IngressBytes += uint32(len(arrived.payload) + model.HeaderOverheadBytes)
		delivery, linkFate := receiver.link.Receive(s.now, slot, arrived.from, len(arrived.payload))
		if linkFate == linkmodel.FateForwarded {
			receiver.traffic.QueueDelay = max(receiver.traffic.QueueDelay, delivery-s.now)
			s.queue.push(event{at: delivery, kind: eventDelivery, controller: receiver.id, reference: index})
			return
		}
		receiver.traffic.LostDatagrams++
		fate = Fate(linkFate.String())
	}
	s.tracePacket(arrived, fate)
	s.packets.remove(index)
}

func (s *shard) handleDelivery(receiver *controller, index uint32) {
	delivered := s.packets.remove(index)
	switch running := receiver.process; {
	case running == nil:
		s.tracePacket(&delivered, FateReceiverDead)
	case !running.isPaused && receiver.processor == nil:
		s.deliverPacket(receiver, &delivered)
	case len(running.socketQueue) < socketQueueLength:
		delivered.queuedAt = s.now
		if running.socketQueue = append(running.socketQueue, delivered); !running.isPaused {
			s.markRunnable(receiver)
		}
	default:
		s.advanceTraffic(receiver)
		receiver.traffic.LostDatagrams++
		s.tracePacket(&delivered, FateSocketFull)
	}
}

func (s *shard) deliverPacket(receiver *controller, delivered *packet) {
	s.tracePacket(delivered, FateDelivered)
	receiver.process.engine.HandleDatagram(receiver.clock.getInstant(s.now), protocol.Packet{
		Payload: delivered.payload, Source: netip.AddrPortFrom(simulatedHost, delivered.sourcePort), SocketWait: delivered.socketWait,
	}, &s.output)
	s.applyOutput(receiver)
}

// advanceTraffic records the traffic of each slot that has ended, and returns the present slot of the link.
func (s *shard) advanceTraffic(host *controller) model.Slot {
	slot := host.clock.getLinkSlot(s.now)
	if slot != host.trafficSlot {
		s.recordTraffic(host)
		host.trafficSlot = slot
	}
	return slot
}

func (s *shard) recordTraffic(host *controller) {
	s.addRecord(history.Record{Kind: history.KindTraffic, Controller: host.id, Slot: host.trafficSlot, Traffic: host.traffic})
	host.traffic = history.Traffic{}
}
