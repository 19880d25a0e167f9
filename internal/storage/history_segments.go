package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	segmentNamePrefix = "history-"
	maxOpenSegments   = 4
)

// segment is an open file of consecutive slots: one cell per slot at a
// computed offset, followed by the lists. Unwritten cells are holes.
type segment struct {
	start, end model.Slot
	file       File
	// referenceCount counts the running operations, plus one while the segment is in openSegments.
	referenceCount int
	// recentLists holds the lists written last, newest first, for reuse by
	// neighbouring slots. Only the holder of writeMutex uses it.
	recentLists [4]storedLists
	// unreadableBlocks has the offset of each block whose read has failed, until the next write to it.
	unreadableBlocks sync.Map
	// hasZeroedBlock is set until that is reported. Only the holder of writeMutex uses it.
	hasZeroedBlock bool
	// hasCorruptList is set by a read, so that a rewrite does not reuse the corrupt copy.
	hasCorruptList atomic.Bool
}

// segmentSet indexes the segments of a directory by their first slot.
type segmentSet struct {
	fs           FS
	directory    string
	segmentSlots model.Slot

	// mutex guards the fields below. The caller of a method that uses them holds it.
	mutex *sync.Mutex
	// starts is ascending.
	starts []model.Slot
	// openSegments is in order of last use, newest first.
	openSegments []*segment
	isClosed     bool
}

func newSegmentSet(fs FS, directory string, names []string, segmentSlots model.Slot, mutex *sync.Mutex) *segmentSet {
	set := &segmentSet{fs: fs, directory: directory, segmentSlots: segmentSlots, mutex: mutex}
	for _, name := range names {
		if start, isSegment := parseSegmentName(name); isSegment && start == set.getStart(start) {
			set.starts = append(set.starts, start)
		}
	}
	slices.Sort(set.starts)
	return set
}

func formatSegmentName(start model.Slot) string {
	return segmentNamePrefix + strconv.FormatInt(int64(start), 10)
}

func parseSegmentName(name string) (model.Slot, bool) {
	start, err := strconv.ParseInt(strings.TrimPrefix(name, segmentNamePrefix), 10, 64)
	return model.Slot(start), err == nil && start >= 0 && name == formatSegmentName(model.Slot(start))
}

func (s *segmentSet) getStart(slot model.Slot) model.Slot { return slot - slot%s.segmentSlots }

func (s *segmentSet) getPath(slot model.Slot) string {
	return filepath.Join(s.directory, formatSegmentName(s.getStart(slot)))
}

func (s *segmentSet) hasSegment(slot model.Slot) bool {
	_, found := slices.BinarySearch(s.starts, s.getStart(slot))
	return found && slot >= 0
}

// useSegment passes the segment of slot to operation. It unlocks mutex while
// it opens the file and while operation runs.
func (s *segmentSet) useSegment(slot model.Slot, create bool, operation func(*segment) error) error {
	target := s.findOpenSegment(s.getStart(slot))
	if target == nil {
		var err error
		if target, err = s.openSegment(s.getStart(slot), create); err != nil {
			return err
		}
	}
	target.referenceCount++
	s.mutex.Unlock()
	err := operation(target)
	s.mutex.Lock()
	keptCount := maxOpenSegments
	// A file that was opened on a read-only mount takes no write after a remount.
	if errors.Is(err, syscall.EROFS) {
		keptCount = 0
	}
	return errors.Join(err, target.releaseReference(), s.evictSegments(keptCount))
}

func (s *segmentSet) readCells(first model.Slot, cells []byte) error {
	return s.useSegment(first, false, func(source *segment) error { return source.readCells(first, cells) })
}

// findOpenSegment also marks the segment as used last.
func (s *segmentSet) findOpenSegment(start model.Slot) *segment {
	for index, candidate := range s.openSegments {
		if candidate.start == start {
			copy(s.openSegments[1:index+1], s.openSegments)
			s.openSegments[0] = candidate
			return candidate
		}
	}
	return nil
}

func (s *segmentSet) openSegment(start model.Slot, create bool) (*segment, error) {
	s.mutex.Unlock()
	file, err := s.fs.OpenFile(s.getPath(start), create)
	s.mutex.Lock()
	if err != nil {
		return nil, err
	}
	// While mutex was unlocked, the segment can have been opened by another caller, or removed.
	if existing := s.findOpenSegment(start); existing != nil {
		return existing, file.Close()
	}
	if index, found := slices.BinarySearch(s.starts, start); !found {
		if !create {
			return nil, errors.Join(os.ErrNotExist, file.Close())
		}
		s.starts = slices.Insert(s.starts, index, start)
	}
	s.openSegments = slices.Insert(s.openSegments, 0, &segment{start: start, end: start + s.segmentSlots, file: file, referenceCount: 1})
	return s.openSegments[0], nil
}

// evictSegments keeps the keptCount most recently used segments. Each other one closes after its running operations.
func (s *segmentSet) evictSegments(keptCount int) error {
	var err error
	for len(s.openSegments) > keptCount {
		last := len(s.openSegments) - 1
		err = errors.Join(err, s.openSegments[last].releaseReference())
		s.openSegments = s.openSegments[:last]
	}
	return err
}

func (s *segment) releaseReference() error {
	if s.referenceCount--; s.referenceCount > 0 {
		return nil
	}
	return s.file.Close()
}

func (s *segment) getCellOffset(slot model.Slot) int64 { return int64(slot-s.start) * cellSizeBytes }

// readCells fills the readable cells also if it returns errUnreadableBlock.
func (s *segment) readCells(first model.Slot, cells []byte) error {
	hasUnreadable, err := s.readKnownBlocks(cells, s.getCellOffset(first))
	if hasUnreadable && err == nil {
		return errUnreadableBlock
	}
	return err
}
