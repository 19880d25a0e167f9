package allocation

import (
	"math/bits"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file holds the arithmetic of the rows. No function modifies a row in place, because snapshots share them.

// AbsentLoad is the sum of rows in one slot.
type AbsentLoad struct {
	OffKilowatts, UnverifiedKilowatts, StrandedKilowatts int64
	// IncompleteCount is the number of sites in incomplete rows.
	IncompleteCount int64
}

func (a *AbsentLoad) addLoad(other AbsentLoad) {
	a.OffKilowatts += other.OffKilowatts
	a.UnverifiedKilowatts += other.UnverifiedKilowatts
	a.StrandedKilowatts += other.StrandedKilowatts
	a.IncompleteCount += other.IncompleteCount
}

// sumRows counts the off load of any other order than that of state as stranded.
func sumRows(rows []model.AbsentRow, state State) (sum AbsentLoad) {
	for _, row := range rows {
		if !state.hasWindow() || row.OrderSlot != state.StartSlot {
			row = strandLoad(row, row.OffKilowatts)
		}
		sum.addLoad(AbsentLoad{row.OffKilowatts, row.UnverifiedKilowatts, row.StrandedKilowatts, 0})
		if row.IsIncomplete {
			sum.IncompleteCount += int64(len(row.Sites))
		}
	}
	return sum
}

func listRowSites(rows []model.AbsentRow) model.NodeSet {
	var sites []model.NodeID
	for _, row := range rows {
		sites = append(sites, row.Sites...)
	}
	return model.NewNodeSet(sites)
}

// sortRows also deletes the rows that state nothing. It reuses rows.
func sortRows(rows []model.AbsentRow) []model.AbsentRow {
	rows = slices.DeleteFunc(rows, func(row model.AbsentRow) bool {
		return row.OffKilowatts+row.StrandedKilowatts == 0 && !row.IsIncomplete
	})
	slices.SortFunc(rows, model.CompareAbsentRows)
	return rows
}

func hasAnySite(row model.AbsentRow, sites model.NodeSet) bool {
	return slices.ContainsFunc(row.Sites, sites.Contains)
}

// strandLoad returns row with up to kilowatts of its off load as stranded.
func strandLoad(row model.AbsentRow, kilowatts int64) model.AbsentRow {
	kilowatts = min(max(kilowatts, 0), row.OffKilowatts)
	row.OffKilowatts -= kilowatts
	row.StrandedKilowatts += kilowatts
	row.UnverifiedKilowatts = min(row.UnverifiedKilowatts, row.OffKilowatts)
	return row
}

// getShare estimates the part of row that belongs to sites, from their nominal loads. No decision may rest on it.
func (f *Fleet) getShare(row model.AbsentRow, sites model.NodeSet) model.AbsentRow {
	window := Window(row.Window)
	weight, weightSum := f.sumSelectedKilowatts(sites, window), f.sumSelectedKilowatts(row.Sites, window)
	if weightSum == 0 {
		weight, weightSum = int64(len(sites)), int64(len(row.Sites))
	}
	for _, load := range []*int64{&row.OffKilowatts, &row.UnverifiedKilowatts, &row.StrandedKilowatts} {
		*load = scaleLoad(*load, weight, weightSum)
	}
	row.Sites = sites
	return row
}

// scaleLoad returns kilowatts*weight/weightSum for 0 <= weight <= weightSum. The product can exceed 64 bits.
func scaleLoad(kilowatts, weight, weightSum int64) int64 {
	high, low := bits.Mul64(uint64(kilowatts), uint64(weight))
	quotient, _ := bits.Div64(high, low, uint64(weightSum))
	return int64(quotient)
}

// dropSites returns row without sites, whose part of its off load is at most maxKilowatts.
func (f *Fleet) dropSites(row model.AbsentRow, sites model.NodeSet, maxKilowatts int64) model.AbsentRow {
	rest := f.getShare(row, row.Sites.Subtract(sites))
	estimatedKilowatts := rest.OffKilowatts
	rest.OffKilowatts = min(max(row.OffKilowatts-maxKilowatts, 0), f.GetMaxOffKilowatts(rest.Sites, Window(row.Window)))
	rest.UnverifiedKilowatts = min(row.UnverifiedKilowatts, rest.OffKilowatts)
	if row.IsIncomplete {
		rest.StrandedKilowatts += max(estimatedKilowatts-rest.OffKilowatts, 0)
	}
	return rest
}

// dropUnstatedSites takes sites out of rows, without a statement of their load. It assumes the highest possible one.
func (f *Fleet) dropUnstatedSites(rows []model.AbsentRow, sites model.NodeSet) (result []model.AbsentRow) {
	for _, row := range rows {
		if hasAnySite(row, sites) {
			maxKilowatts := f.GetMaxOffKilowatts(sites.Intersect(row.Sites), Window(row.Window))
			row.IsIncomplete = row.IsIncomplete || maxKilowatts > 0
			row = f.dropSites(row, sites, maxKilowatts)
		}
		if len(row.Sites) > 0 {
			result = append(result, row)
		}
	}
	return result
}

// dropStatedSites takes the returned sites out of rows. Together they had at most statedKilowatts off.
// That sum does not show whose row it reduces, so the affected rows of one order become one row.
func (f *Fleet) dropStatedSites(
	rows []model.AbsentRow, returned model.NodeSet, statedKilowatts int64,
) (result []model.AbsentRow) {
	var affected []model.AbsentRow
	for _, row := range rows {
		if hasAnySite(row, returned) {
			affected = append(affected, row)
		} else {
			result = append(result, row)
		}
	}
	hasSeveralOrders := slices.ContainsFunc(affected, func(row model.AbsentRow) bool {
		return row.OrderSlot != affected[0].OrderSlot
	})
	for _, row := range f.mergeRows(affected) {
		maxKilowatts := min(statedKilowatts, f.GetMaxOffKilowatts(returned.Intersect(row.Sites), Window(row.Window)))
		row.IsIncomplete = row.IsIncomplete || hasSeveralOrders
		if rest := f.dropSites(row, returned, maxKilowatts); len(rest.Sites) > 0 {
			result = append(result, rest)
		}
	}
	return result
}

// mergeRows joins the rows of each order. Rows with different windows get one that selects all feeders.
func (f *Fleet) mergeRows(rows []model.AbsentRow) (merged []model.AbsentRow) {
	for _, row := range rows {
		index := slices.IndexFunc(merged, func(other model.AbsentRow) bool { return other.OrderSlot == row.OrderSlot })
		if index < 0 {
			merged = append(merged, row)
			continue
		}
		sum := &merged[index]
		sum.Sites, sum.IsIncomplete = sum.Sites.Union(row.Sites), sum.IsIncomplete || row.IsIncomplete
		sum.OffKilowatts += row.OffKilowatts
		sum.UnverifiedKilowatts += row.UnverifiedKilowatts
		sum.StrandedKilowatts += row.StrandedKilowatts
		if sum.Window != row.Window {
			sum.Window = model.FeederWindow(f.getFullWindow())
		}
	}
	return merged
}

func (f *Fleet) countsRemovedSite(row model.AbsentRow) bool {
	return row.OffKilowatts > 0 && hasAnySite(row, f.removed)
}

// strandRemovedSites gives the removed sites rows of their own, without off load, because no order ends their outage.
func (f *Fleet) strandRemovedSites(rows []model.AbsentRow) (result []model.AbsentRow) {
	for _, row := range rows {
		removed := f.removed.Intersect(row.Sites)
		if !f.countsRemovedSite(row) {
			result = append(result, row)
			continue
		}
		share := f.getShare(row, removed)
		result = append(result, strandLoad(share, share.OffKilowatts))
		result = append(result, f.dropUnstatedSites([]model.AbsentRow{row}, removed)...)
	}
	return result
}
