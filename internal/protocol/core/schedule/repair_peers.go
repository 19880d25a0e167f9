package schedule

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ChooseRepairPeer returns a peer for a pull or a fetch, preferably one for which isSuitable holds.
//
// It draws from all core sites that answer about as fast as this controller's own link allows, in proportion to their
// budgets. So the requests take the same share of each budget, even if all controllers lack the same item and the
// best links are few. See journal/metro-core.md.
func (s *Schedule) ChooseRepairPeer(isSuitable func(model.NodeID) bool) model.NodeID {
	cluster, roles, own := &s.Topology.Cluster, s.GetRoles(s.ctx.Slot), s.GetOwnPath()
	lacksRoster := s.FindRoundSource(s.ctx.Slot+1) == nil && !s.IsStalled()
	// For a link that is as good as the core's, those members are the servers.
	if s.IsEdge() || lacksRoster || own.CanServe(s.timing.Core) {
		return s.ChoosePeer(isSuitable)
	}
	for range 2 * peerDraws {
		peer := model.NodeID(s.ctx.Random.IntN(cluster.GetSize()))
		if peer == s.ctx.ID || !cluster.IsCoreSite(peer) || !s.newest.IsPreferred(peer) || roles.HasRootDuty(peer) {
			continue
		}
		path := s.Topology.GetPath(peer, s.newest.Network)
		if path.IsMetered && !s.timing.Core.IsMetered && !s.HasTightBudget() {
			continue
		}
		if s.ctx.Random.IntN(s.timing.Core.Budget) < path.Budget && path.CanServe(own) && isSuitable(peer) && s.HasSpareBudget(peer) {
			return peer
		}
	}
	return s.ChoosePeer(isSuitable)
}
