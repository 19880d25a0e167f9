package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// evidenceLifetimeSlots is the number of slots, from its anchor's due slot on, in which a certificate is evidence.
const evidenceLifetimeSlots = 3

// Evidence is what one certificate shows about the standing requests. The zero value shows nothing.
type Evidence struct {
	// DueSlot is that of the Anchor. By then every coordinator has the certificate, so that they propose the same value.
	Anchor, DueSlot model.Slot
	// AnchorFloor is the floor of the anchor. A request in Census that exceeds it was active in that slot.
	AnchorFloor uint32
	// MaxLaterFloor is the highest floor decided since. If the floor is lower now, a newer census or a release has lowered it.
	MaxLaterFloor uint32
	Census        Census
	// HasAllCopies is set if replicas have stated their copies of listed sites too, which can be a few slots old.
	HasAllCopies bool
	// Excluded holds the ascending controllers that have not acknowledged the anchor.
	Excluded []model.NodeID
	// Unstated holds the ascending sites whose requests neither they nor a replica have stated in Census.
	Unstated []model.NodeID
	// Adopted holds the requests that the anchor names, and whose listed replicas, at least one, have all acknowledged it.
	Adopted []Request
}

func (e *Evidence) isUsableIn(slot model.Slot) bool {
	return e.DueSlot <= slot && slot < e.DueSlot+evidenceLifetimeSlots
}

// listFallBlockers returns the sites whose requests could keep the floor without being in the census.
func (s *State) listFallBlockers(evidence *Evidence) []model.NodeID {
	var blockers []model.NodeID
	for _, site := range evidence.Unstated {
		if !s.IsBlocked(site) && !slices.Contains(s.waived, site) {
			blockers = append(blockers, site)
		}
	}
	if index, isListed := slices.BinarySearch(blockers, evidence.Census.unverifiedSite); evidence.Census.hasUnverified && !isListed {
		blockers = slices.Insert(blockers, index, evidence.Census.unverifiedSite)
	}
	return blockers
}

// applyEvidence moves the floor to what the census confirms. The setpoint of s must be set.
func (s *State) applyEvidence(evidence *Evidence, confirmationCount int) {
	census := &evidence.Census
	s.waived = slices.DeleteFunc(s.waived, func(site model.NodeID) bool { return !slices.Contains(evidence.Unstated, site) })
	s.unblocked = slices.DeleteFunc(s.unblocked, func(u unblock) bool {
		return evidence.Anchor >= u.through+minUnblockAge && !slices.Contains(evidence.Excluded, u.site)
	})
	if census.IsPresent() && evidence.Anchor >= s.censusFrom && len(s.listFallBlockers(evidence)) == 0 {
		// A census without an effect leaves the state as it is, so that a coordinator that lacks it proposes the same value.
		// If stale copies keep the floor, the next slot's census must stay usable.
		if confirmed := max(census.requests.getConfirmed(s.confirmationCount), s.peak); confirmed < s.floor || s.peak > s.getStandingSetpoint() && !evidence.HasAllCopies {
			s.floor = min(s.floor, confirmed)
			s.discardEarlierCensuses()
		}
	}
	if census.hasStandingRequest && !s.setpoint.Present && !s.isPinned {
		s.retained = 0
	}
	s.raiseFloor(census.requests.removeFunc(func(r Request) bool {
		return r.Kilowatts <= max(evidence.AnchorFloor, evidence.MaxLaterFloor) || s.getEndedThrough(r.Site) > evidence.Anchor
	}), confirmationCount)
}
