package decisions

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// The mark of testSlot is due after 4 slots, and recent for 4 more. The later mark is not due yet.
func TestOnlyAShortGapBeforeAnUndueMarkIsNoOutage(t *testing.T) {
	const actionDelay = 4
	for gapSlots, expected := range map[model.Slot]bool{6: true, 8: true, 9: false} {
		table := newTable()
		for _, slot := range []model.Slot{testSlot, testSlot + gapSlots} {
			enterSlot(table, slot)
			name := roster.Name{Anchor: slot - 1, ActionDelay: actionDelay, Lookback: actionDelay}
			value := model.Value{Roster: name.GetID(), Output: model.OutputState{Present: true}}
			table.LearnValue(1, &wire.Decide{Slot: slot, Value: value, IsTimely: true})
			table.FindDecided(slot).Level = 1
		}
		if mark := table.FindArmingMark(testSlot + gapSlots + actionDelay - 1); (mark != nil) != expected {
			t.Errorf("gapSlots=%d: hasMark=%t, expected %t", gapSlots, mark != nil, expected)
		}
	}
}
