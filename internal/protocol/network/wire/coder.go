package wire

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// coder encodes or decodes the fields of one message, so that each message
// states its layout once. Integers are varints. After a failure, decoding
// yields values that are in range but meaningless.
type coder struct {
	buffer     []byte
	isDecoding bool
	hasFailed  bool
	// baseSlot is the slot of the datagram's timestamp. Slots are coded relative to it.
	baseSlot    model.Slot
	clusterSize int
	// If states is set, encoding can send a value or its output state as a delta against reference. Decoding gets the
	// reference from findValue, or else sets missingSlot.
	states      *StateEncoder
	reference   StateReference
	findValue   ValueFinder
	missingSlot model.Slot
	// nextMessage follows in the same datagram. includesNext is set if this message's encoding stands for that one too.
	nextMessage  Message
	includesNext bool
}

type integer interface {
	~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

func (c *coder) require(condition bool) { c.hasFailed = c.hasFailed || !condition }

// codeUnsigned codes a value from 0 to limit. Encoding does not write to value.
func codeUnsigned[T integer](c *coder, value *T, limit uint64) {
	if !c.isDecoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
		return
	}
	decoded, length := binary.Uvarint(c.buffer)
	if length <= 0 || decoded > limit {
		c.hasFailed, *value = true, 0
		return
	}
	c.buffer, *value = c.buffer[length:], T(decoded)
}

// codeMapped codes value as encoded, which decode maps back.
func codeMapped[T any](c *coder, value *T, encoded, limit uint64, decode func(uint64) T) {
	codeUnsigned(c, &encoded, limit)
	if c.isDecoding {
		*value = decode(encoded)
	}
}

func encodeZigzag(value int64) uint64 { return uint64(value<<1) ^ uint64(value>>63) }
func decodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }

// maxSlotDistance keeps slot arithmetic far from overflow.
const maxSlotDistance = 1 << 35

func (c *coder) codeSlot(slot *model.Slot) {
	codeMapped(c, slot, encodeZigzag(int64(*slot-c.baseSlot)), maxSlotDistance, func(encoded uint64) model.Slot {
		return c.baseSlot + model.Slot(decodeZigzag(encoded))
	})
	c.require(*slot >= 0)
}

// codeDuration codes a non-negative duration in microseconds, rounded down.
func (c *coder) codeDuration(duration *time.Duration) {
	codeMapped(c, duration, uint64(*duration/time.Microsecond), 1<<52, func(encoded uint64) time.Duration {
		return time.Duration(encoded) * time.Microsecond
	})
}

func (c *coder) codeMilliseconds(duration *time.Duration) {
	codeMapped(c, duration, uint64(duration.Milliseconds()), 1<<20, func(encoded uint64) time.Duration { return time.Duration(encoded) * time.Millisecond })
}

// codeFlags packs flags into a varint, the first in bit 0. It takes one byte unless a flag after the seventh is set.
func (c *coder) codeFlags(flags ...*bool) {
	var index int
	c.codeIndexAndFlags(&index, flags...)
	c.require(index == 0)
}

// codeIndexAndFlags packs an index up to MaxIndex above the flags. With up to three flags it takes one byte.
func (c *coder) codeIndexAndFlags(index *int, flags ...*bool) {
	packed := *index << len(flags)
	for bit, flag := range flags {
		if *flag {
			packed |= 1 << bit
		}
	}
	if codeUnsigned(c, &packed, (MaxIndex+1)<<len(flags)-1); !c.isDecoding {
		return
	}
	*index = packed >> len(flags)
	for bit, flag := range flags {
		*flag = packed>>bit&1 == 1
	}
}

// codeString codes a length, then the bytes.
func (c *coder) codeString(text *string, limit int) {
	length := len(*text)
	codeUnsigned(c, &length, uint64(limit))
	c.codeFixedString(text, length)
}

func (c *coder) codeFixedString(text *string, length int) {
	if !c.isDecoding {
		c.buffer = append(c.buffer, *text...)
	} else if c.require(length <= len(c.buffer)); !c.hasFailed {
		*text, c.buffer = string(c.buffer[:length]), c.buffer[length:]
	}
}

func (c *coder) codeMembers(set *roster.Set) { codeSet(c, set, c.clusterSize) }

// codeOffsets codes tree positions. The tree has one for each controller and each head.
func (c *coder) codeOffsets(set *[]uint16) { codeSet(c, set, c.clusterSize+MaxIndex+1) }

func (c *coder) codeByte(value *uint8) { codeUnsigned(c, value, math.MaxUint8) }

func (c *coder) codeNode(id *model.NodeID) { codeUnsigned(c, id, uint64(c.clusterSize-1)) }

// codeList codes a count, then each item.
func codeList[T any](c *coder, list *[]T, limit int, codeItem func(*T)) {
	count := len(*list)
	codeUnsigned(c, &count, uint64(limit))
	if c.isDecoding && count > 0 {
		*list = make([]T, count)
	}
	for index := range *list {
		codeItem(&(*list)[index])
	}
}

// codeSet codes an ascending set of integers below limit. A sparse
// set is count*2, then the gaps. A dense one is byteCount*2+1, then a bitmap.
func codeSet[S ~[]T, T ~uint16](c *coder, set *S, limit int) {
	if c.isDecoding {
		*set = decodeSet[S](c, limit)
		return
	}
	start, next := len(c.buffer), 0
	c.buffer = binary.AppendUvarint(c.buffer, uint64(2*len(*set)))
	for _, member := range *set {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(int(member)-next))
		next = int(member) + 1
	}
	if byteCount := (next + 7) / 8; byteCount+2 < len(c.buffer)-start {
		bitmap := make([]byte, byteCount)
		for _, member := range *set {
			bitmap[member/8] |= 1 << (member % 8)
		}
		c.buffer = append(binary.AppendUvarint(c.buffer[:start], uint64(2*byteCount+1)), bitmap...)
	}
}

func decodeSet[S ~[]T, T ~uint16](c *coder, limit int) (set S) {
	var header int
	codeUnsigned(c, &header, uint64(2*len(c.buffer)))
	count, next := header/2, 0
	if c.require(count <= len(c.buffer)); c.hasFailed {
		return nil
	}
	if header%2 == 1 {
		for index, bitmap := range c.buffer[:count] {
			for ; bitmap != 0; bitmap &= bitmap - 1 {
				next = 8*index + bits.TrailingZeros8(bitmap) + 1
				set = append(set, T(next-1))
			}
		}
		c.buffer = c.buffer[count:]
	} else {
		for range count {
			var gap int
			codeUnsigned(c, &gap, uint64(limit))
			next += gap + 1
			set = append(set, T(next-1))
		}
	}
	c.require(next <= limit)
	return set
}
