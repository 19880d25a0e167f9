package allocation

import (
	"crypto/sha256"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Fleet is what every controller derives from a configuration with a feeder table. It is immutable.
type Fleet struct {
	*MeritOrder
	// fullTable has the indexes of MeritOrder.table, and also the nominal loads of removed sites.
	fullTable model.FeederTable
	tableHash [sha256.Size]byte
	removed   model.NodeSet
}

// NewFleet returns nil if cluster, which must be valid, has no feeder table.
func NewFleet(cluster *model.Cluster) *Fleet {
	table := cluster.Policy.Feeders
	if len(table) == 0 {
		return nil
	}
	// MarshalText never fails.
	text, _ := table.MarshalText()
	return &Fleet{
		MeritOrder: NewMeritOrder(cluster.GetMemberFeeders()), fullTable: table, tableHash: sha256.Sum256(text),
		removed: model.NewNodeSet(slices.Clone(cluster.Removed)),
	}
}

// HasSameTable reports whether a window selects the same feeders in f and other. It is false if either is nil.
func (f *Fleet) HasSameTable(other *Fleet) bool {
	return f != nil && other != nil && f.tableHash == other.tableHash
}

// HasFeeders reports whether the table has a feeder of site, which can be a removed one.
func (f *Fleet) HasFeeders(site model.NodeID) bool {
	start, end := f.table.FindSite(site)
	return start < end
}

// IsRemoved takes any id.
func (f *Fleet) IsRemoved(id model.NodeID) bool { return f.removed.Contains(id) }

// ListAbsentSites returns the sites with feeders that are in unlisted, or have been removed.
func (f *Fleet) ListAbsentSites(unlisted model.NodeSet) model.NodeSet {
	return slices.DeleteFunc(slices.Clone(unlisted.Union(f.removed)), func(id model.NodeID) bool {
		return !f.HasFeeders(id)
	})
}

func (o *MeritOrder) getFullWindow() Window { return Window{Count: o.CountFeeders()} }

// sumSelectedKilowatts returns the nominal load of the feeders of sites that each of windows selects.
func (f *Fleet) sumSelectedKilowatts(sites model.NodeSet, windows ...Window) (kilowatts int64) {
	var selections []rankSet
	for _, window := range windows {
		selections = append(selections, f.resolveWindow(window))
	}
	for _, site := range sites {
		for index, end := f.table.FindSite(site); index < end; index++ {
			if !slices.ContainsFunc(selections, func(s rankSet) bool { return !s.containsRank(f.ranks[index]) }) {
				kilowatts += int64(f.fullTable[index].NominalKilowatts)
			}
		}
	}
	return kilowatts
}

// GetMaxOffKilowatts returns the highest off load that sites can report for window.
func (f *Fleet) GetMaxOffKilowatts(sites model.NodeSet, window Window) int64 {
	return f.sumSelectedKilowatts(sites, window) * maxLoadPercent / 100
}

// sumRemovedKilowatts returns the highest off load of the feeders of sites that the first of windows selects,
// and a later one does not.
func (f *Fleet) sumRemovedKilowatts(sites model.NodeSet, windows []Window) int64 {
	nominal := f.sumSelectedKilowatts(sites, windows[0]) - f.sumSelectedKilowatts(sites, windows...)
	return (nominal*maxLoadPercent + 99) / 100
}

// listSites returns those with feeders.
func (f *Fleet) listSites() (sites model.NodeSet) {
	for _, feeder := range f.table {
		sites = append(sites, feeder.Site)
	}
	return slices.Compact(sites)
}
