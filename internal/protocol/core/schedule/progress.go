package schedule

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// keepsNarrowTiming reports whether a stall follows the narrow links that the newest roster records. The rounds of the declared links would
// overload those. In one of three phases it does not, so that controllers with different rosters have the same timeouts.
func (s *Schedule) keepsNarrowTiming() bool {
	hasRateRecovered := s.measured.Serialization < s.newest.GetSlowdown(s.ctx.ID).Serialization/2
	return s.maxDecisionSlots < roster.MaxActionDelay && !hasRateRecovered && (s.ctx.Slot/phaseSlots%3 != 0 || s.FindRoundSource(s.ctx.Slot) != nil)
}

// GetStartTime returns the protocol time at which the controller started.
func (s *Schedule) GetStartTime() time.Duration { return s.ctx.ConvertToProtocolTime(s.startedAt) }

// NeedsCommitteeRoster reports whether the coordinators must replace members, which can be nil, with an initial roster under which the acceptors have the roles.
func (s *Schedule) NeedsCommitteeRoster(members *roster.Roster) bool {
	return members == s.newest && !members.GetName().HasCommitteeRoles() && s.Overload.HasRingFailed() ||
		members != nil && members.GetName().Stride < s.Overload.GetMinStride()
}

// HasMissedFailedRoster is NeedsCommitteeRoster for the roster of baseSlot, if that has arrived too late in a stall to
// become the newest. The controller must agree with the coordinators that had it in time: two coordinators that
// propose different rosters decide nothing while the third is down.
func (s *Schedule) HasMissedFailedRoster(members *roster.Roster, baseSlot model.Slot) bool {
	_, newestSlot := s.Decisions.GetNewestRoster()
	isMissed := 0 < newestSlot && newestSlot < baseSlot && baseSlot < s.ctx.Slot-s.GetStaleAge()
	return isMissed && members != nil && !members.GetName().HasCommitteeRoles() && s.Overload.HasRingFailed()
}

// CanCertify reports whether the newest roster lists enough controllers for a certificate.
func (s *Schedule) CanCertify() bool {
	return len(s.newest.OmitInTransition(s.newest.Unlisted)) <= s.Topology.Cluster.MaxExcluded
}

// HasRecentMark reports whether any recent slot is marked.
func (s *Schedule) HasRecentMark() bool {
	for slot := s.ctx.Slot; slot >= s.ctx.Slot-s.GetStaleAge()-timeconst.ReactionSlots; slot-- {
		if s.Decisions.FindDecided(slot).IsMarked() {
			return true
		}
	}
	return false
}

// GathersInStall reports whether slot runs rounds if the cluster is stalled at its start.
func (s *Schedule) GathersInStall(slot model.Slot) bool {
	return !s.HasTightBudget() || slot == s.getStallGatherSlot(slot)
}
