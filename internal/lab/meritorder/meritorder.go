// Package meritorder is the lab's own implementation of the order in which a window selects feeders.
package meritorder

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// siteHashMultiplier is the multiplier of the hash that staggers the sites within a priority class.
const siteHashMultiplier = 2654435769

// Position locates a feeder in the merit order. It is the zero value for an exempt feeder.
type Position struct {
	// ClassStart is the number of feeders with an earlier priority.
	ClassStart, ClassSize int
	indexInClass          int
}

// IsInWindow reports whether window selects the feeder.
func (p Position) IsInWindow(window model.FeederWindow) bool {
	if p.ClassSize == 0 {
		return false
	}
	distance := (p.indexInClass + p.ClassSize - window.Offset%p.ClassSize) % p.ClassSize
	return p.ClassStart+distance < window.Count
}

// ComputePositions returns a position for each row of table.
func ComputePositions(table model.FeederTable) []Position {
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
	positions, classStart := make([]Position, len(table)), 0
	for _, class := range classes[model.PriorityExempt+1:] {
		slices.SortStableFunc(class, func(a, b classMember) int { return cmp.Compare(a.sortKey, b.sortKey) })
		for index, member := range class {
			positions[member.tableIndex] = Position{classStart, len(class), index}
		}
		classStart += len(class)
	}
	return positions
}
