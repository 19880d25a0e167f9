package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/groups"
)

// maxCommandsPerOffer exceeds the one command that a slot applies, because the oldest can be one that was just applied.
const maxCommandsPerOffer = 2

// raises covers the holds that no decision is known to protect. The zero value has none.
type raises struct {
	table bounds.Table
	// checkedSlot is the lowest Request.CheckedSlot of the holds.
	checkedSlot model.Slot
	// numberingVersion is the State.GetNumberingVersion of the sources in table. A merge keeps only the newest.
	numberingVersion uint64
	// roundedKilowatts is the highest value that rounding has given to a bound in table.
	roundedKilowatts uint32
	// includesAllHolders means that table omits sites which have a bound for the same sources already.
	includesAllHolders bool
}

func (r *raises) merge(other raises) (hasChanged bool) {
	if other.table.IsEmpty() || other.numberingVersion < r.numberingVersion {
		return false
	}
	if r.table.IsEmpty() || other.numberingVersion > r.numberingVersion {
		*r = other
		return true
	}
	previous := *r
	r.includesAllHolders = r.includesAllHolders || other.includesAllHolders
	r.roundedKilowatts = max(r.roundedKilowatts, other.roundedKilowatts)
	r.table, r.checkedSlot = r.table.Join(other.table), min(r.checkedSlot, other.checkedSlot)
	return !r.table.Equal(previous.table) || r.includesAllHolders != previous.includesAllHolders
}

func (r *raises) setTable(table bounds.Table) {
	if r.table = table; table.IsEmpty() {
		*r = raises{}
	}
}

// Offer is what travels up the relay tree in one slot. The zero value is empty.
// Its slices are sorted and never modified, so a copy of an Offer is independent of the original.
type Offer struct {
	// candidates holds the highest proposals for the slot, and holds the highest standing ones above 0 kW.
	candidates, holds ranking
	// overdue has the holds of the previous slot that it does not reflect. They can raise the floor, but cannot be the setpoint.
	overdue   ranking
	raises    raises
	lowerings lowerings
	commands  []command
	owners    []owner
	// groupCommands belongs to groups.go.
	groupCommands groups.Commands
	// awaitsCensus is set if a site has lowered a hold.
	awaitsCensus bool
	// RequestsAckRound keeps the slot from being steady. Unlike awaitsCensus, it has no effect on the value.
	RequestsAckRound bool
	// spareMask has the bits of the lowest buckets of sites from which a standing request was merged.
	spareMask uint64
}

// NewOffer returns an offer of one proposal that stands for one slot.
func NewOffer(proposal model.Proposal) Offer {
	if !proposal.Present {
		return Offer{}
	}
	return Offer{candidates: ranking{{Site: proposal.Proposer, Kilowatts: proposal.Kilowatts}}}
}

// AddStandingRequest adds a site's highest standing request to its own offer for slot. observed is its newest state.
func (o *Offer) AddStandingRequest(cluster *model.Cluster, observed *State, slot model.Slot, request Request) {
	if request.IsStanding = true; request.isHold() {
		o.holds = ranking{request}
	} else {
		request.CheckedSlot = min(request.CheckedSlot, max(slot-usualZeroAge, observed.getMinCheckedSlot(request.Site)))
	}
	if o.candidates.merge(ranking{request}, 1) {
		o.addSpare(cluster, slot, request.Site)
	}
}

// AddRaise asks for a bound that covers hold at site. checkedSlot is as in a Request.
func (o *Offer) AddRaise(site model.NodeID, hold bounds.Bound, checkedSlot model.Slot, numberingVersion uint64) {
	o.raises.merge(raises{table: bounds.NewSiteTable(hold, site), checkedSlot: checkedSlot, numberingVersion: numberingVersion})
}

// RequestCensus keeps the slot from being steady, so that its census is applied without delay.
func (o *Offer) RequestCensus() { o.awaitsCensus = true }

// HasWrite reports whether the offer has a raise, a lowering or an owner, or requests a census.
func (o *Offer) HasWrite() bool {
	return o.awaitsCensus || len(o.owners) > 0 || !o.raises.table.IsEmpty() || !o.lowerings.table.IsEmpty()
}

