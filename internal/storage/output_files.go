package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	journalFileNameFormat = "outputs-%d-%d"
	// A file grows by whole pages. A sync that changes no file size needs no commit of the file system's journal.
	entriesPerPage = 4096 / outputEntrySizeBytes
)

// journalFile holds consecutive entries whose times are in the history segment that begins
// at start. The clock can step, so only sequence orders the files.
type journalFile struct {
	sequence int64
	start    model.Slot
}

func (f journalFile) getName() string { return fmt.Sprintf(journalFileNameFormat, f.sequence, f.start) }

func parseJournalFileName(name string) (file journalFile, isJournal bool) {
	_, err := fmt.Sscanf(name, journalFileNameFormat, &file.sequence, &file.start)
	return file, err == nil && file.start >= 0 && name == file.getName()
}

func (j *outputJournal) getFilePath(file journalFile) string {
	return filepath.Join(j.path, file.getName())
}

// entryTable holds the encoded entries of one file.
type entryTable []byte

// countEntries omits the unwritten entries at the end.
func (t entryTable) countEntries() int {
	return (len(bytes.TrimRight(t, "\x00")) + outputEntrySizeBytes - 1) / outputEntrySizeBytes
}

func (t entryTable) getEntry(index int) outputEntry {
	return decodeOutputEntry(t[index*outputEntrySizeBytes:min((index+1)*outputEntrySizeBytes, len(t))], index)
}

// decodeEntry is entries.getEntry, and reports a corrupt entry once. One of zeros was never written.
func (j *outputJournal) decodeEntry(file journalFile, entries entryTable, index int) outputEntry {
	entry := entries.getEntry(index)
	if entry.state != 0 || entries[:min((index+1)*outputEntrySizeBytes, len(entries))].countEntries() <= index {
		return entry
	}
	if _, isReported := j.reportedEntries.LoadOrStore(locatedEntry{file: file, index: index}, nil); !isReported {
		j.records.mutex.Lock()
		defer j.records.mutex.Unlock()
		reports := &j.records.corruption
		reports.recordCount++
		reports.first = cmp.Or(reports.first, fmt.Errorf("output journal %s: entry %d fails its checksum, so the output of that time is unknown", j.getFilePath(file), index))
	}
	return entry
}

// readEntries returns the entries of file, the unsynced ones included.
func (j *outputJournal) readEntries(file journalFile, unsynced []locatedEntry) (entryTable, error) {
	contents, err := ReadFile(j.fs, j.getFilePath(file))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range unsynced {
		if offset := entry.index * outputEntrySizeBytes; entry.file == file {
			contents = append(contents, make([]byte, max(offset+outputEntrySizeBytes-len(contents), 0))...)
			encodeOutputEntry(contents[offset:], entry.index, &entry.outputEntry)
		}
	}
	return contents, nil
}

// flushJournal makes one write for each run of consecutive entries in a page.
func (j *outputJournal) flushJournal() error {
	j.journalWriteMutex.Lock()
	defer j.journalWriteMutex.Unlock()
	j.journalMutex.Lock()
	remaining := j.unsynced[j.writtenCount:]
	j.journalMutex.Unlock()
	for len(remaining) > 0 {
		first, count := remaining[0], 1
		for count < len(remaining) && remaining[count].file == first.file && remaining[count].index == first.index+count && remaining[count].index%entriesPerPage != 0 {
			count++
		}
		if err := j.writeEntries(remaining[:count]); err != nil {
			j.supersedeLastEntry()
			return fmt.Errorf("write output journal: %w", err)
		}
		remaining = remaining[count:]
		j.journalMutex.Lock()
		j.writtenCount += count
		j.journalMutex.Unlock()
	}
	j.writeBootID()
	return nil
}

func (j *outputJournal) writeEntries(entries []locatedEntry) error {
	if j.isJournalClosed {
		return os.ErrClosed
	}
	if file := entries[0].file; j.handle == nil || j.handleFile != file {
		if err := j.closeHandle(); err != nil {
			return err
		}
		handle, err := j.fs.OpenFile(j.getFilePath(file), true)
		if err != nil {
			return err
		}
		j.handle, j.handleFile = handle, file
	}
	first, end := entries[0].index, entries[0].index+len(entries)
	if pageStart := (end - 1) / entriesPerPage * entriesPerPage; pageStart >= first {
		end = pageStart + entriesPerPage
	}
	contents := make([]byte, (end-first)*outputEntrySizeBytes)
	for offset := range entries {
		encodeOutputEntry(contents[offset*outputEntrySizeBytes:], entries[offset].index, &entries[offset].outputEntry)
	}
	_, err := j.handle.WriteAt(contents, int64(first)*outputEntrySizeBytes)
	return err
}

// syncJournal syncs the written entries. After a failure the next flush writes them again. Calls must not overlap.
func (j *outputJournal) syncJournal() error {
	j.journalMutex.Lock()
	written := j.unsynced[:j.writtenCount]
	j.journalMutex.Unlock()
	if len(written) == 0 {
		return nil
	}
	err := j.syncEntries(written)
	j.journalWriteMutex.Lock()
	defer j.journalWriteMutex.Unlock()
	j.journalMutex.Lock()
	defer j.journalMutex.Unlock()
	if err != nil {
		j.writtenCount = 0
		return err
	}
	j.unsynced, j.writtenCount = slices.Clone(j.unsynced[len(written):]), j.writtenCount-len(written)
	return nil
}

func (j *outputJournal) syncEntries(entries []locatedEntry) error {
	hasNewFile := false
	for offset, entry := range entries {
		hasNewFile = hasNewFile || entry.index == 0
		if offset == 0 || entry.file != entries[offset-1].file {
			if err := syncFile(j.fs, j.getFilePath(entry.file)); err != nil {
				return err
			}
		}
	}
	if hasNewFile {
		return j.fs.SyncDirectory(j.path)
	}
	return nil
}

// deleteExpiredJournalFiles removes each synced file whose spans end before retentionStart. Calls must not overlap syncJournal.
func (j *outputJournal) deleteExpiredJournalFiles(retentionStart model.Slot) error {
	j.journalMutex.Lock()
	var kept, expired []journalFile
	for position, file := range j.files {
		isSynced := len(j.unsynced) == 0 || file.sequence < j.unsynced[0].file.sequence
		if isSynced && position < len(j.files)-1 && max(file.start, j.files[position+1].start) < retentionStart {
			expired = append(expired, file)
		} else {
			kept = append(kept, file)
		}
	}
	j.files = kept
	j.journalMutex.Unlock()
	var err error
	for _, file := range expired {
		err = errors.Join(err, removeIfPresent(j.fs, j.getFilePath(file)))
	}
	return err
}

func (j *outputJournal) closeHandle() error {
	handle := j.handle
	if j.handle = nil; handle == nil {
		return nil
	}
	return handle.Close()
}

func (j *outputJournal) closeJournal() error {
	j.journalWriteMutex.Lock()
	defer j.journalWriteMutex.Unlock()
	j.isJournalClosed = true
	return j.closeHandle()
}
