package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxCommandsPerOffer exceeds the one command that a slot applies, because the oldest can be one that was just applied.
const maxCommandsPerOffer = 2

// Offer is what travels up the relay tree in one slot. The zero value is empty.
// Its slices are sorted and never modified, so a copy of an Offer is independent of the original.
type Offer struct {
	// candidates holds the highest proposals for the slot.
	candidates ranking
	// overdue holds standing requests that were offered for the previous slot, which does not reflect them.
	// They can raise the floor, but cannot be the setpoint.
	overdue  ranking
	commands []command
	// spareMask has the bit of each spare site whose standing request was merged.
	spareMask uint16
	// holders holds the registrations that the state has lacked.
	holders Holders
}

// NewOffer returns an offer of one proposal that stands for one slot.
func NewOffer(proposal model.Proposal) Offer {
	if !proposal.Present {
		return Offer{}
	}
	return Offer{candidates: ranking{{Site: proposal.Proposer, Kilowatts: proposal.Kilowatts}}}
}

// NewRequestOffer returns the offer of request for slot. It omits the fields that the coordinators do not need.
func NewRequestOffer(cluster *model.Cluster, slot model.Slot, request Request, isReplicated bool) Offer {
	switch {
	case !request.IsStanding():
		return NewOffer(request.GetProposal())
	case isReplicated && request.Kilowatts == 0:
		request = Request{Site: request.Site, Last: Forever}
	case isReplicated:
		request.Source, request.Last = 0, Forever
	}
	return Offer{candidates: ranking{request}, spareMask: getSpareBit(cluster, slot, request.Site)}
}

// AddHolder adds a result of State.SelectUnregistered.
func (o *Offer) AddHolder(holder Holders) { o.holders.merge(holder) }

// IsEmpty reports whether the offer has no proposal for its slot and no command.
func (o *Offer) IsEmpty() bool { return len(o.candidates) == 0 && !o.HasCommand() }

// HasSetpoint reports whether enough sites propose for the slot not to be refused.
func (o *Offer) HasSetpoint(cluster *model.Cluster) bool {
	return len(o.candidates) >= cluster.GetConfirmationCount()
}

// HasCommand reports whether the offer has a command.
func (o *Offer) HasCommand() bool { return len(o.commands) > 0 }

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

// Merge adds other, an offer of the same slot, and reports whether that changed the requests, commands or holders of o.
// Each list keeps the first elements of a total order, so Merge is commutative, associative and idempotent.
func (o *Offer) Merge(other *Offer, cluster *model.Cluster) (hasChanged bool) {
	o.spareMask |= other.spareMask
	hasNewCandidate := o.candidates.merge(other.candidates, cluster.GetConfirmationCount())
	hasNewOverdue := o.overdue.merge(other.overdue, cluster.GetConfirmationCount())
	hasNewHolder := o.holders.merge(other.holders)
	return o.mergeCommands(other.commands) || hasNewCandidate || hasNewOverdue || hasNewHolder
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

// RemoveInadmissible removes the proposals that a removal, a cap, a block or a release excludes, by state.
// A relay calls it before Merge, so that a site that has missed a block or a release hides no other proposal.
func (o *Offer) RemoveInadmissible(cluster *model.Cluster, state *State) {
	isInadmissible := func(r Request) bool {
		// A standing request keeps the cap under which its site has accepted it.
		exceedsCap := !r.IsStanding() && r.Kilowatts > cluster.GetProposalCap(r.Site)
		// The other candidates have no first slot: a one-slot proposal is too new for an earlier release, and 0 kW hides nothing.
		return !cluster.IsMember(r.Site) || exceedsCap || state.IsBlocked(r.Site) || r.IsStanding() && r.Kilowatts > 0 && state.HasEnded(r)
	}
	o.candidates, o.overdue = o.candidates.removeFunc(isInadmissible), o.overdue.removeFunc(isInadmissible)
}

// GetOverdue returns an offer, for the next slot, of the standing proposals of o that exceed the floor of state, and of the registrations that state lacks.
func (o *Offer) GetOverdue(state *State) (overdue Offer, hasRequests bool) {
	overdue.overdue = o.candidates.removeFunc(func(r Request) bool { return !r.IsStanding() || r.Kilowatts <= state.floor || state.HasEnded(r) })
	overdue.holders = state.holders.selectMissing(o.holders)
	return overdue, len(overdue.overdue) > 0 || !overdue.holders.IsEmpty()
}
