package auditlog

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/mistral-grid/gridpact/internal/storage"
)

// segmentWatch finds the segments that another program deletes, replaces or truncates. Only the
// current one can be restored, because a handle for each would keep a deletion from freeing space.
type segmentWatch struct {
	reportLoss       func(path string)
	expectedSegments []int64
	// handle keeps the current segment readable after a deletion. It is nil until that segment exists.
	handle   storage.File
	handleID storage.FileID
}

// acquireHandle opens the current segment, and creates it unless it has synced entries.
func (s *segmentFiles) acquireHandle() error {
	if s.handle != nil {
		return nil
	}
	path := s.getPath(s.current)
	handle, err := s.fs.OpenFile(path, s.syncedBytes == 0)
	if err != nil {
		return err
	}
	if s.handleID, err = s.fs.GetFileID(path); err != nil {
		return errors.Join(err, handle.Close())
	}
	if s.handle = handle; !slices.Contains(s.expectedSegments, s.current) {
		s.expectedSegments = append(s.expectedSegments, s.current)
	}
	return nil
}

func (s *segmentFiles) releaseHandle() {
	if s.handle != nil {
		_ = s.handle.Close() // Nothing was written through it.
		s.handle = nil
	}
}

func (s *segmentFiles) endCurrentSegment() {
	s.releaseHandle()
	s.current = 0
}

// checkSegments reports each missing segment once. It ends the current one if that cannot be restored.
func (s *segmentFiles) checkSegments() {
	s.expectedSegments = slices.DeleteFunc(s.expectedSegments, func(segment int64) bool {
		_, err := s.fs.GetFileID(s.getPath(segment))
		if !errors.Is(err, fs.ErrNotExist) || segment == s.current && s.handle != nil {
			return false
		}
		if s.reportLoss(s.getPath(segment)); segment == s.current {
			s.endCurrentSegment()
		}
		return true
	})
}

// restoreCurrentSegment copies the synced entries back if the path names no file or another one. It ends a truncated segment.
func (s *segmentFiles) restoreCurrentSegment() error {
	if s.handle == nil {
		return nil
	}
	path := s.getPath(s.current)
	if sizeBytes, err := s.handle.GetSize(); err == nil && sizeBytes < s.syncedBytes {
		s.reportLoss(path)
		s.endCurrentSegment()
		return nil
	}
	if err := storage.CheckFileID(s.fs, path, s.handleID); !errors.Is(err, storage.ErrFileLost) {
		return err
	}
	s.reportLoss(path)
	content, err := io.ReadAll(io.NewSectionReader(s.handle, 0, s.syncedBytes))
	if err == nil {
		err = storage.ReplaceFile(s.fs, path, content)
	}
	if err != nil {
		return err
	}
	s.releaseHandle()
	return s.acquireHandle()
}
