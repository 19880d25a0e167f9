package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// recentSlotCount exceeds the number of slots for which the engine can know more than it has stored.
const recentSlotCount = 64

// ListHistory implements backend.Backend. It reads the disk without holding the mutex.
func (n *Node) ListHistory(ctx context.Context, first, last model.Slot) ([]model.SlotRecord, []model.OutputSpan, error) {
	var readAt time.Duration
	// Crossing a boundary first puts the present output into the journal.
	if err := n.callEngine(func(now model.Instant) {
		n.engine.ObserveClock(now, &n.output)
		readAt = now.Wall
	}); err != nil {
		return nil, nil, err
	}
	records := n.listRecords(first, last, model.GetSlot(readAt))
	var syncError error
	for index := 0; index < len(records) && syncError == nil; index++ {
		syncError = n.waitUntilSynced(ctx, records[index].Slot)
	}
	if errors.Is(syncError, backend.ErrUnstored) {
		syncError = &backend.PartlyStoredError{Stored: slices.DeleteFunc(slices.Clone(records), func(record model.SlotRecord) bool {
			return n.store.HasUnsyncedDecision(record.Slot)
		})}
	}
	spans, err := n.store.ListOutputSpans(first.GetStart(), (last + 1).GetStart(), readAt)
	return records, spans, cmp.Or(err, syncError)
}

// listRecords returns the known records from first to last, whether or not they are synced.
func (n *Node) listRecords(first, last, currentSlot model.Slot) []model.SlotRecord {
	records := slices.AppendSeq(make([]model.SlotRecord, 0, last-first+1), n.store.ListRecords(first, last))
	for index := len(records) - 1; index >= 0 && records[index].Slot > currentSlot-recentSlotCount && index >= len(records)-recentSlotCount; index-- {
		_ = n.callEngine(func(model.Instant) {
			if record, found := n.engine.GetRecentRecord(records[index].Slot); found {
				records[index] = record
			}
		})
	}
	return records
}
