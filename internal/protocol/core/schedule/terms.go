package schedule

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// AdoptTerm takes the newest topology of the newest term, in force or not, and that term's first slot. topology can be nil.
func (s *Schedule) AdoptTerm(topology *overlay.Topology, firstSlot model.Slot) {
	s.termTopology, s.termFirstSlot = topology, firstSlot
}

// IsFromEarlierTerm reports whether the roles under members would name a committee that does not decide slot.
func (s *Schedule) IsFromEarlierTerm(slot model.Slot, members *roster.Roster) bool {
	return s.termTopology != nil && slot >= s.termFirstSlot && s.Topology.GetTopologyOf(members).Term < s.termTopology.Term
}

// DrawStageRequestTime returns a quiet time in this slot from which a message still reaches the next slot's coordinators before that starts.
func (s *Schedule) DrawStageRequestTime() time.Duration {
	return min(s.DrawQuietTime(), (s.ctx.Slot+1).GetStart()-s.GetOwnPath().GetHop(s.timing.Core))
}

// GetGatherFanOut returns how many acceptors take part in a gathered ballot of slot. GetTiming can belong to another committee.
func (s *Schedule) GetGatherFanOut(slot model.Slot) int {
	return s.GetRoles(slot).Source.Timing.GatherFanOut
}
