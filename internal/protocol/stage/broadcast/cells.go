package broadcast

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// The active hub of a cell is an ordinary relay. The standby hub sends the copies for its edge sites, and answers their
// pulls.

// listStandbyReceivers returns the edge sites to which the controller sends a copy of the decision of entry, as their
// standby hub.
func (b *Broadcast) listStandbyReceivers(entry *decisions.Entry, layout *overlay.Layout) (ids []model.NodeID) {
	for _, hubIndex := range layout.ListStandbyPositions(b.ctx.ID) {
		urgency, edges := b.getUrgency(entry), layout.Positions[hubIndex].Children
		// The edge sites open their flows to a new hub only once they hold the roster that names it.
		source := b.schedule.GetRoles(entry.GetSlot()).Source
		isHubNew := !source.GetPosition(layout.GetOccupant(hubIndex)).IsHub
		for _, index := range edges {
			id := layout.GetOccupant(index)
			if layout.Roster.Lists(id) && (isHubNew || urgency >= layout.Positions[index].CopyUrgency) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// listStandbyEdges returns the edge sites to which the controller sends a copy of a certificate of slot, as their
// standby hub. Only a change of the output is worth that.
func (b *Broadcast) listStandbyEdges(slot model.Slot, layout *overlay.Layout) (ids []model.NodeID) {
	if b.schedule.Topology.GetMaxCellSize() == 0 || !b.decisions.HasUnappliedChange(slot) {
		return nil
	}
	for _, hubIndex := range layout.ListStandbyPositions(b.ctx.ID) {
		ids = append(ids, listChildren(layout, hubIndex)...)
	}
	return slices.DeleteFunc(ids, layout.Roster.Unlisted.Contains)
}

// chooseHubPeers returns the peers for an edge site's next attempt to get an item of slot. A core site would ask
// peerCount. The first attempt asks the hubs. If the core site that answered the last pull is neither, that one comes
// first.
func (b *Broadcast) chooseHubPeers(slot model.Slot, item wire.Item, peerCount int) (peers []model.NodeID) {
	const hubCount = 2
	layout, askedCount := b.schedule.GetLayout(slot), len(b.slots.Get(slot).repairs[item].peers)
	candidates, isRecent := b.schedule.ListHubCandidates(), b.ctx.Slot <= b.repairedSlot+b.schedule.GetStaleAge()
	if isRecent && !slices.Contains(candidates[:hubCount], b.repairingPeer) {
		candidates = slices.DeleteFunc(candidates, func(id model.NodeID) bool { return id == b.repairingPeer })
		candidates = slices.Insert(candidates, 0, b.repairingPeer)
	}
	peerCount = min(peerCount, peersPerAttempt)
	// The active hub can have crashed, and on a long link a second attempt would not renew the lease.
	if item == wire.ItemDecision && askedCount == 0 && peerCount == peersPerAttempt &&
		layout.GetPosition(b.ctx.ID).IsSlow {
		peerCount++
	}
	for rank := askedCount; rank < askedCount+peerCount; rank++ {
		if rank < len(candidates) {
			peers = append(peers, candidates[rank])
		} else {
			peers = append(peers, b.schedule.ChooseCoreSite())
		}
	}
	return slices.Compact(peers)
}

// searchHub subscribes an edge site in a stall to the decision of the current slot. A new hub cannot reach it behind
// NAT, so it must get the roster that names that hub from any core site.
func (b *Broadcast) searchHub() {
	if b.schedule.IsEdge() && b.decisions.IsInstance(b.ctx.Slot) {
		b.sendPull(b.schedule.ChooseCoreSite(), b.ctx.Slot, wire.ItemDecision, true)
	}
}

// addSubscriber records that id gets an item of slot on its arrival. The edge sites of two cells have room beside the
// core sites.
func (b *Broadcast) addSubscriber(slot model.Slot, item wire.Item, id model.NodeID) {
	state, topology := &b.slots.Get(slot).repairs[item], b.schedule.Topology
	limit, isEdge := maxSubscribers, topology.IsEdge(id)
	if isEdge {
		limit += max(2*topology.GetMaxCellSize(), b.schedule.GetLayout(slot).CountStandbyEdges(b.ctx.ID))
	}
	// Edge sites must not displace a core site, which can be a relay.
	for _, subscriber := range state.subscribers {
		if topology.IsEdge(subscriber) == isEdge {
			limit--
		}
	}
	if limit > 0 && !slices.Contains(state.subscribers, id) {
		state.subscribers = append(state.subscribers, id)
	}
}

// isVerdictDeferrable reports whether the controller is an edge site whose output does not wait for the verdict of
// entry. It then pulls that only once it is overdue. On a long link, the usual repair starts before the heads stop
// waiting for a timeout. They wait for none in a steady slot.
func (b *Broadcast) isVerdictDeferrable(entry *decisions.Entry) bool {
	return b.schedule.IsEdge() && !entry.IsSteady && !b.decisions.HasUnappliedChange(entry.GetSlot())
}

// getReorderingWait returns how long after a certificate the decision can arrive that the same hub has sent before it.
func (b *Broadcast) getReorderingWait(slot model.Slot) time.Duration {
	if !b.schedule.IsEdge() || slot < b.ctx.Slot {
		return 0
	}
	return b.schedule.GetOwnPath().Jitter
}

// isNeededForArming reports whether a certificate that has missed the verdict of a steady slot is worth a second one.
// Among many edge sites, most rounds wait for a timeout. Without their certificates, the outputs would be disarmed.
func (b *Broadcast) isNeededForArming(certificate *wire.Certificate) bool {
	return b.schedule.Topology.GetMaxCellSize() > 0 && !b.decisions.Load(certificate.Anchor).IsMarked()
}

// hasAwaitedCell reports whether a head that issues the action certificate of slot now can have waited for the report
// of a cell, which alone can exceed max_excluded. The other heads have then not had that report.
func (b *Broadcast) hasAwaitedCell(slot model.Slot, layout *overlay.Layout) bool {
	return layout.GetMaxCellSize() > 0 && b.ctx.Now > slot.GetStart()+layout.Timing.ActionDeadline+layout.Timing.Hop
}
