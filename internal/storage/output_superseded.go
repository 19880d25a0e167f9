package storage

import (
	"errors"
	"slices"
)

// supersedeLastEntry follows a failed append. If the output differs from the last entry on the disk, or is about to, it flags that entry in place, which
// needs no free space. It requires journalWriteMutex. It ignores errors, because the caller reports the append's, and the next flush tries again.
func (j *outputJournal) supersedeLastEntry() {
	j.journalMutex.Lock()
	newest := j.newest
	j.journalMutex.Unlock()
	if last := j.readLastEntry(); last.state != 0 && !last.isSuperseded && (newest.isChanging || newest.isSuperseded || newest.output.Kilowatts != last.output.Kilowatts) {
		last.isSuperseded = true
		_ = j.overwriteEntry(last)
	}
}

// mayHaveMissedWrites reports whether the disk refuses even a write in place. An earlier process can then have changed its output without a trace.
func (j *outputJournal) mayHaveMissedWrites() bool {
	j.journalWriteMutex.Lock()
	defer j.journalWriteMutex.Unlock()
	last := j.readLastEntry()
	return last.state != 0 && j.overwriteEntry(last) != nil
}

// readLastEntry returns the last entry on the disk, or zero unless that is intact. It requires journalWriteMutex.
func (j *outputJournal) readLastEntry() locatedEntry {
	j.journalMutex.Lock()
	files := j.files
	j.journalMutex.Unlock()
	for _, file := range slices.Backward(files) {
		entries, err := j.readEntries(file, nil)
		if err != nil || j.isJournalClosed {
			break
		}
		if index := entries.countEntries() - 1; index >= 0 {
			return locatedEntry{entries.getEntry(index), file, index}
		}
	}
	return locatedEntry{}
}

func (j *outputJournal) overwriteEntry(entry locatedEntry) error {
	var block [outputEntrySizeBytes]byte
	encodeOutputEntry(block[:], entry.index, &entry.outputEntry)
	file, err := j.fs.OpenFile(j.getFilePath(entry.file), false)
	if err != nil {
		return err
	}
	return errors.Join(writeAndSync(file, block[:], int64(entry.index)*outputEntrySizeBytes), file.Close())
}
