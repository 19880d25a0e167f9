package register

import (
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file holds the rows of absent sites. The register only stores them; package allocation derives them.

const (
	// MaxRowKilowatts bounds each load of a row. It exceeds the load of any feeder table.
	MaxRowKilowatts = 1 << 35
	// rowHeaderBytes bounds the encoding of a row without its sites, and rowKeyBytes that of its key.
	rowHeaderBytes, rowKeyBytes = 40, 8
)

// RowChanges deletes rows, and then writes others. A written row replaces one with the same key.
type RowChanges struct {
	Deleted []model.AbsentRowKey
	Written []model.AbsentRow
}

// IsEmpty reports whether c changes nothing.
func (c RowChanges) IsEmpty() bool { return len(c.Deleted)+len(c.Written) == 0 }

// EstimateBytes bounds the length of c in a message.
func (c RowChanges) EstimateBytes() int {
	byteCount := len(c.Deleted) * rowKeyBytes
	for _, row := range c.Written {
		byteCount += estimateRowBytes(row)
	}
	return byteCount
}

// ListAbsentRows returns the rows in the order of model.CompareAbsentRows. The caller must not modify them.
func (s *Snapshot) ListAbsentRows() []model.AbsentRow { return s.absentRows }

// GetResetSlot returns the slot of the last reset, which has deleted all rows, or 0.
func (s *Snapshot) GetResetSlot() model.Slot { return s.resetSlot }

func containsRow(sortedRows []model.AbsentRow, row model.AbsentRow) bool {
	index, isFound := slices.BinarySearchFunc(sortedRows, row, model.CompareAbsentRows)
	return isFound && sortedRows[index].Equals(row)
}

// estimateRowBytes bounds the length of row in a message, where its sites are a list or a bitmap.
func estimateRowBytes(row model.AbsentRow) int {
	return rowHeaderBytes + min(2*len(row.Sites), 1+int(row.Sites[len(row.Sites)-1])/8)
}

// CompareRows returns the first changes toward sortedRows that fit batchBytes, and at least one.
// All outdated rows are deleted before any is written, so no snapshot counts a load twice.
// A row above maxRowBytes is never written.
func (s *Snapshot) CompareRows(sortedRows []model.AbsentRow, batchBytes, maxRowBytes int) (changes RowChanges) {
	reserveBytes := func(byteCount int) bool {
		batchBytes -= byteCount
		return batchBytes >= 0 || changes.IsEmpty()
	}
	for _, row := range s.absentRows {
		if !containsRow(sortedRows, row) && reserveBytes(rowKeyBytes) {
			changes.Deleted = append(changes.Deleted, row.GetKey())
		}
	}
	for _, row := range sortedRows {
		byteCount := estimateRowBytes(row)
		if byteCount <= maxRowBytes && !containsRow(s.absentRows, row) && reserveBytes(byteCount) {
			changes.Written = append(changes.Written, row)
		}
	}
	return changes
}

func applyRowChanges(rows []model.AbsentRow, changes RowChanges) []model.AbsentRow {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row model.AbsentRow) bool {
		return slices.Contains(changes.Deleted, row.GetKey())
	})
	for _, row := range changes.Written {
		index, isFound := slices.BinarySearchFunc(rows, row, model.CompareAbsentRows)
		if isFound {
			rows[index] = row
		} else {
			rows = slices.Insert(rows, index, row)
		}
	}
	return rows
}

// appendRows appends
//
//	count | row...
//	row   order slot | offset and count of the window | off, unverified and stranded kW | 1 if incomplete |
//	      count | distance from the previous site's ID...
func appendRows(encoded []byte, rows []model.AbsentRow) []byte {
	encoded = appendVarints(encoded, uint64(len(rows)))
	for _, row := range rows {
		var incompleteFlag uint64
		if row.IsIncomplete {
			incompleteFlag = 1
		}
		encoded = appendVarints(encoded, uint64(row.OrderSlot), uint64(row.Window.Offset), uint64(row.Window.Count),
			uint64(row.OffKilowatts), uint64(row.UnverifiedKilowatts), uint64(row.StrandedKilowatts), incompleteFlag,
			uint64(len(row.Sites)))
		var previous model.NodeID
		for _, site := range row.Sites {
			encoded, previous = appendVarints(encoded, uint64(site-previous)), site
		}
	}
	return encoded
}

func (r *reader) readRows() (rows []model.AbsentRow) {
	for range r.readCount() {
		row := model.AbsentRow{OrderSlot: r.readSlot()}
		row.Window.Offset, row.Window.Count = int(r.readVarint(math.MaxInt32)), int(r.readVarint(math.MaxInt32))
		for _, load := range []*int64{&row.OffKilowatts, &row.UnverifiedKilowatts, &row.StrandedKilowatts} {
			*load = int64(r.readVarint(MaxRowKilowatts))
		}
		row.IsIncomplete = r.readVarint(1) == 1
		var site model.NodeID
		for range r.readCount() {
			site += model.NodeID(r.readVarint(uint64(model.MaxControllers - site)))
			row.Sites = append(row.Sites, site)
		}
		if len(row.Sites) == 0 {
			r.hasFailed = true
			return nil
		}
		rows = append(rows, row)
	}
	return rows
}
