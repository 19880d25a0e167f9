package storage

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// spareSegmentCount is kept beyond the retention: one because the retained
// range is not aligned to segments, and one for a slot from a wrong clock.
const spareSegmentCount = 2

// pruneHistory records which segments have expired at newestSlot, and then removes them. It
// returns the slot after the last removed segment, or 0. It requires syncMutex.
func (s *Store) pruneHistory(newestSlot model.Slot) (model.Slot, error) {
	end := s.findExpiredEnd(newestSlot)
	if err := s.savePrunedEnd(end); err != nil || end == 0 {
		return 0, err
	}
	return end, s.deleteSegmentsBefore(end)
}

// findExpiredEnd returns the slot after the last expired segment, or 0. The oldest segment is expired if both hold: there are more
// than the retention needs, and it is past retention at newestSlot. The first condition means that a jump in slot numbers deletes nothing by itself.
func (h *history) findExpiredEnd(newestSlot model.Slot) (end model.Slot) {
	segments := h.segments
	maxSegmentCount := int((h.retentionSlots-1)/segments.segmentSlots) + 1 + spareSegmentCount
	outageCount := h.countOutageSegments()
	// Recovery can fill one more retention after each jump, and a full disk would end voting.
	if outageCount > maxSegmentCount && !h.hasSpaceForSegments(maxSegmentCount) {
		outageCount = maxSegmentCount
	}
	maxSegmentCount += outageCount
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for starts := segments.starts; len(starts) > maxSegmentCount && starts[0]+segments.segmentSlots-1 <= newestSlot-h.retentionSlots; starts = starts[1:] {
		end = starts[0] + segments.segmentSlots
	}
	return end
}

// hasSpaceForSegments is true if the free space is unknown, so that an error deletes nothing.
func (h *history) hasSpaceForSegments(segmentCount int) bool {
	freeBytes, err := h.segments.fs.GetFreeBytes(h.segments.directory)
	return err != nil || freeBytes >= uint64(segmentCount)*uint64(h.segments.segmentSlots)*cellSizeBytes
}

func (h *history) deleteSegmentsBefore(end model.Slot) error {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	for {
		start, isDetached, err := h.detachSegmentBefore(end)
		if err == nil && isDetached {
			err = removeIfPresent(h.segments.fs, h.segments.getPath(start))
		}
		if err != nil || !isDetached {
			return err
		}
	}
}

func (h *history) detachSegmentBefore(end model.Slot) (start model.Slot, isDetached bool, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	segments := h.segments
	if len(segments.starts) == 0 || segments.starts[0] >= end {
		return 0, false, nil
	}
	start = segments.starts[0]
	h.version++
	h.isOldestKnown = false
	h.pending.segmentStarts = slices.DeleteFunc(h.pending.segmentStarts, func(pendingStart model.Slot) bool { return pendingStart == start })
	segments.starts, h.written = segments.starts[1:], h.written.intersectRange(start+segments.segmentSlots, noSlot)
	return start, true, segments.evictSegments(0)
}
