package storage

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// GetDecision implements model.History.
func (h *history) GetDecision(slot model.Slot) (model.Decision, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	_, decision, found := h.readDecision(slot)
	return decision, found
}

// GetRecord returns false if the slot is not stored or its decision is corrupt.
// If only the details or the excluded list are corrupt, it returns the rest
// with KnownDepth 0, because a mark has no meaning without its list.
func (h *history) GetRecord(slot model.Slot) (model.SlotRecord, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	source, decision, found := h.readDecision(slot)
	if !found {
		return model.SlotRecord{}, false
	}
	record := model.SlotRecord{Slot: slot, Decision: decision}
	list, valid := decodeDetails(h.cell[:], &record)
	if !valid {
		h.reportCorruption(slot, errCorruptDetails)
		return record, true
	}
	var err error
	if record.Excluded, err = source.readList(list); err != nil {
		h.reportCorruption(slot, err)
		record.KnownDepth = 0
	}
	return record, true
}

// FindNewestMissing implements model.History.
func (h *history) FindNewestMissing(low, high model.Slot) (model.Slot, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	buffer := spanBuffers.Get().(*spanBuffer)
	defer spanBuffers.Put(buffer)
	for high >= low {
		if high < 0 {
			return high, true
		}
		first := max(low, high-maxSpanSlots+1, h.segments.getStart(high))
		if h.readCells(first, buffer[:(high-first+1)*cellSizeBytes]) == nil {
			return high, true
		}
		for ; high >= first; high-- {
			if _, found := h.verifyDecision(buffer[(high-first)*cellSizeBytes:], high); !found {
				return high, true
			}
		}
	}
	return 0, false
}

// GetOldestSlot implements model.History.
func (h *history) GetOldestSlot() (model.Slot, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.oldestKnown {
		h.oldestSlot, h.oldestKnown = h.findOldestSlot()
	}
	return h.oldestSlot, h.oldestKnown
}

func (h *history) findOldestSlot() (model.Slot, bool) {
	buffer := spanBuffers.Get().(*spanBuffer)
	defer spanBuffers.Put(buffer)
	for _, start := range h.segments.starts {
		for offset := model.Slot(0); offset < h.segments.segmentSlots; offset += maxSpanSlots {
			slotCount := min(maxSpanSlots, h.segments.segmentSlots-offset)
			if h.readCells(start+offset, buffer[:slotCount*cellSizeBytes]) == nil {
				continue
			}
			for index := range slotCount {
				if _, found := h.verifyDecision(buffer[index*cellSizeBytes:], start+offset+index); found {
					return start + offset + index, true
				}
			}
		}
	}
	return 0, false
}

// readCells reads consecutive cells of one segment and returns the segment, or
// nil if it is absent or unreadable.
func (h *history) readCells(first model.Slot, cells []byte) *segment {
	if !h.segments.hasSegment(first) {
		return nil
	}
	source, err := h.segments.openSegment(first, false)
	if err == nil {
		err = readPadded(source.file, cells, source.getCellOffset(first))
	}
	if err != nil {
		h.reportCorruption(first, err)
		return nil
	}
	return source
}

// readDecision leaves the cell of slot in h.cell.
func (h *history) readDecision(slot model.Slot) (*segment, model.Decision, bool) {
	source := h.readCells(slot, h.cell[:])
	if source == nil {
		return nil, model.Decision{}, false
	}
	decision, found := h.verifyDecision(h.cell[:], slot)
	return source, decision, found
}

// verifyDecision decodes a cell, and reports it if it is neither valid nor unwritten.
func (h *history) verifyDecision(cell []byte, slot model.Slot) (model.Decision, bool) {
	decision, found := decodeDecision(cell, slot)
	if !found && !isUnwritten(cell[:cellSizeBytes]) {
		h.reportCorruption(slot, errCorruptDecision)
	}
	return decision, found
}
