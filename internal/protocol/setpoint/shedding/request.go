package shedding

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

const (
	// MaxStandingSlots bounds the slot count of a proposal or an order: 24 hours.
	MaxStandingSlots = 24 * 3600 * 4
	// Forever is the last slot of a request or an order that only a later request or command ends.
	Forever = bounds.Forever
)

// Request is what one site asks for, in an offer or in a census.
type Request struct {
	Site      model.NodeID
	Kilowatts uint32
	// IsStanding is set in an offer of a request for more than one slot. CheckedSlot is set with it: no command up
	// to that slot has ended the request. So the offer of a site that has missed a release does not count.
	IsStanding  bool
	CheckedSlot model.Slot
	// Last and Interface are set in a census. There, IsStanding means that the site still offers the hold.
	Last      model.Slot
	Interface model.Interface
}

// GetProposal returns the rank of the request: its value, then its site.
func (r Request) GetProposal() model.Proposal {
	return model.Proposal{Kilowatts: r.Kilowatts, Proposer: r.Site, Present: true}
}

// isHold reports whether an offer of the request can raise the floor.
func (r Request) isHold() bool { return r.IsStanding && r.Kilowatts > 0 }

// compareRequests is a total order with the highest rank first.
func compareRequests(a, b Request) int {
	if a.Kilowatts != b.Kilowatts {
		return cmp.Compare(b.Kilowatts, a.Kilowatts)
	}
	return cmp.Or(cmp.Compare(b.Site, a.Site), cmp.Compare(packBit(b.IsStanding, 1), packBit(a.IsStanding, 1)),
		cmp.Compare(b.CheckedSlot, a.CheckedSlot), cmp.Compare(b.Last, a.Last), cmp.Compare(b.Interface, a.Interface))
}

// ranking holds the highest requests of distinct sites, in the order of compareRequests. Its array is never modified.
type ranking []Request

// merge keeps the first limit requests of both rankings, and reports whether that changed r.
// It is commutative, associative and idempotent.
func (r *ranking) merge(other ranking, limit int) (hasChanged bool) {
	if len(other) == 0 {
		return false
	}
	var storage [2 * model.MaxConfirmationCount]Request
	all := append(append(storage[:0], *r...), other...)
	slices.SortFunc(all, compareRequests)
	kept := ranking(all[:0])
	for _, next := range all {
		if len(kept) < limit && !kept.containsSite(next.Site) {
			kept = append(kept, next)
		}
	}
	if hasChanged = !slices.Equal(kept, *r); hasChanged {
		*r = append(ranking(nil), kept...)
	}
	return hasChanged
}

func (r ranking) containsSite(site model.NodeID) bool {
	return slices.ContainsFunc(r, func(request Request) bool { return request.Site == site })
}

// getConfirmed returns the highest value that confirmationCount sites ask for.
func (r ranking) getConfirmed(confirmationCount int) uint32 {
	if len(r) < confirmationCount {
		return 0
	}
	return r[confirmationCount-1].Kilowatts
}

// isNormalized reports whether the requests are in order and of distinct sites.
func (r ranking) isNormalized() bool {
	for index := 1; index < len(r); index++ {
		if compareRequests(r[index-1], r[index]) > 0 || r[:index].containsSite(r[index].Site) {
			return false
		}
	}
	return true
}
