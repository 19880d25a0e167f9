package clocksync

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
)

// continueFloorConfirmation probes one more listed acceptor, until as many have answered a dependent as an acceptor's own read needs.
// Every reply states at least its sender's horizon.
func (s *Synchronizer) continueFloorConfirmation() {
	read, quorums := &s.read, s.term.Quorums
	if !s.log.NeedsFloorConfirmation() {
		return
	}
	if len(read.repliers) >= quorums.Majority+quorums.GetOldDiskLimit() {
		s.log.ConfirmFloor(s.reportedHorizon)
		return
	}
	members, _ := s.decisions.GetNewestRoster()
	for range s.term.Committee {
		read.cursor = (read.cursor + 1) % len(s.term.Committee)
		if id := s.term.Committee[read.cursor]; members.Lists(id) && !slices.Contains(read.repliers, id) {
			probe := s.createProbe()
			probe.ForCommittee = true
			s.ctx.Send(id, budget.Probe, probe)
			return
		}
	}
}
