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

// edgeSlots is the length of a segment's first and last part, in which a running cluster decides a slot.
const edgeSlots = 16

// countOutageSegments counts the segments through which the cluster has not run. Each jump of the clocks leaves two that are partly used,
// and recovery fills up to a whole retention between them, although no time has passed. It requires Store.syncMutex.
func (h *history) countOutageSegments() (count int) {
	h.mutex.Lock()
	starts := slices.Clone(h.segments.starts)
	h.mutex.Unlock()
	isOutage := make(map[model.Slot]bool, len(starts))
	for index, start := range starts {
		// The history begins within its oldest segment, and has yet to fill the newest.
		if index == 0 || index == len(starts)-1 {
			continue
		}
		cached, isCached := h.isOutageSegment[start]
		end := start + h.segments.segmentSlots
		if isOutage[start] = cached || !isCached && (!h.hasRoundDecision(start, start+edgeSlots-1) || !h.hasRoundDecision(end-edgeSlots, end-1)); isOutage[start] {
			count++
		}
	}
	h.isOutageSegment = isOutage
	return count
}
