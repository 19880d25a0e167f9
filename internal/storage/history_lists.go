package storage

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// slotLists holds the lists of one record.
type slotLists struct {
	excluded, uncounted, excludedLater []model.NodeID
	levels                             model.GroupLevels
	hasLevels                          bool
}

func getSlotLists(record *model.SlotRecord) slotLists {
	return slotLists{record.Excluded, record.Uncounted, record.ExcludedLater, record.Levels, record.HasLevels}
}

// levelsPrefix starts the lists of a record with levels. It is the varint of 65,535, which no number of IDs reaches.
const levelsPrefix = "\xff\xff\x03"

// excludedLaterMarker is above every controller's ID.
const excludedLaterMarker model.NodeID = math.MaxUint16

type storedLists struct {
	slotLists
	reference listReference
}

// encodeSlotLists returns one list of the number of excluded IDs, those IDs, and the uncounted IDs. excludedLaterMarker and
// excludedLater follow unless that is empty. With model.MaxControllers in each, it has fewer than 65,536 bytes.
// With levels, the list follows levelsPrefix, their size in 1 byte, and the model.GroupLevels.
func encodeSlotLists(lists slotLists) []byte {
	ids := slices.Concat([]model.NodeID{model.NodeID(len(lists.excluded))}, lists.excluded, lists.uncounted)
	if len(lists.excludedLater) > 0 {
		ids = append(append(ids, excludedLaterMarker), lists.excludedLater...)
	}
	if !lists.hasLevels {
		return encodeList(ids)
	}
	return slices.Concat([]byte(levelsPrefix), []byte{byte(len(lists.levels))}, []byte(lists.levels), encodeList(ids))
}

func decodeSlotLists(encoded []byte, isLegacy bool) (lists slotLists, isValid bool) {
	if isLegacy {
		lists.excluded, isValid = decodeList(encoded)
		return lists, isValid
	}
	encoded, lists.hasLevels = bytes.CutPrefix(encoded, []byte(levelsPrefix))
	if lists.hasLevels {
		if len(encoded) == 0 || int(encoded[0]) >= len(encoded) {
			return slotLists{}, false
		}
		end := 1 + int(encoded[0])
		lists.levels, encoded = model.GroupLevels(encoded[1:end]), encoded[end:]
	}
	ids, _ := decodeList(encoded)
	if len(ids) == 0 || int(ids[0]) >= len(ids) || !lists.levels.IsCanonical() {
		return slotLists{}, false
	}
	end := 1 + int(ids[0])
	uncounted, excludedLater := ids[end:], []model.NodeID(nil)
	// Appending to nil keeps an empty list nil.
	if index := slices.Index(uncounted, excludedLaterMarker); index >= 0 {
		uncounted, excludedLater = uncounted[:index], append(excludedLater, uncounted[index+1:]...)
	}
	lists.excluded, lists.uncounted = append(lists.excluded, ids[1:end]...), append(lists.uncounted, uncounted...)
	lists.excludedLater = excludedLater
	return lists, true
}

// clearListDependentFields removes what has no meaning without the lists: the mark, and an incomplete total.
func clearListDependentFields(record *model.SlotRecord) {
	if record.KnownDepth = 0; !record.Counts.Complete {
		record.Counts = model.Counts{}
	}
}

// writeLists appends lists after the cells, unless recent ones are equal. Lists are never overwritten.
func (s *segment) writeLists(lists slotLists) (listReference, error) {
	if len(lists.excluded)+len(lists.uncounted) == 0 && !lists.hasLevels {
		return listReference{}, nil
	}
	if s.hasCorruptList.Swap(false) {
		clear(s.recentLists[:])
	}
	for _, recent := range s.recentLists {
		if slices.Equal(recent.excluded, lists.excluded) && slices.Equal(recent.uncounted, lists.uncounted) &&
			slices.Equal(recent.excludedLater, lists.excludedLater) &&
			recent.levels == lists.levels && recent.hasLevels == lists.hasLevels {
			return recent.reference, nil
		}
	}
	size, err := s.file.GetSize()
	if err != nil {
		return listReference{}, err
	}
	offset := max(size, s.getCellOffset(s.end))
	if offset > math.MaxUint32 {
		return listReference{}, fmt.Errorf("segment size=%d bytes, expected at most %d", size, uint32(math.MaxUint32))
	}
	encoded := encodeSlotLists(lists)
	if _, err := s.file.WriteAt(encoded, offset); err != nil {
		return listReference{}, err
	}
	reference := listReference{offset: uint32(offset), size: uint32(len(encoded)), checksum: crc32.Checksum(encoded, checksumTable)}
	copy(s.recentLists[1:], s.recentLists[:])
	s.recentLists[0] = storedLists{lists, reference}
	return reference, nil
}

func (s *segment) readLists(reference listReference) (slotLists, error) {
	encoded := make([]byte, reference.size)
	if err := readPadded(s.file, encoded, int64(reference.offset)); err != nil {
		return slotLists{}, err
	}
	if lists, isValid := decodeSlotLists(encoded, reference.isLegacy); isValid && crc32.Checksum(encoded, checksumTable) == reference.checksum {
		return lists, nil
	}
	s.hasCorruptList.Store(true)
	return slotLists{}, errCorruptList
}
