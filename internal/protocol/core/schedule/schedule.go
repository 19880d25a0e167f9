// Package schedule derives the roles and timeouts of each slot from the configuration and the decided rosters.
package schedule

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overload"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// peerDraws bounds the search for a suitable peer.
const peerDraws = 16

// HostLoad reports how busy the controller's own link and disk are.
type HostLoad interface {
	// GetLinkBacklog returns for how long the controller's link can still be busy.
	GetLinkBacklog() time.Duration
	// GetSlowSync returns how long the controller's syncs take if they are slow, and else 0.
	GetSlowSync() time.Duration
}

// Schedule belongs to one controller.
type Schedule struct {
	Decisions *decisions.Table
	Topology  *overlay.Topology
	Overload  *overload.Machine
	// Backoff is the retry policy of all components. Overload sets its level.
	Backoff overload.Backoff
	Host    overload.HostMonitor
	HostLoad

	ctx *step.Context
	// oldestActive keeps a slower schedule from activating a slot again, because the components have dropped its state.
	oldestActive model.Slot
	// newest is the newest decided roster.
	newest *roster.Roster
	timing *overlay.Timing
	// maxDecisionSlots is getMaxDecisionSlots for newest, and scheduledDelay the action delay that its links need.
	maxDecisionSlots, scheduledDelay model.Slot
	// narrowReporters holds the acceptors whose last report stated a low rate.
	narrowReporters map[model.NodeID]bool
	// measured is the slowdown of this controller's own link, agreed or not. It paces only what this controller sends.
	measured  roster.Slowdown
	hostDelay time.Duration
	// startedAt is the monotonic time of the controller's start.
	startedAt time.Duration
	// termTopology is nil, or belongs to the newest term, which begins with termFirstSlot.
	termTopology  *overlay.Topology
	termFirstSlot model.Slot
	// activeHubSlot is the last slot in which a decision has come from the active hub.
	activeHubSlot model.Slot
}

// New returns the schedule under the initial roster.
func New(ctx *step.Context, table *decisions.Table, load HostLoad) *Schedule {
	s := &Schedule{
		Decisions: table, Topology: table.Topology, HostLoad: load,
		ctx: ctx, newest: table.Topology.Initial, narrowReporters: map[model.NodeID]bool{},
	}
	s.timing, s.startedAt = &s.Topology.GetTree(model.GetSlot(ctx.Now), s.newest).Timing, ctx.Instant.Monotonic
	s.Overload = overload.NewMachine(&s.Backoff, s)
	return s
}

// StartSlot updates the overload state, and chooses the timing and the active slots.
func (s *Schedule) StartSlot() {
	s.Host.StartSlot()
	s.Overload.StartSlot(s.ctx.Slot, s.Decisions.GetPredecessor(s.ctx.Slot+1).Slot, s.getDueSlotOutcome())
	if s.updateTiming(); s.oldestActive == 0 || s.oldestActive >= s.ctx.Slot {
		// This is the first slot, or the time has gone back. The guard excludes the slots in which the controller has acted.
		s.oldestActive = s.ctx.Slot - s.timing.ActiveSlots
	}
	if s.oldestActive = max(s.oldestActive, s.ctx.Slot-s.getActiveSlots()); !s.IsActive(s.ctx.Slot) {
		panic(fmt.Sprintf("schedule: slot=%d oldestActive=%d, expected the current slot to be active", s.ctx.Slot, s.oldestActive))
	}
}

// AdoptNewestRoster must follow each decisions.Writer.ResolveRoster that returns true.
func (s *Schedule) AdoptNewestRoster() {
	if newest, _ := s.Decisions.GetNewestRoster(); newest != s.newest {
		s.newest = newest
		s.Overload.ObserveNewRoster(newest.GetName().Stride)
		s.updateTiming()
	}
}

// AdoptTopology must follow each decisions.Writer.AdoptTopology.
func (s *Schedule) AdoptTopology() {
	if s.Topology != s.Decisions.Topology {
		s.Topology = s.Decisions.Topology
		s.newest, _ = s.Decisions.GetNewestRoster()
		s.updateTiming()
	}
}

// IsActive reports whether rounds run for slot. The next slot is active too, because a peer's clock can be slightly ahead.
func (s *Schedule) IsActive(slot model.Slot) bool {
	return slot <= s.ctx.Slot+1 && slot >= max(s.oldestActive, s.ctx.Slot-s.getActiveSlots())
}

// IsCollecting reports whether offers travel for slot. A leaf on a long link offers before the slot is active, and its offer can be faster than scheduled.
func (s *Schedule) IsCollecting(slot model.Slot) bool {
	return s.IsActive(slot) || s.ctx.Slot < slot && slot <= s.ctx.Slot+timeconst.MaxLeadSlots+1
}

// getActiveSlots returns the age up to which a slot is active. A controller without recent decisions can have missed
// the roster of a far slower schedule. It would otherwise drop all decisions of that schedule, and so never learn it.
func (s *Schedule) getActiveSlots() model.Slot {
	if _, slot := s.Decisions.GetNewestRoster(); slot < s.ctx.Slot-s.GetStaleAge() {
		return max(s.timing.ActiveSlots, roster.MaxShortActionDelay+model.GetSlot(timeconst.MaxRetryDelay))
	}
	return max(s.timing.ActiveSlots, s.scheduledDelay+s.GetAddedDelay()+timeconst.ReturningSlots)
}