// IsEmpty reports whether the offer has no proposal for its slot, no write and no command.
func (o *Offer) IsEmpty() bool { return len(o.candidates) == 0 && !o.HasWrite() && !o.HasCommand() }

// HasSetpoint reports whether enough sites propose for the slot not to be refused.
func (o *Offer) HasSetpoint(cluster *model.Cluster) bool {
	return len(o.candidates) >= cluster.GetConfirmationCount()
}

// HasCommand reports whether the offer has a command.
func (o *Offer) HasCommand() bool { return len(o.commands)+len(o.groupCommands) > 0 }

// GetHighest returns the highest proposal.
func (o *Offer) GetHighest() model.Proposal {
	if len(o.candidates) == 0 {
		return model.Proposal{}
	}
	return o.candidates[0].GetProposal()
}

// CanRaiseSetpoint reports whether o has more proposals than earlier, or a higher value at any rank.
func (o *Offer) CanRaiseSetpoint(earlier *Offer) bool {
	for rank, candidate := range o.candidates {
		if rank >= len(earlier.candidates) || candidate.Kilowatts > earlier.candidates[rank].Kilowatts {
			return true
		}
	}
	return false
}

// Merge adds other, an offer of the same slot, and reports whether that changed more than the spares of o.
// It is commutative, associative and idempotent, so coordinators that get the same offers in any order propose the same value.
func (o *Offer) Merge(other *Offer, cluster *model.Cluster) (hasChanged bool) {
	limit := cluster.GetConfirmationCount()
	hasChanged = other.awaitsCensus && !o.awaitsCensus || other.RequestsAckRound && !o.RequestsAckRound
	o.RequestsAckRound = o.RequestsAckRound || other.RequestsAckRound
	o.awaitsCensus = o.awaitsCensus || other.awaitsCensus
	o.mergeSpares(cluster, other.spareMask)
	if order := compareZeroProposals(cluster, o.GetHighest(), other.GetHighest()); order == 0 {
		hasChanged = o.candidates.merge(other.candidates, limit) || hasChanged
	} else if order < 0 {
		o.candidates, hasChanged = other.candidates[:1], true
	}
	hasChanged = o.holds.merge(other.holds, limit) || hasChanged
	hasChanged = o.overdue.merge(other.overdue, limit) || hasChanged
	hasChanged = o.raises.merge(other.raises) || hasChanged
	hasChanged = o.lowerings.merge(other.lowerings) || hasChanged
	hasChanged = o.mergeOwners(other.owners) || hasChanged
	hasChanged = o.groupCommands.Merge(other.groupCommands) || hasChanged
	return o.mergeCommands(other.commands) || hasChanged
}

// getFloorHolders returns the values of the holds that can raise the floor, for any source and without an expiry.
func (o *Offer) getFloorHolders() (holders bounds.Table) {
	for _, hold := range slices.Concat(o.holds, o.overdue) {
		holders = holders.Join(bounds.NewSiteTable(bounds.Bound{Kilowatts: hold.Kilowatts, Last: Forever}, hold.Site))
	}
	return holders
}

// RoundRaises bounds the encoded length of a merged offer. A relay calls it before it passes the offer on.
// It keeps the raises exact that deferral.holds can need, and omits those that do not fit.
func (o *Offer) RoundRaises(cluster *model.Cluster, state *State) {
	if o.raises.table.IsEmpty() {
		return
	}
	table, floorHolders := o.raises.table.LimitSteps(bounds.MaxSteps), o.getFloorHolders()
	exact := state.selectRenewals(cluster, table)
	if state.IsSuspended() {
		exact = exact.Join(table.SelectAbove(state.deferral.armedFloor))
	}
	rounded := state.roundValues(cluster, table.RemoveSites(exact)).RemoveSites(floorHolders)
	changed := rounded.RemoveFunc(table, func(own, offered bounds.Bound) bool { return own == offered })
	o.raises.roundedKilowatts = max(o.raises.roundedKilowatts, changed.GetRankedKilowatts(1, cluster.GetSize()))
	o.shortenRaises(cluster, state, table.Join(rounded))
}

func (o *Offer) mergeCommands(other []command) (hasChanged bool) {
	if len(other) == 0 {
		return false
	}
	union := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(o.commands, other)), compareCommands))
	union = union[:min(len(union), maxCommandsPerOffer)]
	hasChanged, o.commands = !slices.Equal(union, o.commands), union
	return hasChanged
}

