package storage

import (
	"cmp"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// mergeRecords returns later with what never changes once it is stored: the decision, its
// output and the time at which it was learned. If the decisions conflict, it returns stored and an error.
func mergeRecords(stored *model.SlotRecord, later model.SlotRecord) (model.SlotRecord, error) {
	if stored.ConflictsWith(later.Decision) {
		return *stored, fmt.Errorf("%w: slot=%d has %+v, got %+v", ErrConflictingDecision, later.Slot, stored.Decision, later.Decision)
	}
	later.Round, later.DecidedAt = stored.Round, cmp.Or(stored.DecidedAt, later.DecidedAt)
	if stored.HasOutput {
		later.Decision = stored.Decision
	}
	if !later.HasLevels {
		later.Levels, later.HasLevels = stored.Levels, stored.HasLevels
	}
	return later, nil
}

// conflictReports collects the records that were dropped since the last TakeConflicts.
type conflictReports struct {
	recordCount int
	first       error
}

func (r *conflictReports) addConflict(conflict error) {
	r.recordCount++
	r.first = cmp.Or(r.first, conflict)
}

// TakeConflicts returns the number of records since the last call whose decision contradicted the stored one, and
// a description of the first, or 0 and nil. A conflict is a violation of agreement, not a disk failure.
func (h *history) TakeConflicts() (recordCount int, first error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	reports := h.conflicts
	h.conflicts = conflictReports{}
	return reports.recordCount, reports.first
}
