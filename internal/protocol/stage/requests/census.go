package requests

import (
	"cmp"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

const (
	// keptRounds covers the anchors whose censuses can still apply.
	keptRounds = shedding.MaxCensusAge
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
	anchor    model.Slot
	census    shedding.Census
	isCounted bool
}

// censuses holds the recent acknowledgement rounds, each at the index of its anchor modulo keptRounds.
type censuses struct {
	statements   [keptRounds]statement
	certificates [keptRounds]Certificate
	// newestWithCensus is the newest certificate whose census is present.
	newestWithCensus   Certificate
	newestStatedAnchor model.Slot
	// statedOutput is the output of the last statement.
	statedOutput model.Actuation
	// lastLoweringSlot is the newest slot for which the site has offered a lowering.
	lastLoweringSlot model.Slot
	// statedPendingAnchor is the newest stated anchor with a pending partial release, and statedPendingSlot is that release.
	statedPendingAnchor, statedPendingSlot model.Slot
}

func getRoundIndex(anchor model.Slot) uint64 { return uint64(anchor) % keptRounds }

// mayApplyOtherOutput reports whether a slot between those of output and anchor has another output, and can still be applied.
func (r *Registry) mayApplyOtherOutput(output model.Actuation, anchor Anchor) bool {
	for slot := max(output.Slot, anchor.Slot-keptRounds) + 1; slot < anchor.Slot; slot++ {
		value := r.config.FindAnchor(slot).Value
		isRecent := slot+roster.ParseID(value.Roster).ActionDelay+shedding.ArmedSlots >= anchor.Slot
		if isRecent && value.Output.Present && value.Output.Kilowatts != output.Kilowatts {
			return true
		}
	}
	return false
}

// GetCensus returns what the controller states in its acknowledgement of anchor. output is its last output.
// The result never changes for one anchor, so that all certifiers arrive at the same census.
func (r *Registry) GetCensus(anchor Anchor, output model.Actuation) shedding.Census {
	if !anchor.Value.Output.Present {
		return shedding.Census{}
	}
	cached := &r.statements[getRoundIndex(anchor.Slot)]
	if cached.anchor == anchor.Slot {
		return cached.census
	}
	state := &r.observed
	if state.GetSlot() != anchor.Slot {
		state = new(shedding.DecodeState(anchor.Slot, anchor.Value))
	}
	stated := r.buildStatement(anchor.Cluster, anchor.Slot)
	stated.IsUncounted, stated.AwaitsCensus, stated.Output = r.hasMissedCommand(state), r.isAwaitingCensus(anchor.Slot), output
	stated.ActionDelay, r.statedOutput = roster.ParseID(anchor.Value.Roster).ActionDelay, output
	stated.IsOutputStored = r.config.HasAppliedSlot != nil && !r.config.HasAppliedSlot()
	// No timer may count from when the site first showed output, if an earlier slot can still interrupt that.
	if r.mayApplyOtherOutput(output, anchor) {
		stated.Output.ChangedAt = 0
	}
	if !stated.IsUncounted && !r.canReleaseInheritance(state) {
		inherited, isKnown := r.getInheritedBound(anchor.Cluster, anchor.Slot)
		stated.IsUncounted, stated.Inherited = !isKnown || inherited.Kilowatts > 0, inherited
	}
	if r.newestStatedAnchor = max(r.newestStatedAnchor, anchor.Slot); state.GetPendingSlot() > r.observed.GetReleaseSlot() {
		r.statedPendingAnchor, r.statedPendingSlot = max(r.statedPendingAnchor, anchor.Slot), max(r.statedPendingSlot, state.GetPendingSlot())
	}
	*cached = statement{anchor.Slot, shedding.NewCensus(cmp.Or(anchor.Cluster, r.config.Cluster), state, &stated), !stated.IsUncounted}
	return cached.census
}

// hasMissedCommand reports whether anchor has a command that the site has not applied, because that decision was not timely.
func (r *Registry) hasMissedCommand(anchor *shedding.State) bool {
	id, observed := r.config.ID, &r.observed
	return anchor.GetSlot() > observed.GetSlot() &&
		(anchor.GetReleaseSlot() != observed.GetReleaseSlot() || anchor.GetBlockedThrough(id) != observed.GetBlockedThrough(id))
}

// buildStatement describes the known holds in slot. cluster numbers their sources, as in source.getSourceSet.
func (r *Registry) buildStatement(cluster *model.Cluster, slot model.Slot) shedding.Statement {
	stated := shedding.Statement{Site: r.config.ID, Stored: r.config.StoredHolds}
	for index := range r.sources {
		w := r.sources[index].findWrite(slot)
		if w == nil || w.last < slot {
			continue
		}
		hold := w.getHold(slot).SelectSources(r.sources[index].getSourceSet(cluster))
		stated.Holds, stated.HasStandingRequest = stated.Holds.Join(hold), true
		if cmp.Or(cmp.Compare(w.kilowatts, stated.Highest.Kilowatts), cmp.Compare(w.last, stated.Highest.Last)) > 0 {
			stated.Highest = shedding.Request{Site: r.config.ID, Kilowatts: w.kilowatts, Last: w.last, Interface: w.sourceInterface}
			stated.Highest.IsStanding = slot <= w.offeredThrough
			stated.IsRenewed = w.isRenewal
		}
	}
	return stated
}

// wasCounted reports whether the observed state reflects the site's statement for anchor, as far as rounding allows.
func (r *Registry) wasCounted(anchor model.Slot) bool {
	stated, decided := &r.statements[getRoundIndex(anchor)], r.config.FindAnchor(anchor)
	certificate := r.findCertificate(&decided)
	if stated.anchor != anchor || !stated.isCounted || certificate == nil {
		return false
	}
	isIncluded := decided.Roster.Lists(r.config.ID) != certificate.Toggles.Contains(r.config.ID)
	// A lowering also lowers the bound of an excluded site, but the floor follows only in a later slot.
	if !isIncluded && r.observed.IsFloorAboveBounds() {
		return false
	}
	// The coordinators can have used another certifier's certificate, which counts the site out.
	id, counted := r.config.ID, r.observed.GetCountedBound(r.config.ID)
	if certificate.Census.HasCorrection(id) || r.hasPendingCorrection(anchor) {
		holds := r.buildStatement(r.observedCluster, anchor).Holds
		return holds.LimitSteps(bounds.MaxSteps).Covers(counted)
	}
	return isIncluded && certificate.Census.LimitsBound(id, counted)
}

// hasPendingCorrection reports whether an earlier correction of the site was due after anchor. That can have undone
// a lowering by an offer, on which the site's statement for anchor relies.
func (r *Registry) hasPendingCorrection(anchor model.Slot) bool {
	for earlier := anchor - 1; earlier > anchor-keptRounds && r.lastLoweringSlot > anchor-keptRounds; earlier-- {
		stated, members := &r.statements[getRoundIndex(earlier)], r.config.FindAnchor(earlier).Roster
		if stated.anchor == earlier && stated.census.HasCorrection(r.config.ID) && (members == nil || earlier+members.GetName().ActionDelay > anchor) {
			return true
		}
	}
	return false
}

// CertifyCensus returns the census for a certificate of anchor that counts out excluded, given the merged statements.
func (r *Registry) CertifyCensus(anchor Anchor, merged shedding.Census, excluded roster.Set) shedding.Census {
	if !anchor.Value.Output.Present {
		return shedding.Census{}
	}
	state, recent := shedding.DecodeState(anchor.Slot, anchor.Value), shedding.Census{}
	if anchor.Slot-r.newestWithCensus.Anchor < refreshSlots {
		recent = r.newestWithCensus.Census
	}
	return shedding.CertifyCensus(cmp.Or(anchor.Cluster, r.config.Cluster), &state, merged, excluded, &recent)
}

// ObserveCertificate takes the certificate of a verdict.
func (r *Registry) ObserveCertificate(certificate Certificate) {
	if kept := &r.certificates[getRoundIndex(certificate.Anchor)]; certificate.Anchor > kept.Anchor {
		*kept = certificate
	}
	if certificate.Census.IsPresent() && certificate.Anchor > r.newestWithCensus.Anchor {
		r.newestWithCensus = certificate
	}
	if anchor, _ := r.observed.GetCountedAnchor(); anchor == certificate.Anchor {
		r.updateProgress()
	}
}

// findCertificate returns nil unless the anchor has an output state, and its roster and certificate are known.
func (r *Registry) findCertificate(anchor *Anchor) *Certificate {
	certificate := &r.certificates[getRoundIndex(anchor.Slot)]
	if certificate.Anchor == anchor.Slot && anchor.Roster != nil && anchor.Value.Output.Present {
		return certificate
	}
	return nil
}

// GetEvidence returns the newest certificate whose anchor is due by slot. By then every coordinator has it, so that
// they propose the same value. After the action delay has fallen, an anchor is due as soon as a later slot is.
// The caller sets ActionDelay and MarkedSlot.
func (r *Registry) GetEvidence(slot model.Slot) *shedding.Evidence {
	evidence, dueSlot := &shedding.Evidence{TotalSkippedSlots: r.measureSkippedSlots(), Output: r.statedOutput}, shedding.Forever
	for earlier := slot - 1; earlier > slot-keptRounds; earlier-- {
		anchor := r.config.FindAnchor(earlier)
		if anchor.Roster != nil {
			if dueSlot == shedding.Forever {
				evidence.Unlisted, evidence.InMaintenance = anchor.Roster.Unlisted, anchor.Roster.ListAbsent(roster.DefectMaintenance)
			}
			dueSlot = min(dueSlot, earlier+anchor.Roster.GetName().ActionDelay)
		}
		if certificate := r.findCertificate(&anchor); certificate != nil && dueSlot <= slot {
			evidence.Anchor, evidence.AnchorValue, evidence.Census = earlier, anchor.Value, certificate.Census
			evidence.Excluded = anchor.Roster.Unlisted.Toggle(certificate.Toggles)
			evidence.AnchorActionDelay = roster.ParseID(anchor.Value.Roster).ActionDelay
			break
		}
		evidence.HasLaterSetpoint = evidence.HasLaterSetpoint || anchor.Value.Present
	}
	return evidence
}

// Describe names what keeps the output of applied up, during slot.
func (r *Registry) Describe(applied Anchor, slot model.Slot) model.SheddingStatus {
	if !applied.Value.Output.Present {
		return model.SheddingStatus{IsUnknown: true}
	}
	state, census := shedding.DecodeState(applied.Slot, applied.Value), shedding.Census{}
	if newest := &r.newestWithCensus; applied.Slot-newest.Anchor < statusCensusSlots {
		census = newest.Census
	}
	return state.Describe(r.config.Cluster, &census, r.GetEvidence(slot).Excluded)
}