func (o *Offer) removeRequests(isRemoved func(Request) bool) {
	o.candidates, o.holds, o.overdue = removeFunc(o.candidates, isRemoved), removeFunc(o.holds, isRemoved), removeFunc(o.overdue, isRemoved)
}

// removePositiveRequests runs in the slot of a release, which can follow any proposal for that slot.
func (o *Offer) removePositiveRequests() {
	o.removeRequests(func(r Request) bool { return r.Kilowatts > 0 })
	o.raises = raises{}
}

// removeSites removes the requests and raises of the sites in mask.
func (o *Offer) removeSites(mask bounds.Table) {
	o.removeRequests(func(r Request) bool { return mask.GetBound(r.Site) != bounds.Bound{} })
	o.raises.setTable(o.raises.table.RemoveSites(mask))
}

// limitEndedProposals runs in the first slot of the epoch of next. It converts the standing proposal of each site that
// has no source in next into a proposal for that slot only. Removing it would refuse the slot, because the relays have
// merged the offers under the previous configuration, and discarded the lower proposals of the remaining sites.
func (o *Offer) limitEndedProposals(next *model.Cluster) {
	o.candidates = slices.Clone(o.candidates)
	for index, candidate := range o.candidates {
		if next.GetSiteSources(candidate.Site) == 0 {
			o.candidates[index] = Request{Site: candidate.Site, Kilowatts: candidate.Kilowatts}
		}
	}
}

// keepRaisesOfHolds removes all raises but those of the sites in o.holds, up to their values. A hold without its raise would get a bound without an expiry.
func (o *Offer) keepRaisesOfHolds() {
	var limits bounds.Table
	o.raises.checkedSlot = Forever
	for _, hold := range o.holds {
		limits = limits.Join(bounds.NewSiteTable(bounds.Bound{Kilowatts: hold.Kilowatts, Last: Forever}, hold.Site))
		o.raises.checkedSlot = min(o.raises.checkedSlot, hold.CheckedSlot)
	}
	o.raises.setTable(o.raises.table.LimitKilowatts(limits))
}

// RemoveInadmissible removes what a removal, a cap, a block or a release excludes, by state.
// A relay calls it before Merge, so that a site that has missed a block or a release hides no other site's offer.
func (o *Offer) RemoveInadmissible(cluster *model.Cluster, state *State) {
	// The first write of each restarted site requests a census.
	o.awaitsCensus = o.awaitsCensus && state.hasBounds()
	o.removeRequests(func(r Request) bool {
		// A standing request keeps the cap under which its site has accepted it.
		if r.IsStanding {
			return cluster.GetSiteSources(r.Site) == 0 || r.CheckedSlot < state.getMinCheckedSlot(r.Site)
		}
		return !cluster.IsMember(r.Site) || r.Kilowatts > cluster.GetProposalCap(r.Site) || state.IsBlocked(r.Site)
	})
	if !o.raises.table.IsEmpty() && o.raises.checkedSlot < state.releaseSlot {
		o.keepRaisesOfHolds()
	}
	if o.raises.table.IsEmpty() || o.raises.numberingVersion < state.numberingVersion {
		o.raises = raises{}
		return
	}
	for _, entry := range state.unblocked {
		if o.raises.checkedSlot < entry.through {
			o.raises.setTable(o.raises.table.RemoveSites(bounds.NewMask(entry.site)))
		}
	}
}

// GetOverdue returns an offer, for the next slot, of the holds of o that exceed the floor of state, and of the raises that state lacks.
func (o *Offer) GetOverdue(state *State) (overdue Offer, hasRequests bool) {
	overdue.overdue = removeFunc(o.holds, func(r Request) bool {
		return r.Kilowatts <= state.floor || r.CheckedSlot < state.getMinCheckedSlot(r.Site)
	})
	if table := o.raises.table; !table.IsEmpty() && o.raises.checkedSlot >= state.releaseSlot {
		overdue.raises = o.raises
		overdue.raises.setTable(table.RemoveFunc(state.getAllBounds(), func(own, bound bounds.Bound) bool { return bound.Covers(own) }))
	}
	return overdue, len(overdue.overdue) > 0 || overdue.HasWrite()
}
