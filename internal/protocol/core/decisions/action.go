package decisions

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// maxUnappliedChangeAge is for how many slots after an unmarked change the later slots take over its action certificate.
const maxUnappliedChangeAge = 4

// ActionNeed is the reason for which a slot gets an action certificate. Each controller derives it from its own marks.
// If controllers disagree, a certificate is superfluous or absent, which costs only datagrams or time.
type ActionNeed uint8

const (
	// NeedsNoAction leaves the slot to the certificate that names the missing controllers.
	NeedsNoAction ActionNeed = iota
	// NeedsActionForArming keeps the outputs armed while the named marks are overdue. The slot changes no output.
	NeedsActionForArming
	// NeedsActionForChange means that applying the slot can change the output.
	NeedsActionForChange
)

// GetDueBoundary returns the start of GetDueSlot, before which no named mark lets the entry be applied.
func (e *Entry) GetDueBoundary() time.Duration { return e.GetDueSlot().GetStart() }

// GetAdvance returns how long before GetDueBoundary the entry is due. It is 0 without the value.
func (e *Entry) GetAdvance() time.Duration { return roster.ParseID(e.Value.Roster).Advance }

// GetEarliestApplyTime returns a time before which no controller applies entry. That is its due time, or its boundary
// if the action time has just fallen so far that an action certificate cannot act sooner; see lease.GetEarlierLeaseEnd.
func (t *Table) GetEarliestApplyTime(entry *Entry) time.Duration {
	boundary := entry.GetDueBoundary()
	for later := entry; later.HasValue() && later.GetLookbackEnd() >= boundary; {
		later = t.FindDecided(t.GetPreviousUnskipped(later.GetSlot()))
		if later == nil || !later.IsTimely {
			break
		}
		if later.GetDueTime()+model.SlotDuration >= boundary {
			return boundary
		}
	}
	return entry.GetDueTime()
}

// GetLookbackEnd returns a time by which the leases from all slots before the entry have ended. Their certificates expire one slot later.
func (e *Entry) GetLookbackEnd() time.Duration {
	return (e.GetSlot() + roster.ParseID(e.Value.Roster).Lookback).GetStart()
}

// MayChangeOutput reports whether slot can have another output, or other shares, than the slot before it.
func (t *Table) MayChangeOutput(slot model.Slot) bool {
	entry, previous := t.FindDecided(slot), t.FindDecided(slot-1)
	return entry == nil || previous == nil || !entry.Record.HasOutput || !previous.Record.HasOutput ||
		!entry.HasValue() || !previous.HasValue() || entry.GetOutput() != previous.GetOutput() ||
		entry.Value.Epoch.GetEpoch() != previous.Value.Epoch.GetEpoch()
}

// GetActionNeed returns why entry gets an action certificate. Under a stride or congestion the links have
// no room for one, and a suspended state is applied only with the census that the named certificate carries.
func (t *Table) GetActionNeed(entry *Entry) ActionNeed {
	if entry.IsSteady || !entry.Record.HasOutput || !entry.HasValue() || roster.ParseStride(entry.Value.Roster) != model.Stride1 {
		return NeedsNoAction
	}
	var need ActionNeed
	switch {
	case t.HasUnappliedChange(entry.GetSlot()):
		need = NeedsActionForChange
	case t.isNamedMarkOverdue(entry):
		need = NeedsActionForArming
	default:
		return NeedsNoAction
	}
	if state := t.States.DecodeState(entry.GetSlot(), entry.Value); state.IsSuspended() || t.isCongested(entry) {
		return NeedsNoAction
	}
	return need
}

// isCongested reports whether congestion has raised the action delay of entry above what its links need.
func (t *Table) isCongested(entry *Entry) bool {
	name := roster.ParseID(entry.Value.Roster)
	return name.Advance == 0 && entry.Roster != nil &&
		name.ActionDelay >= t.Topology.GetTree(entry.GetSlot(), entry.Roster).Timing.ActionDelay+timeconst.MinAddedDelay
}

// HasUnappliedChange reports whether slot can change the output, or follows such a slot that is due and has no mark.
func (t *Table) HasUnappliedChange(slot model.Slot) bool {
	if t.MayChangeOutput(slot) {
		return true
	}
	for earlier := slot - 1; earlier >= slot-maxUnappliedChangeAge; earlier-- {
		entry := t.FindDecided(earlier)
		if entry.IsMarked() {
			return false
		}
		if t.MayChangeOutput(earlier) && (entry == nil || entry.GetDueTime() <= t.ctx.Now) {
			return true
		}
	}
	return false
}

// isNamedMarkOverdue reports whether the newest slot that was due one slot before the start of entry lacks a named mark.
func (t *Table) isNamedMarkOverdue(entry *Entry) bool {
	actionDelay := entry.GetDueSlot() - entry.GetSlot()
	earlier := t.FindDecided(entry.GetSlot() - actionDelay - 1)
	return earlier != nil && earlier.Level == 0 && !earlier.SkipsAckRound()
}

// MarkAction records depth 1 of the decided slot of certificate. Of several certificates, the earliest instant holds.
func (w *Writer) MarkAction(certificate *wire.ActionCertificate) {
	entry, slot := w.FindDecided(certificate.Slot), certificate.Slot
	actAt, isFirstMark := max(entry.GetDueTime(), slot.GetStart()+certificate.ActAt), !entry.IsMarked()
	if entry.ActionAt == 0 || actAt < entry.ActionAt {
		entry.ActionAt = actAt
	}
	if !isFirstMark {
		return
	}
	w.updateDepth(entry)
	missingCount := uint16(certificate.MissingCount)
	w.ctx.Emit(model.Event{
		Kind: model.EventActionMark, Slot: slot, Depth: 1, Epoch: entry.Value.Epoch.GetEpoch(), MissingCount: missingCount, DueAt: actAt,
	})
	if entry.Record.GetMarkedDepth() == 0 {
		entry.Record.ActionMark = model.ActionMark{IsPresent: true, MissingCount: missingCount}
		w.markDirty(entry)
	}
}
