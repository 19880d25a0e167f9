package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// evidenceLifetimeSlots is the number of slots, from its anchor's due slot on, in which a certificate is evidence.
const evidenceLifetimeSlots = 3

// CertifiedCensus is the census of one certificate.
type CertifiedCensus struct {
	Anchor model.Slot
	// AnchorFloor is the floor of the anchor. A request in Census that exceeds it was active in that slot.
	AnchorFloor uint32
	Census      Census
	// Unstated holds the ascending sites whose requests neither they nor two replicas have stated in Census from verified copies.
	Unstated []model.NodeID
	// Bounded holds those of Unstated whose replicas have stated all their requests except the unstored write that the anchor lists.
	Bounded []model.NodeID
	// Unbounded holds those of Unstated whose replicas have stated all their requests except an unstored write, listed or omitted.
	Unbounded []model.NodeID
}

// Evidence is what the newest certificate shows about the standing requests. The zero value shows nothing.
type Evidence struct {
	CertifiedCensus
	// Earlier holds the censuses of the preceding certificates, newest first. They can state the sites that are in Unstated.
	Earlier []CertifiedCensus
	// DueSlot is that of the Anchor. By then every coordinator has the certificate, so that they propose the same value.
	DueSlot model.Slot
	// MaxLaterFloor is the highest floor decided since. If the floor is lower now, a newer census or a release has lowered it.
	MaxLaterFloor uint32
	// HasLaterSetpoint is set if a slot since has a setpoint. The holds in Census can have ended before that.
	HasLaterSetpoint bool
	// Excluded holds the ascending controllers that have not acknowledged the anchor.
	Excluded []model.NodeID
	// Adopted holds the requests that the anchor names, and whose listed replicas, enough for a write quorum, have all acknowledged it.
	Adopted []Request
	// Stored holds the unstored writes of the anchor that a write quorum has synced. AreOmittedWritesStored
	// is set if the anchor omits such writes, and no site that has acknowledged it still has one.
	Stored                 []UnstoredWrite
	AreOmittedWritesStored bool
	// AreHoldersExpiring is that of the anchor.
	AreHoldersExpiring bool
	// TimingOut holds the excluded controllers that are still listed. A fall waits for their replicas, which can have a hold that is not registered yet.
	TimingOut []model.NodeID
	// Absent holds the ascending sites of whose groups the newest roster lists no read quorum. It needs no certificate.
	Absent []model.NodeID
	// Unlisted holds the sites that this roster does not list, if HasRoster is set. LackingReplica holds those of them with a read quorum, but an unlisted replica.
	Unlisted, LackingReplica []model.NodeID
	HasRoster                bool
}

func (e *Evidence) isUsableIn(slot model.Slot) bool {
	return e.DueSlot <= slot && slot < e.DueSlot+evidenceLifetimeSlots
}

// canLowerFloor reports whether a census is recent enough to lower the floor, and names all its unverified copies.
func (s *State) canLowerFloor(certified *CertifiedCensus) bool {
	return certified.Census.IsPresent() && !certified.Census.unverified.IsFull() && certified.Anchor >= s.censusFrom && certified.AnchorFloor >= s.floor
}

// listBlockers returns the sites that the newest census does not state, and whose requests could keep the floor.
func (s *State) listBlockers(evidence *Evidence) (blockers []model.NodeID) {
	for _, site := range evidence.Unstated {
		if !s.IsBlocked(site) && !s.IsWaived(site) && (s.holders.containsSite(site) || slices.Contains(evidence.TimingOut, site)) {
			blockers = append(blockers, site)
		}
	}
	return blockers
}

