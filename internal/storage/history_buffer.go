package storage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MaxBufferedRecords bounds the slots whose records wait for a write. It is 4.5
// hours of slots, and leaves room for the bursts of a controller that fetches history.
const MaxBufferedRecords = 1 << 16

// bufferedRecord is a record that waits for FlushRecords.
type bufferedRecord struct {
	model.SlotRecord
	// version is the history's version after the record entered the buffer.
	version uint64
}

// BufferRecords adds records, in any slot order, to the write buffer without
// I/O. Reads return them at once, but they survive the process only after
// FlushRecords. The caller must not modify their excluded lists afterwards.
//
// The last record of a slot wins, except that a decision is never replaced: one
// with another proposal gives ErrConflictingDecision, here or in FlushRecords.
// A full buffer rejects further slots with ErrBufferFull. It never drops a
// record, because an acceptor retires its vote once it can read the decision.
// After an error the other records are still added.
func (h *history) BufferRecords(records []model.SlotRecord) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var firstErr error
	for _, record := range records {
		if err := h.bufferRecord(record); err != nil && firstErr == nil {
			firstErr = fmt.Errorf("write history %s: %w", h.segments.getPath(record.Slot), err)
		}
	}
	return firstErr
}

func (h *history) bufferRecord(record model.SlotRecord) error {
	previous, isBuffered := h.buffer[record.Slot]
	switch {
	case h.segments.isClosed:
		return os.ErrClosed
	case record.Slot < 0 || len(record.Excluded) > model.MaxControllers:
		return fmt.Errorf("slot=%d with %d excluded, expected a slot of at least 0 and at most %d excluded",
			record.Slot, len(record.Excluded), model.MaxControllers)
	case isBuffered:
		if err := checkSameProposal(previous.Decision, &record); err != nil {
			return err
		}
		record.Decision = previous.Decision
	case len(h.buffer) >= MaxBufferedRecords:
		return fmt.Errorf("%w: %d records wait for the disk", ErrBufferFull, len(h.buffer))
	}
	h.version++
	h.buffer[record.Slot] = bufferedRecord{record, h.version}
	h.oldestSlot = min(h.oldestSlot, record.Slot)
	return nil
}

func checkSameProposal(stored model.Decision, record *model.SlotRecord) error {
	if stored.Proposal != record.Proposal {
		return fmt.Errorf("%w: slot=%d has %+v, got %+v", ErrConflictingDecision, record.Slot, stored.Proposal, record.Proposal)
	}
	return nil
}

// FlushRecords writes the records buffered before the call, without syncing.
// No read and no BufferRecords waits for it. The records of a failed write
// stay in the buffer, and the next call writes them again.
func (h *history) FlushRecords() error {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	batch := h.flushBatch[:0]
	h.mutex.Lock()
	for _, record := range h.buffer {
		batch = append(batch, record)
	}
	h.mutex.Unlock()
	slices.SortFunc(batch, func(a, b bufferedRecord) int { return cmp.Compare(a.Slot, b.Slot) })

	var firstErr error
	for remaining := batch; len(remaining) > 0; {
		recordCount := h.countSpanRecords(remaining)
		if err := h.flushSpan(remaining[:recordCount]); err != nil && firstErr == nil {
			firstErr = fmt.Errorf("write history %s: %w", h.segments.getPath(remaining[0].Slot), err)
		}
		remaining = remaining[recordCount:]
	}
	h.recycleBatch(batch)
	return firstErr
}

// recycleBatch keeps the memory of a small batch, and frees that of a burst: a map never shrinks.
func (h *history) recycleBatch(batch []bufferedRecord) {
	const maxRecycledRecords = 64
	if len(batch) <= maxRecycledRecords {
		h.flushBatch = batch
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.buffer) <= maxRecycledRecords {
		remaining := make(map[model.Slot]bufferedRecord, len(h.buffer))
		maps.Copy(remaining, h.buffer)
		h.buffer = remaining
	}
}

// WriteRecords is BufferRecords followed by FlushRecords, for a caller that may wait for the disk.
func (h *history) WriteRecords(records []model.SlotRecord) error {
	return errors.Join(h.BufferRecords(records), h.FlushRecords())
}
