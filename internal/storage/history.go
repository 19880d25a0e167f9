package storage

import (
	"sync"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxSpanSlots bounds the cells of one read or write.
const maxSpanSlots = 512

type spanBuffer [maxSpanSlots * cellSizeBytes]byte

// spanBuffers is shared so that an idle Store holds no buffer.
var spanBuffers = sync.Pool{New: func() any { return new(spanBuffer) }}

// history stores slot records in segment files, behind a write buffer. It
// caches no written record: the page cache does.
type history struct {
	retentionSlots model.Slot
	// prunedEnd is the result of GetPrunedEnd. That in the identity file can be lower, but is above every deleted segment.
	prunedEnd atomic.Int64
	// deletedEnd is the result of GetDeletedEnd.
	deletedEnd atomic.Int64
	// savedCheckpointSlot is that of the durable checkpoint. Store.syncMutex guards it.
	savedCheckpointSlot model.Slot
	// isOutageSegment caches the results of countOutageSegments by the start of each segment.
	isOutageSegment map[model.Slot]bool

	// writeMutex is held across writes and removals of segments, and guards
	// flushBatch. Reads never take it. It is locked before mutex.
	writeMutex sync.Mutex
	flushBatch []bufferedRecord

	// mutex guards the fields below. It is never held across an open, read, write, sync or removal.
	mutex    sync.Mutex
	segments *segmentSet
	// buffer holds the records that are not yet written. Reads merge them with their cells.
	buffer map[model.Slot]bufferedRecord
	// version increases when a record enters or leaves buffer, and when a segment is removed.
	version uint64
	// endSlot is above every slot whose cell was ever written.
	endSlot model.Slot
	// written holds the slots that are known to have been stored, and are not pruned.
	written      slotSet
	creationSlot model.Slot
	checkpoint   model.Checkpoint
	// oldestSlot is the cached result of findOldestSlot, if isOldestKnown.
	oldestSlot    model.Slot
	isOldestKnown bool
	pending       pendingSync
	corruption    corruptionReports
	conflicts     conflictReports
}

func openHistory(directory *dataDirectory, retentionSlots model.Slot) *history {
	h := &history{retentionSlots: retentionSlots, creationSlot: directory.header.creationSlot, buffer: map[model.Slot]bufferedRecord{}}
	h.segments = newSegmentSet(directory.fs, directory.path, directory.names, model.Slot(directory.header.segmentSlots), &h.mutex)
	h.prunedEnd.Store(int64(directory.header.prunedEnd))
	h.deletedEnd.Store(int64(directory.header.deletedEnd))
	h.checkpoint = directory.readCheckpoint()
	h.savedCheckpointSlot = h.checkpoint.Slot
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.endSlot = h.findEndSlot()
	return h
}

// closeSegments discards the write buffer, and makes the history read as empty.
func (h *history) closeSegments() error {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	clear(h.buffer)
	h.version++
	h.segments.isClosed, h.segments.starts, h.written, h.isOldestKnown = true, nil, nil, false
	return h.segments.evictSegments(0)
}
