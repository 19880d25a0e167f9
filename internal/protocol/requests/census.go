package requests

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

const (
	// keptRounds covers the anchors whose rounds can still run, or whose certificates are still evidence.
	keptRounds = shedding.MaxCensusAge + 1
	// statusCensusSlots is how long the status shows the holds of a census.
	statusCensusSlots = roster.MaxActionDelay + 4
	// refreshSlots is how often a certificate repeats an unchanged census, for the status of controllers that have missed it.
	refreshSlots = 8
	// minUnstatedSlots exceeds the time in which a crashed site is unlisted, or a restarted one verifies its copies.
	minUnstatedSlots = 10
)

// Certificate is the part of a certificate that concerns the requests.
type Certificate struct {
	Anchor model.Slot
	// Toggles turns the unlisted of the anchor's roster into the excluded.
	Toggles roster.Set
	Census  shedding.Census
}

type statement struct {
	anchor model.Slot
	census shedding.Census
}

// censuses holds the recent acknowledgement rounds, each at the index of its anchor modulo keptRounds.
type censuses struct {
	statements   [keptRounds]statement
	certificates [keptRounds]Certificate
	// newestWithCensus is the newest certificate whose census is present.
	newestWithCensus Certificate
}

func getRoundIndex(anchor model.Slot) uint64 { return uint64(anchor) % keptRounds }

// GetCensus returns what the controller states in its acknowledgement of anchor.
// It never changes for one anchor, so that all certifiers arrive at the same census.
func (r *Registry) GetCensus(anchor Anchor) shedding.Census {
	cached := &r.statements[getRoundIndex(anchor.Slot)]
	if cached.anchor != anchor.Slot {
		*cached = statement{anchor.Slot, r.buildCensus(&anchor)}
	}
	return cached.census
}

func (r *Registry) buildCensus(anchor *Anchor) shedding.Census {
	state := shedding.DecodeState(anchor.Slot, anchor.Value)
	stated := shedding.NewStatement(r.config.Cluster, &state)
	for _, request := range r.sources.listActive(anchor.Slot, &state) {
		stated.AddActive(r.Replicas.shortenTag(request), r.Replicas.isReplicated(request))
	}
	if state.IsUnblocked(r.config.ID) && !r.hasPurgedEndedRequests(&state) {
		stated.AddUnpurgedSite()
	}
	r.stateRegistration(&stated, &state)
	// No fall waits for an unlisted controller.
	if anchor.Roster != nil && !anchor.Roster.Lists(r.config.ID) {
		return stated.GetCensus()
	}
	for _, request := range r.recovered.requests {
		stated.AddRecorded(request)
	}
	for _, hold := range state.GetInherited() {
		if !r.Replicas.trackInheritedSync(hold.Site) {
			stated.AddUnsyncedHold()
		}
	}
	for _, held := range r.Replicas.copies {
		// A replica's copy can be a few slots old, and would delay a fall. So a listed site states its requests alone.
		if held.isFormer() || held.site != r.config.ID && anchor.Roster != nil && anchor.Roster.Lists(held.site) {
			continue
		}
		if !held.isVerified && !held.lacksNoHold {
			stated.AddUnverified(held.site, held.ownMask)
		}
		recorded := held.record.Rewind(state.GetRewoundSlots()).Requests
		if r.isDisregardedWithoutQuorum(held.site, anchor, &state) {
			recorded = slices.DeleteFunc(slices.Clone(recorded), held.mayHaveBeenRegistered)
		}
		if held.site == r.config.ID {
			recorded = r.sources.listStanding(recorded, anchor.Slot, &state)
		} else if state.AreHoldersExpiring() {
			stated.AddHolder(shedding.NewHolder(sources(nil).listStanding(recorded, anchor.Slot, &state), true))
		}
		for _, request := range recorded {
			stated.AddRecorded(request)
		}
	}
	return stated.GetCensus()
}

