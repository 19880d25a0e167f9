package shedding

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Offers, censuses, records and states share these fields, each relative to one slot:
//
//	varint    unsigned LEB128
//	short tag bits 15-0 of a tag, high byte first
//	extension bits 47-16 of a tag, high byte first
//	tag       a short tag, or two zero bytes, a short tag and its extension
//	age       varint: the slot minus an earlier or equal slot
//	lifetime  varint: 0 for Forever, else the number of slots from the slot to the last one, inclusive
//	sites     count, then each ascending site as a varint above the previous one

// maxAge bounds an age, at 272 years.
const maxAge = 1 << 35

// extendedTagPrefix is no valid short tag.
const extendedTagPrefix = "\x00\x00"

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

func appendShortTag(buffer []byte, tag SourceTag) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(tag))
}

func appendTagExtension(buffer []byte, tag SourceTag) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(tag>>tagExtensionShift))
}

func appendTag(buffer []byte, tag SourceTag) []byte {
	if !tag.hasExtension() {
		return appendShortTag(buffer, tag)
	}
	return appendTagExtension(appendShortTag(append(buffer, extendedTagPrefix...), tag), tag)
}

// appendSiteAndFlags packs 4 bits of flags below the site. That takes 2 bytes in a cluster of up to 1,024.
func appendSiteAndFlags(buffer []byte, site model.NodeID, flags uint64) []byte {
	return appendVarint(buffer, uint64(site)<<4|flags)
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

func appendSiteDeltas(buffer []byte, sites []model.NodeID) []byte {
	var previous model.NodeID
	for _, site := range sites {
		buffer, previous = appendVarint(buffer, site-previous), site
	}
	return buffer
}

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
	return readSortedElements(reader, reader.readCount(limit), readElement, compare)
}

// readSortedElements reads count strictly ascending elements.
func readSortedElements[T any](reader *fieldReader, count int, readElement func() T, compare func(a, b T) int) []T {
	list := slices.Grow([]T(nil), count)
	for index := range count {
		list = append(list, readElement())
		reader.requireTrue(index == 0 || compare(list[index-1], list[index]) < 0)
	}
	return list
}

func (r *fieldReader) readKilowatts() uint32 { return uint32(r.readVarint(math.MaxUint32)) }

func (r *fieldReader) readController() model.NodeID {
	return model.NodeID(r.readVarint(uint64(r.clusterSize - 1)))
}

func (r *fieldReader) readSiteDeltas(count int) []model.NodeID {
	var site model.NodeID
	return readSortedElements(r, count, func() model.NodeID {
		site += model.NodeID(r.readVarint(uint64(r.clusterSize - 1 - int(site))))
		return site
	}, cmp.Compare)
}

func (r *fieldReader) readSiteAndFlags() (site model.NodeID, flags uint64) {
	packed := r.readVarint(uint64(r.clusterSize)<<4 - 1)
	return model.NodeID(packed >> 4), packed & 15
}

func (r *fieldReader) readInterface() model.Interface {
	return model.Interface(r.readVarint(uint64(model.InterfaceLab)))
}

func (r *fieldReader) readShortTag() SourceTag {
	high, low := r.readByte(), r.readByte()
	r.requireTrue(low != 0)
	return SourceTag(high)<<8 | SourceTag(low)
}

// readTagExtension returns the bits that complete the result of readShortTag.
func (r *fieldReader) readTagExtension() (extension SourceTag) {
	for range 4 {
		extension = extension<<8 | SourceTag(r.readByte())
	}
	return extension << tagExtensionShift
}

// readTag reads a tag that identifies a source.
func (r *fieldReader) readTag() SourceTag {
	var isExtended bool
	if r.buffer, isExtended = bytes.CutPrefix(r.buffer, []byte(extendedTagPrefix)); isExtended {
		return r.readShortTag() | r.readTagExtension()
	}
	return r.readShortTag()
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
