package storage

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxReportedSlots bounds the set that suppresses repeated reports of one corrupt record.
const maxReportedSlots = 4096

var (
	errCorruptDecision = errors.New("decision fails its checksum")
	errLostDecision    = errors.New("stored decision is zeroed or missing")
	errUnreadableBlock = fmt.Errorf("block is unreadable: %w", syscall.EIO)
	errCorruptDetails  = errors.New("details fail their checksum")
	errCorruptList     = errors.New("lists fail their checksum")
)

// corruptionReports collects what reads found since the last TakeCorruption.
type corruptionReports struct {
	recordCount int
	first       error
	// causes holds the last cause for each slot: corrupt details must not hide a later corrupt decision.
	causes map[model.Slot]string
}

// TakeCorruption returns the number of corrupt or unreadable records that
// reads found since the last call, and a description of the first. It returns
// 0 and nil if there were none. Reading one record again does not count again.
func (h *history) TakeCorruption() (recordCount int, first error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	recordCount, first = h.corruption.recordCount, h.corruption.first
	h.corruption.recordCount, h.corruption.first = 0, nil
	return recordCount, first
}

// HasCorruption reports whether TakeCorruption would return a record.
func (h *history) HasCorruption() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.corruption.recordCount > 0
}

func (h *history) reportCorruption(slot model.Slot, cause error) {
	if slot == h.oldestSlot {
		h.isOldestKnown = false
	}
	reports := &h.corruption
	if reports.causes[slot] == cause.Error() {
		return
	}
	if reports.causes == nil || len(reports.causes) == maxReportedSlots {
		reports.causes = map[model.Slot]string{}
	}
	reports.causes[slot] = cause.Error()
	reports.recordCount++
	if reports.first == nil {
		reports.first = fmt.Errorf("history %s: slot=%d: %w", h.segments.getPath(slot), slot, cause)
	}
}
