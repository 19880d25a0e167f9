package shedding

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Offers, censuses and states share these fields, each relative to one slot:
//
//	varint    unsigned LEB128
//	age       varint: the slot minus an earlier or equal slot
//	lifetime  varint: 0 for Forever, else the number of slots from the slot to the last one, inclusive
//	sites     count, then each ascending site as a varint above the previous one

// maxAge bounds an age, at 272 years.
const maxAge = 1 << 35

// maxSlot bounds an absolute slot.
const maxSlot = 1 << 48

// recentSlotPeriod is the modulus of a slot that is encoded by its low bits. It exceeds the age of every such slot.
const recentSlotPeriod = 128

// packBit returns bit if isSet, else 0.
func packBit(isSet bool, bit uint64) uint64 {
	if isSet {
		return bit
	}
	return 0
}

func appendVarint[T ~int | ~int64 | ~uint16 | ~uint32 | ~uint64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

func appendLifetime(buffer []byte, slot, last model.Slot) []byte {
	if last == Forever {
		return append(buffer, 0)
	}
	return appendVarint(buffer, last-slot+1)
}

// appendList writes nothing for an empty list, whose absence a flag states.
func appendList[T any](buffer []byte, list []T, appendElement func([]byte, T) []byte) []byte {
	if len(list) > 0 {
		buffer = appendVarint(buffer, len(list))
	}
	for _, element := range list {
		buffer = appendElement(buffer, element)
	}
	return buffer
}

// appendSites writes nothing for an empty list.
func appendSites(buffer []byte, sites []model.NodeID) []byte {
	var previous model.NodeID
	return appendList(buffer, sites, func(buffer []byte, site model.NodeID) []byte {
		buffer, previous = appendVarint(buffer, site-previous), site
		return buffer
	})
}

func packRecentSlot(slot model.Slot) byte { return byte(slot) % recentSlotPeriod }

// fieldReader decodes the fields of one slot. After the first error, every read returns a zero field.
type fieldReader struct {
	buffer      []byte
	slot        model.Slot
	clusterSize int
	hasFailed   bool
}

func (r *fieldReader) requireTrue(condition bool) {
	if !condition {
		r.buffer, r.hasFailed = nil, true
	}
}

// isComplete reports whether all input was read without an error.
func (r *fieldReader) isComplete() bool { return !r.hasFailed && len(r.buffer) == 0 }

func (r *fieldReader) readVarint(limit uint64) uint64 {
	value, length := binary.Uvarint(r.buffer)
	if length <= 0 || value > limit {
		r.requireTrue(false)
		return 0
	}
	r.buffer = r.buffer[length:]
	return value
}

func (r *fieldReader) readByte() byte {
	if len(r.buffer) == 0 {
		r.requireTrue(false)
		return 0
	}
	value := r.buffer[0]
	r.buffer = r.buffer[1:]
	return value
}

// readCount reads the length of a list that has 1 to limit elements.
func (r *fieldReader) readCount(limit int) int {
	count := int(r.readVarint(uint64(limit)))
	r.requireTrue(count > 0)
	return count
}

// readSortedList reads a count of 1 to limit, and that many strictly ascending elements.
func readSortedList[T any](reader *fieldReader, limit int, readElement func() T, compare func(a, b T) int) []T {
	var list []T
	for index := range reader.readCount(limit) {
		list = append(list, readElement())
		reader.requireTrue(index == 0 || compare(list[index-1], list[index]) < 0)
	}
	return list
}

func (r *fieldReader) readKilowatts() uint32 { return uint32(r.readVarint(math.MaxUint32)) }

func (r *fieldReader) readController() model.NodeID {
	return model.NodeID(r.readVarint(uint64(r.clusterSize - 1)))
}

func (r *fieldReader) readSites(limit int) []model.NodeID {
	var site model.NodeID
	return readSortedList(r, limit, func() model.NodeID {
		site += model.NodeID(r.readVarint(uint64(r.clusterSize - 1 - int(site))))
		return site
	}, cmp.Compare)
}

func (r *fieldReader) readSlot() model.Slot { return model.Slot(r.readVarint(maxSlot)) }

// unpackRecentSlot returns the newest slot up to that of the reader that has the low bits of packed.
func (r *fieldReader) unpackRecentSlot(packed byte) model.Slot {
	return r.slot - model.Slot((byte(r.slot)-packed)%recentSlotPeriod)
}

// readString reads a length of at most limit, and that many bytes.
func (r *fieldReader) readString(limit int) (text string) {
	length := int(r.readVarint(uint64(limit)))
	if r.requireTrue(length <= len(r.buffer)); !r.hasFailed {
		text, r.buffer = string(r.buffer[:length]), r.buffer[length:]
	}
	return text
}

func (r *fieldReader) readInterface() model.Interface {
	return model.Interface(r.readVarint(uint64(model.InterfaceUnknown - 1)))
}

// readAge returns the earlier slot, which is less than limit slots old.
func (r *fieldReader) readAge(limit uint64) model.Slot {
	return r.slot - model.Slot(r.readVarint(limit-1))
}

// readLifetime returns the last slot.
func (r *fieldReader) readLifetime() model.Slot {
	if slotCount := r.readVarint(maxAge); slotCount > 0 {
		return r.slot + model.Slot(slotCount) - 1
	}
	return Forever
}