// GetStaleAge returns the age of the newest decision beyond which the cluster is stalled.
func (s *Schedule) GetStaleAge() model.Slot {
	return timeconst.StaleSlots + min(s.maxDecisionSlots+s.GetAddedDelay()/3, max(s.Decisions.GetActionDelay(), s.timing.ActionDelay))
}

// GetAddedDelay returns by how much congestion has raised the action delay. Decisions may lag by as much.
func (s *Schedule) GetAddedDelay() model.Slot {
	if added := s.Decisions.GetActionDelay() - s.scheduledDelay; added >= timeconst.MinAddedDelay {
		return added
	}
	return 0
}

// IsStalled reports whether no recent slot is known to be decided.
func (s *Schedule) IsStalled() bool { return s.Decisions.NewestDecided < s.ctx.Slot-s.GetStaleAge() }

// GetTiming returns the schedule for the rounds and for background work. Other timeouts come from a slot's layout.
func (s *Schedule) GetTiming() *overlay.Timing { return s.timing }

// GetOwnPath returns the controller's link as measured. Without a measurement, that is the scheduled one.
func (s *Schedule) GetOwnPath() overlay.Path {
	return s.Topology.GetPath(s.ctx.ID, s.measured)
}

// SetMeasuredSlowdown takes the slowdown of the controller's own link, agreed or not.
func (s *Schedule) SetMeasuredSlowdown(measured roster.Slowdown) { s.measured = measured }

// SetHostDelay takes how late the process has recently handled its timers and datagrams.
func (s *Schedule) SetHostDelay(delay time.Duration) { s.hostDelay = delay }

// GetHostDelay returns the last argument of SetHostDelay.
func (s *Schedule) GetHostDelay() time.Duration { return s.hostDelay }

// GetMeasuredSlowdown returns the last argument of SetMeasuredSlowdown.
func (s *Schedule) GetMeasuredSlowdown() roster.Slowdown { return s.measured }

// GetSendLimit returns how many datagrams the controller may send in a slot.
func (s *Schedule) GetSendLimit() int {
	return s.GetOwnPath().GetSendLimit(s.Topology.Cluster.GetLink(s.ctx.ID))
}

// FindRoundSource returns the nearest earlier slot whose roster is known, or nil after a stall.
func (s *Schedule) FindRoundSource(slot model.Slot) *decisions.Entry {
	oldest := slot - s.GetStaleAge()
	// Under tight budgets, the decision that ends a stall is stale on arrival. Its roster must still choose the roles of the next gathers.
	if s.maxDecisionSlots < roster.MaxActionDelay {
		oldest -= 2 * timeconst.StaleSlots
	}
	for earlier := slot - 1; earlier >= oldest; earlier-- {
		if entry := s.Decisions.FindDecided(earlier); entry != nil && entry.Roster != nil {
			return entry
		}
	}
	return nil
}

// getRoundRoster returns the roster that chooses the roles of slot. After a stall it is
// an initial one, so that controllers that hold different rosters still name the same coordinators.
func (s *Schedule) getRoundRoster(slot model.Slot) *roster.Roster {
	members, source := s.Topology.Initial, s.FindRoundSource(slot)
	if source != nil {
		members = source.Roster
	}
	if s.IsFromEarlierTerm(slot, members) {
		members = s.termTopology.Initial
	}
	if source == nil && s.Overload.HasCommitteeRoles(slot) {
		return members.AddCommitteeRoles()
	}
	return members
}

// GetRoles returns the rotating roles of slot, as far as this controller knows the previous slot's roster.
func (s *Schedule) GetRoles(slot model.Slot) *overlay.Roles {
	return s.Topology.GetRoles(slot, s.getRoundRoster(slot))
}

// GetHead returns the head of a group in slot.
func (s *Schedule) GetHead(slot model.Slot, group int) model.NodeID {
	heads := s.getRoutingRoles(slot).Heads
	return heads[group%len(heads)]
}

// GetCollector returns the collector of group for the offers of slot, which follow layout.
func (s *Schedule) GetCollector(slot model.Slot, layout *overlay.Layout, group int) model.NodeID {
	collectors := s.getRoutingRoles(layout.GetCollectorSlot(slot)).Collectors
	return collectors[group%len(collectors)]
}

// getRoutingRoles is GetRoles for a sender that must address the heads or the collectors of slot.
func (s *Schedule) getRoutingRoles(slot model.Slot) *overlay.Roles {
	members := s.getRoundRoster(slot)
	// A controller that has just returned knows only the slot's own roster, which is nearly the previous one.
	if own := s.Decisions.GetDecidedRoster(slot); own != nil && (members == s.Topology.Initial || s.FindRoundSource(slot) == nil) {
		members = own
	}
	return s.Topology.GetRoles(slot, members)
}

