package ledger

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

const (
	// staleSlots, with the action delay, is the age of the newest decision from which the cluster counts as stalled.
	staleSlots = 4
	// After longStallSlots, the schedule may be what prevents decisions, and only every longStallPeriod-th slot runs rounds.
	longStallSlots, longStallPeriod = 24, 4
	// peerDraws bounds the search for a suitable peer.
	peerDraws = 16
)

// GetStaleAge returns the age from which a slot no longer chooses roles.
func (l *Ledger) GetStaleAge() model.Slot {
	return staleSlots + max(l.GetActionDelay(), l.timing.ActionDelay)
}

// IsStalled reports whether no recent slot is known to be decided.
func (l *Ledger) IsStalled() bool { return l.NewestDecided < l.ctx.Slot-l.GetStaleAge() }

// GetTiming returns the schedule for the rounds and for background work. Other timeouts come from a slot's layout.
func (l *Ledger) GetTiming() *overlay.Timing { return l.timing }

// GetOwnPath returns the slower of the controller's scheduled and measured link.
func (l *Ledger) GetOwnPath() overlay.Path {
	return l.Topology.GetPath(l.ctx.ID, l.newest.GetSlowdown(l.ctx.ID).Max(l.measured))
}

// FindRoundSource returns the nearest earlier slot whose roster is known, or nil after a stall.
func (l *Ledger) FindRoundSource(slot model.Slot) *Entry {
	for earlier := slot - 1; earlier >= slot-l.GetStaleAge(); earlier-- {
		if entry := l.FindDecided(earlier); entry != nil && entry.Roster != nil {
			return entry
		}
	}
	return nil
}

// getRoundRoster returns the roster that chooses the roles of slot. After a stall it is
// the initial one, so that controllers that hold different rosters still name the same coordinators.
func (l *Ledger) getRoundRoster(slot model.Slot) *roster.Roster {
	if source := l.FindRoundSource(slot); source != nil {
		return source.Roster
	}
	return l.Topology.Initial
}

// GetRoles returns the rotating roles of slot, as far as this controller knows the previous slot's roster.
func (l *Ledger) GetRoles(slot model.Slot) *overlay.Roles {
	return l.Topology.GetRoles(slot, l.getRoundRoster(slot))
}

// GetHead returns the head of a group in slot.
func (l *Ledger) GetHead(slot model.Slot, group int) model.NodeID {
	members := l.getRoundRoster(slot)
	// A controller that has just returned knows only the slot's own roster, which is nearly the previous one.
	if own := l.GetDecidedRoster(slot); members == l.Topology.Initial && own != nil {
		members = own
	}
	heads := l.Topology.GetRoles(slot, members).Heads
	return heads[group%len(heads)]
}

// GetLayout returns the layout under the slot's own roster, or the best substitute while that is unknown.
func (l *Ledger) GetLayout(slot model.Slot) *overlay.Layout {
	return l.Topology.GetLayout(slot, l.getRoundRoster(slot+1))
}

// GetOccupant returns the controller at a position of the layout of slot, which can be a head.
func (l *Ledger) GetOccupant(slot model.Slot, layout *overlay.Layout, index int) model.NodeID {
	if position := &layout.Positions[index]; position.IsHead() {
		return l.GetHead(slot, position.Group)
	}
	return layout.GetOccupant(index)
}

// GetClass returns the budget class of a slot's consensus and gossip.
func (l *Ledger) GetClass(slot model.Slot) budget.Class {
	if slot > l.ctx.Slot-l.GetActionDelay() {
		return budget.Current
	}
	return budget.Old
}

// IsBusyRoot reports whether id has a duty in this slot that leaves its link no room for a read of the committee.
func (l *Ledger) IsBusyRoot(id model.NodeID) bool {
	return 3*len(l.Topology.Committee) > l.Topology.Cluster.GetLink(id).BudgetPerSlot && l.GetRoles(l.ctx.Slot).HasRootDuty(id)
}

// ChoosePeer returns a random peer on a good link, preferably a healthy and idle one for which isSuitable holds.
func (l *Ledger) ChoosePeer(isSuitable func(model.NodeID) bool) model.NodeID {
	roles := l.GetRoles(l.ctx.Slot)
	peer := model.NodeID((int(l.ctx.ID) + 1) % l.Topology.Cluster.GetSize())
	for draw := range 2 * peerDraws {
		candidate := roles.Source.GetServer(l.ctx.Random.IntN(roles.Source.GetServerCount()))
		if candidate == l.ctx.ID {
			continue
		}
		if peer = candidate; l.newest.IsPreferred(peer) && (draw >= peerDraws || !roles.HasRootDuty(peer) && isSuitable(peer)) {
			break
		}
	}
	return peer
}

// ChooseIdlePeer is ChoosePeer for background requests, which would delay a relay.
func (l *Ledger) ChooseIdlePeer() model.NodeID {
	layout := l.GetLayout(l.ctx.Slot)
	return l.ChoosePeer(func(peer model.NodeID) bool { return layout.GetPosition(peer).IsLeaf() && !l.Topology.IsAcceptor(peer) })
}

// ChooseAcceptor returns a random member of the committee, preferably a healthy one.
func (l *Ledger) ChooseAcceptor() (acceptor model.NodeID) {
	for range peerDraws {
		acceptor = l.Topology.Committee[l.ctx.Random.IntN(len(l.Topology.Committee))]
		if acceptor != l.ctx.ID && l.newest.IsPreferred(acceptor) {
			break
		}
	}
	return acceptor
}

// DrawQuietTime returns a time in this slot for background traffic, between one decision and the next.
func (l *Ledger) DrawQuietTime() time.Duration {
	offset := l.timing.Announce + l.timing.Spread + 2*l.timing.RoundTrip + l.ctx.DrawDuration(model.SlotDuration/5)
	return l.ctx.Slot.GetStart() + offset%model.SlotDuration
}

// getAttemptPeriod returns the distance of the slots that run rounds while the cluster is stalled. Where an
// attempt takes several slots, overlapping ones would fill the links and supersede each other. It is a power of two,
// so that controllers with different timings have attempts in common.
func (l *Ledger) getAttemptPeriod() model.Slot {
	if !l.IsStalled() {
		return 1
	}
	period := model.Slot(1)
	if l.ctx.Slot-max(l.NewestDecided, l.firstSlot) > longStallSlots {
		period = longStallPeriod
	}
	for period.GetStart() < l.timing.SecondRound+l.timing.Round || period > 1 && period.GetStart() < l.timing.SecondRound+2*l.timing.Round {
		period *= 2
	}
	return period
}

// RunsRounds reports whether a slot gets further rounds. Open slots must not fill the
// links, so one that is followed by more than those of one attempt is left to recovery.
func (l *Ledger) RunsRounds(slot model.Slot) bool {
	if !l.IsActive(slot) || l.FindDecided(slot) != nil {
		return false
	}
	attemptSlots, period := 1+model.GetSlot(l.timing.SecondRound+l.timing.Round), l.getAttemptPeriod()
	if l.IsStalled() {
		return slot%period == 0 && slot >= l.ctx.Slot-max(period-1, attemptSlots)
	}
	openCount := model.Slot(0)
	for later := slot + 1; later < l.ctx.Slot-model.GetSlot(l.timing.Announce+l.timing.Spread); later++ {
		if l.FindDecided(later) == nil {
			openCount++
		}
	}
	return openCount <= attemptSlots+1
}
