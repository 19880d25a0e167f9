package decisions

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// FindNewestMarked returns the newest entry with an output that is due during slot, is known to depth 1, and whose verdict's boundary has come.
// It returns nil if there is none after the slot appliedSlot.
func (t *Table) FindNewestMarked(slot, appliedSlot model.Slot) *Entry {
	for earlier := slot - 1; earlier > max(appliedSlot, slot-2-knowledge.WindowSlots); earlier-- {
		entry := t.FindDecided(earlier)
		if !entry.isMarkedWithOutput() || entry.getApplySlot() > slot {
			continue
		}
		// The slot's own configuration gives the share and the shadow mode. A new member can mark a slot from before its epoch.
		if t.FindTopology(entry.Value.Epoch) != nil {
			return entry
		}
	}
	return nil
}

// GetArmedSlots is shedding.ArmedSlots plus the implied slots of the newest roster, which have no certificate of their own.
func (t *Table) GetArmedSlots() model.Slot {
	return shedding.ArmedSlots + t.newest.GetName().Stride.CountSlots() - 1
}

// IsMarkRecent reports whether the mark of entry can keep a controller armed during slot.
func (t *Table) IsMarkRecent(entry *Entry, slot model.Slot) bool {
	return slot <= max(entry.GetDueSlot(), entry.GetSlot()+t.GetActionDelay())+t.GetArmedSlots()
}

// FindArmingMark returns a markedSlot of 0 if the marks show an outage during slot. Otherwise a recent mark is due from
// dueSlot on, which exceeds slot if the only such marks are not due yet. markedSlot is never a slot that is not due:
// it is the newest marked slot that is, or else a slot before all that FindNewestMarked considers.
func (t *Table) FindArmingMark(slot model.Slot) (markedSlot, dueSlot model.Slot) {
	markedSlot = max(1, slot-2-knowledge.WindowSlots)
	if due := t.FindNewestMarked(slot, 0); due != nil {
		if markedSlot = due.GetSlot(); t.IsMarkRecent(due, slot) {
			return markedSlot, slot
		}
	}
	// The other coordinators are most likely to have the oldest of these marks too.
	for later := markedSlot + 1; later < slot; later++ {
		if entry := t.FindDecided(later); entry.isMarkedWithOutput() && entry.getApplySlot() > slot && t.IsMarkRecent(entry, slot) {
			return markedSlot, entry.getApplySlot()
		}
	}
	return 0, slot
}

// isMarkedWithOutput is false for a nil entry.
func (e *Entry) isMarkedWithOutput() bool {
	return e != nil && e.Level > 0 && e.Record.HasOutput && e.HasValue()
}

// getApplySlot returns the first slot in which a marked entry and its verdict are both due.
func (e *Entry) getApplySlot() model.Slot { return max(e.ActSlot, e.GetDueSlot()) }
