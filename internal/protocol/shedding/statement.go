package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Statement builds one controller's census of an anchor. It leaves out whatever cannot move the
// output or name a hold, so that nearly every acknowledgement of a slot without a fall has no census.
type Statement struct {
	anchor *State
	census Census
}

// NewStatement returns an empty statement about anchor.
func NewStatement(cluster *model.Cluster, anchor *State) Statement {
	return Statement{anchor: anchor, census: Census{limit: cluster.GetConfirmationCount()}}
}

// AddActive states a request that the running process offers in the anchor. If it is standing, it can raise the floor.
func (s *Statement) AddActive(request Request, isReplicated bool) {
	anchor := s.anchor
	if !request.IsStanding() || request.Last < anchor.slot || anchor.HasEnded(request) {
		return
	}
	if !anchor.setpoint.Present && anchor.retained > 0 && !anchor.isPinned {
		s.census.hasStandingRequest = true
	}
	// State.peak keeps the floor from falling below a standing setpoint, so the requests below that do not matter.
	if request.Kilowatts == 0 || anchor.isStanding && anchor.setpoint.Exceeds(request.GetProposal()) {
		return
	}
	if isReplicated || request.Kilowatts <= anchor.floor {
		request.Source, request.First = newInterfaceTag(request.Source.GetInterface()), 0
	}
	s.census.requests.merge(ranking{request}, s.census.limit)
}

// AddRecorded states a request on record, whose lifetime may have lapsed or whose controller may be down.
// It can keep the floor, but never confirms a rise.
func (s *Statement) AddRecorded(request Request) {
	request.Kilowatts = min(request.Kilowatts, s.anchor.floor)
	s.AddActive(request, true)
}

// AddUnpurgedSite states that the controller's unblock must not be forgotten yet.
func (s *Statement) AddUnpurgedSite() { s.census.hasUnpurgedSite = true }

// AddUnsyncedHold states that the inherited holds and the unstored writes must stay in the state, because one of them is not synced.
func (s *Statement) AddUnsyncedHold() { s.census.hasUnsyncedHold = true }

// AddUnverified states that member's copy of the record of site, which the statement includes, can lack requests. That matters if the floor can fall, or the holders expire.
func (s *Statement) AddUnverified(site model.NodeID, member MemberMask) {
	if (s.anchor.CanFloorFall() || s.anchor.areHoldersExpiring) && !s.anchor.IsBlocked(site) && s.anchor.holders.containsSite(site) {
		s.census.unverified.AddMembers(site, member)
	}
}

// AddStaleCopy states that member's copy of the record of site lacks the unstored write that the anchor lists.
func (s *Statement) AddStaleCopy(site model.NodeID, member MemberMask) {
	s.census.stale.AddMembers(site, member)
}

// AddHolder states a result of State.SelectUnregistered.
func (s *Statement) AddHolder(holder Holders) { s.census.holders.merge(holder) }

// GetCensus returns the statement.
func (s *Statement) GetCensus() Census {
	if len(s.census.requests) == 0 && !s.census.hasStandingRequest && !s.census.hasUnpurgedSite && !s.census.hasUnsyncedHold && len(s.census.unverified)+len(s.census.stale) == 0 && s.census.holders.IsEmpty() {
		return Census{}
	}
	return s.census
}

// CertifyCensus returns the census for a certificate of anchor, given the merged statements. One that cannot change the state
// only names the holds in the status. So it is left out if there is no floor, or if it equals recent, which everyone has received.
func CertifyCensus(cluster *model.Cluster, anchor *State, merged, recent Census) Census {
	merged.limit = max(merged.limit, cluster.GetConfirmationCount())
	hasEffect := merged.appliedKilowatts > 0 || merged.hasStandingRequest || merged.hasUnpurgedSite || merged.hasUnsyncedHold || anchor.isRecoveredOutputHeld(&merged) ||
		!merged.holders.IsEmpty() || (anchor.holders.HasUnstoredWrite() || anchor.areHoldersExpiring) && len(merged.unverified)+len(merged.stale) > 0 ||
		merged.requests.getConfirmed(cluster.GetConfirmationCount()) > anchor.floor ||
		anchor.CanFloorFall() && (merged.requests.getConfirmed(anchor.confirmationCount) < anchor.floor || anchor.peak > anchor.getStandingSetpoint())
	isRepetition := recent.IsPresent() && slices.Equal(merged.requests, recent.requests) && slices.Equal(merged.unverified, recent.unverified) && slices.Equal(merged.stale, recent.stale)
	if !hasEffect && (anchor.floor == 0 || isRepetition) {
		return Census{}
	}
	return merged
}
