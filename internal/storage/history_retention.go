package storage

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// spareSegmentCount is kept beyond the retention: one because the retained
// range is not aligned to segments, and one for a slot from a wrong clock.
const spareSegmentCount = 2

// deleteExpiredSegments removes the oldest segments while both hold: there are
// more than the retention needs, and the oldest is past retention at newestSlot.
// The first condition means that a jump in slot numbers deletes nothing by
// itself. It returns the slot after the last removed segment, or 0.
func (h *history) deleteExpiredSegments(newestSlot model.Slot) (model.Slot, error) {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	retentionStart := model.Slot(0)
	for {
		start, expired, err := h.detachExpiredSegment(newestSlot)
		if err == nil && expired {
			err = removeIfPresent(h.segments.fs, h.segments.getPath(start))
		}
		if err != nil || !expired {
			return retentionStart, err
		}
		retentionStart = max(retentionStart, start+h.segments.segmentSlots)
	}
}

func (h *history) detachExpiredSegment(newestSlot model.Slot) (start model.Slot, expired bool, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	segments := h.segments
	maxSegmentCount := int((h.retentionSlots-1)/segments.segmentSlots) + 1 + spareSegmentCount
	if len(segments.starts) <= maxSegmentCount || segments.starts[0]+segments.segmentSlots-1 > newestSlot-h.retentionSlots {
		return 0, false, nil
	}
	start = segments.starts[0]
	h.version++
	h.isOldestKnown = false
	h.pending.segmentStarts = slices.DeleteFunc(h.pending.segmentStarts, func(pendingStart model.Slot) bool { return pendingStart == start })
	segments.starts = segments.starts[1:]
	return start, true, segments.evictSegments(0)
}
