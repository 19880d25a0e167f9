package model

import (
	"cmp"
	"slices"
)

// InoperableReason is why a listed site with feeders would move no breaker.
type InoperableReason uint8

// Inoperable reasons. The zero value is for a site that would.
const (
	// InoperableInhibited is for a site whose feeders are all inhibited or exempt.
	InoperableInhibited InoperableReason = iota + 1
	// InoperableNoGateway is for one whose commands no client reads.
	InoperableNoGateway
	// InoperableWaiting is for one that has yet to learn its inhibits or its open feeders from its peers.
	InoperableWaiting
	InoperableDisarmed
)

// MaxNamedInoperableSites bounds the bytes that InoperableSites adds to a certificate.
const MaxNamedInoperableSites = 8

// InoperableSite is an unused entry if Reason is 0.
type InoperableSite struct {
	ID     NodeID
	Reason InoperableReason
}

// InoperableSites counts the sites that would move no breaker, and names those with the lowest IDs in ascending order.
type InoperableSites struct {
	Count int64
	First [MaxNamedInoperableSites]InoperableSite
}

// NewInoperableSites returns the set of site id, or the empty one if reason is 0.
func NewInoperableSites(id NodeID, reason InoperableReason) (sites InoperableSites) {
	if reason != 0 {
		sites.Count, sites.First[0] = 1, InoperableSite{id, reason}
	}
	return sites
}

// ListNamed returns the used entries of s.First.
func (s *InoperableSites) ListNamed() []InoperableSite {
	return s.First[:min(s.Count, MaxNamedInoperableSites)]
}

// AddSites adds a disjoint set. The result does not depend on the order of the additions.
func (s *InoperableSites) AddSites(other InoperableSites) {
	if other.Count == 0 {
		return
	}
	named := slices.Concat(s.ListNamed(), other.ListNamed())
	slices.SortFunc(named, func(a, b InoperableSite) int { return cmp.Compare(a.ID, b.ID) })
	s.Count += other.Count
	copy(s.First[:], named)
}
