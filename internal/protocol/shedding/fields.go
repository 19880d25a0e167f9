package shedding

import (
	"encoding/binary"
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Offers and states share these fields:
//
//	varint    unsigned LEB128
//	tag       2 bytes, high byte first
//	age       varint: the slot minus an earlier or equal slot
//	lifetime  varint: 0 for "forever", else the number of slots from the slot to the last one, inclusive

func appendVarint[T ~int | ~int64 | ~uint16 | ~uint32 | ~uint64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

func appendOwner(buffer []byte, o owner) []byte {
	return binary.BigEndian.AppendUint16(appendVarint(buffer, o.controller), uint16(o.tag))
}

func appendLifetime(buffer []byte, slot, last model.Slot) []byte {
	if last == Forever {
		return append(buffer, 0)
	}
	return appendVarint(buffer, last-slot+1)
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

func (r *fieldReader) readKilowatts() uint32 { return uint32(r.readVarint(math.MaxUint32)) }

func (r *fieldReader) readController() model.NodeID {
	id := r.readVarint(math.MaxUint16)
	r.requireTrue(int(id) < r.clusterSize)
	return model.NodeID(id)
}

func (r *fieldReader) readTag() SourceTag {
	return SourceTag(r.readByte())<<8 | SourceTag(r.readByte())
}

func (r *fieldReader) readOwner() owner { return owner{r.readController(), r.readTag()} }

// readAge returns the earlier slot, which is less than limit slots old.
func (r *fieldReader) readAge(limit uint64) model.Slot {
	return r.slot - model.Slot(r.readVarint(limit-1))
}

// readLifetime returns the last slot.
func (r *fieldReader) readLifetime() model.Slot {
	if slotCount := r.readVarint(MaxStandingSlots); slotCount > 0 {
		return r.slot + model.Slot(slotCount) - 1
	}
	return Forever
}

// maxAge bounds an age, at 272 years.
const maxAge = 1 << 35

func appendTag(buffer []byte, tag SourceTag) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(tag))
}

// appendSiteAndFlags packs 4 bits of flags below the site. That takes 2 bytes in a cluster of up to 1,024.
func appendSiteAndFlags(buffer []byte, site model.NodeID, flags uint64) []byte {
	return appendVarint(buffer, uint64(site)<<4|flags)
}

func (r *fieldReader) readSiteAndFlags() (site model.NodeID, flags uint64) {
	packed := r.readVarint(uint64(r.clusterSize)<<4 - 1)
	return model.NodeID(packed >> 4), packed & 15
}
