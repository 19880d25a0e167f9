package storage

import (
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
)

// noSlot is the oldest slot of an empty history.
const noSlot = model.Slot(math.MaxInt64)

// GetDecision implements model.History.
func (h *history) GetDecision(slot model.Slot) (model.Decision, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	stored := h.readCell(slot)
	return stored.Decision, stored.hasDecision
}

// GetRecord returns false if the slot is not stored or its decision is corrupt. If only the details
// or the lists are corrupt, it returns the rest, without the fields that depend on them.
func (h *history) GetRecord(slot model.Slot) (model.SlotRecord, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	stored := h.readCell(slot)
	if !stored.hasDecision {
		return model.SlotRecord{}, false
	}
	return h.completeRecord(&stored, &storedLists{}), true
}

// ListRecords yields what GetRecord returns for each stored slot in [first, last], in ascending
// order. It reads many cells at a time. Records can share their lists.
func (h *history) ListRecords(first, last model.Slot) iter.Seq[model.SlotRecord] {
	return func(yield func(model.SlotRecord) bool) {
		var records []model.SlotRecord
		for next := max(first, 0); next <= last && next != noSlot; {
			records, next = h.appendSpanRecords(records[:0], next, last)
			for index := range records {
				if !yield(records[index]) {
					return
				}
			}
		}
	}
}

// cacheNewestRecords fills the page cache with the slots that the engine reads without TryRead.
func (h *history) cacheNewestRecords() {
	_ = slices.Collect(h.ListRecords(h.endSlot-2*knowledge.WindowSlots, h.endSlot-1))
}

// appendSpanRecords appends the records of one read from first, and returns the next slot to read.
func (h *history) appendSpanRecords(records []model.SlotRecord, first, last model.Slot) ([]model.SlotRecord, model.Slot) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if next := h.findNextCandidate(first); next > first {
		return records, next
	}
	buffer := spanBuffers.Get().(*spanBuffer)
	defer spanBuffers.Put(buffer)
	end := min(last, first+maxSpanSlots-1, h.segments.getStart(first)+h.segments.segmentSlots-1) + 1
	h.readCells(first, buffer[:(end-first)*cellSizeBytes])
	// Reading a list unlocks mutex, which outdates the cells, so all are resolved first.
	var cells []storedCell
	for slot := first; slot < end; slot++ {
		if stored := h.resolveCell(buffer[(slot-first)*cellSizeBytes:], slot); stored.hasDecision {
			cells = append(slices.Grow(cells, int(end-slot)), stored)
		}
	}
	var cache storedLists
	records = slices.Grow(records, len(cells))
	for index := range cells {
		records = append(records, h.completeRecord(&cells[index], &cache))
	}
	return records, end
}

// findNextCandidate returns the first slot from first on that is buffered or lies in a segment, or noSlot. Wrong clocks can leave decades between two segments.
func (h *history) findNextCandidate(first model.Slot) model.Slot {
	next := noSlot
	if index, found := slices.BinarySearch(h.segments.starts, h.segments.getStart(first)); found {
		return first
	} else if index < len(h.segments.starts) {
		next = h.segments.starts[index]
	}
	for slot := range h.buffer {
		if slot >= first {
			next = min(next, slot)
		}
	}
	return next
}

// completeRecord adds the lists. cache holds those that were read last from the same segment.
func (h *history) completeRecord(stored *storedCell, cache *storedLists) model.SlotRecord {
	record := stored.SlotRecord
	if !stored.hasDetails {
		h.reportCorruption(record.Slot, errCorruptDetails)
	}
	if stored.list.size == 0 {
		return record
	}
	if cache.reference != stored.list {
		var lists slotLists
		err := h.segments.useSegment(record.Slot, false, func(source *segment) (err error) {
			lists, err = source.readLists(stored.list)
			return err
		})
		if err != nil {
			clearListDependentFields(&record)
			// Retention can have removed the segment meanwhile.
			if h.segments.hasSegment(record.Slot) {
				h.reportCorruption(record.Slot, err)
			}
			return record
		}
		*cache = storedLists{lists, stored.list}
	}
	record.Excluded, record.Uncounted, record.ExcludedLater = cache.excluded, cache.uncounted, cache.excludedLater
	record.Levels, record.HasLevels = cache.levels, cache.hasLevels
	return record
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
		last := high
		for high >= first && h.hasDecision(buffer[(high-first)*cellSizeBytes:], high) {
			high--
		}
		// This adds the records of earlier processes.
		if h.written.addRange(high+1, last); high >= first {
			return high, true
		}
	}
	return 0, false
}

// FindNewestStored implements model.History. It reads only the segments that exist.
func (h *history) FindNewestStored(low, high model.Slot) (newest model.Slot, found bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for slot := range h.buffer {
		if low <= slot && slot <= high {
			newest, found, low = slot, true, slot+1
		}
	}
	buffer := spanBuffers.Get().(*spanBuffer)
	defer spanBuffers.Put(buffer)
	for high >= low {
		count, _ := slices.BinarySearch(h.segments.starts, high+1)
		if count == 0 {
			break
		}
		start := h.segments.starts[count-1]
		if high = min(high, start+h.segments.segmentSlots-1, h.endSlot-1); high < low {
			break
		}
		first := max(low, high-maxSpanSlots+1, h.segments.getStart(high))
		h.readCells(first, buffer[:(high-first+1)*cellSizeBytes])
		for ; high >= first; high-- {
			if _, isStored := decodeDecision(buffer[(high-first)*cellSizeBytes:], high); isStored {
				return high, true
			}
		}
	}
	return newest, found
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
				if h.hasDecision(buffer[index*cellSizeBytes:], first+index) {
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

func (h *history) readCell(slot model.Slot) storedCell {
	buffer := spanBuffers.Get().(*spanBuffer)
	defer spanBuffers.Put(buffer)
	h.readCells(slot, buffer[:cellSizeBytes])
	return h.resolveCell(buffer[:], slot)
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
		if h.reportCorruption(first, err); errors.Is(err, errUnreadableBlock) {
			return
		}
		break
	}
	clear(cells)
}

// hasDecision is resolveCell(cell, slot).hasDecision, without decoding the details of a stored slot.
func (h *history) hasDecision(cell []byte, slot model.Slot) bool {
	_, found := decodeDecision(cell, slot)
	return found || h.resolveCell(cell, slot).hasDecision
}

// resolveCell returns what the cell of slot will hold after the next flush. A buffered record
// has its lists already. It reports a cell that is invalid or has lost its decision, unless it is about to be written.
func (h *history) resolveCell(cell []byte, slot model.Slot) storedCell {
	stored := decodeCell(cell, slot)
	buffered, isBuffered := h.buffer[slot]
	if !isBuffered {
		switch _, wasWritten := h.written.findNewest(slot, slot); {
		case stored.hasDecision:
		case !isUnwritten(cell[:cellSizeBytes]):
			h.reportCorruption(slot, errCorruptDecision)
		case wasWritten && h.corruption.causes[slot] == "":
			h.reportCorruption(slot, errLostDecision)
		}
		return stored
	}
	record := buffered.SlotRecord
	if stored.hasDecision {
		var conflict error
		if record, conflict = mergeRecords(&stored.SlotRecord, record); conflict != nil {
			return stored
		}
	}
	return storedCell{SlotRecord: record, hasDecision: true, hasDetails: true}
}

// TryRead implements model.History without a timeout. A driver whose disk can stall replaces it.
func (h *history) TryRead(read func()) bool {
	read()
	return true
}
