package schedule

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// In a stall or after an outage, all members of a zone send the same background request. See journal/trunks.md.

// MayCrossTrunk draws whether a background request may go to another zone. If every member of the
// zone draws once in a slot, those requests and their answers take about an eighth of a narrow trunk.
func (s *Schedule) MayCrossTrunk() bool {
	memberCount, limit := len(s.Topology.ListTrunkMembers(s.ctx.ID)), s.Topology.GetTrunkPollLimit()
	return memberCount <= limit || s.IsEdge() || s.ctx.Random.IntN(memberCount) < limit
}

// ChooseZonePeer returns a random core site behind the controller's narrow trunk whose link is about as fast as its own,
// and for which isEligible holds. It prefers a fit one, and among those one for which isIdle holds. A zone that returns
// from an outage has no fit site, so the result is then an unfit one, unless MayCrossTrunk lets the request leave the zone.
func (s *Schedule) ChooseZonePeer(isEligible, isIdle func(model.NodeID) bool) (peer model.NodeID, isFound bool) {
	members, layout := s.Topology.ListTrunkMembers(s.ctx.ID), s.GetLayout(s.ctx.Slot)
	if len(members) == 0 {
		return 0, false
	}
	start, hasUnfitPeer := s.ctx.Random.IntN(len(members)), false
	for step := range members {
		id := members[(start+step)%len(members)]
		if id == s.ctx.ID || !layout.HasPosition(id) || layout.IsEdge(id) || !isEligible(id) ||
			!s.Topology.GetPath(id, layout.Roster.Network).CanServe(s.GetOwnPath()) {
			continue
		}
		switch {
		case layout.IsFit(layout.Roster, id) && isIdle(id):
			return id, true
		case layout.IsFit(layout.Roster, id):
			peer, isFound = id, true
		case !isFound:
			peer, hasUnfitPeer = id, true
		}
	}
	return peer, isFound || hasUnfitPeer && !s.MayCrossTrunk()
}

// LimitTrunkRequest returns peer, or a peer of the own zone if the request would cross a narrow trunk and MayCrossTrunk is false.
func (s *Schedule) LimitTrunkRequest(peer model.NodeID) model.NodeID {
	if !s.Topology.CrossesNarrowTrunk(s.ctx.ID, peer) || s.MayCrossTrunk() {
		return peer
	}
	if local, isFound := s.ChooseZonePeer(func(model.NodeID) bool { return true }, s.IsIdle); isFound {
		return local
	}
	return peer
}
