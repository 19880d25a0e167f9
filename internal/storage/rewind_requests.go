package storage

import (
	"cmp"

	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// markRewind sets shedding.Record.RewindSlot in each record. Only the cluster's state has the distance by which the records move.
func (t *requestTable) markRewind(report *RewindReport) error {
	hasChanged := false
	for _, stored := range t.listRecords() {
		if record, ok := shedding.ParseRecord(stored.Site, stored.Encoded); ok {
			record.RewindSlot = min(cmp.Or(record.RewindSlot, report.FirstSlot), report.FirstSlot)
			if encoded := record.Encode(); encoded != stored.Encoded {
				stored.Encoded, hasChanged = encoded, true
				t.putRecord(stored)
			}
		}
	}
	if !hasChanged {
		return nil
	}
	return t.writeGeneration()
}