// GetLayout returns the layout under the slot's own roster, or the best substitute while that is unknown.
func (s *Schedule) GetLayout(slot model.Slot) *overlay.Layout {
	return s.Topology.GetLayout(slot, s.getRoundRoster(slot+1))
}

// GetOccupant returns the controller at a position of the layout of slot, which can be a head.
func (s *Schedule) GetOccupant(slot model.Slot, layout *overlay.Layout, index int) model.NodeID {
	if position := layout.Positions[index]; position.IsHead() {
		return s.GetHead(slot, position.Group)
	}
	return layout.GetOccupant(index)
}

// GetClass returns the budget class of a slot's consensus and gossip.
func (s *Schedule) GetClass(slot model.Slot) budget.Class {
	// In a stall on slow links, an attempt outlasts the action delay of a roster that does not state them yet.
	if slot > s.ctx.Slot-s.Decisions.GetActionDelay() || s.Backoff.IsCongested() && s.IsStalled() {
		return budget.Current
	}
	// Later slots wait for this one, so there is nothing to keep the budget for.
	if slot >= s.Decisions.NewestDecided && s.HasTightBudget() {
		return budget.Current
	}
	return budget.Old
}

// GetEssentialClass is GetClass for a datagram on which the lease depends. If the controller's other roles have used up the slot's class, it takes the reserve.
func (s *Schedule) GetEssentialClass(slot model.Slot) budget.Class {
	if class := s.GetClass(slot); s.ctx.Governor.GetRemaining(class) > 0 {
		return class
	}
	return budget.Reply
}

// IsBusyRoot reports whether id has a duty in this slot that leaves its link no room for a read of the committee.
func (s *Schedule) IsBusyRoot(id model.NodeID) bool {
	return 3*len(s.Topology.Committee) > s.Topology.Cluster.GetLink(id).BudgetPerSlot && s.GetRoles(s.ctx.Slot).HasRootDuty(id)
}

// ChoosePeer returns a random peer on a good link, preferably a healthy and idle one for which isSuitable holds.
func (s *Schedule) ChoosePeer(isSuitable func(model.NodeID) bool) model.NodeID {
	if s.IsEdge() {
		return s.chooseHub()
	}
	// Under the initial roster, all idle peers can be new members that lack the decided roster too, and would only ask each other.
	if entry := s.Decisions.FindDecided(s.ctx.Slot - s.GetStaleAge()); entry != nil && entry.HasValue() && s.FindRoundSource(s.ctx.Slot+1) == nil && s.ctx.Random.IntN(2) == 0 {
		// The newest known roster is outdated, so it must not exclude any acceptor.
		if acceptor := s.Topology.Committee[s.ctx.Random.IntN(len(s.Topology.Committee))]; acceptor != s.ctx.ID {
			return acceptor
		}
	}
	roles := s.GetRoles(s.ctx.Slot)
	peer := model.NodeID((int(s.ctx.ID) + 1) % s.Topology.Cluster.GetSize())
	for draw := range 3 * peerDraws {
		candidate := roles.Source.GetServer(s.ctx.Random.IntN(roles.Source.GetServerCount()))
		if candidate == s.ctx.ID {
			continue
		}
		if peer = candidate; roles.Source.IsFit(s.newest, peer) && (draw >= peerDraws || !roles.HasRootDuty(peer) && isSuitable(peer)) &&
			(draw >= 2*peerDraws || s.HasSpareBudget(peer)) {
			break
		}
	}
	return peer
}

// ChooseIdlePeer is ChooseRepairPeer for background requests, which would delay a relay.
func (s *Schedule) ChooseIdlePeer() model.NodeID { return s.ChooseRepairPeer(s.IsIdle) }

// IsIdle reports whether id is neither a relay nor an acceptor.
func (s *Schedule) IsIdle(id model.NodeID) bool {
	return s.GetLayout(s.ctx.Slot).GetPosition(id).IsLeaf() && !s.Topology.IsAcceptor(id)
}

// ChooseAcceptor returns a random member of the committee, preferably a healthy one with spare budget.
func (s *Schedule) ChooseAcceptor() (acceptor model.NodeID) {
	for draw := range 2 * peerDraws {
		acceptor = s.Topology.Committee[s.ctx.Random.IntN(len(s.Topology.Committee))]
		if acceptor != s.ctx.ID && s.newest.IsPreferred(acceptor) && (draw >= peerDraws || s.HasSpareBudget(acceptor)) {
			break
		}
	}
	return acceptor
}

// DrawQuietTime returns a time in this slot for background traffic, between one decision and the next.
func (s *Schedule) DrawQuietTime() time.Duration {
	return s.GetQuietTime(s.ctx.DrawDuration(MaxQuietDelay))
}

// MaxQuietDelay is the range over which DrawQuietTime spreads its results.
const MaxQuietDelay = model.SlotDuration / 5

// GetQuietTime returns the earliest time for background traffic plus delay, wrapped into this slot.
func (s *Schedule) GetQuietTime(delay time.Duration) time.Duration {
	offset := s.timing.Announce + s.timing.Spread + 2*s.timing.RoundTrip + delay
	return s.ctx.Slot.GetStart() + offset%model.SlotDuration
}
