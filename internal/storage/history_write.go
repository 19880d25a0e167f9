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
	var conflicts []error
	var hasZeroedBlock bool
	err := h.segments.useSegment(first, true, func(target *segment) (err error) {
		conflicts, err = target.writeSpan(sorted)
		hasZeroedBlock, target.hasZeroedBlock = target.hasZeroedBlock, false
		return err
	})
	if hasZeroedBlock {
		h.reportCorruption(first, errUnreadableBlock)
	}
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
	for _, conflict := range conflicts {
		h.conflicts.addConflict(conflict)
	}
	h.version++
	for index := range sorted {
		if record := &sorted[index]; h.buffer[record.Slot].version == record.version {
			delete(h.buffer, record.Slot)
			delete(h.corruption.causes, record.Slot)
		}
	}
	return nil
}

// writeSpan reads, modifies and writes the cells from the first to the last
// record; new lists cost one more write. It skips each record that
// conflicts with its stored decision, and returns those conflicts.
func (s *segment) writeSpan(sorted []bufferedRecord) (conflicts []error, err error) {
	first, last := sorted[0].Slot, sorted[len(sorted)-1].Slot
	buffer := spanBuffers.Get().(*spanBuffer)
	defer spanBuffers.Put(buffer)
	cells := buffer[:(last-first+1)*cellSizeBytes]
	if err := s.readAndRepair(cells, s.getCellOffset(first)); err != nil {
		return nil, err
	}
	var listErr error
	for index := range sorted {
		record := sorted[index].SlotRecord
		cell := cells[(record.Slot-first)*cellSizeBytes:]
		if stored := decodeCell(cell, record.Slot); !stored.hasDecision {
			encodeDecision(cell, record.Slot, record.Decision)
		} else if record, err = mergeRecords(&stored.SlotRecord, record); err != nil {
			conflicts = append(conflicts, err)
			continue
		}
		listErr = cmp.Or(listErr, s.updateDetails(cell, record))
	}
	_, err = s.file.WriteAt(cells, s.getCellOffset(first))
	return conflicts, cmp.Or(listErr, err)
}

func (s *segment) updateDetails(cell []byte, record model.SlotRecord) error {
	list, err := s.writeLists(getSlotLists(&record))
	if err != nil {
		// Keep the decision even if there is no space for its lists.
		clearListDependentFields(&record)
	}
	encodeDetails(cell, &record, list)
	return err
}
