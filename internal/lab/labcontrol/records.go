package labcontrol

import (
	"encoding/binary"
	"unsafe"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// recordWords is a history.Record in memory. Both processes run one binary, so they share its layout.
// Copying it takes a fraction of the CPU time of encoding/gob; see journal/real-links.md.
type recordWords [unsafe.Sizeof(history.Record{}) / 4]uint32

var byteOrder = binary.NativeEndian

// appendRecord appends this layout. Excluded must be the record's only field with a pointer.
//
//	mask of the words that are not 0 (8) | length of Excluded (2) | those words (4 each) | Excluded (2 each)
func appendRecord(buffer []byte, record history.Record) []byte {
	excluded, maskOffset := record.Excluded, len(buffer)
	record.Excluded = nil
	buffer = byteOrder.AppendUint16(byteOrder.AppendUint64(buffer, 0), uint16(len(excluded)))
	var mask uint64
	for index, word := range (*recordWords)(unsafe.Pointer(&record)) {
		if word != 0 {
			mask |= 1 << index
			buffer = byteOrder.AppendUint32(buffer, word)
		}
	}
	byteOrder.PutUint64(buffer[maskOffset:], mask)
	for _, id := range excluded {
		buffer = byteOrder.AppendUint16(buffer, uint16(id))
	}
	return buffer
}

// decodeRecord requires that buffer starts with a result of appendRecord.
func decodeRecord(buffer []byte) (record history.Record, rest []byte) {
	mask, excludedCount, rest := byteOrder.Uint64(buffer), byteOrder.Uint16(buffer[8:]), buffer[10:]
	words := (*recordWords)(unsafe.Pointer(&record))
	for index := range words {
		if mask&(1<<index) != 0 {
			words[index], rest = byteOrder.Uint32(rest), rest[4:]
		}
	}
	if excludedCount > 0 {
		record.Excluded = make([]model.NodeID, excludedCount)
	}
	for index := range record.Excluded {
		record.Excluded[index], rest = model.NodeID(byteOrder.Uint16(rest)), rest[2:]
	}
	return record, rest
}
