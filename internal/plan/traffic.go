package plan

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// linkLoad is the traffic of one controller in one slot.
type linkLoad struct {
	sentDatagrams, receivedDatagrams int
	// bytes is the sum of both directions, with headers.
	bytes int
}

// slotLoad is indexed by controller.
type slotLoad []linkLoad

// addDatagrams counts one datagram for each pair. A message to oneself costs none.
func (l slotLoad) addDatagrams(senders, receivers []model.NodeID, payloadBytes int) {
	for _, from := range senders {
		for _, to := range receivers {
			if from != to {
				l[from].sentDatagrams++
				l[to].receivedDatagrams++
				l[from].bytes += payloadBytes + model.HeaderOverheadBytes
				l[to].bytes += payloadBytes + model.HeaderOverheadBytes
			}
		}
	}
}

// getFullLayout returns the layout of slot while every controller is listed.
func getFullLayout(topology *overlay.Topology, slot model.Slot) *overlay.Layout {
	return topology.GetLayout(slot, &roster.Roster{})
}

// enumerateSlot counts the datagrams of one calm slot.
func (m pathModel) enumerateSlot(slot model.Slot, sizes payloadSizes, schedule *calmSchedule) slotLoad {
	load := make(slotLoad, m.Cluster.GetSize())
	previous, layout := getFullLayout(m.Topology, slot-1), getFullLayout(m.Topology, slot)
	proposers, announcers, voters := layout.GetCoordinators(1), layout.GetCoordinators(2), layout.Acceptors[:m.ProposeFanOut]
	getOccupants := func(layout *overlay.Layout, position int, root []model.NodeID) []model.NodeID {
		if position == overlay.RootPosition {
			return root
		}
		return []model.NodeID{layout.GetOccupant(position)}
	}
	for index := range m.Tree.Positions {
		parent, own := m.Tree.Positions[index].Parent, getOccupants(layout, index, nil)
		// Proposals go up the previous slot's tree.
		load.addDatagrams(getOccupants(previous, index, nil), getOccupants(previous, parent, proposers), sizes.offer)
		// On a slow link, the top level has no decision yet when round 2's offers are due.
		if parent == overlay.RootPosition && schedule.decisionArrivals[layout.GetPosition(previous.GetOccupant(index))] > m.Timing.Round-m.Timing.Hop {
			load.addDatagrams(getOccupants(previous, index, nil), announcers, sizes.offer)
		}
		load.addDatagrams(getOccupants(layout, parent, announcers), own, sizes.decide)
		load.addDatagrams(own, layout.ListCopyReceivers(own[0]), sizes.decide)
		load.addDatagrams(own, getOccupants(layout, parent, layout.Certifiers), sizes.ack)
		load.addDatagrams(getOccupants(layout, parent, layout.Certifiers), own, sizes.certificate)
	}
	load.addDatagrams(proposers, voters, sizes.propose)
	load.addDatagrams(voters, announcers, sizes.report)
	for index, id := range layout.Certifiers {
		if m.Tree.Positions[layout.GetPosition(id)].Parent != overlay.RootPosition {
			load.addDatagrams(announcers, layout.Certifiers[index:index+1], sizes.decide)
		}
	}
	load.addDatagrams(layout.Certifiers, getFullLayout(m.Topology, slot+1).GetCoordinators(1), sizes.draft)
	m.addCertificatePulls(load, layout, sizes, schedule)
	return load
}

// addCertificatePulls adds the repairs of a slow link: a controller whose certificate is still in transit asks two leaves.
func (m pathModel) addCertificatePulls(load slotLoad, layout *overlay.Layout, sizes payloadSizes, schedule *calmSchedule) {
	pullAt, peer := m.Timing.CertificatePull, 0
	for index, arrival := range schedule.certificateArrivals {
		if m.Timing.CertificateLag > 0 || arrival < pullAt || schedule.decisionArrivals[index] > pullAt {
			continue
		}
		for range 2 {
			for peer = (peer + 1) % len(load); !m.Tree.IsLeaf(peer); {
				peer = (peer + 1) % len(load)
			}
			requester, responder := []model.NodeID{layout.GetOccupant(index)}, []model.NodeID{layout.GetOccupant(peer)}
			load.addDatagrams(requester, responder, sizes.pull)
			// The peer holds the request for one round trip.
			if schedule.certificateArrivals[peer] < pullAt+m.getHop(m.Timing.Gap)+m.Timing.RoundTrip {
				load.addDatagrams(responder, requester, sizes.certificate)
			}
		}
	}
}