// isDisregardedWithoutQuorum reports whether state shows that site has no confirmed hold, and no listed member need have its last withdrawal.
// The census of anchor then does not state site, so it lowers no floor if the site has registered meanwhile.
func (r *Registry) isDisregardedWithoutQuorum(site model.NodeID, anchor *Anchor, state *shedding.State) bool {
	return anchor.Roster != nil && !r.hasReadQuorum(site, r.selectMembers(site, anchor.Roster.Lists)) && (!state.MayHaveHold(r.config.Cluster, site) || state.IsWaived(site))
}

// mayHaveBeenRegistered reports whether request began before this process, or by a state in which its site was a holder.
func (t *tenure) mayHaveBeenRegistered(request shedding.Request) bool {
	return request.Kilowatts > 0 && request.First <= max(t.heldSince, t.holderSlot)
}

// hasPurgedEndedRequests reports whether a write quorum has stored a version of the site's record without the requests that state has ended.
func (r *Registry) hasPurgedEndedRequests(state *shedding.State) bool {
	own := r.Replicas.getOwn()
	return r.observed.GetSlot() >= state.GetSlot() && own.isVerified && (r.hasPublished || own.encoded == "") &&
		!slices.ContainsFunc(own.record.Requests, func(request shedding.Request) bool { return request.Last >= state.GetSlot() && state.HasEnded(request) }) && r.Replicas.isOwnRecordStored()
}

// CertifyCensus returns the census for a certificate of anchor, given the merged statements.
func (r *Registry) CertifyCensus(anchor Anchor, merged shedding.Census) shedding.Census {
	state, recent := shedding.DecodeState(anchor.Slot, anchor.Value), shedding.Census{}
	if anchor.Slot-r.newestWithCensus.Anchor < refreshSlots {
		recent = r.newestWithCensus.Census
	}
	return shedding.CertifyCensus(r.config.Cluster, &state, merged, recent)
}

// ObserveCertificate takes the certificate of a verdict.
func (r *Registry) ObserveCertificate(certificate Certificate) {
	if kept := &r.certificates[getRoundIndex(certificate.Anchor)]; certificate.Anchor > kept.Anchor {
		*kept = certificate
	}
	if certificate.Census.IsPresent() && certificate.Anchor > r.newestWithCensus.Anchor {
		r.newestWithCensus = certificate
	}
	r.Replicas.deleteFormerCopies(func(site model.NodeID) bool {
		members := r.config.FindAnchor(certificate.Anchor).Roster
		return members != nil && members.Lists(site) && !certificate.Toggles.Contains(site)
	})
}

func (a *Anchor) getFloor() uint32 {
	state := shedding.DecodeState(a.Slot, a.Value)
	return state.GetFloor()
}

// Describe names what keeps the output of applied up, during slot.
func (r *Registry) Describe(applied Anchor, slot model.Slot) model.SheddingStatus {
	if !applied.Value.Output.Present {
		return model.SheddingStatus{IsUnknown: true}
	}
	state, evidence := shedding.DecodeState(applied.Slot, applied.Value), r.GetEvidence(slot)
	if newest := &r.newestWithCensus; applied.Slot-newest.Anchor < statusCensusSlots {
		anchor := r.config.FindAnchor(newest.Anchor)
		evidence.Census, evidence.AnchorFloor = newest.Census, anchor.getFloor()
	}
	status := state.Describe(evidence)
	unstated := status.AbsentGroups
	status.AbsentGroups = nil
	if len(unstated) > 0 {
		lasting := roster.Set(evidence.Absent).Union(r.listUnstatedBefore(evidence.Anchor-minUnstatedSlots, slot))
		for _, site := range unstated {
			if lasting.Contains(site) {
				status.AbsentGroups = append(status.AbsentGroups, site)
			}
		}
	}
	return status
}

// listUnstatedBefore returns the unstated sites of the newest census whose anchor is at most last, during slot.
func (r *Registry) listUnstatedBefore(last, slot model.Slot) []model.NodeID {
	for ; last > slot-keptRounds; last-- {
		anchor := r.config.FindAnchor(last)
		if certificate := r.findCertificate(&anchor); certificate != nil && certificate.Census.IsPresent() {
			return r.buildCertifiedCensus(&anchor, certificate).Unstated
		}
	}
	return nil
}
