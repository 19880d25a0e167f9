package schedule

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// An edge site directs its requests to its hubs. Once they stay silent, it asks the next candidates of its cell in
// their order, so that the cell's edge sites meet at one core site. After those, it asks any.

// orderedCandidateCount is how many of a cell's candidates are asked in order.
const orderedCandidateCount = 5

// IsEdge reports whether the controller is an edge site in the configuration in force.
func (s *Schedule) IsEdge() bool { return s.Topology.IsEdge(s.ctx.ID) }

// GetHubs returns the current hubs of edge, for which Topology.IsEdge must hold. Without a recent roster, they are the
// configured ones.
func (s *Schedule) GetHubs(edge model.NodeID) (active, standby model.NodeID) {
	layout := s.GetLayout(s.ctx.Slot)
	if !layout.IsEdge(edge) {
		// The layout belongs to another epoch.
		configured := s.Topology.Cluster.Cells[s.Topology.GetCellIndex(edge)].Hubs
		return configured[0], configured[1]
	}
	return layout.GetHubs(edge)
}

// ListHubCandidates returns the peers for the repairs of this edge site, in order: its standby hub, its active hub, and
// the first further candidates that are listed. It returns nil at a core site.
func (s *Schedule) ListHubCandidates() []model.NodeID {
	if !s.IsEdge() {
		return nil
	}
	active, standby := s.GetHubs(s.ctx.ID)
	candidates := []model.NodeID{standby, active}
	for id := range s.Topology.WalkHubCandidates(s.Topology.GetCellIndex(s.ctx.ID)) {
		if len(candidates) == orderedCandidateCount {
			break
		}
		if !slices.Contains(candidates, id) && s.newest.Lists(id) {
			candidates = append(candidates, id)
		}
	}
	return candidates
}

// chooseHub is ChoosePeer for an edge site. In a stall its roster is outdated, and both hubs can be down.
func (s *Schedule) chooseHub() model.NodeID {
	if s.IsStalled() && s.ctx.Random.IntN(2) == 0 {
		return s.ChooseCoreSite()
	}
	active, standby := s.GetHubs(s.ctx.ID)
	return []model.NodeID{active, standby}[s.ctx.Random.IntN(2)]
}

// ChooseCoreSite returns a random core site on a good link, for an edge site whose hubs may all be down.
func (s *Schedule) ChooseCoreSite() model.NodeID {
	layout := s.GetLayout(s.ctx.Slot)
	return layout.GetServer(s.ctx.Random.IntN(layout.GetServerCount()))
}

// ObserveDecisionSender takes the sender of each decision that arrives.
func (s *Schedule) ObserveDecisionSender(id model.NodeID) {
	if !s.IsEdge() {
		return
	}
	if active, _ := s.GetHubs(s.ctx.ID); id == active {
		s.activeHubSlot = s.ctx.Slot
	}
}

// IsActiveHubSilent reports whether this is an edge site whose active hub has delivered no decision since the previous
// slot began.
func (s *Schedule) IsActiveHubSilent() bool { return s.IsEdge() && s.activeHubSlot < s.ctx.Slot-1 }
