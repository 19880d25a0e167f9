package shedding

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Limits of one offer. What does not fit is offered again in the next slot.
const (
	maxNoticesPerOffer  = 16
	maxCommandsPerOffer = 4
)

// candidateKind says what a proposal needs besides its value. A higher kind wins a tie, so
// that equal proposals do not take turns in winning and leave a hold each.
type candidateKind uint8

const (
	kindAbsent candidateKind = iota
	// kindOneSlot leaves no hold, and is too new for a release to end it.
	kindOneSlot
	kindStanding
	// kindHeld is a standing proposal whose source already has a hold of at least its value.
	kindHeld
)

// candidate is one controller's highest proposal. The tag, first and last are 0 in kindOneSlot.
type candidate struct {
	// extent is the hold that the proposal leaves if it is decided.
	extent
	owner
	kind  candidateKind
	first model.Slot
}

func (c *candidate) getProposal() model.Proposal {
	return model.Proposal{Kilowatts: c.kilowatts, Proposer: c.controller, Present: c.kind != kindAbsent}
}

// compareCandidates is a total order with the winner first.
func compareCandidates(a, b candidate) int {
	if a.kilowatts != b.kilowatts {
		return cmp.Compare(b.kilowatts, a.kilowatts)
	}
	return cmp.Or(cmp.Compare(b.kind, a.kind), compareOwners(b.owner, a.owner), cmp.Compare(b.last, a.last), cmp.Compare(b.first, a.first))
}

// notice states the most that a source still asks for, and so ends the holds that exceed it.
// It is true whatever the hold table contains, so a repeated notice is harmless.
type notice struct {
	owner
	ceiling extent
}

// compareNotices is a total order with the lowest ceiling first.
func compareNotices(a, b notice) int {
	return cmp.Or(compareExtents(a.ceiling, b.ceiling), compareOwners(a.owner, b.owner))
}

// Offer is what travels up the relay tree in one slot. The zero value is empty.
// Its slices are sorted and never modified, so a copy of an Offer is independent of the original.
type Offer struct {
	highest candidate
	// runnersUp holds the next proposals, of distinct controllers, if the policy needs confirmation.
	runnersUp []candidate
	notices   []notice
	commands  []command
}

// NewOffer returns an offer of one proposal that stands for one slot.
func NewOffer(proposal model.Proposal) Offer {
	if !proposal.Present {
		return Offer{}
	}
	return Offer{highest: candidate{extent: extent{kilowatts: proposal.Kilowatts}, owner: owner{controller: proposal.Proposer}, kind: kindOneSlot}}
}

// IsEmpty reports whether the offer has no proposal, end notice or command.
func (o *Offer) IsEmpty() bool { return o.highest.kind == kindAbsent && !o.HasNotices() }

// GetHighest returns the highest proposal. Among equal ones, it prefers a proposer that has a hold.
func (o *Offer) GetHighest() model.Proposal { return o.highest.getProposal() }

// HasNotices reports whether the offer has an end notice or a command.
func (o *Offer) HasNotices() bool { return len(o.notices) > 0 || len(o.commands) > 0 }

// Merge adds other, an offer of the same slot, and reports whether that changed o. Each list keeps
// the first elements of a total order, so Merge is commutative, associative and idempotent.
func (o *Offer) Merge(other *Offer, cluster *model.Cluster) (hasChanged bool) {
	hasChanged = o.mergeCandidates(other, getConfirmationCount(cluster))
	if other.HasNotices() {
		hasNewNotices := mergeSorted(&o.notices, other.notices, compareNotices, maxNoticesPerOffer)
		hasNewCommands := mergeSorted(&o.commands, other.commands, compareCommands, maxCommandsPerOffer)
		hasChanged = hasChanged || hasNewNotices || hasNewCommands
	}
	return hasChanged
}

func getConfirmationCount(cluster *model.Cluster) int {
	return min(max(cluster.Policy.ConfirmationCount, 1), model.MaxConfirmationCount)
}

func (o *Offer) mergeCandidates(other *Offer, limit int) (hasChanged bool) {
	if limit == 1 {
		hasChanged = len(o.runnersUp) > 0
		o.runnersUp = nil
		if compareCandidates(other.highest, o.highest) < 0 {
			o.highest, hasChanged = other.highest, true
		}
		return hasChanged
	}
	var storage [2 * model.MaxConfirmationCount]candidate
	all := other.appendCandidates(o.appendCandidates(storage[:0]))
	slices.SortFunc(all, compareCandidates)
	kept := all[:0]
	for _, next := range all {
		if len(kept) < limit && !containsController(kept, next.controller) {
			kept = append(kept, next)
		}
	}
	return o.setCandidates(kept)
}

func containsController(candidates []candidate, id model.NodeID) bool {
	return slices.ContainsFunc(candidates, func(c candidate) bool { return c.controller == id })
}

func (o *Offer) appendCandidates(candidates []candidate) []candidate {
	if o.highest.kind == kindAbsent {
		return candidates
	}
	return append(append(candidates, o.highest), o.runnersUp...)
}

// setCandidates copies candidates, which are sorted and of distinct controllers.
func (o *Offer) setCandidates(candidates []candidate) (hasChanged bool) {
	var highest candidate
	if len(candidates) > 0 {
		highest, candidates = candidates[0], candidates[1:]
	}
	hasChanged, o.highest = highest != o.highest, highest
	if !slices.Equal(candidates, o.runnersUp) {
		hasChanged, o.runnersUp = true, append([]candidate(nil), candidates...)
	}
	return hasChanged
}

// mergeSorted replaces *list with the first limit elements of its union with other, in a new array if they differ.
func mergeSorted[T comparable](list *[]T, other []T, compare func(a, b T) int, limit int) (hasChanged bool) {
	isNew := func(element T) bool {
		index, isPresent := slices.BinarySearchFunc(*list, element, compare)
		return !isPresent && index < limit
	}
	if !slices.ContainsFunc(other, isNew) {
		return false
	}
	union := slices.Concat(*list, other)
	slices.SortFunc(union, compare)
	union = slices.Compact(union)
	*list = union[:min(len(union), limit)]
	return true
}
