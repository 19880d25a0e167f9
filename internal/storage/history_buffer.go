package storage

import (
	"cmp"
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
// FlushRecords. The caller must not modify their lists afterwards.
//
// mergeRecords combines the records of one slot. A record whose decision conflicts with
// the stored one is dropped, here or in FlushRecords, and TakeConflicts reports it.
// A full buffer rejects further slots with ErrBufferFull. It never drops a
// record, because an acceptor retires its vote once it can read the decision.
// After an error the other records are still added.
func (s *Store) BufferRecords(records []model.SlotRecord) error {
	s.votes.bufferDecisions(records)
	return s.bufferRecords(records)
}

func (h *history) bufferRecords(records []model.SlotRecord) error {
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
	if record.CheckpointValue != nil {
		h.checkpoint = model.Checkpoint{Slot: record.Slot, Value: *record.CheckpointValue}
		record.CheckpointValue, record.CheckpointChange = nil, model.ChangeNone
	}
	previous, isBuffered := h.buffer[record.Slot]
	switch {
	case h.segments.isClosed:
		return os.ErrClosed
	case record.Slot < 0 || max(len(record.Excluded), len(record.Uncounted)) > model.MaxControllers:
		return fmt.Errorf("slot=%d with %d excluded and %d uncounted, expected a slot of at least 0 and at most %d in each list",
			record.Slot, len(record.Excluded), len(record.Uncounted), model.MaxControllers)
	case isBuffered:
		var conflict error
		if record, conflict = mergeRecords(&previous.SlotRecord, record); conflict != nil {
			h.conflicts.addConflict(conflict)
			return nil
		}
	case len(h.buffer) >= MaxBufferedRecords:
		return fmt.Errorf("%w: %d records wait for the disk", ErrBufferFull, len(h.buffer))
	}
	h.version++
	h.markWritten(&record)
	h.buffer[record.Slot] = bufferedRecord{record, h.version}
	h.oldestSlot = min(h.oldestSlot, record.Slot)
	return nil
}

// flushRecords leaves the records of a failed write in the buffer.
func (h *history) flushRecords() error {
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

func (h *history) isBufferFull() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.buffer) >= MaxBufferedRecords
}
