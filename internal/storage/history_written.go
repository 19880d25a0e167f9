package storage

import (
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A zeroed cell, a deleted segment and a replaced disk all read like slots that were never decided. So the history
// tracks which slots it has stored, and since when it exists. The vote log keeps the former, and the identity file the latter.

// FindNewestWritten implements model.History.
func (h *history) FindNewestWritten(low, high model.Slot) model.Slot {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	newest, _ := h.written.findNewest(low, high)
	return newest
}

// GetCreationSlot implements model.History.
func (h *history) GetCreationSlot() model.Slot {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.creationSlot
}

// markWritten requires mutex.
func (h *history) markWritten(record *model.SlotRecord) {
	if h.written.addRange(record.Slot, record.Slot); h.creationSlot == model.UnknownSlot {
		h.creationSlot = max(record.Slot, model.GetSlot(record.DecidedAt))
	}
}

// listFlushedSlots returns the written slots that are not in the write buffer.
func (h *history) listFlushedSlots() (flushed slotSet) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	buffered := slices.Sorted(maps.Keys(h.buffer))
	for _, remaining := range h.written {
		for ; len(buffered) > 0 && buffered[0] <= remaining.last; buffered = buffered[1:] {
			flushed.addRange(remaining.first, buffered[0]-1)
			remaining.first = max(remaining.first, buffered[0]+1)
		}
		flushed.addRange(remaining.first, remaining.last)
	}
	return flushed
}
