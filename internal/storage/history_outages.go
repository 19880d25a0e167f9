package storage

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// hasRoundDecision reports whether any slot in [first, last] was decided by its own rounds, so that the cluster ran at that time.
func (h *history) hasRoundDecision(first, last model.Slot) bool {
	for record := range h.ListRecords(first, last) {
		if record.Round > 0 {
			return true
		}
	}
	return false
}

// countOutageSegments counts the segments that hold only slots which recovery closed. After the clocks jump ahead,
// recovery fills up to a whole retention with them, although no time has passed. It requires Store.syncMutex.
func (h *history) countOutageSegments() (count int) {
	h.mutex.Lock()
	starts := slices.Clone(h.segments.starts)
	h.mutex.Unlock()
	isOutage := make(map[model.Slot]bool, len(starts))
	for _, start := range starts {
		cached, isCached := h.isOutageSegment[start]
		if isOutage[start] = cached || !isCached && !h.hasRoundDecision(start, start+h.segments.segmentSlots-1); isOutage[start] {
			count++
		}
	}
	h.isOutageSegment = isOutage
	return count
}
