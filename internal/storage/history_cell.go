package storage

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A cell holds one slot. Its two parts have separate checksums, seeded with
// the low 32 bits of the slot. A rewrite leaves the bytes of the decision as
// they are, so no mixture of old and new bytes can invalidate it.
//
//	decision: 0 proposal (7) | 7 round (1) | 8 version (1) | 12 checksum (4)
//	details: 16 applied at (8) | 24 datagrams (4) | 28 bytes (4) | 32 calls (4)
//	36 rounds (1) | 37 hops (1) | 38 complete (1) | 39 known depth (1)
//	40 list offset (4) | 44 list size (4) | 48 list checksum (4) | 60 checksum (4)
const (
	cellSizeBytes     = 64
	decisionSizeBytes = 16
	// maxListSizeBytes allows the longest varint for each controller.
	maxListSizeBytes = model.MaxControllers * binary.MaxVarintLen16
)

// listReference locates an encoded excluded list in the cell's segment. The zero value is the empty list.
type listReference struct{ offset, size, checksum uint32 }

func encodeDecision(cell []byte, slot model.Slot, decision model.Decision) {
	clear(cell[:decisionSizeBytes])
	encodeProposal(cell, decision.Proposal)
	cell[7], cell[8] = decision.Round, formatVersion
	putChecksum(cell[:decisionSizeBytes], uint32(slot))
}

func decodeDecision(cell []byte, slot model.Slot) (model.Decision, bool) {
	if cell[8] != formatVersion || !verifyChecksum(cell[:decisionSizeBytes], uint32(slot)) {
		return model.Decision{}, false
	}
	return model.Decision{Proposal: decodeProposal(cell), Round: cell[7]}, true
}

func encodeDetails(cell []byte, record *model.SlotRecord, list listReference) {
	clear(cell[decisionSizeBytes:cellSizeBytes])
	byteOrder.PutUint64(cell[16:], uint64(record.AppliedAt))
	byteOrder.PutUint32(cell[24:], record.Counts.Datagrams)
	byteOrder.PutUint32(cell[28:], record.Counts.Bytes)
	byteOrder.PutUint32(cell[32:], record.Counts.Calls)
	cell[36], cell[37], cell[38], cell[39] = record.Counts.Rounds, record.Counts.Hops, encodeBool(record.Counts.Complete), record.KnownDepth
	byteOrder.PutUint32(cell[40:], list.offset)
	byteOrder.PutUint32(cell[44:], list.size)
	byteOrder.PutUint32(cell[48:], list.checksum)
	putChecksum(cell[decisionSizeBytes:cellSizeBytes], uint32(record.Slot))
}

// decodeDetails sets the details of record.Slot except Excluded, or returns false and sets nothing.
func decodeDetails(cell []byte, record *model.SlotRecord) (listReference, bool) {
	list := listReference{offset: byteOrder.Uint32(cell[40:]), size: byteOrder.Uint32(cell[44:]), checksum: byteOrder.Uint32(cell[48:])}
	if !verifyChecksum(cell[decisionSizeBytes:cellSizeBytes], uint32(record.Slot)) || list.size > maxListSizeBytes {
		return listReference{}, false
	}
	record.AppliedAt = time.Duration(byteOrder.Uint64(cell[16:]))
	record.Counts = model.Counts{
		Datagrams: byteOrder.Uint32(cell[24:]), Bytes: byteOrder.Uint32(cell[28:]), Calls: byteOrder.Uint32(cell[32:]),
		Rounds: cell[36], Hops: cell[37], Complete: cell[38] != 0,
	}
	record.KnownDepth = cell[39]
	return list, true
}

// encodeList writes each ID as the varint of its difference from the previous one, modulo 65,536.
func encodeList(ids []model.NodeID) []byte {
	encoded := make([]byte, 0, len(ids))
	previous := model.NodeID(0)
	for _, id := range ids {
		encoded = binary.AppendUvarint(encoded, uint64(id-previous))
		previous = id
	}
	return encoded
}

func decodeList(encoded []byte) ([]model.NodeID, bool) {
	ids := make([]model.NodeID, 0, len(encoded))
	previous := model.NodeID(0)
	for len(encoded) > 0 {
		difference, size := binary.Uvarint(encoded)
		if size <= 0 || difference > math.MaxUint16 {
			return nil, false
		}
		previous += model.NodeID(difference)
		ids, encoded = append(ids, previous), encoded[size:]
	}
	return ids, true
}
