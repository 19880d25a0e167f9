package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// emptyLogFileName stands for a vote log without votes, and takes none of its preallocated space. A change that a controller
// misses can make it an acceptor, and this file then distinguishes its intact disk from an empty one.
//
//	0 lost through (8)
const emptyLogFileName = "no-votes"

// BufferEmptyVoteLog makes the next SyncOutputs store an empty vote log with model.RecoveryState.LostThrough.
// It has no effect if lostThrough is 0, or if the directory has a vote log by then.
func (s *Store) BufferEmptyVoteLog(lostThrough model.Slot) {
	if lostThrough != 0 {
		s.votes.bufferedEmptyLog.Store(int64(lostThrough))
	}
}

func (l *voteLog) saveEmptyLog() error {
	lostThrough := l.bufferedEmptyLog.Load()
	if lostThrough == 0 {
		return nil
	}
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if !l.hasFiles {
		// A failed write can have created the file too.
		l.hasEmptyLogFile = true
		contents := encodeCheckedFile(emptyLogFileName, byteOrder.AppendUint64(nil, uint64(lostThrough)))
		if err := ReplaceFile(l.fs, filepath.Join(l.directory, emptyLogFileName), contents); err != nil {
			return fmt.Errorf("write %s: %w", emptyLogFileName, err)
		}
	}
	l.bufferedEmptyLog.Store(0)
	return nil
}

// readEmptyLog changes recovered if the directory has an intact empty log, and no other.
func (l *voteLog) readEmptyLog(directory *dataDirectory, recovered *Recovered) {
	if l.hasEmptyLogFile = slices.Contains(directory.names, emptyLogFileName); l.hasFiles {
		return
	}
	if payload := directory.readOptionalFile(emptyLogFileName); len(payload) == 8 {
		l.recoveryState.LostThrough = model.Slot(byteOrder.Uint64(payload))
		recovered.Disk, recovered.RecoveryState = model.DiskUnconfirmed, l.recoveryState
	}
}

// removeEmptyLog precedes the first confirmed vote, so that the loss of the vote files is noticed.
func (l *voteLog) removeEmptyLog() error {
	if !l.hasEmptyLogFile {
		return nil
	}
	err := errors.Join(removeIfPresent(l.fs, filepath.Join(l.directory, emptyLogFileName)), l.fs.SyncDirectory(l.directory))
	l.hasEmptyLogFile = err != nil
	return err
}

// rewindEmptyLog lowers the lost slots as rewindVotes does. An unreadable file stays, and counts as an empty disk.
func (d *dataDirectory) rewindEmptyLog(report *RewindReport) error {
	payload := d.readOptionalFile(emptyLogFileName)
	if len(payload) != 8 || model.Slot(byteOrder.Uint64(payload)) < report.FirstSlot {
		return nil
	}
	return d.writeCheckedFile(emptyLogFileName, byteOrder.AppendUint64(nil, uint64(report.FirstSlot-1)))
}
