package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// GetClockBound returns how far from the committee's time the clock of id may be in slot. It depends only
// on the configuration and the agreed roster: on the link of id, and on that of the slowest acceptor of a quorum.
func (t *Topology) GetClockBound(slot model.Slot, members *roster.Roster, id model.NodeID) time.Duration {
	own, voter := t.GetPath(id, members.GetSlowdown(id)), t.GetTree(slot, members).Timing.voter
	return min(own.getUncertainty(voter)+getProbeAllowance(own, voter)+timeconst.ClockTolerance, timeconst.MaxClockBound)
}

// GetDeclaredUncertainty returns how far the ends of the clock frame of id lie from the committee's time at most, if all links are as declared.
func (t *Topology) GetDeclaredUncertainty(id model.NodeID) time.Duration {
	return t.GetPath(id, roster.Slowdown{}).getUncertainty(t.declaredVoter)
}

// GetDependentMargin returns how much of its clock bound the acceptor id must leave unused, so that its frame also verifies
// the clocks of its dependents. One on a faster link has a smaller bound than the acceptor.
func (t *Topology) GetDependentMargin(slot model.Slot, members *roster.Roster, id model.NodeID) time.Duration {
	timing := &t.GetTree(slot, members).Timing
	own, voter := t.GetPath(id, members.GetSlowdown(id)), timing.voter
	voter.queueDelay /= 2
	return max(timing.Hop, min(own.GetHop(voter), voter.GetHop(voter))) + timeconst.SkewAllowance + getProbeAllowance(own, voter)
}

// getProbeAllowance returns what a frame needs beyond Path.getUncertainty, which counts typical datagrams. A probe's reply has twice their payload, and a dependent's
// frame takes two. Up to timeconst.SkewAllowance, that comes out of timeconst.ClockTolerance, so the result is 0 from 256 kbit/s on.
func getProbeAllowance(own, voter Path) time.Duration {
	return max(0, own.SerializationDelay+voter.SerializationDelay-timeconst.SkewAllowance)
}

// GetIdleHop is GetHop for a datagram that waits in no queue.
func (p Path) GetIdleHop(other Path) time.Duration {
	p.queueDelay = 0
	return p.GetHop(other)
}
