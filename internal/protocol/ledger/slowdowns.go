package ledger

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
func (l *Ledger) SetMeasuredSlowdown(measured roster.Slowdown) {
	l.measured, l.unrefuted = measured, measured
}

// SetCommitteeRoundTrip takes the round trip within which a quorum of the committee has answered this controller.
func (l *Ledger) SetCommitteeRoundTrip(roundTrip time.Duration) {
	l.committeeDelay = 0
	// The acceptors' reads coincide, and queue behind each other.
	if declared := &l.Topology.GetTree(l.ctx.Slot, l.Topology.Initial).Timing; roundTrip/2 > 2*declared.VoteHop+readQueueDatagrams*declared.Core.SerializationDelay {
		l.committeeDelay = roster.Quantize(roundTrip/2-declared.VoteHop, roster.DelayUnit, 3)
	}
}

// GetRoundSlowdown returns the slowdown that this controller has measured of its own link or of the committee, rounded up coarsely.
func (l *Ledger) GetRoundSlowdown() roster.Slowdown {
	return l.unrefuted.Max(roster.Slowdown{Delay: l.committeeDelay}).Coarsen()
}

// ObserveRoundSlowdown takes the GetRoundSlowdown of an acceptor.
func (l *Ledger) ObserveRoundSlowdown(acceptor model.NodeID, slowdown roster.Slowdown) {
	if l.statements == nil {
		l.statements = map[model.NodeID]statement{}
	}
	if acceptor != l.ctx.ID {
		l.statements[acceptor] = statement{slowdown, l.ctx.Slot + statementSlots}
	}
}

// ObserveTransit takes the time that a datagram took from sender. It bounds the slowdown of both links.
func (l *Ledger) ObserveTransit(sender model.NodeID, transit time.Duration) {
	l.leastTransit = min(cmp.Or(l.leastTransit, model.Never), max(transit, 1))
	if !l.isBehind || transit < -overlay.SkewAllowance {
		return
	}
	cluster := &l.Topology.Cluster
	limit := refutationFactor * (max(0, transit-max(cluster.GetLink(sender).Delay, cluster.GetLink(l.ctx.ID).Delay)) + overlay.SkewAllowance)
	if stated, found := l.statements[sender]; found {
		l.statements[sender] = statement{removeExcess(stated.slowdown, limit), stated.expiresAt}
	}
	previous := l.GetRoundSlowdown()
	l.unrefuted, l.committeeDelay = removeExcess(l.unrefuted, limit), removeExcess(roster.Slowdown{Delay: l.committeeDelay}, limit).Delay
	l.HasRefutation = l.HasRefutation || previous != l.GetRoundSlowdown()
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
func (l *Ledger) TakeSendLimit() int {
	path, transit := l.GetOwnPath(), l.leastTransit
	l.leastTransit = 0
	if l.isBehind && transit > path.GetHop(l.timing.Core)+model.SlotDuration {
		return model.MinBudgetPerSlot
	}
	return path.GetSendLimit(l.Topology.Cluster.GetLink(l.ctx.ID))
}

// IsBehind reports whether decisions are overdue by the agreed schedule.
func (l *Ledger) IsBehind() bool { return l.isBehind }

// getStatedSlowdown returns the worst of the acceptors' current statements. A controller that has none takes the agreed slowdown.
func (l *Ledger) getStatedSlowdown() (worst roster.Slowdown) {
	for acceptor, stated := range l.statements {
		if l.ctx.Slot < stated.expiresAt && stated.expiresAt <= l.ctx.Slot+statementSlots {
			worst = worst.Max(stated.slowdown)
		} else {
			delete(l.statements, acceptor)
		}
	}
	if l.Topology.IsAcceptor(l.ctx.ID) {
		return worst.Max(l.GetRoundSlowdown())
	} else if len(l.statements) == 0 {
		return l.newest.Network
	}
	return worst
}

// updateTiming follows the agreed schedule while that works. If the links are far slower than agreed, only the stated slowdown lets
// a slot decide the roster that says so. In a stall it is the only input, because the controllers can hold different rosters.
func (l *Ledger) updateTiming() {
	agreed, stated := &l.Topology.GetTree(l.ctx.Slot, l.newest).Timing, l.getStatedSlowdown()
	if l.ctx.Slot-l.NewestDecided > 2+model.GetSlot(agreed.Announce+agreed.Spread+agreed.RoundTrip) {
		l.behindUntil = l.ctx.Slot + behindSlots
	}
	switch l.isBehind = l.ctx.Slot < l.behindUntil; {
	case l.IsStalled():
		l.timing = &l.Topology.GetTree(l.ctx.Slot, &roster.Roster{Network: stated}).Timing
	case l.isBehind && stated.Exceeds(l.newest.Network):
		l.timing = &l.Topology.GetTree(l.ctx.Slot, &roster.Roster{Network: l.newest.Network.Max(stated)}).Timing
	default:
		l.timing = agreed
	}
}
