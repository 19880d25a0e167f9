package decisions

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// The mark of testSlot is due after 4 slots, and recent for 4 more.
func TestMarkThatIsNotDueEndsAnOutage(t *testing.T) {
	const actionDelay = 4
	for _, gapSlots := range []model.Slot{6, 8, 9, 30} {
		table := newTable()
		for _, slot := range []model.Slot{testSlot, testSlot + gapSlots} {
			enterSlot(table, slot)
			name := roster.Name{Anchor: slot - 1, ActionDelay: actionDelay, Lookback: actionDelay}
			value := model.Value{Roster: name.GetID(), Output: model.OutputState{Present: true}}
			table.LearnValue(1, &wire.Decide{Slot: slot, Value: value, IsTimely: true})
			table.FindDecided(slot).Level = 1
		}
		expectedDueSlot := testSlot + gapSlots + actionDelay
		if markedSlot, dueSlot := table.FindArmingMark(expectedDueSlot - 1); markedSlot != testSlot || dueSlot != expectedDueSlot {
			t.Errorf("gapSlots=%d: markedSlot=%d dueSlot=%d, expected %d and %d", gapSlots, markedSlot, dueSlot, testSlot, expectedDueSlot)
		}
		table.FindDecided(testSlot + gapSlots).Level = 0
		// A late verdict does not make an old mark recent.
		table.FindDecided(testSlot).ActAt = expectedDueSlot.GetStart()
		if markedSlot, _ := table.FindArmingMark(expectedDueSlot - 1); markedSlot != 0 {
			t.Errorf("gapSlots=%d: markedSlot=%d without the later mark, expected 0", gapSlots, markedSlot)
		}
	}
}
