package labcontrol

import (
	"encoding/binary"
	"unsafe"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// recordWords is a history.Record in memory. Both processes run one binary, so they share its layout.
// Copying it takes a fraction of the CPU time of encoding/gob; see journal/real-links.md.
type recordWords [unsafe.Sizeof(history.Record{}) / 4]uint32

var byteOrder = binary.NativeEndian

// differenceFlag in a record's mask means that its IDs are a symmetric difference; see recordCodec.
const differenceFlag = 1 << 63

// recordCodec encodes or decodes one stream of records. A list of excluded controllers can take kilobytes and changes
// little between slots, so it is sent as its difference from the last nonempty list of the same kind if that is shorter.
type recordCodec struct {
	lastExcluded map[history.Kind]roster.Set
}

func newRecordCodec() recordCodec { return recordCodec{lastExcluded: map[history.Kind]roster.Set{}} }

// appendRecord appends this layout. Excluded must be the record's only field with a pointer.
//
//	mask of the words that are not 0, and differenceFlag (8) | number of IDs (2) | those words (4 each) | IDs (2 each)
func (c recordCodec) appendRecord(buffer []byte, record history.Record) []byte {
	excluded, maskOffset := record.Excluded, len(buffer)
	var mask uint64
	if len(excluded) > 0 {
		if difference := c.lastExcluded[record.Kind].Toggle(excluded); len(difference) < len(excluded) {
			excluded, mask = difference, differenceFlag
		}
		c.lastExcluded[record.Kind] = record.Excluded
	}
	record.Excluded = nil
	buffer = byteOrder.AppendUint16(byteOrder.AppendUint64(buffer, 0), uint16(len(excluded)))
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

// decodeRecord requires that buffer starts with the stream's next result of appendRecord.
func (c recordCodec) decodeRecord(buffer []byte) (record history.Record, rest []byte) {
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
	if mask&differenceFlag != 0 {
		record.Excluded = c.lastExcluded[record.Kind].Toggle(record.Excluded)
	}
	if len(record.Excluded) > 0 {
		c.lastExcluded[record.Kind] = record.Excluded
	}
	return record, rest
}
