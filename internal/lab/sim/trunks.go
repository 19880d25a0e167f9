package sim

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// trunks holds the datagrams between zones. All shards share the queues, so they advance between windows.
// A datagram passes the egress, the sender's trunk, the delay, the receiver's trunk and the ingress.
type trunks struct {
	// zones holds the real zone of each controller.
	zones []int
	// outbound and inbound are indexed by zone.
	outbound, inbound []linkmodel.TrunkQueue
	// departures and arrivals hold the times at which datagrams reach an outbound and an inbound queue.
	departures, arrivals eventQueue
	packets              packetPool
}

func (t *trunks) getNextTime() time.Duration {
	return min(t.departures.getNextTime(), t.arrivals.getNextTime())
}

// routeArrival passes a sent datagram to the receiver's shard, or to the trunks.
func (s *simulation) routeArrival(sent *arrival) {
	if zones := s.trunks.zones; s.cluster.TrunkKbitPerSecond == 0 || zones[sent.packet.from] == zones[sent.packet.to] {
		s.queueArrival(sent.at, sent.packet)
		return
	}
	sent.packet.delay = sent.at - sent.packet.departure
	s.trunks.departures.push(event{at: sent.packet.departure, reference: s.trunks.packets.add(sent.packet)})
}

func (s *simulation) queueArrival(at time.Duration, arriving packet) {
	receiver := s.controllers[arriving.to].shard
	receiver.queue.push(event{at: at, kind: eventArrival, controller: arriving.to, reference: receiver.packets.add(arriving)})
}

// advanceTrunks queues every arrival of the window from start to end. Each trunk sees its datagrams in
// time order: one that leaves its egress after start cannot reach an inbound queue within the lookahead.
func (s *simulation) advanceTrunks(start, end time.Duration) {
	t := &s.trunks
	for t.departures.getNextTime() <= start {
		next := t.departures.pop()
		departed := &t.packets.packets[next.reference]
		if *departed.senderExit < departed.departure {
			s.mainShard.tracePacketAt(next.at, departed, FateSenderDead)
			t.packets.remove(next.reference)
		} else if exit, isForwarded := s.passTrunk(t.outbound, departed.from, next); isForwarded {
			t.arrivals.push(event{at: exit + departed.delay, reference: next.reference})
		}
	}
	for t.arrivals.getNextTime() < end {
		next := t.arrivals.pop()
		if exit, isForwarded := s.passTrunk(t.inbound, t.packets.packets[next.reference].to, next); isForwarded {
			s.queueArrival(exit, t.packets.remove(next.reference))
		}
	}
}

// passTrunk offers a datagram to the queue of member's zone, and records a drop as member's loss.
func (s *simulation) passTrunk(queues []linkmodel.TrunkQueue, member model.NodeID, offer event) (exit time.Duration, isForwarded bool) {
	offered := &s.trunks.packets.packets[offer.reference]
	exit, fate := queues[s.trunks.zones[member]].Enqueue(s.cluster.TrunkKbitPerSecond, offer.at, len(offered.payload))
	if fate != linkmodel.FateForwarded {
		s.mainShard.tracePacketAt(offer.at, offered, Fate(fate.String()))
		s.mainShard.records = append(s.mainShard.records,
			history.Record{Kind: history.KindTraffic, Controller: member, At: offer.at, Slot: model.GetSlot(offer.at), Traffic: history.Traffic{LostDatagrams: 1}})
		s.trunks.packets.remove(offer.reference)
	}
	return exit, fate == linkmodel.FateForwarded
}
