package storage

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxEntryWriteDelay exceeds the time for which a journal entry waits for the next decision's flush, at any stride.
const maxEntryWriteDelay = 2 * time.Second

// MayHaveRestoredOutput reports whether another program can have replaced the output journal since the last process
// crashed. IsCopiedDirectory misses a restore in place of a backup that is newer than the birth marker.
// This evidence costs no sync, but chown and chmod leave it too, so it only outdates the output. It precedes CheckBoot.
func (j *outputJournal) MayHaveRestoredOutput() bool {
	if j.newest.state != model.RunStateCrashed {
		return false
	}
	j.journalWriteMutex.Lock()
	defer j.journalWriteMutex.Unlock()
	last := j.readLastEntry()
	times, hasTimes := readFileTimes(j.getFilePath(last.file))
	// A write sets both times. A restore either preserves only the modification time, or sets that to its own time.
	isWrittenLate := times.modifiedAt.After(time.Unix(0, int64(last.at+maxEntryWriteDelay)))
	return hasTimes && (!times.changedAt.Equal(times.modifiedAt) || isWrittenLate)
}

type fileTimes struct{ createdAt, modifiedAt, changedAt time.Time }

// readFileTimes returns false unless path exists, and its file system has birth times.
func readFileTimes(path string) (times fileTimes, hasTimes bool) {
	const mask = unix.STATX_BTIME | unix.STATX_MTIME | unix.STATX_CTIME
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, mask, &status) != nil || status.Mask&mask != mask {
		return fileTimes{}, false
	}
	convertTime := func(value unix.StatxTimestamp) time.Time { return time.Unix(value.Sec, int64(value.Nsec)) }
	return fileTimes{convertTime(status.Btime), convertTime(status.Mtime), convertTime(status.Ctime)}, true
}
