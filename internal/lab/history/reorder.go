package history

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// bucketDuration divides a slot, and in units of Resolution fits in the upper half of a sort key.
	bucketDuration = 25 * time.Millisecond
	// maxBufferedRecords bounds memory. Beyond it, the oldest records are released early.
	maxBufferedRecords = 1 << 21
)

type bucket struct {
	start   time.Duration
	records []Record
}

// Reorderer sorts records by time within a bounded window. Records with equal
// times keep their order, and one that misses the window is released at once.
// Times are truncated to Resolution, so that a live check and a later check of
// the file see the same records.
type Reorderer struct {
	window  time.Duration
	release func(*Record)
	// buckets is ascending. Records before releasedUntil have been released.
	buckets       []bucket
	releasedUntil time.Duration
	bufferedCount int
	freeBuffers   [][]Record
	sortKeys      []uint64
}

// NewReorderer returns a Reorderer that calls release, which must not retain the record.
func NewReorderer(window time.Duration, release func(*Record)) *Reorderer {
	return &Reorderer{window: window, release: release}
}

// AddRecord copies the record, and releases those that are older by more than the window.
func (r *Reorderer) AddRecord(record *Record) {
	buffered := &r.getBucket(record.At - record.At%bucketDuration).records
	*buffered = append(*buffered, *record)
	stored := &(*buffered)[len(*buffered)-1]
	stored.At -= stored.At % Resolution
	stored.Traffic.HostDelay -= stored.Traffic.HostDelay % Resolution
	stored.Traffic.QueueDelay -= stored.Traffic.QueueDelay % Resolution
	stored.StealTime -= stored.StealTime % Resolution
	if stored.Until != model.Never {
		stored.Until -= stored.Until % Resolution
	}
	r.bufferedCount++
	r.Advance(record.At)
}

// Advance releases the records that are older than now by more than the window.
func (r *Reorderer) Advance(now time.Duration) {
	r.releasedUntil = max(r.releasedUntil, now-r.window)
	for len(r.buckets) > 0 && (r.buckets[0].start+bucketDuration <= r.releasedUntil || r.bufferedCount > maxBufferedRecords) {
		r.releaseOldestBucket()
	}
}

// GetReleasedTime returns the time before which every record has been released.
func (r *Reorderer) GetReleasedTime() time.Duration {
	return r.releasedUntil - r.releasedUntil%bucketDuration
}

// Flush releases every record.
func (r *Reorderer) Flush() {
	for len(r.buckets) > 0 {
		r.releaseOldestBucket()
	}
}

func (r *Reorderer) getBucket(start time.Duration) *bucket {
	index := len(r.buckets)
	for index > 0 && r.buckets[index-1].start >= start {
		index--
	}
	if index == len(r.buckets) || r.buckets[index].start != start {
		created := bucket{start: start}
		if last := len(r.freeBuffers) - 1; last >= 0 {
			created.records, r.freeBuffers = r.freeBuffers[last], r.freeBuffers[:last]
		}
		r.buckets = slices.Insert(r.buckets, index, created)
	}
	return &r.buckets[index]
}

func (r *Reorderer) releaseOldestBucket() {
	oldest := r.buckets[0]
	r.buckets = slices.Delete(r.buckets, 0, 1)
	r.sortKeys = r.sortKeys[:0]
	for index := range oldest.records {
		r.sortKeys = append(r.sortKeys, uint64((oldest.records[index].At-oldest.start)/Resolution)<<32|uint64(index))
	}
	slices.Sort(r.sortKeys)
	for _, key := range r.sortKeys {
		r.release(&oldest.records[uint32(key)])
	}
	r.bufferedCount -= len(oldest.records)
	r.freeBuffers = append(r.freeBuffers, oldest.records[:0])
}
