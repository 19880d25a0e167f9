package broadcast

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// The active hub of a cell is an ordinary relay. The standby hub sends the copies for its edge sites, and answers their pulls.

// listStandbyReceivers returns the edge sites to which the controller sends a copy of the decision of entry, as their standby hub.
func (b *Broadcast) listStandbyReceivers(entry *decisions.Entry, layout *overlay.Layout) (ids []model.NodeID) {
	for _, hubIndex := range layout.ListStandbyPositions(b.ctx.ID) {
		urgency, edges := b.getUrgency(entry), layout.Positions[hubIndex].Children
		// The edge sites open their flows to a new hub only once they hold the roster that names it.
		source := b.schedule.GetRoles(entry.GetSlot()).Source
		isHubNew := !source.GetPosition(layout.GetOccupant(hubIndex)).IsHub
		for _, index := range edges {
			if id := layout.GetOccupant(index); layout.Roster.Lists(id) && (isHubNew || urgency >= layout.Positions[index].CopyUrgency) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// listStandbyEdges returns the listed edge sites of which the controller is the standby hub.
func (b *Broadcast) listStandbyEdges(layout *overlay.Layout) (ids []model.NodeID) {
	for _, hubIndex := range layout.ListStandbyPositions(b.ctx.ID) {
		ids = append(ids, listChildren(layout, hubIndex)...)
	}
	return slices.DeleteFunc(ids, layout.Roster.Unlisted.Contains)
}

// chooseHubPeers returns up to count peers for the next attempt of an edge site, which has already asked the peers in asked.
// The first attempt asks its hubs. If the candidate that answered its last pull is neither, that one comes first.
func (b *Broadcast) chooseHubPeers(count int, asked []model.NodeID) (peers []model.NodeID) {
	const hubCount = 2
	candidates := b.schedule.ListHubCandidates()
	if rank := slices.Index(candidates, b.repairingPeer); rank >= hubCount && b.ctx.Slot <= b.repairedSlot+b.schedule.GetStaleAge() {
		candidates = slices.Insert(slices.Delete(candidates, rank, rank+1), 0, b.repairingPeer)
	}
	for step := range min(count, peersPerAttempt) {
		peers = append(peers, candidates[(len(asked)+step)%len(candidates)])
	}
	return peers
}

// searchHub subscribes an edge site in a stall to the decision of the current slot. A new hub cannot reach it behind
// NAT, so it must get the roster that names that hub from any core site.
func (b *Broadcast) searchHub() {
	if b.schedule.IsEdge() && b.decisions.IsInstance(b.ctx.Slot) {
		b.sendPull(b.schedule.ChooseIdlePeer(), b.ctx.Slot, wire.ItemDecision, true)
	}
}

// addSubscriber records that id gets an item of slot on its arrival. The edge sites of two cells have room beside the core sites.
func (b *Broadcast) addSubscriber(slot model.Slot, item wire.Item, id model.NodeID) {
	state, topology := &b.slots.Get(slot).repairs[item], b.schedule.Topology
	limit := maxSubscribers
	if topology.IsEdge(id) {
		limit += max(2*topology.GetMaxCellSize(), b.schedule.GetLayout(slot).CountStandbyEdges(b.ctx.ID))
	}
	if len(state.subscribers) < limit && !slices.Contains(state.subscribers, id) {
		state.subscribers = append(state.subscribers, id)
	}
}
