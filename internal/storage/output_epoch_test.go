package storage_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Epoch e starts in slot 100*e.
func TestOutputNeedsTheConfigurationOfItsSlot(t *testing.T) {
	for name, test := range map[string]struct {
		slot            model.Slot
		epochs          []uint32
		checkpointEpoch uint32
		expected        bool
	}{
		"cluster file":          {150, nil, 1, false},
		"newest epoch":          {250, []uint32{1, 2}, 2, false},
		"earlier epoch":         {150, []uint32{1, 2}, 2, false},
		"lost earlier epoch":    {350, []uint32{1, 3}, 3, false},
		"lost newest epoch":     {250, []uint32{1}, 2, true},
		"lost epoch in between": {250, []uint32{1, 3}, 3, true},
		"all epochs lost":       {250, nil, 2, true},
	} {
		var records []model.ConfigurationRecord
		for _, epoch := range test.epochs {
			records = append(records, getRecord(newPendingItem(epoch, 0, "").BuildCommitted(100*model.Slot(epoch))))
		}
		testutil.RequireEqual(t, name, storage.MayLackEpochOf(test.slot, records, test.checkpointEpoch), test.expected)
	}
}
