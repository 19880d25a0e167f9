package requests

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// GetEvidence returns what the newest certificate whose anchor is due by slot shows.
// After the action delay has fallen, an anchor is due as soon as a later slot is, so that no fall waits for the former delay.
func (r *Registry) GetEvidence(slot model.Slot) *shedding.Evidence {
	var maxLaterFloor uint32
	var laterRosters []*roster.Roster
	dueSlot := shedding.Forever
	for earlier := slot - 1; earlier > slot-keptRounds; earlier-- {
		anchor := r.config.FindAnchor(earlier)
		certificate := r.findCertificate(&anchor)
		if anchor.Roster != nil {
			dueSlot = min(dueSlot, earlier+anchor.Roster.GetName().ActionDelay)
		}
		if certificate == nil || dueSlot > slot {
			if maxLaterFloor = max(maxLaterFloor, anchor.getFloor()); anchor.Roster != nil {
				laterRosters = append(laterRosters, anchor.Roster)
			}
			continue
		}
		state, excluded := shedding.DecodeState(earlier, anchor.Value), anchor.Roster.Unlisted.Toggle(certificate.Toggles)
		evidence := &shedding.Evidence{
			CertifiedCensus: r.buildCertifiedCensus(&anchor, certificate), DueSlot: dueSlot, MaxLaterFloor: maxLaterFloor,
			Excluded: excluded, Adopted: r.listAdopted(&state, anchor.Roster, excluded),
		}
		evidence.Earlier = r.listEarlierCensuses(&evidence.CertifiedCensus, slot)
		evidence.UnlistedReplicas = r.listUnlistedReplicas(anchor.Roster, evidence)
		evidence.VerifiedReplicas = r.listVerifiedReplicas(state.GetStaleReplicas(), append(laterRosters, anchor.Roster), evidence)
		return evidence
	}
	return &shedding.Evidence{}
}

// findCertificate returns nil unless the anchor's roster and certificate are known. The statements
// about an anchor without an output state reflect neither the floor nor the commands, so its certificate is no evidence.
func (r *Registry) findCertificate(anchor *Anchor) *Certificate {
	if certificate := &r.certificates[getRoundIndex(anchor.Slot)]; certificate.Anchor == anchor.Slot && anchor.Roster != nil && anchor.Value.Output.Present {
		return certificate
	}
	return nil
}

// selectMembers returns the members of site's group for which isSelected holds. A stored state can name a site that the configuration no longer has.
func (r *Registry) selectMembers(site model.NodeID, isSelected func(model.NodeID) bool) (members shedding.MemberMask) {
	for index, id := range findGroup(r.config.Groups, site) {
		if isSelected(id) {
			members |= 1 << index
		}
	}
	return members
}

// buildCertifiedCensus finds the sites for which the census has no verified statement: their own if they are listed, and else that of any replica.
func (r *Registry) buildCertifiedCensus(anchor *Anchor, certificate *Certificate) shedding.CertifiedCensus {
	silent, unverified := anchor.Roster.Unlisted.Union(certificate.Toggles), certificate.Census.GetUnverified()
	candidates := slices.Clone(silent)
	for _, subset := range unverified {
		candidates = candidates.Union(roster.Set{subset.Site})
	}
	unstated := slices.DeleteFunc(candidates, func(site model.NodeID) bool {
		verified := r.selectMembers(site, func(id model.NodeID) bool { return !silent.Contains(id) }) &^ unverified.GetMembers(site)
		return verified&shedding.SiteMask != 0 || verified != 0 && !anchor.Roster.Lists(site)
	})
	return shedding.CertifiedCensus{Anchor: anchor.Slot, AnchorFloor: anchor.getFloor(), Census: certificate.Census, Unstated: unstated}
}

// listEarlierCensuses returns shedding.Evidence.Earlier for slot.
func (r *Registry) listEarlierCensuses(newest *shedding.CertifiedCensus, slot model.Slot) (censuses []shedding.CertifiedCensus) {
	for last, earlier := newest, newest.Anchor-1; earlier > slot-keptRounds && last.Census.IsPresent() && len(last.Unstated) > 0; earlier-- {
		anchor := r.config.FindAnchor(earlier)
		if certificate := r.findCertificate(&anchor); certificate != nil {
			censuses = append(censuses, r.buildCertifiedCensus(&anchor, certificate))
			last = &censuses[len(censuses)-1]
		}
	}
	return censuses
}

// listAdopted returns shedding.Evidence.Adopted, given the state and the roster of the anchor.
func (r *Registry) listAdopted(state *shedding.State, members *roster.Roster, excluded roster.Set) []shedding.Request {
	return slices.DeleteFunc(state.ListUnreplicated(), func(request shedding.Request) bool {
		listed := r.selectMembers(request.Site, members.Lists) &^ shedding.SiteMask
		return len(findGroup(r.config.Groups, request.Site)) > 0 && (listed == 0 || listed&r.selectMembers(request.Site, excluded.Contains) != 0)
	})
}

// listUnlistedReplicas returns evidence.UnlistedReplicas, given the roster of the anchor.
func (r *Registry) listUnlistedReplicas(members *roster.Roster, evidence *shedding.Evidence) (subsets []shedding.GroupSubset) {
	if evidence.AnchorFloor == 0 || len(members.Unlisted) == 0 {
		return nil
	}
	// The roster can be of another epoch, with more controllers.
	isUnlisted := make([]bool, max(len(r.config.Groups), int(slices.Max(members.Unlisted))+1))
	for _, id := range members.Unlisted {
		isUnlisted[id] = true
	}
	for site := range model.NodeID(len(r.config.Groups)) {
		unlisted := r.selectMembers(site, func(id model.NodeID) bool { return isUnlisted[id] }) &^ shedding.SiteMask
		if unlisted != 0 && (!roster.Set(evidence.Excluded).Contains(site) ||
			slices.ContainsFunc(evidence.Adopted, func(request shedding.Request) bool { return request.Site == site })) {
			subsets = append(subsets, shedding.GroupSubset{Site: site, Members: unlisted})
		}
	}
	return subsets
}

// listVerifiedReplicas returns evidence.VerifiedReplicas, given the stale replicas of the anchor, and the rosters from the anchor on.
func (r *Registry) listVerifiedReplicas(stale shedding.GroupSubsets, rosters []*roster.Roster, evidence *shedding.Evidence) (verified shedding.GroupSubsets) {
	unverified := evidence.Census.GetUnverified()
	if unverified.IsFull() {
		return nil
	}
	for _, subset := range stale {
		present := r.selectMembers(subset.Site, func(id model.NodeID) bool {
			return !slices.Contains(evidence.Excluded, id) && !slices.ContainsFunc(rosters, func(members *roster.Roster) bool { return !members.Lists(id) })
		})
		verified.AddMembers(subset.Site, subset.Members&present&^unverified.GetMembers(subset.Site))
	}
	return verified
}
