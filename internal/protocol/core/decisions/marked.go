package decisions

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// FindNewestMarked returns the newest entry with an output that is known to depth 1, and whose GetApplyTime is at most now.
// It returns nil if there is none after the slot appliedSlot.
func (t *Table) FindNewestMarked(now time.Duration, appliedSlot model.Slot) *Entry {
	slot := model.GetSlot(now)
	for earlier := slot; earlier > max(appliedSlot, slot-2-knowledge.WindowSlots); earlier-- {
		entry := t.FindDecided(earlier)
		if !entry.isMarkedWithOutput() || entry.GetApplyTime() > now {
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
	return shedding.ArmedSlots + roster.ParseStride(t.newest.ID).CountSlots() - 1
}

// IsMarkRecent reports whether the mark of entry can keep a controller armed during slot.
func (t *Table) IsMarkRecent(entry *Entry, slot model.Slot) bool {
	actionDelay := max(entry.GetDueSlot()-entry.GetSlot(), t.GetActionDelay())
	return slot <= t.GetMarkAgeOrigin(entry.GetSlot())+actionDelay+t.GetArmedSlots()
}

// FindArmingMark returns a markedSlot of 0 if the marks show an outage during slot. Otherwise a recent mark is due from
// dueSlot on, which exceeds slot if the only such marks are not due yet. markedSlot is never a slot that is not due:
// it is the newest marked slot that is, or else a slot before all that FindNewestMarked considers.
func (t *Table) FindArmingMark(slot model.Slot) (markedSlot, dueSlot model.Slot) {
	markedSlot = max(1, slot-2-knowledge.WindowSlots)
	if due := t.FindNewestMarked(slot.GetStart(), 0); due != nil {
		if markedSlot = due.GetSlot(); t.IsMarkRecent(due, slot) {
			return markedSlot, slot
		}
	}
	// The other coordinators are most likely to have the oldest of these marks too.
	for later := markedSlot + 1; later < slot; later++ {
		if entry := t.FindDecided(later); entry.isMarkedWithOutput() && entry.GetApplySlot() > slot && t.IsMarkRecent(entry, slot) {
			return markedSlot, entry.GetApplySlot()
		}
	}
	return 0, slot
}

// IsMarked reports whether this run has marked the entry, by either kind of certificate. It is false for a nil entry.
func (e *Entry) IsMarked() bool { return e != nil && (e.Level > 0 || e.ActionAt != 0) }

// isMarkedWithOutput is false for a nil entry.
func (e *Entry) isMarkedWithOutput() bool {
	return e.IsMarked() && e.Record.HasOutput && e.HasValue()
}

// GetApplyTime returns the earliest time from which a mark lets the entry be applied. For a named mark, that is the boundary by which the entry and its verdict are due.
func (e *Entry) GetApplyTime() time.Duration {
	boundary := max(e.ActAt, e.GetDueBoundary())
	switch {
	case e.ActionAt == 0:
		return boundary
	case e.Level == 0:
		return e.ActionAt
	default:
		return min(e.ActionAt, boundary)
	}
}

// GetApplySlot returns the first slot that starts at or after GetApplyTime.
func (e *Entry) GetApplySlot() model.Slot {
	return model.GetSlot(e.GetApplyTime() + model.SlotDuration - 1)
}
