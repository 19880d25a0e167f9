package shedding

import (
	"cmp"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// MaxStandingSlots bounds the slot count of a proposal or an order: 24 hours.
	MaxStandingSlots = 24 * 3600 * 4
	// Forever is the last slot of a request or an order that only a later request or command ends.
	Forever model.Slot = math.MaxInt64
)

// Request is what one source of one site asks for, from slot First through slot Last.
//
// A message names the Source only of a request that the site's replicas may lack, so that they can adopt it.
type Request struct {
	Site      model.NodeID
	Source    SourceTag
	Kilowatts uint32
	// First is also the version of the request: a later request of the source has a later First.
	First, Last model.Slot
}

// IsStanding reports whether the request lasts for more than one slot.
func (r Request) IsStanding() bool { return r.Last > r.First }

// HasSource reports whether Source identifies the source, and not only its interface.
func (r Request) HasSource() bool { return r.Source&0xff != 0 }

func (r Request) hasSameSource(other Request) bool {
	return r.Site == other.Site && r.Source.Matches(other.Source)
}

// supersedes orders the requests of one source. Of two with the same first slot, the higher wins.
func (r Request) supersedes(other Request) bool {
	return cmp.Or(cmp.Compare(other.First, r.First), CompareRequests(r, other)) < 0
}

// GetProposal returns the rank of the request: its value, then its site.
func (r Request) GetProposal() model.Proposal {
	return model.Proposal{Kilowatts: r.Kilowatts, Proposer: r.Site, Present: true}
}

// CompareRequests is a total order with the highest rank first.
func CompareRequests(a, b Request) int {
	if a.Kilowatts != b.Kilowatts {
		return cmp.Compare(b.Kilowatts, a.Kilowatts)
	}
	return cmp.Or(cmp.Compare(b.Site, a.Site), cmp.Compare(b.First, a.First), cmp.Compare(b.Last, a.Last), cmp.Compare(b.Source, a.Source))
}

// ranking holds the highest requests of distinct sites, in the order of CompareRequests. Its array is never modified.
type ranking []Request

// merge keeps the first limit requests of both rankings, and reports whether that changed r.
// It is commutative, associative and idempotent.
func (r *ranking) merge(other ranking, limit int) (hasChanged bool) {
	if len(other) == 0 {
		return false
	}
	var storage [2 * model.MaxConfirmationCount]Request
	all := append(append(storage[:0], *r...), other...)
	slices.SortFunc(all, CompareRequests)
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

// removeFunc returns the ranking without the requests for which isRemoved holds.
func (r ranking) removeFunc(isRemoved func(Request) bool) ranking {
	if !slices.ContainsFunc(r, isRemoved) {
		return r
	}
	return slices.DeleteFunc(slices.Clone(r), isRemoved)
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
		if CompareRequests(r[index-1], r[index]) > 0 || r[:index].containsSite(r[index].Site) {
			return false
		}
	}
	return true
}
