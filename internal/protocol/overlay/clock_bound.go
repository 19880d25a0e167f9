package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule/timeconst"
)

// GetClockBound returns how far from the committee's time the clock of id may be in slot. It depends only
// on the configuration and the agreed roster: on the link of id, and on that of the slowest acceptor of a quorum.
func (t *Topology) GetClockBound(slot model.Slot, members *roster.Roster, id model.NodeID) time.Duration {
	return t.GetPath(id, members.GetSlowdown(id)).getUncertainty(t.GetTree(slot, members).Timing.voter) + timeconst.ClockTolerance
}

// GetDependentMargin returns how much of its clock bound the acceptor id must leave unused, so that its frame also verifies
// the clocks of its dependents. One on a faster link has a smaller bound than the acceptor.
func (t *Topology) GetDependentMargin(slot model.Slot, members *roster.Roster, id model.NodeID) time.Duration {
	timing := &t.GetTree(slot, members).Timing
	voter := timing.voter
	voter.queueDelay /= 2
	return max(timing.Hop, min(t.GetPath(id, members.GetSlowdown(id)).GetHop(voter), voter.GetHop(voter))) + timeconst.SkewAllowance
}
