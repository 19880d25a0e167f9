package decisions

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// A value with many holds would lengthen every datagram of its slot. Nearly every receiver holds the
// previous slot's value, so such a value travels as the offer from which the coordinators derived it.

// derivationOverheadBytes is what a derivation takes besides the offer, less what a value takes besides its encoded state.
const derivationOverheadBytes = -3

func computeChecksum(value *model.Value) uint16 {
	encoded := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, value.Kilowatts), value.Output.Kilowatts)
	return uint16(crc32.ChecksumIEEE(append(binary.BigEndian.AppendUint16(encoded, uint16(value.Proposer)), value.Output.Encoded...))) & wire.MaxChecksum
}

// RecordDerivation notes that value follows from offer and the decided value of the slot before, if that is the shorter way to state it.
func (t *Table) RecordDerivation(slot model.Slot, value model.Value, offer *shedding.Offer) {
	if len(offer.Append(nil, slot))+derivationOverheadBytes < len(value.Output.Encoded) {
		entry := t.Load(slot)
		entry.derived, entry.derivation = value, &wire.Derivation{Offer: *offer, Checksum: computeChecksum(&value)}
	}
}

// FindDerivation returns the short form of a value of slot, or nil.
func (t *Table) FindDerivation(slot model.Slot, value model.Value) *wire.Derivation {
	if slot >= t.ctx.Slot-t.GetActionDelay()-1 && t.IsInWindow(slot) && t.Load(slot).derived == value {
		return t.Load(slot).derivation
	}
	return nil
}

// Expand completes a value of slot, of which only the roster is set. It reports false, and leaves value
// as it is, if the controller lacks the previous slot's value, or derives another result than the sender.
func (t *Table) Expand(slot model.Slot, value *model.Value, derivation *wire.Derivation) bool {
	base := t.FindDecided(slot - 1)
	if base == nil || !base.Value.Output.Present || !t.IsInWindow(slot) {
		return false
	}
	entry, expanded := t.Load(slot), *value
	if known := entry.derivation; known != nil && known.Checksum == derivation.Checksum && string(known.Offer.Append(nil, slot)) == string(derivation.Offer.Append(nil, slot)) {
		expanded.Proposal, expanded.Output = entry.derived.Proposal, entry.derived.Output
	} else {
		expanded.Proposal, expanded.Output = shedding.Decide(&t.Topology.Cluster, slot, shedding.Base{Slot: slot - 1, Value: base.Value}, &derivation.Offer)
	}
	if computeChecksum(&expanded) != derivation.Checksum {
		return false
	}
	*value, entry.derived, entry.derivation = expanded, expanded, derivation
	return true
}
