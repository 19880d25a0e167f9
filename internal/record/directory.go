package record

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Directory is a client.HistorySource that reads the data directory of a stopped controller.
type Directory struct {
	*storage.Reader
	configuration backend.Configuration
	auditLog      *auditlog.Log
	// lostSlot is a slot that a read has found lost, or 0.
	lostSlot atomic.Int64
}

// OpenDirectory opens path without write access. names holds the controllers' names by ID, or is nil. Stored configurations replace it.
func OpenDirectory(path string, names []string) (*Directory, error) {
	fs := migration.NewReadOnlyFS(storage.OSFS{IsReadOnly: true})
	reader, err := storage.OpenReader(fs, path)
	if err != nil {
		return nil, err
	}
	auditLog, err := auditlog.Open(fs, path, slog.New(slog.DiscardHandler))
	stored, readError := ReadStoredConfiguration(path, reader.ControllerID, storage.RecentEpochs)
	if err := errors.Join(err, readError); err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return &Directory{Reader: reader, configuration: *cmp.Or(stored, &backend.Configuration{ID: reader.ControllerID, Names: names}), auditLog: auditLog}, nil
}

// ListEpochStarts returns the stored, committed configurations.
func (d *Directory) ListEpochStarts() (epochs Epochs) {
	for _, held := range d.configuration.Epochs {
		epochs = append(epochs, EpochStart{int64(held.Record.StartSlot), held.Content})
	}
	return epochs
}

// ListAuditEntries is client.Client.ListAuditEntries.
func (d *Directory) ListAuditEntries(_ context.Context, query client.AuditQuery) (client.AuditPage, error) {
	return d.auditLog.ListEntries(query)
}

// GetHistory implements client.HistorySource. A corrupt record reads as pending; CheckCorruption reports it.
func (d *Directory) GetHistory(_ context.Context, first, last int64) (*client.History, error) {
	firstSlot, lastSlot := model.Slot(first), model.Slot(last)
	spans, err := d.ListOutputSpans(firstSlot.GetStart(), (lastSlot + 1).GetStart(), timeutil.GetUnixTime())
	if err != nil {
		return nil, err
	}
	history := NewHistory(&d.configuration, firstSlot, lastSlot, d.ListRecords(firstSlot, lastSlot), spans)
	history.PrunedEnd = int64(d.GetPrunedEnd())
	d.lostSlot.CompareAndSwap(0, d.findLostSlot(history))
	return history, nil
}

// findLostSlot returns a pending slot that was synced, or 0. The output journal also proves some that the directory does not list: the newest, and those of an earlier format.
func (d *Directory) findLostSlot(history *client.History) int64 {
	isApplied := map[int64]bool{}
	for _, span := range history.Outputs {
		// An unarmed output can be adopted from a peer, without its decision.
		isApplied[span.AppliedSlot] = isApplied[span.AppliedSlot] || span.Armed
	}
	var validPendingCount int64
	for slot := range history.IterateSlots() {
		if validPendingCount++; slot.State != client.StatePending || slot.SiteOutput == nil || !slot.SiteOutput.Valid {
			validPendingCount = 0
		}
		// A valid output needs the decision of the slot that is due.
		if slot.State == client.StatePending && (isApplied[slot.Slot] || d.WasSynced(model.Slot(slot.Slot))) || validPendingCount > int64(roster.MaxActionDelay) {
			return slot.Slot
		}
	}
	return 0
}

// CheckCorruption returns an error if the reads so far found a corrupt or lost record.
func (d *Directory) CheckCorruption() error {
	if recordCount, first := d.TakeCorruption(); recordCount > 0 {
		return fmt.Errorf("%d records are corrupt, and read as pending or without details; the first: %w", recordCount, first)
	}
	if slot := d.lostSlot.Load(); slot != 0 {
		return fmt.Errorf("decided slots around slot=%d read as pending: a history file is truncated or missing, or power failed before its sync", slot)
	}
	return d.RestoreFailure
}
