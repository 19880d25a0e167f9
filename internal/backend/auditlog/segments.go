package auditlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/storage"
)

const (
	// segmentBytes is the size from which a segment takes no more entries.
	segmentBytes = 256 << 10
	// maxReadBytes exceeds a full segment plus a full queue. Only damage makes a file longer.
	maxReadBytes  = 8 << 20
	segmentSuffix = ".jsonl"
)

// segmentFiles stores one stream. A segment has one client.AuditEntry as JSON in each line, and is named by the
// format version and its first sequence number. readEntries may run concurrently with the other methods.
type segmentFiles struct {
	fs                storage.FS
	directory, prefix string

	// current is the first sequence number of the segment that is being written, or 0.
	current int64
	// syncedBytes is the offset for the entries that are not synced. They overwrite a last line without a line feed.
	syncedBytes       int64
	isDirectorySynced bool
	segmentWatch
}

func (s *segmentFiles) getPath(firstSequence int64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%s%012d%s", s.prefix, firstSequence, segmentSuffix))
}

// listSegments returns the first sequence numbers in ascending order.
func (s *segmentFiles) listSegments() (segments []int64, err error) {
	names, err := s.fs.ListDirectory(s.directory)
	for _, name := range names {
		number, _ := strconv.ParseInt(strings.TrimSuffix(strings.TrimPrefix(name, s.prefix), segmentSuffix), 10, 64)
		if number > 0 && name == filepath.Base(s.getPath(number)) {
			segments = append(segments, number)
		}
	}
	slices.Sort(segments)
	return segments, err
}

// findEnd prepares appends to the newest segment, and returns the highest sequence number in use, or 0.
func (s *segmentFiles) findEnd() (lastSequence int64, err error) {
	segments, err := s.listSegments()
	if err != nil || len(segments) == 0 {
		return 0, err
	}
	newest := segments[len(segments)-1]
	s.expectedSegments = segments
	// An unreadable segment must not keep the controller from starting. The log continues in a new one.
	content, err := s.readSegment(newest)
	if err == nil && len(content) < segmentBytes {
		s.current, s.syncedBytes = newest, int64(bytes.LastIndexByte(content, '\n')+1)
		_ = s.acquireHandle() // The next write tries again.
	}
	entries, _ := parseSegment(content)
	lastSequence = newest
	for _, entry := range entries {
		lastSequence = max(lastSequence, entry.Sequence)
	}
	return lastSequence, nil
}

func (s *segmentFiles) readSegment(firstSequence int64) ([]byte, error) {
	file, err := s.fs.OpenFile(s.getPath(firstSequence), false)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.NewSectionReader(file, 0, maxReadBytes))
	return content, errors.Join(err, file.Close())
}

// parseSegment ignores a last line without a line feed, which a write in progress or a power loss leaves.
// damagedIndexes has, for each damaged line, the index of the entry after it.
func parseSegment(content []byte) (entries []client.AuditEntry, damagedIndexes []int) {
	for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
		var entry client.AuditEntry
		if json.Unmarshal(line, &entry) == nil && entry.Sequence > 0 && entry.Sequence < math.MaxInt64/2 {
			entries = append(entries, entry)
		} else {
			damagedIndexes = append(damagedIndexes, len(entries))
		}
	}
	return entries, damagedIndexes
}

// entryFilter selects the entries before a sequence number that arrived from firstSlot through lastSlot.
type entryFilter struct{ before, firstSlot, lastSlot int64 }

func getFilterSlot(entry client.AuditEntry) int64 { return max(int64(getSlot(entry)), 0) }

func (f entryFilter) omitsEntry(entry client.AuditEntry) bool {
	return entry.Sequence >= f.before || getFilterSlot(entry) < f.firstSlot || getFilterSlot(entry) > f.lastSlot
}

// omitsDamagedLine reports whether the entries on both sides of a damaged line lie before the selected slots, or both after them.
func (f entryFilter) omitsDamagedLine(entries []client.AuditEntry, nextIndex int) bool {
	if nextIndex == len(entries) {
		return nextIndex > 0 && getFilterSlot(entries[nextIndex-1]) > f.lastSlot
	}
	previous, next := int64(0), getFilterSlot(entries[nextIndex])
	if nextIndex > 0 {
		previous = getFilterSlot(entries[nextIndex-1])
	}
	return max(previous, next) < f.firstSlot || min(previous, next) > f.lastSlot
}

// readEntries adds to page at least the newest count entries that filter selects, or all of them.
func (s *segmentFiles) readEntries(filter entryFilter, count int, page *client.AuditPage) error {
	segments, err := s.listSegments()
	if err != nil {
		return err
	}
	for _, firstSequence := range slices.Backward(segments) {
		if firstSequence >= filter.before || count <= 0 {
			continue
		}
		content, err := s.readSegment(firstSequence)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // The segment can have expired since the listing.
			page.DamagedLineCount++
		}
		entries, damagedIndexes := parseSegment(content)
		page.DamagedLineCount += len(slices.DeleteFunc(damagedIndexes, func(index int) bool { return filter.omitsDamagedLine(entries, index) }))
		entries = slices.DeleteFunc(entries, filter.omitsEntry)
		page.Entries, count = append(page.Entries, entries...), count-len(entries)
	}
	return nil
}

// writeEntries writes entries after the synced ones. Until a call has synced them, each call must begin with the same entries.
func (s *segmentFiles) writeEntries(entries []client.AuditEntry, syncs bool) error {
	if err := s.restoreCurrentSegment(); err != nil {
		return err
	}
	if s.current == 0 {
		s.current, s.syncedBytes, s.isDirectorySynced = entries[0].Sequence, 0, false
	}
	if err := s.acquireHandle(); err != nil {
		return err
	}
	var lines bytes.Buffer
	for _, entry := range entries {
		if err := json.NewEncoder(&lines).Encode(entry); err != nil {
			return err
		}
	}
	file, err := s.fs.OpenFile(s.getPath(s.current), false)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(lines.Bytes(), s.syncedBytes); err == nil && syncs {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil || !syncs {
		return err
	}
	if !s.isDirectorySynced {
		if err := s.fs.SyncDirectory(s.directory); err != nil {
			return err
		}
	}
	s.syncedBytes, s.isDirectorySynced = s.syncedBytes+int64(lines.Len()), true
	return nil
}
