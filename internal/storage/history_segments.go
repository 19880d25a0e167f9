package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	segmentNamePrefix = "history-"
	maxOpenSegments   = 4
)

// segment is an open file of consecutive slots: one cell per slot at a
// computed offset, followed by the excluded lists. Unwritten cells are holes.
type segment struct {
	start model.Slot
	file  File
	// recentLists holds the lists written last, newest first, for reuse by neighbouring slots.
	recentLists [4]storedList
}

// segmentSet indexes the segments of a directory by their first slot. It is not safe for concurrent use.
type segmentSet struct {
	fs           FS
	directory    string
	segmentSlots model.Slot
	// starts is ascending.
	starts []model.Slot
	// openSegments is in order of last use, newest first.
	openSegments []*segment
	closed       bool
}

func newSegmentSet(fs FS, directory string, names []string, segmentSlots model.Slot) *segmentSet {
	set := &segmentSet{fs: fs, directory: directory, segmentSlots: segmentSlots}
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

// openSegment returns the segment of slot, which is valid until the next call.
func (s *segmentSet) openSegment(slot model.Slot, create bool) (*segment, error) {
	if s.closed {
		return nil, os.ErrClosed
	}
	start := s.getStart(slot)
	for index, candidate := range s.openSegments {
		if candidate.start == start {
			copy(s.openSegments[1:index+1], s.openSegments)
			s.openSegments[0] = candidate
			return candidate, nil
		}
	}
	if err := s.closeSegmentsFrom(maxOpenSegments - 1); err != nil {
		return nil, err
	}
	file, err := s.fs.OpenFile(s.getPath(slot), create)
	if err != nil {
		return nil, err
	}
	if index, found := slices.BinarySearch(s.starts, start); !found {
		s.starts = slices.Insert(s.starts, index, start)
	}
	s.openSegments = slices.Insert(s.openSegments, 0, &segment{start: start, file: file})
	return s.openSegments[0], nil
}

// closeSegmentsFrom closes all but the keptCount most recently used segments.
func (s *segmentSet) closeSegmentsFrom(keptCount int) error {
	var err error
	for len(s.openSegments) > keptCount {
		last := len(s.openSegments) - 1
		err = errors.Join(err, s.openSegments[last].file.Close())
		s.openSegments = s.openSegments[:last]
	}
	if err != nil {
		return fmt.Errorf("close history segment: %w", err)
	}
	return nil
}

func (s *segment) getCellOffset(slot model.Slot) int64 { return int64(slot-s.start) * cellSizeBytes }
