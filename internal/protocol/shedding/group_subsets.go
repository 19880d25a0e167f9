package shedding

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxGroupSubsets bounds the length of GroupSubsets, and so the size of a census.
const maxGroupSubsets = 16

// MemberMask has bit i for member i of a replica group.
type MemberMask uint8

// SiteMask is the bit of the site itself, which is the first member of its group.
const SiteMask MemberMask = 1

// CountMembers returns the number of set bits.
func (m MemberMask) CountMembers() int { return bits.OnesCount8(uint8(m)) }

// HasReadQuorum reports whether m intersects every write quorum of a group of groupSize: it has the site, or two replicas, or the only one.
func (m MemberMask) HasReadQuorum(groupSize int) bool {
	return m&SiteMask != 0 || m.CountMembers()+GetWriteQuorum(groupSize) > groupSize
}

// GetWriteQuorum returns how many members of a group of groupSize must sync a write before it is confirmed: all but one, and not the site alone.
func GetWriteQuorum(groupSize int) int { return max(2, groupSize-1) }

// GroupSubset holds at least one member of the replica group of Site.
type GroupSubset struct {
	Site    model.NodeID
	Members MemberMask
}

func compareSubsetSites(a, b GroupSubset) int { return cmp.Compare(a.Site, b.Site) }

// GroupSubsets is ascending by site. Its array is never modified.
type GroupSubsets []GroupSubset

// GetMembers returns the subset of site's group, or 0.
func (g GroupSubsets) GetMembers(site model.NodeID) MemberMask {
	if index, isFound := slices.BinarySearchFunc(g, GroupSubset{Site: site}, compareSubsetSites); isFound {
		return g[index].Members
	}
	return 0
}

// AddMembers adds members to the subset of site's group, and keeps the subsets of the lowest maxGroupSubsets sites.
func (g *GroupSubsets) AddMembers(site model.NodeID, members MemberMask) {
	if previous := g.GetMembers(site); members&^previous != 0 {
		next := slices.DeleteFunc(slices.Clone(*g), func(subset GroupSubset) bool { return subset.Site == site })
		next = append(next, GroupSubset{site, previous | members})
		slices.SortFunc(next, compareSubsetSites)
		*g = next[:min(len(next), maxGroupSubsets)]
	}
}

// IsFull reports whether AddMembers can have omitted a site.
func (g GroupSubsets) IsFull() bool { return len(g) == maxGroupSubsets }

// appendGroupSubsets writes the count, then each site with its members as the flags.
func appendGroupSubsets(buffer []byte, subsets GroupSubsets) []byte {
	return appendList(buffer, subsets, func(buffer []byte, subset GroupSubset) []byte {
		return appendSiteAndFlags(buffer, subset.Site, uint64(subset.Members))
	})
}

func (r *fieldReader) readGroupSubsets() GroupSubsets {
	return readSortedList(r, maxGroupSubsets, func() GroupSubset {
		site, members := r.readSiteAndFlags()
		r.requireTrue(members != 0)
		return GroupSubset{site, MemberMask(members)}
	}, compareSubsetSites)
}
