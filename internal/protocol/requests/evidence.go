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
	evidence := r.getCertifiedEvidence(slot)
	r.addRosterEvidence(evidence, slot)
	return evidence
}

func (r *Registry) getCertifiedEvidence(slot model.Slot) *shedding.Evidence {
	var maxLaterFloor uint32
	dueSlot, hasLaterSetpoint := shedding.Forever, false
	for earlier := slot - 1; earlier > slot-keptRounds; earlier-- {
		anchor := r.config.FindAnchor(earlier)
		certificate := r.findCertificate(&anchor)
		if anchor.Roster != nil {
			dueSlot = min(dueSlot, earlier+anchor.Roster.GetName().ActionDelay)
		}
		if certificate == nil || dueSlot > slot {
			maxLaterFloor, hasLaterSetpoint = max(maxLaterFloor, anchor.getFloor()), hasLaterSetpoint || anchor.Value.Present
			continue
		}
		state, excluded := shedding.DecodeState(earlier, anchor.Value), anchor.Roster.Unlisted.Toggle(certificate.Toggles)
		evidence := &shedding.Evidence{
			CertifiedCensus: r.buildCertifiedCensus(&anchor, certificate), DueSlot: dueSlot, MaxLaterFloor: maxLaterFloor, HasLaterSetpoint: hasLaterSetpoint,
			Excluded: excluded, Adopted: r.listAdopted(&state, anchor.Roster, excluded, &certificate.Census),
			Stored:                 r.listStoredWrites(state.GetHolders(), anchor.Roster.Unlisted.Union(excluded), &certificate.Census),
			AreOmittedWritesStored: state.GetHolders().OmitsUnstoredWrites() && !certificate.Census.HasUnsyncedHold(),
			AreHoldersExpiring:     state.AreHoldersExpiring(),
			TimingOut:              slices.DeleteFunc(slices.Clone(excluded), anchor.Roster.Unlisted.Contains),
		}
		evidence.Earlier = r.listEarlierCensuses(&evidence.CertifiedCensus, slot)
		return evidence
	}
	return &shedding.Evidence{}
}

// addRosterEvidence sets the fields of evidence that the newest roster before slot determines.
func (r *Registry) addRosterEvidence(evidence *shedding.Evidence, slot model.Slot) {
	for earlier := slot - 1; earlier > slot-keptRounds && !evidence.HasRoster; earlier-- {
		members := r.config.FindAnchor(earlier).Roster
		if members == nil {
			continue
		}
		evidence.Unlisted, evidence.HasRoster = members.Unlisted, true
		for _, site := range members.Unlisted {
			if listed := r.selectMembers(site, members.Lists); !r.hasReadQuorum(site, listed) {
				evidence.Absent = append(evidence.Absent, site)
			} else if r.lacksReplica(site, listed) {
				evidence.LackingReplica = append(evidence.LackingReplica, site)
			}
		}
	}
}

// lacksReplica reports whether members, which must not contain site, are fewer than its replicas.
func (r *Registry) lacksReplica(site model.NodeID, members shedding.MemberMask) bool {
	return members.CountMembers() < len(findGroup(r.config.Groups, site))-1
}

func (r *Registry) hasReadQuorum(site model.NodeID, members shedding.MemberMask) bool {
	return members.HasReadQuorum(len(findGroup(r.config.Groups, site)))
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

// selectVerifiedMembers returns the members of site's group that have stated a verified copy in census.
func (r *Registry) selectVerifiedMembers(site model.NodeID, silent roster.Set, census *shedding.Census) shedding.MemberMask {
	return r.selectMembers(site, func(id model.NodeID) bool { return !silent.Contains(id) }) &^ census.GetUnverified().GetMembers(site)
}

// selectCurrentMembers returns those of selectVerifiedMembers whose copy is not stale.
func (r *Registry) selectCurrentMembers(site model.NodeID, silent roster.Set, census *shedding.Census) shedding.MemberMask {
	return r.selectVerifiedMembers(site, silent, census) &^ census.GetStaleCopies().GetMembers(site)
}

// buildCertifiedCensus finds the sites for which the census has no verified statement: their own if they are
// listed, and else those of two replicas. While the anchor omits unstored writes, it takes those of all replicas.
func (r *Registry) buildCertifiedCensus(anchor *Anchor, certificate *Certificate) shedding.CertifiedCensus {
	silent, census := anchor.Roster.Unlisted.Union(certificate.Toggles), &certificate.Census
	candidates := slices.Clone(silent)
	for _, subset := range slices.Concat(census.GetUnverified(), census.GetStaleCopies()) {
		candidates = candidates.Union(roster.Set{subset.Site})
	}
	state := shedding.DecodeState(anchor.Slot, anchor.Value)
	canStateSite := func(site model.NodeID, verified shedding.MemberMask) bool {
		lacksReplica := state.MayHaveOmittedWrite(site) && r.lacksReplica(site, verified)
		return verified&shedding.SiteMask != 0 || r.hasReadQuorum(site, verified) && !lacksReplica && !anchor.Roster.Lists(site)
	}
	unstated := slices.DeleteFunc(candidates, func(site model.NodeID) bool { return canStateSite(site, r.selectCurrentMembers(site, silent, census)) })
	bounded := slices.DeleteFunc(slices.Clone(unstated), func(site model.NodeID) bool {
		return !canStateSite(site, r.selectVerifiedMembers(site, silent, census))
	})
	unbounded := slices.DeleteFunc(slices.Clone(unstated), func(site model.NodeID) bool {
		return anchor.Roster.Lists(site) || !r.hasReadQuorum(site, r.selectVerifiedMembers(site, silent, census))
	})
	return shedding.CertifiedCensus{Anchor: anchor.Slot, AnchorFloor: state.GetFloor(), Census: certificate.Census, Unstated: unstated, Bounded: bounded, Unbounded: unbounded}
}

// listEarlierCensuses returns shedding.Evidence.Earlier for slot.
func (r *Registry) listEarlierCensuses(newest *shedding.CertifiedCensus, slot model.Slot) (censuses []shedding.CertifiedCensus) {
	for last, earlier := newest, newest.Anchor-1; earlier > slot-keptRounds && last.Census.IsPresent() && len(last.Unstated) > 0; earlier-- {
		anchor := r.config.FindAnchor(earlier)
		certificate := r.findCertificate(&anchor)
		// A site can have confirmed a write by a certificate that this controller has missed.
		if certificate == nil {
			break
		}
		censuses = append(censuses, r.buildCertifiedCensus(&anchor, certificate))
		last = &censuses[len(censuses)-1]
	}
	return censuses
}

// listAdopted returns shedding.Evidence.Adopted, given the state, the roster and the census of the anchor.
func (r *Registry) listAdopted(state *shedding.State, members *roster.Roster, excluded roster.Set, census *shedding.Census) []shedding.Request {
	return slices.DeleteFunc(state.ListUnreplicated(), func(request shedding.Request) bool {
		listed, groupSize := r.selectMembers(request.Site, members.Lists)&^shedding.SiteMask, len(findGroup(r.config.Groups, request.Site))
		// Any other request comes from its site, and is confirmed only after its syncs. An inherited hold is confirmed already.
		if groupSize > 0 && slices.Contains(state.GetInherited(), request) && (census.HasUnsyncedHold() || !members.Lists(request.Site) || excluded.Contains(request.Site)) {
			return true
		}
		return groupSize > 0 && ((listed|shedding.SiteMask).CountMembers() < shedding.GetWriteQuorum(groupSize) || listed&r.selectMembers(request.Site, excluded.Contains) != 0)
	})
}
