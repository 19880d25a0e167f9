package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A site registers in State.holders with its offers and its census, and confirms no hold before that. So a fall waits for no other
// absent site. It also registers a write for which it lacks a quorum, so that replicas that have missed the write do not state the site.
// spec/holders.pml checks these rules.

// holderExpirySlots is the distance between the slots that set State.areHoldersExpiring. It exceeds MaxCensusAge.
const holderExpirySlots = 40

// GetHolders returns the registered sites and writes. The caller must not modify them.
func (s *State) GetHolders() *Holders { return &s.holders }

// AreHoldersExpiring reports whether replicas must register the unlisted sites of which they have a hold.
func (s *State) AreHoldersExpiring() bool { return s.areHoldersExpiring }

// IsRegistered reports whether site stays a holder while it has a confirmed hold.
func (s *State) IsRegistered(site model.NodeID) bool {
	return s.holders.containsSite(site) && !s.areHoldersExpiring
}

// MayHaveHold is false if the state shows that site has no confirmed hold above 0 kW.
func (s *State) MayHaveHold(cluster *model.Cluster, site model.NodeID) bool {
	return s.holders.containsSite(site) && !s.hasImpliedHolders(cluster.GetConfirmationCount())
}

// hasHolderSection is false if any site can be a holder, as in a state of data format 4 or earlier.
func (s *State) hasHolderSection() bool {
	return !s.holders.omitsSites || s.holders.HasUnstoredWrite() || s.areHoldersExpiring || s.hasLoneHolders
}

// hasImpliedHolders reports whether the omitted holders are none. With a confirmationCount of 1, no hold
// is confirmed before the floor has reached it. So the idle state of such a cluster needs no section.
func (s *State) hasImpliedHolders(confirmationCount int) bool {
	return confirmationCount == 1 && s.floor == 0 && !s.hasHolderSection()
}

// omitImpliedHolders is the inverse of hasImpliedHolders.
func (s *State) omitImpliedHolders(confirmationCount int) {
	s.holders.omitsSites = s.holders.omitsSites || confirmationCount == 1 && s.floor == 0 && s.holders.IsEmpty()
}

// keepLoneHolders keeps omitted holders from reading as none once the confirmation count is 1. mayHaveHolds states that the count has fallen, or that they were listed.
func (s *State) keepLoneHolders(mayHaveHolds bool) {
	s.hasLoneHolders = (s.hasLoneHolders || mayHaveHolds) && s.holders.omitsSites && s.floor == 0
}

// SelectUnregistered returns the part of holder that must be registered. isActive states that its request can raise the floor.
func (s *State) SelectUnregistered(cluster *model.Cluster, holder Holders, isActive bool) Holders {
	if s.areHoldersExpiring || isActive && s.hasImpliedHolders(cluster.GetConfirmationCount()) {
		return holder
	}
	missing := s.holders.selectMissing(holder)
	if slices.ContainsFunc(holder.unstored, func(write UnstoredWrite) bool { return slices.Contains(s.exemptSites, write.Site) }) {
		missing.unstored = holder.unstored
	}
	return missing
}

func (s *State) registerHolders(holders Holders) {
	hadSites := len(s.holders.sites) > 0
	s.holders.merge(holders)
	s.keepLoneHolders(hadSites)
	s.areHoldersExpiring = s.areHoldersExpiring && holders.IsEmpty()
}

// registerDisplacedRequests protects those of named that the state no longer names, although their adoption is overdue. That is
// usual while the cluster is disarmed, so they take only half of the room. A site that still runs also registers its write itself.
func (s *State) registerDisplacedRequests(named []Request, actionDelay model.Slot) {
	for _, request := range named {
		if request.Kilowatts == 0 || slices.ContainsFunc(s.unreplicated, request.hasSameSource) {
			continue
		}
		s.registerHolders(s.holders.buildDisplacedWrite(request, s.slot-request.First >= actionDelay))
	}
}

// updateHolders adds the registrations of the slot, and deletes the writes that are stored or have ended.
func (s *State) updateHolders(offer *Offer, evidence *Evidence) {
	s.areHoldersExpiring = (s.areHoldersExpiring || s.slot%holderExpirySlots == 0) && s.floor == 0
	s.registerHolders(offer.holders)
	isUsable := evidence.isUsableIn(s.slot) && evidence.Anchor >= s.releasedThrough
	if isUsable {
		s.registerHolders(evidence.Census.holders)
		s.expireHolders(evidence)
	}
	s.holders.unstored = slices.DeleteFunc(slices.Clone(s.holders.unstored), func(write UnstoredWrite) bool {
		return write.First <= s.getEndedThrough(write.Site) || isUsable && slices.ContainsFunc(evidence.Stored, write.isSameWrite)
	})
	s.areHoldersExpiring = s.areHoldersExpiring && !s.holders.IsEmpty()
}

// expireHolders keeps only the unstated holders if no site has registered since they began to expire.
func (s *State) expireHolders(evidence *Evidence) {
	if evidence.Census.unverified.IsFull() {
		return
	}
	kept := slices.DeleteFunc(s.listBlockers(evidence), func(site model.NodeID) bool { return !s.holders.containsSite(site) })
	s.holders.omitsUnstored = s.holders.omitsUnstored && (len(kept) > 0 || !evidence.AreOmittedWritesStored)
	if s.areHoldersExpiring && evidence.AreHoldersExpiring && evidence.Anchor >= s.slot-s.slot%holderExpirySlots {
		unstored := s.holders.SelectUnstoredWrites(func(site model.NodeID) bool { return slices.Contains(kept, site) })
		s.holders, s.areHoldersExpiring = Holders{unstored: unstored, omitsUnstored: s.holders.omitsUnstored}, false
		s.registerHolders(Holders{sites: kept})
	}
}

// MayHaveOmittedWrite reports whether site can have an unstored write that the state does not list.
func (s *State) MayHaveOmittedWrite(site model.NodeID) bool {
	return s.holders.omitsUnstored && !slices.Contains(s.exemptSites, site)
}

// updateExemptSites lets two replicas go on stating a site that cannot have made any of the omitted writes.
func (s *State) updateExemptSites(previous, offered *Holders, evidence *Evidence) {
	sites := s.exemptSites
	if !previous.omitsUnstored {
		sites = slices.Concat(evidence.LackingReplica, evidence.Absent)
		sites = slices.Sorted(slices.Values(sites[:min(len(sites), maxExemptSites)]))
	}
	s.exemptSites = nil
	for _, site := range sites {
		hasWrite := slices.ContainsFunc(slices.Concat(previous.unstored, offered.unstored, evidence.Census.holders.unstored), func(write UnstoredWrite) bool { return write.Site == site })
		if s.holders.omitsUnstored && !hasWrite && (!evidence.HasRoster || slices.Contains(evidence.Unlisted, site)) {
			s.exemptSites = append(s.exemptSites, site)
		}
	}
}

// waiveOmittedSites keeps a fall from waiting for the groups that are absent when the holders exceed their bound, unless they can have a hold.
func (s *State) waiveOmittedSites(previous *Holders, requests ranking, absent []model.NodeID) {
	if s.holders.omitsSites && !previous.omitsSites {
		s.waiveSites(s.waived, slices.DeleteFunc(slices.Clone(absent), func(site model.NodeID) bool { return previous.ListsSite(site) || requests.containsSite(site) }))
	}
	s.waived = slices.DeleteFunc(s.waived, s.holders.ListsSite)
}
