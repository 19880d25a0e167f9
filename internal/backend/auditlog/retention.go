package auditlog

import (
	"log/slog"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
)

// retention says which segments of a stream are kept.
type retention struct {
	// minSegmentCount segments are kept at any age, so a clock that runs ahead cannot erase the log.
	minSegmentCount int
	minAge          time.Duration
	// maxSegmentCount keeps a source that never stops changing its value from filling the disk, which would end voting.
	maxSegmentCount int
}

// defaultRetention keeps 90 days, within 16 to 256 MiB.
var defaultRetention = retention{minSegmentCount: 64, minAge: 90 * 24 * time.Hour, maxSegmentCount: 1024}

// rotateSegment ends a full segment, and removes the expired ones. All written entries must be synced.
func (s *segmentFiles) rotateSegment(limits retention, now time.Time, logger *slog.Logger) error {
	if s.syncedBytes < segmentBytes {
		return nil
	}
	s.endCurrentSegment()
	segments, err := s.listSegments()
	for ; err == nil && len(segments) >= limits.minSegmentCount; segments = segments[1:] {
		if s.hasEntryAfter(segments[0], now.Add(-limits.minAge)) {
			if len(segments) < limits.maxSegmentCount {
				return nil
			}
			logger.Warn("the audit log is at its size limit; deleting entries early", "file", s.getPath(segments[0]))
		}
		s.expectedSegments = slices.DeleteFunc(s.expectedSegments, func(segment int64) bool { return segment == segments[0] })
		err = s.fs.RemoveFile(s.getPath(segments[0]))
	}
	return err
}

// hasEntryAfter is true for an unreadable segment, whose age is unknown.
func (s *segmentFiles) hasEntryAfter(firstSequence int64, limit time.Time) bool {
	content, err := s.readSegment(firstSequence)
	entries, _ := parseSegment(content)
	return err != nil || slices.ContainsFunc(entries, func(entry client.AuditEntry) bool { return entry.Time.After(limit) })
}
