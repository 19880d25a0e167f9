package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// CheckFiles returns an error that wraps ErrFileLost if the directory or one of its files was deleted or replaced.
// The caller runs it periodically, and treats the error as a disk failure. Recover then restores every file but those
// of the history and the output journal. It fails until a lost directory is back.
func (s *Store) CheckFiles() error {
	// The disk counts as failed already, and a pending migration has yet to replace files.
	if !s.isWritable.Load() {
		return nil
	}
	if err := s.files.checkDirectory(); err != nil {
		return s.recordFileLoss(err)
	}
	return s.recordFileLoss(describeLostFiles(s.files.listLostFiles()))
}

func describeLostFiles(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	return fmt.Errorf("%s was %w (lost files=%d)", paths[0], ErrFileLost, len(paths))
}

func (s *Store) recordFileLoss(err error) error {
	if errors.Is(err, ErrFileLost) {
		s.fileLoss.Store(&err)
	}
	return err
}

// TakeFileLoss describes the last loss that CheckFiles or Recover has found since the previous call, or returns nil.
// It does no I/O.
func (s *Store) TakeFileLoss() error {
	if loss := s.fileLoss.Swap(nil); loss != nil {
		return *loss
	}
	return nil
}

// restoreLostFiles requires syncMutex.
func (s *Store) restoreLostFiles() error {
	paths := s.files.listLostFiles()
	if s.recordFileLoss(describeLostFiles(paths)) == nil {
		return nil
	}
	if slices.ContainsFunc(paths, func(path string) bool { return isVoteFile(filepath.Base(path)) }) {
		if err := s.votes.restoreLog(); err != nil {
			return err
		}
	}
	s.checkpointFile.closeFile()
	if err := errors.Join(s.reopenSegments(paths), s.reopenJournal()); err != nil {
		return err
	}
	for _, path := range paths {
		if err := s.files.restoreFile(path); err != nil {
			return err
		}
	}
	return nil
}

// restoreLog writes the state in memory to new files.
func (l *voteLog) restoreLog() error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	return l.rewriteLog()
}

// reopenSegments closes all handles, and drops the deleted segments among lostPaths. Their slots stay in
// history.written, so they read as lost instead of undecided. The reported corruption makes the controller fetch them.
func (h *history) reopenSegments(lostPaths []string) error {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	isDeleted := map[string]bool{}
	for _, path := range lostPaths {
		_, err := h.segments.fs.GetFileID(path)
		isDeleted[path] = errors.Is(err, os.ErrNotExist)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isSegmentDeleted := func(start model.Slot) bool { return isDeleted[h.segments.getPath(start)] }
	for _, start := range h.segments.starts {
		if _, isLost := isDeleted[h.segments.getPath(start)]; isLost {
			h.reportCorruption(start, ErrFileLost)
		}
	}
	h.segments.starts = slices.DeleteFunc(h.segments.starts, isSegmentDeleted)
	h.pending.segmentStarts = slices.DeleteFunc(h.pending.segmentStarts, isSegmentDeleted)
	h.version++
	h.isOldestKnown = false
	return h.segments.evictSegments(0)
}

// reopenJournal makes the next flush write the unsynced entries again, and the newest entry to a new file.
func (j *outputJournal) reopenJournal() error {
	j.journalWriteMutex.Lock()
	defer j.journalWriteMutex.Unlock()
	j.journalMutex.Lock()
	if j.writtenCount = 0; j.newest.state != 0 {
		last := j.files[len(j.files)-1]
		j.files, j.nextIndex = append(j.files, journalFile{last.sequence + 1, last.start}), 0
		j.bufferEntry(j.newest)
	}
	j.journalMutex.Unlock()
	return j.closeHandle()
}
