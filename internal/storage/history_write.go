package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxGapSlots is the largest distance between two records that share a write.
const maxGapSlots = 64

// WriteRecords stores records, in any slot order, without syncing. The last
// record of a slot wins, except that a stored decision is never replaced: one
// with another proposal gives ErrConflictingDecision. Nearby slots share one
// read and one write; a new excluded list costs one more write. After an error
// the other records are still written, and later calls can succeed.
func (h *history) WriteRecords(records []model.SlotRecord) error {
	if len(records) == 0 {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var err error
	sorted := h.sortedRecords[:0]
	for index := range records {
		record := &records[index]
		if record.Slot < 0 || len(record.Excluded) > model.MaxControllers {
			err = fmt.Errorf("write history: slot=%d with %d excluded, expected a slot of at least 0 and at most %d excluded",
				record.Slot, len(record.Excluded), model.MaxControllers)
			continue
		}
		sorted = append(sorted, record)
	}
	slices.SortStableFunc(sorted, func(a, b *model.SlotRecord) int { return cmp.Compare(a.Slot, b.Slot) })
	for remaining := sorted; len(remaining) > 0; {
		recordCount := h.countSpanRecords(remaining)
		if spanErr := h.writeSpan(remaining[:recordCount]); spanErr != nil && err == nil {
			err = fmt.Errorf("write history %s: %w", h.segments.getPath(remaining[0].Slot), spanErr)
		}
		remaining = remaining[recordCount:]
	}
	clear(sorted)
	h.sortedRecords = sorted
	return err
}

// countSpanRecords returns how many leading records fit one write.
func (h *history) countSpanRecords(sorted []*model.SlotRecord) int {
	first := sorted[0].Slot
	for index := 1; index < len(sorted); index++ {
		slot := sorted[index].Slot
		if slot-sorted[index-1].Slot > maxGapSlots || slot-first >= maxSpanSlots || h.segments.getStart(slot) != h.segments.getStart(first) {
			return index
		}
	}
	return len(sorted)
}

// writeSpan reads, modifies and writes the cells from the first to the last record.
func (h *history) writeSpan(sorted []*model.SlotRecord) error {
	first, last := sorted[0].Slot, sorted[len(sorted)-1].Slot
	if h.segments.getStart(first) == h.expiringStart {
		return nil // Past retention, and its file is being removed.
	}
	created := !h.segments.hasSegment(first)
	target, err := h.segments.openSegment(first, true)
	if err != nil {
		return err
	}
	h.pending.addSegment(target.start)
	h.pending.directoryChanged = h.pending.directoryChanged || created
	h.pending.newestSlot = max(h.pending.newestSlot, last)

	buffer := spanBuffers.Get().(*spanBuffer)
	defer spanBuffers.Put(buffer)
	cells := buffer[:(last-first+1)*cellSizeBytes]
	if err := readPadded(target.file, cells, target.getCellOffset(first)); err != nil {
		return err
	}
	var recordErr error
	for _, record := range sorted {
		if err := h.updateCell(target, cells[(record.Slot-first)*cellSizeBytes:], record); err != nil && recordErr == nil {
			recordErr = err
		}
	}
	_, err = target.file.WriteAt(cells, target.getCellOffset(first))
	if first < h.oldestSlot {
		h.oldestSlot, h.oldestKnown = first, h.oldestKnown && err == nil
	}
	return errors.Join(recordErr, err)
}

func (h *history) updateCell(target *segment, cell []byte, record *model.SlotRecord) error {
	stored, found := decodeDecision(cell, record.Slot)
	if !found {
		encodeDecision(cell, record.Slot, record.Decision)
	} else if stored.Proposal != record.Proposal {
		return fmt.Errorf("%w: slot=%d has %+v, got %+v", ErrConflictingDecision, record.Slot, stored.Proposal, record.Proposal)
	}
	delete(h.reportedSlots, record.Slot)
	list, err := target.writeList(record.Excluded, int64(h.segments.segmentSlots)*cellSizeBytes)
	if err != nil {
		// Keep the decision even if there is no space for its list.
		unmarked := *record
		unmarked.KnownDepth = 0
		encodeDetails(cell, &unmarked, listReference{})
		return err
	}
	encodeDetails(cell, record, list)
	return nil
}
