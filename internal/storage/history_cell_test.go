package storage

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestCellKeepsTheActionMark(t *testing.T) {
	const slot = model.Slot(7_000_000_000)
	for latency, isStored := range map[time.Duration]bool{
		83*time.Millisecond + 1: true, -9 * time.Minute: true, 9 * time.Minute: true, 10 * time.Minute: false,
	} {
		record := model.SlotRecord{
			Slot: slot, DecidedAt: slot.GetStart() + latency,
			ActionMark: model.ActionMark{IsPresent: true, MissingCount: model.MaxControllers - 1},
		}
		cell := make([]byte, cellSizeBytes)
		encodeDecision(cell, record.Slot, record.Decision)
		encodeDetails(cell, &record, listReference{})
		if !isStored {
			record.DecidedAt = 0
		}
		testutil.RequireEqual(t, "record", decodeCell(cell, record.Slot).SlotRecord, record)
	}
}
