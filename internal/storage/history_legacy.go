package storage

import (
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file decodes the cells of format version 1. Both checksums are seeded with the slot.
// They are not converted, because rewriting a history would prolong the full stop of an upgrade.
// A rewrite gives such a cell the current details, and keeps its decision.
//
//	decision: 0 proposal (7) | 7 round (1) | 8 version (1) | 12 checksum (4)
//	details: 16 to 37 as now | 38 complete (1) | 39 known depth (1)
//	40 list offset (4) | 44 list size (4) | 48 list checksum (4) | 60 checksum (4)

// decodeLegacyDecision gives a decided slot its setpoint as the output, because that release had no holds.
func decodeLegacyDecision(cell []byte) (model.Decision, bool) {
	if cell[8] != 1 {
		return model.Decision{}, false
	}
	proposal := decodeProposal(cell)
	return model.Decision{Proposal: proposal, Round: cell[7], HasOutput: proposal.Present, OutputKilowatts: proposal.Kilowatts}, true
}

func decodeLegacyDetails(cell []byte, record *model.SlotRecord) (listReference, bool) {
	list := listReference{offset: byteOrder.Uint32(cell[40:]), size: byteOrder.Uint32(cell[44:]), checksum: byteOrder.Uint32(cell[48:]), isLegacy: true}
	if !verifyChecksum(cell[decisionSizeBytes:cellSizeBytes], uint32(record.Slot)) || list.size > math.MaxUint16 {
		return listReference{}, false
	}
	decodeCommonDetails(cell, record)
	record.Counts.Complete, record.KnownDepth = cell[38] != 0, cell[39]
	return list, true
}
