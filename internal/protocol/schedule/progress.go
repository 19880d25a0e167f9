package schedule

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule/timeconst"
)

const (
	// maxIrregularCount is the irregularCount from which the ring counts as failed. Each of those decisions has had other certifiers.
	maxIrregularCount = 4
	// startupSlots is for how long a controller without any decision leaves the roles to the ring.
	// The clock probes of a mass restart fill the budgets of the acceptors.
	startupSlots = 16
	// graceSlots covers the horizon read of a restarted acceptor, its catch-up, and the rounds of an adoption.
	graceSlots = 12
)

// ObserveRestart takes a probe of id's first horizon read. A restarted acceptor neither takes the committee's turns nor presumes slow links, so it would
// share no round with the acceptors that do. In a stall, these suspend both for graceSlots. Each acceptor counts once, because its read can last, or it can keep crashing.
func (s *Schedule) ObserveRestart(id model.NodeID) {
	if s.IsStalled() && s.Topology.IsAcceptor(id) && !s.restartedAcceptors[id] {
		s.restartedAcceptors[id], s.restartSlot = true, s.ctx.Slot
	}
}

// ObserveQuorum takes proof that a quorum has reported. The slots of a stall before the first proof can have lacked a quorum, and then say nothing about the links.
func (s *Schedule) ObserveQuorum() {
	if s.IsStalled() && s.quorumSlot == 0 {
		s.quorumSlot = s.ctx.Slot
	}
}

// isInGrace reports whether slot is one of the graceSlots after eventSlot.
func isInGrace(slot, eventSlot model.Slot) bool {
	return slot > eventSlot && slot <= eventSlot+graceSlots
}

// presumesSlowLinks is backoff.Backoff.PresumesSlowLinks in a stall, except directly after a repair.
func (s *Schedule) presumesSlowLinks() bool {
	slot := s.ctx.Slot
	return s.IsStalled() && s.ctx.Backoff.PresumesSlowLinks(slot) && !isInGrace(slot, s.restartSlot) && !isInGrace(slot, s.quorumSlot)
}

// isCommitteeTurn reports whether the acceptors take the roles of slot in a stall. A majority of them runs if anything can be decided.
func (s *Schedule) isCommitteeTurn(slot model.Slot) bool {
	hasStarted := s.Decisions.NewestDecided != 0 || s.getUptimeSlots()+slot-s.ctx.Slot > startupSlots
	return hasStarted && !isInGrace(slot, s.restartSlot)
}

// keepsNarrowTiming reports whether a stall follows the narrow links that the newest roster records. The rounds of the declared links would
// overload those. In one of three phases it does not, so that controllers with different rosters have the same timeouts.
func (s *Schedule) keepsNarrowTiming() bool {
	hasRateRecovered := s.measured.Serialization < s.newest.GetSlowdown(s.ctx.ID).Serialization/2
	return s.maxDecisionSlots < roster.MaxActionDelay && !hasRateRecovered && (s.ctx.Slot/phaseSlots%3 != 0 || s.FindRoundSource(s.ctx.Slot) != nil)
}

// HasStarted reports whether the controller has run for startupSlots.
func (s *Schedule) HasStarted() bool { return s.getUptimeSlots() > startupSlots }

// getUptimeSlots includes the slots of a pause, so that a paused acceptor names the same coordinators as the others.
func (s *Schedule) getUptimeSlots() model.Slot {
	return model.GetSlot(s.ctx.Now) + 1 - model.GetSlot(s.ctx.ConvertToProtocolTime(s.startedAt))
}

// isRegular reports whether round 1 has decided slot with the roles of a decided roster.
func (s *Schedule) isRegular(slot model.Slot) bool {
	slot = s.Decisions.GetPreviousInstance(slot + 1)
	entry := s.Decisions.FindDecided(slot)
	return entry != nil && entry.HasValue() && entry.Record.Round <= 2 && s.FindRoundSource(slot) != nil
}

// countIrregularDecisions counts at most one decision in timeconst.StaleSlots. The survivors of a mass crash coordinate single slots in time, in which all
// certifiers can be down. So while a mark is overdue, no decision resets the count, and one that follows an irregular or open slot counts too.
func (s *Schedule) countIrregularDecisions() {
	isMarkOverdue := !s.HasRecentMark() && len(s.newest.OmitInTransition(s.newest.Unlisted)) <= s.Topology.Cluster.MaxExcluded
	if newest := s.Decisions.NewestDecided; s.isRegular(newest) && !isMarkOverdue {
		s.irregularCount, s.countedSlot = 0, newest
	} else if newest >= s.countedSlot+timeconst.StaleSlots && (!s.isRegular(newest) || !s.isRegular(newest-1)) {
		s.irregularCount, s.countedSlot = s.irregularCount+1, newest
	}
}

// HasRingFailed reports whether members probably gives all rotating roles to controllers that are down. No certifier is then left to correct it.
func (s *Schedule) HasRingFailed(members *roster.Roster) bool {
	return members == s.newest && !members.GetName().HasCommitteeRoles() && (s.irregularCount >= maxIrregularCount || s.IsStalled() && s.HasStarted()) && s.AreRolesFailing()
}

// HasRecentMark reports whether any recent slot is marked.
func (s *Schedule) HasRecentMark() bool {
	for slot := s.ctx.Slot; slot >= s.ctx.Slot-s.GetStaleAge()-timeconst.ReactionSlots; slot-- {
		if entry := s.Decisions.FindDecided(slot); entry != nil && entry.Level > 0 {
			return true
		}
	}
	return false
}

// AreRolesFailing reports whether the recent slots are late and none is marked. The acknowledgement rounds and the coordinators of the next slots will then probably fail too.
func (s *Schedule) AreRolesFailing() bool {
	return (s.IsStalled() || s.ctx.Backoff.GetLevel() > 0 || s.irregularCount > 1) && !s.HasRecentMark()
}

// GathersInStall reports whether slot runs rounds if the cluster is stalled at its start.
func (s *Schedule) GathersInStall(slot model.Slot) bool {
	return !s.HasTightBudget() || slot == s.getStallGatherSlot(slot)
}
