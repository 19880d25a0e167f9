package schedule

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// An edge site directs its requests to its hubs. Once they stay silent, it asks the further candidates of its cell in
// their order. The edge sites of a cell thus meet at one core site, and the next roster makes that site their hub.

// hubCycleLength is how many of a cell's candidates take turns in the repairs of one slot.
const hubCycleLength = 8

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
		if len(candidates) == hubCycleLength {
			break
		}
		if !slices.Contains(candidates, id) && s.newest.Lists(id) {
			candidates = append(candidates, id)
		}
	}
	return candidates
}

// chooseHub is ChoosePeer for an edge site. In a stall its roster is outdated, and all its hubs can be down. Every
// second request then goes to the next candidate of all, so that it reaches any core site that runs.
func (s *Schedule) chooseHub() model.NodeID {
	active, standby := s.GetHubs(s.ctx.ID)
	if !s.IsStalled() {
		s.hubSearchStep = 0
		return []model.NodeID{active, standby}[s.ctx.Random.IntN(2)]
	}
	turn := s.hubSearchStep / 2
	s.hubSearchStep++
	if s.hubSearchStep%2 == 1 {
		return []model.NodeID{active, standby}[turn%2]
	}
	rank := (turn + 1) % s.Topology.CountCoreSites()
	for id := range s.Topology.WalkHubCandidates(s.Topology.GetCellIndex(s.ctx.ID)) {
		if rank == 0 {
			return id
		}
		rank--
	}
	panic("schedule: WalkHubCandidates has ended early, expected every core site")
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
