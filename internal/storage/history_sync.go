package storage

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// pendingSync lists the changes since the last sync began.
type pendingSync struct {
	// segmentStarts is ascending.
	segmentStarts       []model.Slot
	hasDirectoryChanged bool
	newestSlot          model.Slot
}

func (p *pendingSync) addSegment(start model.Slot) {
	if index, found := slices.BinarySearch(p.segmentStarts, start); !found {
		p.segmentStarts = slices.Insert(p.segmentStarts, index, start)
	}
}

// scheduleSyncIfWritten reports whether the decision of slot is in its segment, and if
// so includes that in the next sync: an earlier process can have written it without syncing.
func (h *history) scheduleSyncIfWritten(slot model.Slot) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var cell [cellSizeBytes]byte
	_, found := h.readDecision(slot, cell[:])
	if _, isBuffered := h.buffer[slot]; isBuffered || !found {
		return false
	}
	h.pending.addSegment(h.segments.getStart(slot))
	return true
}

// syncSegments returns the newest slot written since the last sync, or 0.
// Calls must not overlap each other or deleteExpiredSegments.
func (h *history) syncSegments() (model.Slot, error) {
	h.mutex.Lock()
	pending := h.pending
	if len(pending.segmentStarts) == 0 {
		h.mutex.Unlock()
		return 0, nil
	}
	h.pending = pendingSync{}
	h.mutex.Unlock()
	for _, start := range pending.segmentStarts {
		if err := syncFile(h.segments.fs, h.segments.getPath(start)); err != nil {
			return 0, err
		}
	}
	if pending.hasDirectoryChanged {
		return pending.newestSlot, h.segments.fs.SyncDirectory(h.segments.directory)
	}
	return pending.newestSlot, nil
}
