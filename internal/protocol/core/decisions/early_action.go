package decisions

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// GetDueBoundary returns the start of GetDueSlot. A certificate in the entry's verdict acts then, unless it acts early.
func (e *Entry) GetDueBoundary() time.Duration { return e.GetDueSlot().GetStart() }

// GetAdvance returns how long before GetDueBoundary the entry is due. It is 0 without the value.
func (e *Entry) GetAdvance() time.Duration { return roster.ParseID(e.Value.Roster).Advance }

// MayChangeOutput reports whether slot can have another output, or other shares, than the slot before it.
func (t *Table) MayChangeOutput(slot model.Slot) bool {
	entry, previous := t.FindDecided(slot), t.FindDecided(slot-1)
	return entry == nil || previous == nil || !entry.Record.HasOutput || !previous.Record.HasOutput ||
		entry.Record.OutputKilowatts != previous.Record.OutputKilowatts ||
		!entry.HasValue() || !previous.HasValue() || entry.Value.Epoch.GetEpoch() != previous.Value.Epoch.GetEpoch()
}

// MayActEarly reports whether the certificate of entry can act before GetDueBoundary. That needs an advance, and a
// change of the output, because no other slot repairs its verdict early.
func (t *Table) MayActEarly(entry *Entry) bool {
	return entry.GetAdvance() > 0 && t.MayChangeOutput(entry.GetSlot())
}

// GetEarliestApplyTime returns the time before which no controller applies the entry.
func (e *Entry) GetEarliestApplyTime() time.Duration {
	if e.IsPostponed {
		return e.GetDueBoundary()
	}
	return e.GetDueTime()
}

// RecordPostponement records that no certificate of an active slot acts early.
func (w *Writer) RecordPostponement(slot model.Slot) { w.Load(slot).IsPostponed = true }
