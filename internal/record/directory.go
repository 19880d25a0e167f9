package record

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Directory is a client.HistorySource that reads the data directory of a stopped controller.
type Directory struct {
	*storage.Reader
	configuration backend.Configuration
	auditLog      *auditlog.Log
}

// OpenDirectory opens path without write access. names holds the controllers' names by ID, or is nil. Stored configurations replace it.
func OpenDirectory(path string, names []string) (*Directory, error) {
	fs := storage.OSFS{IsReadOnly: true}
	reader, err := storage.OpenReader(fs, path)
	if err != nil {
		return nil, err
	}
	auditLog, err := auditlog.Open(fs, path)
	stored, readError := ReadStoredConfiguration(path, reader.ControllerID, storage.RecentEpochs)
	if err := errors.Join(err, readError); err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return &Directory{reader, *cmp.Or(stored, &backend.Configuration{ID: reader.ControllerID, Names: names}), auditLog}, nil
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
	return NewHistory(&d.configuration, firstSlot, lastSlot, d.ListRecords(firstSlot, lastSlot), spans), nil
}

// CheckCorruption returns an error if the reads so far found a corrupt record.
func (d *Directory) CheckCorruption() error {
	if recordCount, first := d.TakeCorruption(); recordCount > 0 {
		return fmt.Errorf("%d records are corrupt, and read as pending or without details; the first: %w", recordCount, first)
	}
	return nil
}
