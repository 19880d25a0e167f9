package storage

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A cell holds one slot. Its two parts have separate checksums, seeded with
// the low 32 bits of the slot, inverted for the details. A rewrite leaves the bytes of the
// decision as they are, so no mixture of old and new bytes can invalidate it.
// An output that is learned after the decision is therefore only in the details.
//
//	decision: 0 setpoint (4) | 4 output (4) | 8 implied count << 6, has output << 5, present << 4, version (1)
//	9 round (1) | 10 proposer (2) | 12 checksum (4)
//	details: 16 applied at (8) | 24 datagrams (4) | 28 bytes (4) | 32 calls (4) | 36 rounds (1) | 37 hops (1)
//	38 list size (2) | 40 list offset (4) | 44 list checksum (4) | 48 output (4)
//	52 known depth << 4, has action mark << 3, has decided at << 2, has output << 1, complete (1)
//	53 decided at minus the slot's start, signed (7) | 60 checksum (4)
//
// With an action mark, that time has only 5 bytes, and is followed by: 58 missing count (2).
const (
	cellSizeBytes     = 64
	decisionSizeBytes = 16
)

// listReference locates the encoded lists of a cell in its segment. The zero value means that both are empty.
type listReference struct {
	offset, size, checksum uint32
	// isLegacy is set if the bytes are only the excluded list.
	isLegacy bool
}

func encodeDecision(cell []byte, slot model.Slot, decision model.Decision) {
	byteOrder.PutUint32(cell, decision.Kilowatts)
	byteOrder.PutUint32(cell[4:], decision.OutputKilowatts)
	cell[8], cell[9] = decision.ImpliedCount<<6|encodeBool(decision.HasOutput)<<5|encodeBool(decision.Present)<<4|layoutVersion, decision.Round
	byteOrder.PutUint16(cell[10:], uint16(decision.Proposer))
	putChecksum(cell[:decisionSizeBytes], uint32(slot))
}

func decodeDecision(cell []byte, slot model.Slot) (model.Decision, bool) {
	if !verifyChecksum(cell[:decisionSizeBytes], uint32(slot)) {
		return model.Decision{}, false
	}
	if cell[8]&0x0f != layoutVersion {
		return decodeLegacyDecision(cell)
	}
	return model.Decision{
		Proposal: model.Proposal{Kilowatts: byteOrder.Uint32(cell), Proposer: model.NodeID(byteOrder.Uint16(cell[10:])), Present: cell[8]&0x10 != 0},
		Round:    cell[9], ImpliedCount: cell[8] >> 6, HasOutput: cell[8]&0x20 != 0, OutputKilowatts: byteOrder.Uint32(cell[4:]),
	}, true
}

// truncateLatency returns latency as the details store it: in 7 bytes, or in 5 beside an action mark.
func truncateLatency(latency time.Duration, hasActionMark bool) time.Duration {
	unusedBitCount := 8 + 16*encodeBool(hasActionMark)
	return latency << unusedBitCount >> unusedBitCount
}

// encodeDetails stores a DecidedAt that is more than 417 days from the slot as unknown. With an action mark, the limit is 9 minutes.
func encodeDetails(cell []byte, record *model.SlotRecord, list listReference) {
	byteOrder.PutUint64(cell[16:], uint64(record.AppliedAt))
	byteOrder.PutUint32(cell[24:], record.Counts.Datagrams)
	byteOrder.PutUint32(cell[28:], record.Counts.Bytes)
	byteOrder.PutUint32(cell[32:], record.Counts.Calls)
	cell[36], cell[37] = record.Counts.Rounds, record.Counts.Hops
	byteOrder.PutUint16(cell[38:], uint16(list.size))
	byteOrder.PutUint32(cell[40:], list.offset)
	byteOrder.PutUint32(cell[44:], list.checksum)
	byteOrder.PutUint32(cell[48:], record.OutputKilowatts)
	latency := record.DecidedAt - record.Slot.GetStart()
	byteOrder.PutUint64(cell[52:], uint64(latency<<8))
	hasDecidedAt := record.DecidedAt != 0 && truncateLatency(latency, record.ActionMark.IsPresent) == latency
	cell[52] = record.KnownDepth<<4 | encodeBool(record.ActionMark.IsPresent)<<3 |
		encodeBool(hasDecidedAt)<<2 | encodeBool(record.HasOutput)<<1 | encodeBool(record.Counts.Complete)
	if record.ActionMark.IsPresent {
		byteOrder.PutUint16(cell[58:], record.ActionMark.MissingCount)
	}
	putChecksum(cell[decisionSizeBytes:cellSizeBytes], ^uint32(record.Slot))
}

// decodeDetails sets the details of record.Slot except its lists, or returns false and sets nothing.
func decodeDetails(cell []byte, record *model.SlotRecord) (listReference, bool) {
	if !verifyChecksum(cell[decisionSizeBytes:cellSizeBytes], ^uint32(record.Slot)) {
		return decodeLegacyDetails(cell, record)
	}
	decodeCommonDetails(cell, record)
	record.Counts.Complete, record.KnownDepth = cell[52]&1 != 0, cell[52]>>4
	if cell[52]&2 != 0 && !record.HasOutput {
		record.HasOutput, record.OutputKilowatts = true, byteOrder.Uint32(cell[48:])
	}
	if cell[52]&8 != 0 {
		record.ActionMark = model.ActionMark{IsPresent: true, MissingCount: byteOrder.Uint16(cell[58:])}
	}
	if cell[52]&4 != 0 {
		latency := time.Duration(byteOrder.Uint64(cell[52:]) >> 8)
		record.DecidedAt = record.Slot.GetStart() + truncateLatency(latency, record.ActionMark.IsPresent)
	}
	return listReference{size: uint32(byteOrder.Uint16(cell[38:])), offset: byteOrder.Uint32(cell[40:]), checksum: byteOrder.Uint32(cell[44:])}, true
}

// decodeCommonDetails decodes bytes 16 to 37, which both format versions share.
func decodeCommonDetails(cell []byte, record *model.SlotRecord) {
	record.AppliedAt = time.Duration(byteOrder.Uint64(cell[16:]))
	record.Counts = model.Counts{
		Datagrams: byteOrder.Uint32(cell[24:]), Bytes: byteOrder.Uint32(cell[28:]), Calls: byteOrder.Uint32(cell[32:]), Rounds: cell[36], Hops: cell[37],
	}
}

// storedCell is a decoded cell. Its record has no lists.
type storedCell struct {
	model.SlotRecord
	list                    listReference
	hasDecision, hasDetails bool
}

func decodeCell(cell []byte, slot model.Slot) storedCell {
	stored := storedCell{SlotRecord: model.SlotRecord{Slot: slot}}
	if stored.Decision, stored.hasDecision = decodeDecision(cell, slot); stored.hasDecision {
		stored.list, stored.hasDetails = decodeDetails(cell, &stored.SlotRecord)
	}
	return stored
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
