package auditlog

import (
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (c Command) addGroupTerms(entry *client.AuditEntry) {
	terms := &c.Group
	entry.Groups, entry.SlotCount, entry.Amount = c.GroupNames, c.SlotCount, &client.Amount{}
	entry.From, entry.Until = convertOptionalSlot(terms.StartSlot), convertOptionalSlot(terms.EndSlot)
	entry.IsForced, entry.KeepsSchedule = terms.IsForced, terms.KeepsSchedule
	switch terms.Amount.Unit {
	case model.UnitAll:
		entry.Amount.IsAll = true
	case model.UnitBasisPoints:
		entry.Amount.Percent = new(float64(terms.Amount.Value) / model.BasisPointsPerPercent)
	default:
		entry.Amount.Kilowatts = new(int64(terms.Amount.Value))
	}
}

// convertOptionalSlot saturates, because a refused order can have a time that JSON cannot encode.
func convertOptionalSlot(slot model.Slot) *time.Time {
	if slot == 0 {
		return nil
	}
	return new(time.Unix(0, int64(min(slot, model.GetSlot(model.Never)).GetStart())).UTC())
}

// RecordLevels records that the output of slot has changed levels at the Unix time at. The caller must not modify them.
func (l *Log) RecordLevels(at time.Duration, slot model.Slot, levels []client.GroupLevel) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.enqueueEntry(&l.commands, client.AuditEntry{
		Time: time.UnixMicro(at.Microseconds()).UTC(), Action: client.AuditGroupLevels, Outcome: client.AuditDecided,
		Slot: int64(slot), Levels: levels,
	})
}
