package allocation

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Fleet is what every controller derives from a configuration with a feeder table. It is immutable.
type Fleet struct {
	*MeritOrder
	tableHash [sha256.Size]byte
	// ring holds the members in the order of their zones, and ringIndexes the index of each member in it, or -1.
	ring        []model.NodeID
	ringIndexes []int
	// witnessDistances holds the distances in ring from a site to its witnesses.
	witnessDistances []int
}

// NewFleet returns nil if cluster, which must be valid, has no feeder table.
func NewFleet(cluster *model.Cluster) *Fleet {
	table := cluster.Policy.Feeders
	if len(table) == 0 {
		return nil
	}
	// MarshalText never fails.
	text, _ := table.MarshalText()
	f := &Fleet{
		MeritOrder: NewMeritOrder(cluster.GetMemberFeeders()), tableHash: sha256.Sum256(text),
		ring: cluster.ListMembers(), ringIndexes: slices.Repeat([]int{-1}, cluster.GetSize()),
	}
	slices.SortStableFunc(f.ring, func(a, b model.NodeID) int { return cmp.Compare(cluster.Zones[a], cluster.Zones[b]) })
	size, zoneSizes, maxZoneSize := len(f.ring), map[int]int{}, 0
	for index, id := range f.ring {
		zoneSizes[cluster.Zones[id]]++
		f.ringIndexes[id], maxZoneSize = index, max(maxZoneSize, zoneSizes[cluster.Zones[id]])
	}
	// Every distance from maxZoneSize to size-maxZoneSize leads to another zone. The distances have no common
	// divisor with size, so that the failure of the same site in each zone leaves a witness.
	shortest := max(1, size/4, min(maxZoneSize, size/2-2))
	f.witnessDistances = slices.Compact([]int{size / 2, shortest + 1, size - shortest})
	return f
}

// HasSameTable reports whether a window selects the same feeders in f and other. It is false if either is nil.
func (f *Fleet) HasSameTable(other *Fleet) bool {
	return f != nil && other != nil && f.tableHash == other.tableHash
}

// HasFeeders reports whether site is a member with a row in the table.
func (f *Fleet) HasFeeders(site model.NodeID) bool {
	start, end := f.table.FindSite(site)
	return start < end && f.ringIndexes[site] >= 0
}

// IsMember takes any id.
func (f *Fleet) IsMember(id model.NodeID) bool {
	return int(id) < len(f.ringIndexes) && f.ringIndexes[id] >= 0
}

// HasRemovedFeeders reports whether site has been removed, and the table still has its rows.
func (f *Fleet) HasRemovedFeeders(site model.NodeID) bool {
	start, end := f.table.FindSite(site)
	return start < end && f.ringIndexes[site] < 0
}

// ListWitnesses returns the up to three members that store the report of the member site, or nil if it has no feeders.
// While site is unlisted, the first listed one reports for it.
func (f *Fleet) ListWitnesses(site model.NodeID) (witnesses []model.NodeID) {
	if !f.HasFeeders(site) {
		return nil
	}
	for _, distance := range f.witnessDistances {
		witnesses = append(witnesses, f.ring[(f.ringIndexes[site]+distance)%len(f.ring)])
	}
	return witnesses
}

// ListWitnessedSites returns the sites whose ListWitnesses includes witness.
func (f *Fleet) ListWitnessedSites(witness model.NodeID) (sites []model.NodeID) {
	if !f.IsMember(witness) {
		return nil
	}
	for _, distance := range f.witnessDistances {
		if site := f.ring[(f.ringIndexes[witness]+len(f.ring)-distance)%len(f.ring)]; f.HasFeeders(site) {
			sites = append(sites, site)
		}
	}
	return sites
}
