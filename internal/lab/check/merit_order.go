package check

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// siteHashMultiplier is the multiplier of the hash that staggers the sites within a priority class.
const siteHashMultiplier = 2654435769

// classPosition locates a feeder in the merit order. It is the zero value for an exempt feeder.
type classPosition struct {
	// classStart is the number of feeders with an earlier priority.
	classStart, classSize, indexInClass int
}

// isInWindow reports whether window selects the feeder.
func (p classPosition) isInWindow(window model.FeederWindow) bool {
	if p.classSize == 0 {
		return false
	}
	distance := (p.indexInClass + p.classSize - window.Offset%p.classSize) % p.classSize
	return p.classStart+distance < window.Count
}

// computeClassPositions is a reference implementation of the merit order. The result has the indexes of table.
func computeClassPositions(table model.FeederTable) []classPosition {
	type classMember struct {
		tableIndex int
		sortKey    uint64
	}
	var classes [model.MaxFeederPriority + 1][]classMember
	for index, feeder := range table {
		var earlierCount, totalCount uint64
		for sibling, end := table.FindSite(feeder.Site); sibling < end; sibling++ {
			if sibling == index {
				earlierCount = totalCount
			}
			if table[sibling].Priority == feeder.Priority {
				totalCount++
			}
		}
		sortKey := (earlierCount<<32 + uint64(uint32(feeder.Site)*siteHashMultiplier)) / totalCount
		classes[feeder.Priority] = append(classes[feeder.Priority], classMember{index, sortKey})
	}
	positions, classStart := make([]classPosition, len(table)), 0
	for _, class := range classes[model.PriorityExempt+1:] {
		slices.SortStableFunc(class, func(a, b classMember) int { return cmp.Compare(a.sortKey, b.sortKey) })
		for index, member := range class {
			positions[member.tableIndex] = classPosition{classStart, len(class), index}
		}
		classStart += len(class)
	}
	return positions
}
