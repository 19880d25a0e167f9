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
		if entry == nil || entry.Level == 0 || !entry.Record.HasOutput || !entry.HasValue() || max(entry.ActSlot, entry.GetDueSlot()) > slot {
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

// FindArmingMark returns the newest marked slot that is due in slot, or nil if that shows an outage. A short gap before
// a mark that is not due yet is no outage: only every second steady slot has a certificate, and two of those can fail.
func (t *Table) FindArmingMark(slot model.Slot) *Entry {
	due := t.FindNewestMarked(slot, 0)
	if due == nil || t.IsMarkRecent(due, slot) {
		return due
	}
	for later := due.GetSlot() + 1; t.IsMarkRecent(due, later); later++ {
		entry := t.FindDecided(later)
		if entry != nil && entry.Level > 0 && entry.Record.HasOutput && entry.HasValue() && entry.GetDueSlot() > slot {
			return due
		}
	}
	return nil
}
