package storage

import (
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type storedList struct {
	ids       []model.NodeID
	reference listReference
}

// writeList appends ids after the cells, unless a recent list is equal. Lists are never overwritten.
func (s *segment) writeList(ids []model.NodeID) (listReference, error) {
	if len(ids) == 0 {
		return listReference{}, nil
	}
	if s.hasCorruptList.Swap(false) {
		clear(s.recentLists[:])
	}
	for _, recent := range s.recentLists {
		if slices.Equal(recent.ids, ids) {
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
	encoded := encodeList(ids)
	if _, err := s.file.WriteAt(encoded, offset); err != nil {
		return listReference{}, err
	}
	reference := listReference{offset: uint32(offset), size: uint32(len(encoded)), checksum: crc32.Checksum(encoded, checksumTable)}
	copy(s.recentLists[1:], s.recentLists[:])
	s.recentLists[0] = storedList{ids: ids, reference: reference}
	return reference, nil
}

func (s *segment) readList(reference listReference) ([]model.NodeID, error) {
	encoded := make([]byte, reference.size)
	if err := readPadded(s.file, encoded, int64(reference.offset)); err != nil {
		return nil, err
	}
	if ids, valid := decodeList(encoded); valid && crc32.Checksum(encoded, checksumTable) == reference.checksum {
		return ids, nil
	}
	s.hasCorruptList.Store(true)
	return nil, errCorruptList
}
