package requests

import (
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
		stated.AddActive(request, r.Replicas.isReplicated(request))
	}
	// No fall waits for an unlisted controller, whose copies can be stale.
	if anchor.Roster != nil && !anchor.Roster.Lists(r.config.ID) {
		return stated.GetCensus()
	}
	for _, held := range r.Replicas.copies {
		// A replica's copy can be a few slots old, and would delay a fall. So a listed site states its requests alone.
		isStated := held.site == r.config.ID || anchor.Roster == nil || !anchor.Roster.Lists(held.site)
		if !held.isVerified {
			stated.AddUnverified(held.site, held.ownMask, isStated)
		}
		if !isStated {
			continue
		}
		recorded := held.record.Requests
		if held.site == r.config.ID {
			recorded = r.sources.listStanding(recorded, anchor.Slot, &state)
		}
		for _, request := range recorded {
			stated.AddRecorded(request)
		}
	}
	return stated.GetCensus()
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
	return state.Describe(evidence)
}
