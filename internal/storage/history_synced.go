package storage

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A truncated or deleted segment fails no checksum. A file of its own therefore lists the slots that the history has synced, for a Reader.

const (
	syncedSlotsFileName = "synced-slots"
	slotRangeSizeBytes  = 16
	// maxUnlistedSlots is how many more slots are synced before a running controller rewrites the file.
	maxUnlistedSlots = 1024
)

type syncedSlots struct {
	slots slotSet
	// unlistedCount counts those that the file lacks.
	unlistedCount model.Slot
}

func (s *syncedSlots) addSlots(added slotSet) {
	s.unlistedCount -= s.slots.countSlots()
	for _, member := range added {
		s.slots.addRange(member.first, member.last)
	}
	s.unlistedCount += s.slots.countSlots()
}

// saveSyncedSlots rewrites the file if it lacks at least minCount slots. After a failure, the previous list is still true, and the next call tries again. It requires syncMutex.
//
//	0 rewind slot (8) | 8 for each range: first slot (8), last slot (8)
func (s *Store) saveSyncedSlots(minCount model.Slot) {
	if s.synced.unlistedCount < minCount {
		return
	}
	kept := s.synced.slots.intersectRange(s.GetPrunedEnd(), noSlot)
	payload := byteOrder.AppendUint64(nil, uint64(s.directory.header.rewindSlot))
	for _, member := range kept {
		payload = byteOrder.AppendUint64(byteOrder.AppendUint64(payload, uint64(member.first)), uint64(member.last))
	}
	if err := s.directory.writeCheckedFile(syncedSlotsFileName, payload); err == nil {
		s.synced = syncedSlots{slots: kept}
	}
}

// readSyncedSlots returns none if the file is missing, corrupt or from before the last rewind.
func (d *dataDirectory) readSyncedSlots() (slots slotSet) {
	payload := d.readOptionalFile(syncedSlotsFileName)
	if len(payload)%slotRangeSizeBytes != 8 || model.Slot(byteOrder.Uint64(payload)) != d.header.rewindSlot {
		return nil
	}
	for encoded := range slices.Chunk(payload[8:], slotRangeSizeBytes) {
		slots.addRange(model.Slot(byteOrder.Uint64(encoded)), model.Slot(byteOrder.Uint64(encoded[8:])))
	}
	return slots
}

// WasSynced reports whether slot is known to have been in the history.
func (r *Reader) WasSynced(slot model.Slot) bool {
	_, found := r.syncedSlots.findNewest(slot, slot)
	return found
}
