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
	if _, isBuffered := h.buffer[slot]; isBuffered {
		return false
	}
	// The read unlocks mutex.
	found := h.readCell(slot).hasDecision
	if _, isBuffered := h.buffer[slot]; isBuffered || !found {
		return false
	}
	h.pending.addSegment(h.segments.getStart(slot))
	return true
}

// syncUnlistedSegments syncs each segment that has a slot outside synced. A killed process can have left its cell in the page cache, where it reads like a durable one.
// It requires exclusive access.
func (h *history) syncUnlistedSegments(synced slotSet) error {
	for _, start := range h.segments.starts {
		if synced.intersectRange(start, start+h.segments.segmentSlots-1).countSlots() < h.segments.segmentSlots {
			h.pending.addSegment(start)
			h.pending.hasDirectoryChanged = true
		}
	}
	_, err := h.syncSegments()
	return err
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
	err := h.syncPending(pending)
	if err != nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		for _, start := range pending.segmentStarts {
			h.pending.addSegment(start)
		}
		h.pending.hasDirectoryChanged = true
	}
	return pending.newestSlot, err
}

func (h *history) syncPending(pending pendingSync) error {
	for _, start := range pending.segmentStarts {
		if err := syncFile(h.segments.fs, h.segments.getPath(start)); err != nil {
			return err
		}
	}
	if pending.hasDirectoryChanged {
		return h.segments.fs.SyncDirectory(h.segments.directory)
	}
	return nil
}

// rewriteUnsyncedSegments follows a failed sync. Linux then marks the pages as clean, so a second sync
// would succeed without writing them. Writing back what a read returns makes the next sync cover it.
func (h *history) rewriteUnsyncedSegments() error {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.version++
	h.isOldestKnown = false
	for _, start := range slices.Clone(h.pending.segmentStarts) {
		if err := h.segments.useSegment(start, false, (*segment).rewriteContents); err != nil {
			return err
		}
	}
	return nil
}

func (s *segment) rewriteContents() error {
	// The failed sync can have discarded these lists.
	clear(s.recentLists[:])
	contents, err := allocateContents(s.file)
	if err == nil {
		err = s.readAndRepair(contents, 0)
	}
	if err == nil {
		_, err = s.file.WriteAt(contents, 0)
	}
	return err
}
