package distribution

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A record is compressed in three steps: transposeFeeders, encodeDelta and Zstandard. A Zstandard dictionary cannot
// replace the second, because its encoder finds no match at a distance of several megabytes.

const (
	// blockBytes is the granularity at which a base is indexed. Every common part of twice that size can be found.
	blockBytes = 16
	// feederEntryBytes is the size of an entry in the text of a model.FeederTable.
	feederEntryBytes = 7
)

var errMalformedDelta = errors.New("the delta is truncated, or exceeds its base or the size of a configuration")

// transposeFeeders decodes the feeder table in record, and stores it by column. In base64, an inserted entry changes all later characters.
//
//	offset of the table in the record (4) | entry count (4) | the record without the table | columns
func transposeFeeders(record []byte) []byte {
	before, rest, _ := bytes.Cut(record, []byte(`"Feeders":"`))
	text, _, _ := bytes.Cut(rest, []byte(`"`))
	offset := min(len(record), len(before)+len(`"Feeders":"`))
	entries, err := base64.StdEncoding.Strict().AppendDecode(nil, text)
	if err != nil || len(entries)%feederEntryBytes != 0 || base64.StdEncoding.EncodedLen(len(entries)) != len(text) {
		entries, text = nil, nil
	}
	count, columns := len(entries)/feederEntryBytes, make([]byte, len(entries))
	for index, value := range entries {
		columns[index%feederEntryBytes*count+index/feederEntryBytes] = value
	}
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(offset)), uint32(count))
	return slices.Concat(header, record[:offset], record[offset+len(text):], columns)
}

// restoreFeeders is the inverse of transposeFeeders.
func restoreFeeders(transposed []byte) ([]byte, error) {
	if len(transposed) < 8 {
		return nil, errMalformedDelta
	}
	offset, count, rest := int64(binary.BigEndian.Uint32(transposed)), int64(binary.BigEndian.Uint32(transposed[4:])), transposed[8:]
	columnsOffset := int64(len(rest)) - count*feederEntryBytes
	if offset > columnsOffset {
		return nil, errMalformedDelta
	}
	columns := rest[columnsOffset:]
	entries := make([]byte, len(columns))
	for index := range entries {
		entries[index] = columns[index%feederEntryBytes*int(count)+index/feederEntryBytes]
	}
	record := append(make([]byte, 0, int(columnsOffset)+base64.StdEncoding.EncodedLen(len(entries))), rest[:offset]...)
	return append(base64.StdEncoding.AppendEncode(record, entries), rest[offset:columnsOffset]...), nil
}

// blockIndex maps the hash of a block to 1 plus the offset of its first occurrence, or to 0.
type blockIndex []int32

func newBlockIndex(base []byte) blockIndex {
	index := make(blockIndex, 4<<bits.Len(uint(len(base)/blockBytes)))
	for offset := 0; offset+blockBytes <= len(base); offset += blockBytes {
		if entry := index.findEntry(base[offset:]); *entry == 0 {
			*entry = int32(offset + 1)
		}
	}
	return index
}

func (b blockIndex) findEntry(block []byte) *int32 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (bits.RotateLeft64(binary.LittleEndian.Uint64(block)*multiplier, 32) ^ binary.LittleEndian.Uint64(block[8:])) * multiplier
	return &b[hash>>(64-bits.TrailingZeros(uint(len(b))))]
}

func countCommonBytes(a, b []byte) (count int) {
	for count < len(a) && count < len(b) && a[count] == b[count] {
		count++
	}
	return count
}

// encodeDelta returns target as a sequence of instructions, whose numbers are unsigned varints:
//
//	literal size | literal | offset in base | size of the copy
func encodeDelta(base, target []byte) (delta []byte) {
	// A shorter copy takes more bytes than its compressed literal.
	const minCopyBytes = 2 * blockBytes
	index, literalStart := newBlockIndex(base), 0
	addInstruction := func(literalEnd, copyOffset, copySize int) {
		delta = append(binary.AppendUvarint(delta, uint64(literalEnd-literalStart)), target[literalStart:literalEnd]...)
		delta, literalStart = binary.AppendUvarint(binary.AppendUvarint(delta, uint64(copyOffset)), uint64(copySize)), literalEnd+copySize
	}
	for position := 0; position+blockBytes <= len(target); position = max(position+1, literalStart) {
		offset := int(*index.findEntry(target[position:])) - 1
		if offset < 0 {
			continue
		}
		start, size := position, countCommonBytes(base[offset:], target[position:])
		for start > literalStart && offset > 0 && base[offset-1] == target[start-1] {
			start, offset, size = start-1, offset-1, size+1
		}
		if size >= minCopyBytes {
			addInstruction(start, offset, size)
		}
	}
	addInstruction(len(target), 0, 0)
	return delta
}

// decodeDelta is the inverse of encodeDelta.
func decodeDelta(base, delta []byte) (target []byte, err error) {
	readNumber := func(limit int) int {
		number, size := binary.Uvarint(delta)
		if size <= 0 || number > uint64(max(limit, 0)) {
			err = errMalformedDelta
			return 0
		}
		delta = delta[size:]
		return int(number)
	}
	for target = make([]byte, 0, len(base)+len(delta)); len(delta) > 0; {
		literalSize := readNumber(len(delta))
		if literalSize > len(delta) {
			return nil, errMalformedDelta
		}
		target, delta = append(target, delta[:literalSize]...), delta[literalSize:]
		offset := readNumber(len(base))
		size := readNumber(len(base) - offset)
		if target = append(target, base[offset:offset+size]...); err != nil || len(target) > 2*model.MaxConfigurationBytes {
			return nil, errMalformedDelta
		}
	}
	return target, nil
}
