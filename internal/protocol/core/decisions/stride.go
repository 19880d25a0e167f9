package decisions

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// A decision refuses the slots between its own and the next instance of its stride, if a quorum has voted for it before
// promising any of them. Each controller closes these implied slots without a message. No acceptor ever votes in one,
// because every quorum of promises reports the decided vote, and no coordinator proposes before the next instance of its
// predecessor. See spec/stride.pml.

// GetInstanceAfter returns the first slot that may continue from value, which is a vote or the decision of slot.
func GetInstanceAfter(slot model.Slot, value *model.Value) model.Slot {
	if !value.Output.Present {
		return slot + 1
	}
	return roster.ParseStride(value.Roster).RoundUp(slot + 1)
}

// GetStride returns the stride of the newest known output state before slot.
func (t *Table) GetStride(slot model.Slot) model.Stride {
	if id := t.GetPredecessor(slot).Value.Roster; id != roster.UnknownID {
		return roster.ParseStride(id)
	}
	return t.Topology.GetMinStride()
}

// IsInstance reports whether slot runs a consensus instance, as far as the controller knows the stride.
func (t *Table) IsInstance(slot model.Slot) bool { return t.GetNextInstance(slot-1) == slot }

// GetNextInstance returns the first slot after slot that runs an instance, as far as the controller knows the stride.
func (t *Table) GetNextInstance(slot model.Slot) model.Slot {
	return t.GetStride(slot + 1).RoundUp(slot + 1)
}

// GetPreviousInstance is GetNextInstance for the last slot before slot.
func (t *Table) GetPreviousInstance(slot model.Slot) model.Slot {
	// The slot that has raised the stride need not be a multiple of it.
	return max(t.GetPredecessor(slot).Slot, t.GetStride(slot).RoundDown(slot-1))
}

// FindDirectPredecessor returns the decision with an output state that no other can follow before slot, or nil.
// That is the decision of the slot before, or one that implies all slots in between.
func (t *Table) FindDirectPredecessor(slot model.Slot) *Entry {
	entry := t.FindDecided(t.GetPredecessor(slot).Slot)
	if entry == nil || entry.GetSlot() < slot-1 && (!entry.ImpliesSlots || GetInstanceAfter(entry.GetSlot(), &entry.Value) < slot) {
		return nil
	}
	return entry
}

// CloseImpliedSlot records slot as refused if a decision with a known roster implies that. It reports whether that is new.
// The entry gets the roster and the epoch of that decision.
func (w *Writer) CloseImpliedSlot(slot model.Slot) bool {
	source := w.FindDirectPredecessor(slot)
	if source == nil || !source.ImpliesSlots || source.Roster == nil || slot >= GetInstanceAfter(source.GetSlot(), &source.Value) {
		return false
	}
	entry, decision := w.Load(slot), model.Decision{Round: model.ImpliedRound}
	if entry.Record.ConflictsWith(decision) {
		w.reportConflict(w.ctx.ID, slot, decision)
		return false
	}
	if entry.HasValue() {
		return false
	}
	entry.Value = model.Value{Roster: source.Value.Roster, Epoch: source.Value.Epoch}
	entry.Roster, entry.isSkipped, entry.IsDerived = source.Roster, true, true
	w.recordDecision(entry, decision)
	return true
}
