package storage

import "slices"

// supersedeLastEntry follows a failed append. If the output differs from the last entry on the disk, or is about to, it flags that entry in place, which
// needs no free space. It requires journalWriteMutex. It ignores errors, because the caller reports the append's, and the next flush tries again.
func (j *outputJournal) supersedeLastEntry() {
	j.journalMutex.Lock()
	files, newest := j.files, j.newest
	j.journalMutex.Unlock()
	for _, file := range slices.Backward(files) {
		entries, err := j.readEntries(file, nil)
		if err != nil || j.isJournalClosed {
			return
		}
		index := entries.countEntries() - 1
		if index < 0 {
			continue
		}
		last := entries.getEntry(index)
		if last.state != 0 && !last.isSuperseded && (newest.isChanging || newest.output.Kilowatts != last.output.Kilowatts) {
			last.isSuperseded = true
			j.overwriteEntry(locatedEntry{last, file, index})
		}
		return
	}
}

func (j *outputJournal) overwriteEntry(entry locatedEntry) {
	var block [outputEntrySizeBytes]byte
	encodeOutputEntry(block[:], entry.index, &entry.outputEntry)
	if file, err := j.fs.OpenFile(j.getFilePath(entry.file), false); err == nil {
		_ = writeAndSync(file, block[:], int64(entry.index)*outputEntrySizeBytes)
		_ = file.Close()
	}
}
