package schedule

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxRepairBurst is how many pulls and fetches may go to the servers at once: two attempts each at a decision and a verdict.
const maxRepairBurst = 8

// drainRepairLoad deducts one slot's share of this controller. The shares of all take a quarter of the ring's budgets.
func (s *Schedule) drainRepairLoad() {
	s.repairLoad = max(0, s.repairLoad-float64(s.timing.RingBudget)/float64(4*s.Topology.Cluster.CountMembers()))
}

// ChooseRepairPeer is ChoosePeer for a pull or a fetch. If the good links are few, the repairs of a late slot would make them drop
// the votes of the next. So the requests beyond this controller's share go to any listed member.
func (s *Schedule) ChooseRepairPeer(isSuitable func(model.NodeID) bool) model.NodeID {
	for draw := 0; draw < peerDraws && s.repairLoad >= maxRepairBurst && s.timing.HasTightBudget; draw++ {
		peer := model.NodeID(s.ctx.Random.IntN(s.Topology.Cluster.GetSize()))
		if peer != s.ctx.ID && s.Topology.Cluster.IsMember(peer) && s.newest.IsPreferred(peer) && !s.GetRoles(s.ctx.Slot).HasRootDuty(peer) && isSuitable(peer) {
			return peer
		}
	}
	s.repairLoad = min(s.repairLoad+1, maxRepairBurst+1)
	return s.ChoosePeer(isSuitable)
}
