package broadcast

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Until the roster shows a mass failure, a random peer is often dead, and all attempts of a repair can fail.
// For a verdict, outputs then differ. So one peer of each retry is a controller that has recently pulled a decision, or
// answered a pull. Such peers were drawn at random too, so the pulls do not concentrate.

const maxLivePeers = 4

// livePeer is a controller from which a datagram has arrived in slot.
type livePeer struct {
	id   model.NodeID
	slot model.Slot
}

func (b *Broadcast) observeLivePeer(id model.NodeID) {
	if b.schedule.Topology.IsEdge(id) {
		return
	}
	b.livePeers = slices.DeleteFunc(b.livePeers, func(peer livePeer) bool { return peer.id == id })
	b.livePeers = slices.Insert(b.livePeers[:min(len(b.livePeers), maxLivePeers-1)], 0, livePeer{id, b.ctx.Slot})
}

// preferLivePeer replaces the first of peers with the newest live peer that is neither among them nor in asked.
// Its link must be about as fast as the controller's own.
func (b *Broadcast) preferLivePeer(peers, asked []model.NodeID) {
	members, _ := b.decisions.GetNewestRoster()
	for _, peer := range b.livePeers {
		isRecent := b.ctx.Slot <= peer.slot+b.schedule.GetStaleAge()
		if len(peers) > 0 && isRecent && !slices.Contains(peers, peer.id) && !slices.Contains(asked, peer.id) &&
			b.schedule.Topology.Cluster.IsMember(peer.id) &&
			b.schedule.Topology.GetPath(peer.id, members.GetSlowdown(peer.id)).CanServe(b.schedule.GetOwnPath()) {
			peers[0] = peer.id
			return
		}
	}
}
