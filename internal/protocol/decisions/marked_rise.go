package decisions

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// GetMarkedRise returns the Slot and the Kilowatts of the newest rise that this controller has marked before it was due, or the
// zero value. Every controller that still ran in the due slot can have applied that rise, even if this one has not.
func (t *Table) GetMarkedRise() model.Actuation { return t.markedRise }

// recordMarkedRise follows the first mark of entry. For a rise, it stores all changed records at once, so that a restart finds the mark.
func (w *Writer) recordMarkedRise(entry *Entry) {
	slot, kilowatts := entry.GetSlot(), entry.Value.Output.Kilowatts
	if previous := w.FindDecided(w.GetPreviousInstance(slot)); kilowatts == 0 || previous != nil && previous.Record.OutputKilowatts >= kilowatts {
		return
	}
	if state := shedding.DecodeState(slot, entry.Value); state.IsWithheld() || max(w.ctx.Slot+1, entry.ActSlot) > entry.GetDueSlot() {
		return
	}
	if slot > w.markedRise.Slot {
		w.markedRise = model.Actuation{Slot: slot, Kilowatts: kilowatts}
	}
	for _, dirtySlot := range w.dirty {
		w.flushRecord(&w.entries[uint64(dirtySlot)%windowSlots])
	}
}

// restoreMarkedRise searches the end of the history, unless that precedes outputSlot. It takes only slots that were decided while
// the controller still applied outputs, because the first certificate after an outage also marks earlier slots.
func (w *Writer) restoreMarkedRise(outputSlot model.Slot) {
	newest, _ := w.History.FindNewestStored(outputSlot, model.GetSlot(w.ctx.Now))
	var applied model.SlotRecord
	for slot := newest; slot > max(0, newest-windowSlots) && applied.AppliedAt == 0; slot-- {
		applied, _ = w.History.GetRecord(slot)
	}
	for slot := applied.Slot + 1; applied.AppliedAt != 0 && slot <= min(newest, model.GetSlot(applied.AppliedAt)+1); slot++ {
		if record, _ := w.History.GetRecord(slot); record.KnownDepth > 0 && record.OutputKilowatts > max(applied.OutputKilowatts, w.markedRise.Kilowatts) {
			w.markedRise = model.Actuation{Slot: slot, Kilowatts: record.OutputKilowatts}
		}
	}
}
