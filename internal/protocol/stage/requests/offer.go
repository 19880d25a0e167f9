package requests

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// Submission is what a controller contributes to one slot.
type Submission struct {
	// Proposal is its highest active request, whether or not Offer has it.
	Proposal model.Proposal
	Offer    shedding.Offer
	// IsRedundant means that the slot will most likely have the same setpoint without Proposal.
	IsRedundant bool
}

// PassCutOff returns the site's submission for slot. previous is the Proposal for the slot before.
// An unchanged proposal is suppressed by a state that is at most maxStateAge slots old.
func (r *Registry) PassCutOff(slot model.Slot, previous model.Proposal, maxStateAge model.Slot) Submission {
	offer, standing := r.buildOffer(slot)
	if age := slot - r.observed.GetSlot(); age > 0 && age <= maxStateAge {
		r.addLowering(&offer, slot)
	}
	submission := Submission{Proposal: offer.GetHighest(), Offer: offer}
	if submission.Proposal == standing.GetProposal() && slot-r.observed.GetSlot() <= maxStateAge {
		isSuppressed := r.observed.Suppresses(r.config.Cluster, slot, standing)
		submission.IsRedundant = isSuppressed || r.observed.Outranks(r.config.Cluster, standing)
		if isSuppressed && submission.Proposal == previous && !r.observed.HasSpare(&offer) && !offer.HasWrite() {
			submission.Offer = shedding.Offer{}
		}
	}
	r.commands.AddOldest(r.config.Cluster, &r.observed, slot, &submission.Offer)
	submission.Offer.RequestsAckRound = r.config.TakeRoundRequest != nil && r.config.TakeRoundRequest(slot)
	return submission
}

// addLowering states the site's holds in its offer for slot, so that a lower write outlasts a failure before the next census.
func (r *Registry) addLowering(offer *shedding.Offer, slot model.Slot) {
	hasOpenLowering := slices.ContainsFunc(r.sources, func(writer source) bool {
		w := writer.findWrite(slot)
		return w != nil && w.isLowering && writer.isOpen(w)
	})
	cluster := r.observedCluster
	if cluster == nil || !r.observed.IsSuspended() && !hasOpenLowering {
		return
	}
	inherited, isKnown := r.getInheritedBound(cluster, slot)
	if isKnown && offer.AddLowering(cluster, &r.observed, r.config.ID, r.buildStatement(cluster, slot).Holds.Join(inherited), hasOpenLowering) {
		r.newestStatedAnchor, r.lastLoweringSlot = max(r.newestStatedAnchor, slot), slot
	}
}

// buildOffer returns the offer of the sources for slot, and their highest standing request, if any.
func (r *Registry) buildOffer(slot model.Slot) (offer shedding.Offer, standing shedding.Request) {
	cluster, id := r.config.Cluster, r.config.ID
	for index := range r.sources {
		writer := &r.sources[index]
		w := writer.findWrite(slot)
		if w == nil {
			continue
		}
		if w.isLowering && writer.isOpen(w) && slot == w.first {
			offer.RequestCensus()
		}
		checkedSlot := min(r.getCheckedSlot(w), slot-1)
		switch {
		case slot > w.offeredThrough:
			continue
		case w.last == 0:
			offer.Merge(new(shedding.NewOffer(model.Proposal{Kilowatts: w.kilowatts, Proposer: id, Present: true})), cluster)
		case !standing.IsStanding || w.kilowatts > standing.Kilowatts:
			standing = shedding.Request{Site: id, Kilowatts: w.kilowatts, IsStanding: true, CheckedSlot: checkedSlot}
		}
		if w.getHold(slot).Kilowatts > 0 {
			r.addOwner(&offer, writer, w, slot)
		}
		// A command in an unobserved slot can have ended the bound that covers w, and only a raise states the expiry.
		mayLackExpiry := w.last != shedding.Forever && r.observed.GetSlot() < w.first-1
		if hold := w.getHold(slot); hold.Kilowatts > 0 && (!w.isCovered || mayLackExpiry || r.hasRoundedExpiry(w, slot) && r.mayBeginSuspension(slot)) {
			offer.AddRaise(id, hold.SelectSources(writer.getSourceSet(cmp.Or(r.checkedCluster, cluster))), checkedSlot, r.numberingVersion)
		}
	}
	if standing.IsStanding {
		offer.AddStandingRequest(cluster, &r.observed, slot, standing)
	}
	return offer, standing
}

// hasRoundedExpiry reports whether w awaits confirmation above the floor, and the site's bound keeps such a value after its holds have expired.
// The first slots of a suspension would take that expiry for a deferred rise, unless a raise states the exact one.
func (r *Registry) hasRoundedExpiry(w *write, slot model.Slot) bool {
	floor := r.observed.GetFloor()
	if w.last == shedding.Forever || w.kilowatts <= floor {
		return false
	}
	inherited, _ := r.getInheritedBound(r.observedCluster, slot)
	remaining := r.buildStatement(r.observedCluster, slot).Holds.Join(inherited).RemoveExpired(w.last + 1)
	return r.observed.GetBound(r.config.ID).RemoveExpired(w.last+1).Kilowatts > max(floor, remaining.Kilowatts)
}

// mayBeginSuspension reports whether the site has no certificate that keeps slot from being suspended, and has observed no suspension yet.
func (r *Registry) mayBeginSuspension(slot model.Slot) bool {
	marked := r.config.FindAnchor(r.GetEvidence(slot).Anchor)
	return !r.observed.IsSuspended() && (marked.Roster == nil || marked.Slot+marked.Roster.GetName().ActionDelay+shedding.ArmedSlots < slot)
}

// getCheckedSlot returns the shedding.Request.CheckedSlot of w.
func (r *Registry) getCheckedSlot(w *write) model.Slot {
	// Only the site's bound shows whether a partial release has counted it, so no write may raise that before the site has seen the result.
	if r.observed.GetPendingSlot() != 0 || r.statedPendingAnchor > r.observed.GetSlot() {
		return r.checkedSlot
	}
	return max(w.earliest-1, r.checkedSlot)
}
