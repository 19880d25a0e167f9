package migration

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// The released output states consist of these fields, each relative to the state's slot:
//
//	varint    unsigned LEB128
//	tag       2 bytes, or two zero bytes and 6 more
//	lifetime  varint: 0 for no end, else the number of slots from the slot to the last one, inclusive
//	sites     count, then each ascending site as a varint above the previous one;
//	          or a zero byte, count, and the codes of the gaps between the sites
//	codes     the order k, then the exponential Golomb code of order k of each value, high bit first, padded to a byte

const (
	// maxListLength exceeds the length of every list in a released state of at most 256 bytes.
	maxListLength = 256
	maxCodeOrder  = 29
)

// fieldReader decodes the fields of one state. After the first error, every read returns zero.
type fieldReader struct {
	buffer    []byte
	slot      model.Slot
	flags     uint64
	hasFailed bool
}

func (r *fieldReader) requireTrue(condition bool) {
	if !condition {
		r.buffer, r.hasFailed = nil, true
	}
}

func (r *fieldReader) hasFlag(flag uint64) bool { return r.flags&flag != 0 }

func (r *fieldReader) readVarint(limit uint64) uint64 {
	value, length := binary.Uvarint(r.buffer)
	if r.requireTrue(length > 0 && value <= limit); r.hasFailed {
		return 0
	}
	r.buffer = r.buffer[length:]
	return value
}

func (r *fieldReader) readBytes(count int) []byte {
	if r.requireTrue(count <= len(r.buffer)); r.hasFailed {
		return make([]byte, count)
	}
	value := r.buffer[:count]
	r.buffer = r.buffer[count:]
	return value
}

// skipPrefix consumes prefix if it comes next.
func (r *fieldReader) skipPrefix(prefix string) (isFound bool) {
	r.buffer, isFound = bytes.CutPrefix(r.buffer, []byte(prefix))
	return isFound
}

func (r *fieldReader) skipVarints(count int) {
	for range count {
		r.readVarint(math.MaxUint64)
	}
}

// skipSection skips the varintCount varints of the section of flag, if the state has it.
func (r *fieldReader) skipSection(flag uint64, varintCount int) {
	if r.hasFlag(flag) {
		r.skipVarints(varintCount)
	}
}

func (r *fieldReader) skipTag() {
	if r.skipPrefix("\x00\x00") {
		r.readBytes(4)
	}
	r.readBytes(2)
}

func (r *fieldReader) readCount() int { return int(r.readVarint(maxListLength)) }

func (r *fieldReader) readKilowatts() uint32 { return uint32(r.readVarint(math.MaxUint32)) }

// readKilowattsSection returns defaultKilowatts unless the state has the section of flag.
func (r *fieldReader) readKilowattsSection(flag uint64, defaultKilowatts uint32) uint32 {
	if r.hasFlag(flag) {
		return r.readKilowatts()
	}
	return defaultKilowatts
}

// readLifetime returns the last slot.
func (r *fieldReader) readLifetime() model.Slot {
	if slotCount := r.readVarint(1 << 35); slotCount > 0 {
		return r.slot + model.Slot(slotCount) - 1
	}
	return shedding.Forever
}

func (r *fieldReader) readSite() model.NodeID {
	return model.NodeID(r.readVarint(model.MaxControllers - 1))
}

// readSiteAndFlags reads varint(site * 16 + flags).
func (r *fieldReader) readSiteAndFlags() (site model.NodeID, flags uint64) {
	packed := r.readVarint(model.MaxControllers<<4 - 1)
	return model.NodeID(packed >> 4), packed & 15
}

func (r *fieldReader) readSiteDeltas(count int) (sites []model.NodeID) {
	var site model.NodeID
	for range count {
		site += model.NodeID(r.readVarint(uint64(model.MaxControllers - 1 - site)))
		sites = append(sites, site)
	}
	return sites
}

func (r *fieldReader) readSites() (sites []model.NodeID) {
	if !r.skipPrefix("\x00") {
		return r.readSiteDeltas(r.readCount())
	}
	var next uint64
	for _, gap := range r.readCodes(r.readCount()) {
		sites, next = append(sites, model.NodeID(next+gap)), next+gap+1
	}
	r.requireTrue(next <= model.MaxControllers)
	return sites
}

func (r *fieldReader) readCodes(count int) (values []uint64) {
	var current, unreadBitCount uint8
	readBit := func() uint64 {
		if unreadBitCount == 0 {
			current, unreadBitCount = r.readBytes(1)[0], 8
		}
		unreadBitCount--
		return uint64(current >> unreadBitCount & 1)
	}
	order := r.readVarint(maxCodeOrder)
	for range count {
		code, bitCount := uint64(1), order
		for ; !r.hasFailed && readBit() == 0; bitCount++ {
			r.requireTrue(bitCount < maxCodeOrder)
		}
		for range bitCount {
			code = code<<1 | readBit()
		}
		values = append(values, code-1<<order)
	}
	return values
}
