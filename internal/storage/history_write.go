package storage

import (
	"cmp"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxGapSlots is the largest distance between two records that share a write.
const maxGapSlots = 64

// countSpanRecords returns how many leading records fit one write.
func (h *history) countSpanRecords(sorted []bufferedRecord) int {
	first := sorted[0].Slot
	for index := 1; index < len(sorted); index++ {
		slot := sorted[index].Slot
		if slot-sorted[index-1].Slot > maxGapSlots || slot-first >= maxSpanSlots || h.segments.getStart(slot) != h.segments.getStart(first) {
			return index
		}
	}
	return len(sorted)
}

// flushSpan writes records of one span, and removes them from the buffer unless
// the write failed or they were replaced meanwhile. The caller holds writeMutex.
func (h *history) flushSpan(sorted []bufferedRecord) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	first, last := sorted[0].Slot, sorted[len(sorted)-1].Slot
	isNewSegment := !h.segments.hasSegment(first)
	var conflict error
	err := h.segments.useSegment(first, true, func(target *segment) (err error) {
		conflict, err = target.writeSpan(sorted)
		return err
	})
	// This follows the write, so that a concurrent sync cannot take the segment too early.
	if h.segments.hasSegment(first) {
		h.pending.addSegment(h.segments.getStart(first))
		h.pending.hasDirectoryChanged = h.pending.hasDirectoryChanged || isNewSegment
		h.pending.newestSlot = max(h.pending.newestSlot, last)
		h.endSlot = max(h.endSlot, last+1)
	}
	if err != nil {
		return err
	}
	h.version++
	for index := range sorted {
		if record := &sorted[index]; h.buffer[record.Slot].version == record.version {
			delete(h.buffer, record.Slot)
			delete(h.corruption.causes, record.Slot)
		}
	}
	return conflict
}

// writeSpan reads, modifies and writes the cells from the first to the last
// record; a new excluded list costs one more write. It skips each record that
// conflicts with its stored decision, and returns the first such conflict.
func (s *segment) writeSpan(sorted []bufferedRecord) (conflict, err error) {
	first, last := sorted[0].Slot, sorted[len(sorted)-1].Slot
	buffer := spanBuffers.Get().(*spanBuffer)
	defer spanBuffers.Put(buffer)
	cells := buffer[:(last-first+1)*cellSizeBytes]
	if err := s.readCells(first, cells); err != nil {
		return nil, err
	}
	var listErr error
	for index := range sorted {
		record := &sorted[index].SlotRecord
		cell := cells[(record.Slot-first)*cellSizeBytes:]
		if stored, found := decodeDecision(cell, record.Slot); !found {
			encodeDecision(cell, record.Slot, record.Decision)
		} else if err := checkSameProposal(stored, record); err != nil {
			conflict = cmp.Or(conflict, err)
			continue
		}
		listErr = cmp.Or(listErr, s.updateDetails(cell, *record))
	}
	_, err = s.file.WriteAt(cells, s.getCellOffset(first))
	return conflict, cmp.Or(listErr, err)
}

func (s *segment) updateDetails(cell []byte, record model.SlotRecord) error {
	list, err := s.writeList(record.Excluded)
	if err != nil {
		// Keep the decision even if there is no space for its list.
		record.KnownDepth = 0
	}
	encodeDetails(cell, &record, list)
	return err
}
