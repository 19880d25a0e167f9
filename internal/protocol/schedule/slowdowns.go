package schedule

import (
	"cmp"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// While decisions are overdue, the rounds allow for the worst slowdown that any acceptor has measured. Acceptors state theirs in
// reports and probe replies, so their windows stay aligned. A datagram that is too fast for a statement refutes it at once.

const (
	// statementSlots covers three reads of a stalled committee. Each ends at a quorum, so it takes two to hear from every acceptor.
	statementSlots = 48
	// behindSlots is how long after the last overdue decision the controller returns to the agreed schedule.
	behindSlots = 4
	// readQueueDatagrams is the queue that a read of the committee can meet without showing a longer delay.
	readQueueDatagrams = 16
	// refutationFactor exceeds the margins and the rounding by which a measurement can overstate a slowdown.
	refutationFactor = 3
)

type statement struct {
	slowdown  roster.Slowdown
	expiresAt model.Slot
}

type slowdowns struct {
	// HasRefutation is set when the controller's own statement was refuted. The caller resets it.
	HasRefutation bool
	// measured is the slowdown of this controller's own link, agreed or not, and unrefuted the part of it that no datagram has refuted since.
	measured, unrefuted roster.Slowdown
	// committeeDelay is how much slower than declared a majority of the committee has answered.
	committeeDelay uint8
	statements     map[model.NodeID]statement
	behindUntil    model.Slot
	// leastTransit is the shortest transit time since the slot's start, or 0.
	leastTransit time.Duration
	isBehind     bool
	timing       *overlay.Timing
}

// SetMeasuredSlowdown takes the slowdown of the controller's own link, agreed or not.
func (s *Schedule) SetMeasuredSlowdown(measured roster.Slowdown) {
	s.measured, s.unrefuted = measured, measured
}

// SetCommitteeRoundTrip takes the round trip within which a quorum of the committee has answered this controller.
func (s *Schedule) SetCommitteeRoundTrip(roundTrip time.Duration) {
	s.committeeDelay = 0
	// The acceptors' reads coincide, and queue behind each other.
	if declared := &s.Topology.GetTree(s.ctx.Slot, s.Topology.Initial).Timing; roundTrip/2 > 2*declared.VoteHop+readQueueDatagrams*declared.Core.SerializationDelay {
		s.committeeDelay = roster.Quantize(roundTrip/2-declared.VoteHop, roster.DelayUnit, 3)
	}
}

// GetRoundSlowdown returns the slowdown that this controller has measured of its own link or of the committee, rounded up coarsely.
func (s *Schedule) GetRoundSlowdown() roster.Slowdown {
	return s.unrefuted.Max(roster.Slowdown{Delay: s.committeeDelay}).Coarsen()
}

// ObserveRoundSlowdown takes the GetRoundSlowdown of an acceptor.
func (s *Schedule) ObserveRoundSlowdown(acceptor model.NodeID, slowdown roster.Slowdown) {
	if s.statements == nil {
		s.statements = map[model.NodeID]statement{}
	}
	if acceptor != s.ctx.ID {
		s.statements[acceptor] = statement{slowdown, s.ctx.Slot + statementSlots}
	}
}

// ObserveTransit takes the time that a datagram took from sender. It bounds the slowdown of both links.
func (s *Schedule) ObserveTransit(sender model.NodeID, transit time.Duration) {
	s.leastTransit = min(cmp.Or(s.leastTransit, model.Never), max(transit, 1))
	if !s.isBehind || transit < -overlay.SkewAllowance {
		return
	}
	cluster := &s.Topology.Cluster
	limit := refutationFactor * (max(0, transit-max(cluster.GetLink(sender).Delay, cluster.GetLink(s.ctx.ID).Delay)) + overlay.SkewAllowance)
	if stated, found := s.statements[sender]; found {
		s.statements[sender] = statement{removeExcess(stated.slowdown, limit), stated.expiresAt}
	}
	previous := s.GetRoundSlowdown()
	s.unrefuted, s.committeeDelay = removeExcess(s.unrefuted, limit), removeExcess(roster.Slowdown{Delay: s.committeeDelay}, limit).Delay
	s.HasRefutation = s.HasRefutation || previous != s.GetRoundSlowdown()
}

// removeExcess sets each component above limit to 0.
func removeExcess(slowdown roster.Slowdown, limit time.Duration) roster.Slowdown {
	if time.Duration(slowdown.Delay)*roster.DelayUnit > limit {
		slowdown.Delay = 0
	}
	if time.Duration(slowdown.Serialization)*roster.SerializationUnit > limit {
		slowdown.Serialization = 0
	}
	return slowdown
}

// TakeSendLimit returns how many datagrams the controller may send in the new slot. If every datagram of
// the last one came over a slot late, it is the least budget, because no measurement succeeds until the queues have drained.
func (s *Schedule) TakeSendLimit() int {
	path, transit := s.GetOwnPath(), s.leastTransit
	s.leastTransit = 0
	if s.isBehind && transit > path.GetHop(s.timing.Core)+model.SlotDuration {
		return model.MinBudgetPerSlot
	}
	return path.GetSendLimit(s.Topology.Cluster.GetLink(s.ctx.ID))
}

// IsBehind reports whether decisions are overdue by the agreed schedule.
func (s *Schedule) IsBehind() bool { return s.isBehind }

// getStatedSlowdown returns the worst of the acceptors' current statements. A controller that has none takes the agreed slowdown.
func (s *Schedule) getStatedSlowdown() (worst roster.Slowdown) {
	for acceptor, stated := range s.statements {
		if s.ctx.Slot < stated.expiresAt && stated.expiresAt <= s.ctx.Slot+statementSlots {
			worst = worst.Max(stated.slowdown)
		} else {
			delete(s.statements, acceptor)
		}
	}
	if s.Topology.IsAcceptor(s.ctx.ID) {
		return worst.Max(s.GetRoundSlowdown())
	} else if len(s.statements) == 0 {
		return s.newest.Network
	}
	return worst
}

// updateTiming follows the agreed schedule while that works. If the links are far slower than agreed, only the stated slowdown lets
// a slot decide the roster that says so. In a stall it is the only input, because the controllers can hold different rosters.
func (s *Schedule) updateTiming() {
	agreed, stated := &s.Topology.GetTree(s.ctx.Slot, s.newest).Timing, s.getStatedSlowdown()
	if s.ctx.Slot-s.Decisions.NewestDecided > 2+model.GetSlot(agreed.Announce+agreed.Spread+agreed.RoundTrip) {
		s.behindUntil = s.ctx.Slot + behindSlots
	}
	switch s.isBehind = s.ctx.Slot < s.behindUntil; {
	case s.IsStalled():
		s.timing = &s.Topology.GetTree(s.ctx.Slot, &roster.Roster{Network: stated}).Timing
	case s.isBehind && stated.Exceeds(s.newest.Network):
		s.timing = &s.Topology.GetTree(s.ctx.Slot, &roster.Roster{Network: s.newest.Network.Max(stated)}).Timing
	default:
		s.timing = agreed
	}
}