// mergeCensuses merges the censuses of evidence, newest first, until each site is stated in one of them. So the floor falls even if every
// round lacks another site. blockers holds the sites that remain unstated, and whose requests could keep the floor.
// A bounded site counts with the bound of its unstored write in s, in the newest census and in offered. bounds holds those requests.
// A site whose write is omitted counts with unknownBound, which covers any hold. So it is one of the confirming sites of every floor.
func (s *State) mergeCensuses(evidence *Evidence, offered Holders) (requests ranking, bounds []Request, blockers []model.NodeID) {
	requests, blockers = evidence.Census.requests, s.listBlockers(evidence)
	holders := s.holders
	holders.merge(offered)
	holders.merge(evidence.Census.holders)
	applyBounds := func(certified *CertifiedCensus) {
		for _, write := range holders.unstored {
			if index := slices.Index(blockers, write.Site); index >= 0 && slices.Contains(certified.Bounded, write.Site) {
				if blockers = slices.Delete(blockers, index, index+1); write.Bound.Last >= s.slot {
					bounds = append(bounds, Request{Site: write.Site, Kilowatts: write.Bound.Kilowatts})
				}
			}
		}
	}
	applyBounds(&evidence.CertifiedCensus)
	for _, earlier := range evidence.Earlier {
		if len(blockers) == 0 || !s.canLowerFloor(&earlier) {
			break
		}
		requests.merge(earlier.Census.requests, model.MaxConfirmationCount)
		blockers = slices.DeleteFunc(blockers, func(site model.NodeID) bool { return !slices.Contains(earlier.Unstated, site) })
		applyBounds(&earlier)
	}
	// This comes last, because an earlier census can state the site exactly.
	for _, site := range evidence.Unbounded {
		if index := slices.Index(blockers, site); index >= 0 {
			blockers, bounds = slices.Delete(blockers, index, index+1), append(bounds, Request{Site: site, Kilowatts: unknownBound.Kilowatts})
		}
	}
	requests.merge(bounds, model.MaxConfirmationCount)
	return requests, bounds, blockers
}

// boundNewestCensus returns the value that the newest census confirms together with the bounds of the unstored writes, and the sites that neither covers.
func (s *State) boundNewestCensus(evidence *Evidence) (kilowatts uint32, blockers []model.NodeID) {
	newest := *evidence
	newest.Earlier = nil
	requests, _, blockers := s.mergeCensuses(&newest, Holders{})
	return requests.getConfirmed(s.confirmationCount), blockers
}

// isRecoveredOutputHeld reports whether the holds in census account for an output that RecoverState has pinned.
func (s *State) isRecoveredOutputHeld(census *Census) bool {
	return s.isPinRecovered && min(s.floor, census.requests.getConfirmed(s.confirmationCount)) >= s.retained
}

// applyEvidence moves the floor to what the census confirms. The setpoint of s must be set. offered holds the registrations in the slot's offer.
func (s *State) applyEvidence(evidence *Evidence, offered Holders, confirmationCount int) {
	census := &evidence.Census
	s.waived = slices.DeleteFunc(s.waived, func(site model.NodeID) bool {
		return evidence.Anchor >= s.releasedThrough && !slices.Contains(evidence.Unstated, site)
	})
	s.unblocked = slices.DeleteFunc(s.unblocked, func(u unblock) bool {
		return evidence.Anchor >= u.through+minUnblockAge && !slices.Contains(evidence.Excluded, u.site) && !census.hasUnpurgedSite
	})
	if requests, _, blockers := s.mergeCensuses(evidence, offered); s.canLowerFloor(&evidence.CertifiedCensus) && len(blockers) == 0 {
		hadFloor := s.floor > 0
		// See hasImpliedHolders.
		if s.lowerFloor(requests); hadFloor && s.floor == 0 && confirmationCount == 1 {
			s.holders = Holders{}
		}
	}
	s.isPinned = s.isPinned && !s.isRecoveredOutputHeld(census)
	if census.hasStandingRequest && !evidence.HasLaterSetpoint && evidence.Anchor >= s.releasedThrough && !s.setpoint.Present && !s.isPinned {
		s.retained = 0
	}
	s.raiseFloor(census.requests.removeFunc(func(r Request) bool {
		return r.Kilowatts <= max(evidence.AnchorFloor, evidence.MaxLaterFloor) || s.getEndedThrough(r.Site) > evidence.Anchor
	}), confirmationCount)
}
