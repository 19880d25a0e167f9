package storage

import (
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// noSlot is the oldest slot of an empty history.
const noSlot = model.Slot(math.MaxInt64)

// GetDecision implements model.History.
func (h *history) GetDecision(slot model.Slot) (model.Decision, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	buffer := spanBuffers.Get().(*spanBuffer)
	defer spanBuffers.Put(buffer)
	return h.readDecision(slot, buffer[:cellSizeBytes])
}

// GetRecord returns false if the slot is not stored or its decision is corrupt.
// If only the details or the excluded list are corrupt, it returns the rest
// with KnownDepth 0, because a mark has no meaning without its list.
func (h *history) GetRecord(slot model.Slot) (model.SlotRecord, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	buffer := spanBuffers.Get().(*spanBuffer)
	defer spanBuffers.Put(buffer)
	cell := buffer[:cellSizeBytes]
	decision, found := h.readDecision(slot, cell)
	if !found {
		return model.SlotRecord{}, false
	}
	if buffered, isBuffered := h.buffer[slot]; isBuffered {
		return buffered.SlotRecord, true
	}
	record := model.SlotRecord{Slot: slot, Decision: decision}
	list, valid := decodeDetails(cell, &record)
	if !valid {
		h.reportCorruption(slot, errCorruptDetails)
	} else if list.size > 0 {
		err := h.segments.useSegment(slot, false, func(source *segment) (err error) {
			record.Excluded, err = source.readList(list)
			return err
		})
		if err != nil {
			record.KnownDepth = 0
			// Retention can have removed the segment meanwhile.
			if h.segments.hasSegment(slot) {
				h.reportCorruption(slot, err)
			}
		}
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
		h.readCells(first, buffer[:(high-first+1)*cellSizeBytes])
		for ; high >= first; high-- {
			if _, found := h.resolveDecision(buffer[(high-first)*cellSizeBytes:], high); !found {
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
	for !h.isOldestKnown {
		version := h.version
		if oldest := h.findOldestSlot(); version == h.version {
			h.oldestSlot, h.isOldestKnown = oldest, true
		}
	}
	if h.oldestSlot == noSlot {
		return 0, false
	}
	return h.oldestSlot, true
}

// findOldestSlot returns noSlot if the history is empty. The result is invalid if version changed during the call.
func (h *history) findOldestSlot() model.Slot {
	oldest := noSlot
	for slot := range h.buffer {
		oldest = min(oldest, slot)
	}
	buffer := spanBuffers.Get().(*spanBuffer)
	defer spanBuffers.Put(buffer)
	spanSlots := min(maxSpanSlots, h.segments.segmentSlots)
	for _, start := range slices.Clone(h.segments.starts) {
		for first := start; first < start+h.segments.segmentSlots; first += spanSlots {
			h.readCells(first, buffer[:spanSlots*cellSizeBytes])
			for index := range spanSlots {
				if _, found := h.resolveDecision(buffer[index*cellSizeBytes:], first+index); found {
					return min(oldest, first+index)
				}
			}
		}
	}
	return oldest
}

// findEndSlot returns a slot above every cell that is written, corrupt or unreadable.
func (h *history) findEndSlot() model.Slot {
	starts := h.segments.starts
	if len(starts) == 0 {
		return 0
	}
	start := starts[len(starts)-1]
	end := start + h.segments.segmentSlots
	buffer := spanBuffers.Get().(*spanBuffer)
	defer spanBuffers.Put(buffer)
	spanSlots := min(maxSpanSlots, h.segments.segmentSlots)
	for end > start {
		first := end - spanSlots
		if h.segments.readCells(first, buffer[:spanSlots*cellSizeBytes]) != nil {
			return end
		}
		for ; end > first; end-- {
			if !isUnwritten(buffer[(end-1-first)*cellSizeBytes:][:cellSizeBytes]) {
				return end
			}
		}
	}
	return end
}

// readDecision leaves the stored cell of slot in cell, unless the slot is buffered.
func (h *history) readDecision(slot model.Slot, cell []byte) (model.Decision, bool) {
	if _, isBuffered := h.buffer[slot]; !isBuffered {
		h.readCells(slot, cell)
	}
	return h.resolveDecision(cell, slot)
}

// readCells reads consecutive cells of one segment; absent and unreadable ones
// read as unwritten. It unlocks mutex meanwhile. A concurrent write changes only
// the cells of buffered slots, so the others are current if version is unchanged.
func (h *history) readCells(first model.Slot, cells []byte) {
	for first < h.endSlot && h.segments.hasSegment(first) {
		version := h.version
		err := h.segments.readCells(first, cells)
		if version != h.version {
			continue
		}
		if err == nil {
			return
		}
		h.reportCorruption(first, err)
		break
	}
	clear(cells)
}

// resolveDecision returns the buffered decision of slot, or else that in its
// cell. It reports a cell that is neither valid nor unwritten.
func (h *history) resolveDecision(cell []byte, slot model.Slot) (model.Decision, bool) {
	if buffered, isBuffered := h.buffer[slot]; isBuffered {
		return buffered.Decision, true
	}
	decision, found := decodeDecision(cell, slot)
	if !found && !isUnwritten(cell[:cellSizeBytes]) {
		h.reportCorruption(slot, errCorruptDecision)
	}
	return decision, found
}
