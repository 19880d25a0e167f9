package storage

import (
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Reader reads the data directory of a stopped controller. It modifies nothing.
type Reader struct {
	ClusterID    string
	ControllerID model.NodeID
	records      *history
	journal      *outputJournal
	syncedSlots  slotSet
	// RestoreFailure is set if decisions of the vote log or the overflow file can be missing. The history is still readable.
	RestoreFailure error
}

// OpenReader refuses a directory that a controller has locked. It keeps no lock, so the controller can start.
func OpenReader(fs FS, directory string) (*Reader, error) {
	reader, err := openReader(fs, directory)
	if err != nil {
		return nil, fmt.Errorf("data directory %s: %w", directory, err)
	}
	return reader, nil
}

func openReader(fs FS, path string) (*Reader, error) {
	lock, err := fs.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	if err := lock.Close(); err != nil {
		return nil, err
	}
	directory, err := readExistingDirectory(fs, path)
	if err != nil {
		return nil, err
	}
	return newReader(directory)
}

func newReader(directory *dataDirectory) (reader *Reader, err error) {
	reader = &Reader{ClusterID: directory.header.clusterID, ControllerID: directory.header.controllerID, records: openHistory(directory, 0), syncedSlots: directory.readSyncedSlots()}
	if reader.journal, err = openOutputJournal(directory, reader.records); err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	reader.RestoreFailure = reader.restoreDecisions(directory.fs, directory.path)
	return reader, nil
}

// restoreDecisions is Store.restoreDecisions.
func (r *Reader) restoreDecisions(fs FS, path string) error {
	votes, _, err := readVoteLog(fs, path)
	if err != nil {
		return err
	}
	// Only the vote log lists the slots of the overflow file.
	for _, synced := range votes.syncedSlots.intersectRange(r.records.GetPrunedEnd(), noSlot) {
		r.syncedSlots.addRange(synced.first, synced.last)
	}
	overflow, err := readOverflowFile(fs, path)
	overflowed, _ := decodeOverflowEntries(overflow.entries)
	return errors.Join(err, overflow.corruption, r.records.bufferMissingDecisions(votes.decisions, overflowed))
}

func readExistingDirectory(fs FS, path string) (*dataDirectory, error) {
	directory, err := readDirectory(fs, path)
	if err == nil && directory.header.version == 0 {
		return nil, fmt.Errorf("%w: file %q does not exist", ErrUnknownOwner, identityFileName)
	}
	return directory, err
}

// GetSlotRange returns the oldest stored slot and the last written one, or false if the history is empty.
func (r *Reader) GetSlotRange() (oldest, newest model.Slot, found bool) {
	oldest, found = r.records.GetOldestSlot()
	return oldest, max(r.records.endSlot-1, r.records.FindNewestWritten(0, noSlot)), found
}

// WasInShadowMode reports whether the last process ran in shadow mode.
func (r *Reader) WasInShadowMode() bool { return r.journal.isShadow }

// GetPrunedEnd is Store.GetPrunedEnd.
func (r *Reader) GetPrunedEnd() model.Slot { return r.records.GetPrunedEnd() }

// ListRecords is Store.ListRecords.
func (r *Reader) ListRecords(first, last model.Slot) iter.Seq[model.SlotRecord] {
	return r.records.ListRecords(first, last)
}

// ListOutputSpans is Store.ListOutputSpans.
func (r *Reader) ListOutputSpans(from, until, now time.Duration) ([]model.OutputSpan, error) {
	spans, err := r.journal.ListOutputSpans(from, until, now)
	return r.records.addLevels(spans), err
}

// TakeCorruption is Store.TakeCorruption.
func (r *Reader) TakeCorruption() (recordCount int, first error) { return r.records.TakeCorruption() }

// Close releases the files.
func (r *Reader) Close() error { return r.records.closeSegments() }
