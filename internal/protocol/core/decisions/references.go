package decisions

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// maxFetchedStates exceeds the number of references that the senders use at one time.
const maxFetchedStates = 8

// references tracks the state against which messages carry deltas. It is that of the newest certificate's anchor,
// which every counted controller has acknowledged. While certificates are missing, it is that of the decision before the newest.
type references struct {
	reference wire.StateReference
	// certifiedSlot and certifiedExcluded describe the newest certificate.
	certifiedSlot     model.Slot
	certifiedExcluded roster.Set
	fetchedStates     []wire.StateReference
	stateEncoder      wire.StateEncoder
}

func (t *Table) hasRecentCertificate() bool {
	entry := t.FindDecided(t.certifiedSlot)
	return entry != nil && t.IsMarkRecent(entry, t.ctx.Slot)
}

func (w *Writer) adoptCertifiedReference(anchor *Entry, excluded roster.Set) {
	if slot := anchor.GetSlot(); slot > w.certifiedSlot && anchor.Value.Output.Present {
		w.reference = wire.StateReference{Slot: slot, Value: anchor.Value}
		w.certifiedSlot, w.certifiedExcluded = slot, excluded
	}
}

// advanceReference precedes the recording of a new decision.
func (w *Writer) advanceReference() {
	if newest := &w.newestValue; newest.Slot > w.reference.Slot && !w.hasRecentCertificate() {
		w.reference = wire.StateReference{Slot: newest.Slot, Value: newest.Value}
	}
}

func (t *Table) getReference() wire.StateReference {
	reference := t.reference
	reference.IsUnconfirmed = reference.Slot != t.certifiedSlot || !t.hasRecentCertificate()
	return reference
}

// SelectReference returns the reference for a datagram to receiver that starts with the message first.
func (t *Table) SelectReference(receiver model.NodeID, first wire.Message) wire.StateReference {
	reference := t.getReference()
	// Each message would repeat a change until a certificate covers it. A steady slot has the time for a receiver to fetch the previous value.
	if slot, isSteady := wire.GetSteadySlot(first); isSteady {
		previous := t.FindDecided(slot - 1)
		if previous != nil && previous.HasValue() && !previous.IsDerived && previous.Value != reference.Value && followsBroadcast(first, previous) {
			reference.Slot, reference.Value = previous.GetSlot(), previous.Value
		}
	}
	reference.IsUnconfirmed = reference.IsUnconfirmed || t.certifiedExcluded.Contains(receiver)
	return reference
}

// followsBroadcast reports whether message will probably reach its receiver after the decision of previous. A decision takes the
// same tree. A vote takes a shorter path, so the broadcast of previous must have had the time to end.
func followsBroadcast(message wire.Message, previous *Entry) bool {
	_, isDecide := message.(*wire.Decide)
	return isDecide && previous.IsSteady || previous.Record.DecidedAt <= previous.GetSlot().GetStart()+model.DecisionDeadline
}

// FindValue returns the value of a decided slot, and false unless that is in memory.
func (t *Table) FindValue(slot model.Slot) (value model.Value, isKnown bool) {
	if entry := t.FindDecided(slot); entry != nil && entry.HasValue() {
		return entry.Value, true
	}
	if index := slices.IndexFunc(t.fetchedStates, func(state wire.StateReference) bool { return state.Slot == slot }); index >= 0 {
		return t.fetchedStates[index].Value, true
	}
	return t.reference.Value, slot == t.reference.Slot
}

// RememberState makes a state that a peer has sent known to FindValue.
func (w *Writer) RememberState(state wire.StateReference) {
	w.fetchedStates = append(w.fetchedStates[max(0, len(w.fetchedStates)+1-maxFetchedStates):], state)
}

// CountStateBytes returns how many bytes the output state of value typically takes in a message that is sent now.
func (t *Table) CountStateBytes(value model.Value) int {
	return t.stateEncoder.CountBytes(t.getReference(), value.Output.Encoded)
}

// GetNewestStateBytes returns the Entry.StateBytes of the newest decision, or 0 if that has left the window.
func (t *Table) GetNewestStateBytes() int {
	if entry := t.FindDecided(t.newestValue.Slot); entry != nil {
		return entry.StateBytes
	}
	return 0
}
