package storage

import (
	"errors"
	"fmt"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// maxSpanSlots bounds the cells of one read or write.
	maxSpanSlots = 512
	// maxReportedSlots bounds the set that suppresses repeated reports of one corrupt record.
	maxReportedSlots = 4096
)

type spanBuffer [maxSpanSlots * cellSizeBytes]byte

// spanBuffers is shared so that an idle Store holds no buffer.
var spanBuffers = sync.Pool{New: func() any { return new(spanBuffer) }}

var (
	errCorruptDecision = errors.New("decision fails its checksum")
	errCorruptDetails  = errors.New("details fail their checksum")
)

// history stores slot records. It caches no record: the page cache does.
type history struct {
	retentionSlots model.Slot

	// mutex is never held across a sync or a removal.
	mutex    sync.Mutex
	segments *segmentSet
	// oldestSlot is the cached result of GetOldestSlot, if oldestKnown.
	oldestSlot  model.Slot
	oldestKnown bool
	// cell and sortedRecords are scratch space.
	cell          [cellSizeBytes]byte
	sortedRecords []*model.SlotRecord
	pending       pendingSync
	// expiringStart is the segment whose file is being removed, or -1.
	expiringStart model.Slot

	// reportedSlots holds the last cause for each slot: corrupt details must not hide a later corrupt decision.
	reportedSlots   map[model.Slot]string
	corruptionCount int
	firstCorruption error
}

func newHistory(segments *segmentSet, retentionSlots model.Slot) *history {
	return &history{retentionSlots: retentionSlots, segments: segments, expiringStart: -1, reportedSlots: map[model.Slot]string{}}
}

// TakeCorruption returns the number of corrupt or unreadable records that
// reads found since the last call, and a description of the first. It returns
// 0 and nil if there were none. Reading one record again does not count again.
func (h *history) TakeCorruption() (recordCount int, first error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	recordCount, first = h.corruptionCount, h.firstCorruption
	h.corruptionCount, h.firstCorruption = 0, nil
	return recordCount, first
}

// HasCorruption reports whether TakeCorruption would return a record.
func (h *history) HasCorruption() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.corruptionCount > 0
}

func (h *history) reportCorruption(slot model.Slot, cause error) {
	if slot == h.oldestSlot {
		h.oldestKnown = false
	}
	if h.reportedSlots[slot] == cause.Error() {
		return
	}
	if len(h.reportedSlots) == maxReportedSlots {
		clear(h.reportedSlots)
	}
	h.reportedSlots[slot] = cause.Error()
	h.corruptionCount++
	if h.firstCorruption == nil {
		h.firstCorruption = fmt.Errorf("history %s: slot=%d: %w", h.segments.getPath(slot), slot, cause)
	}
}

func (h *history) closeSegments() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.segments.closed = true
	h.segments.starts, h.oldestKnown = nil, false
	return h.segments.closeSegmentsFrom(0)
}
