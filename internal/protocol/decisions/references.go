package decisions

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// references tracks the newest certificate. Every controller that it counts has acknowledged its anchor's value,
// so a message to one of them needs only the bytes of an output state that differ from that value's.
type references struct {
	referenceSlot     model.Slot
	referenceExcluded roster.Set
	stateEncoder      wire.StateEncoder
}

// getReference returns the empty reference once the mark is too old to keep a controller armed.
// A controller that has restarted since the certificate cannot decode a delta until then, and pulls the decisions instead.
func (t *Table) getReference() wire.StateReference {
	if entry := t.FindDecided(t.referenceSlot); entry != nil && entry.HasValue() && t.IsMarkRecent(entry, t.ctx.Slot) {
		return wire.StateReference{Slot: t.referenceSlot, Encoded: entry.Value.Output.Encoded}
	}
	return wire.StateReference{}
}

// SelectReference returns a state that receiver holds, unless it has just restarted.
func (t *Table) SelectReference(receiver model.NodeID) wire.StateReference {
	if members := t.GetDecidedRoster(t.referenceSlot); members == nil || t.referenceExcluded.Contains(receiver) ||
		!t.Topology.GetTopologyOf(members).Cluster.IsMember(receiver) {
		return wire.StateReference{}
	}
	return t.getReference()
}

// FindState returns the encoded output state of a decided slot, and false unless its value is in memory.
func (t *Table) FindState(slot model.Slot) (encoded string, isKnown bool) {
	if entry := t.FindDecided(slot); entry != nil && entry.HasValue() {
		return entry.Value.Output.Encoded, true
	}
	return "", false
}

// CountStateBytes returns how many bytes the output state of value typically takes in a message that is sent now.
func (t *Table) CountStateBytes(value model.Value) int {
	return t.stateEncoder.CountBytes(t.getReference(), value.Output.Encoded)
}

// GetNewestStateBytes returns the Entry.StateBytes of the newest decision.
func (t *Table) GetNewestStateBytes() int {
	if entry := t.FindDecided(t.newestValue.Slot); entry != nil {
		return entry.StateBytes
	}
	return len(t.newestValue.Value.Output.Encoded)
}
