package auditlog

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// rewindFileFormat names an empty file by the fields of a rewindBoundary.
const rewindFileFormat = "audit-v1-rewind-%d-%d"

// rewindBoundary states that a rewind to firstSlot has followed the entry lastSequence.
type rewindBoundary struct {
	lastSequence int64
	firstSlot    model.Slot
}

// RecordRewind durably marks the present entries that are dated in or after firstSlot as client.AuditEntry.IsRewound.
// No controller may be using directory.
func RecordRewind(fs storage.FS, directory string, firstSlot model.Slot) error {
	log, err := Open(fs, directory, slog.New(slog.DiscardHandler))
	if err != nil || log.lastSequence == 0 {
		return err
	}
	return storage.ReplaceFile(fs, filepath.Join(directory, fmt.Sprintf(rewindFileFormat, log.lastSequence, firstSlot)), nil)
}

// loadRewinds also raises lastSequence, so that no boundary covers a new entry after a loss of the newest segments.
func (l *Log) loadRewinds(fs storage.FS, directory string) error {
	names, err := fs.ListDirectory(directory)
	for _, name := range names {
		var boundary rewindBoundary
		if _, err := fmt.Sscanf(name, rewindFileFormat, &boundary.lastSequence, &boundary.firstSlot); err == nil {
			l.rewinds, l.lastSequence = append(l.rewinds, boundary), max(l.lastSequence, boundary.lastSequence)
		}
	}
	return err
}

func (l *Log) isRewound(entry client.AuditEntry) bool {
	return slices.ContainsFunc(l.rewinds, func(boundary rewindBoundary) bool {
		return entry.Sequence <= boundary.lastSequence && getSlot(entry) >= boundary.firstSlot
	})
}
